//! Flips, truncates, deletes or fails each file of results and snapshots, in a data directory or in its backup. Each later
//! command must then be complete, or name what it omits.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
    sync::Arc,
};

use stockade_results::*;
use stockade_storage::StorageConfig;
use stockade_types::*;

use super::{fixture::*, gaps::get_archive};
use crate::{document::*, *};

/// Each has one message, whose index is one below its height.
const BLOCK_COUNT: u64 = 12;
/// The results up to this height are inserted, and the others appended.
const INSERTED_HEIGHT: u64 = 3;
/// The blocks above it have no proof yet.
const PROVEN_HEIGHT: u64 = 10;
/// Each appended segment has three entries.
const SEGMENT_BYTES: u64 = 1_500;

#[derive(Clone, Copy, Debug)]
enum Fault {
    /// Of the first nonzero byte from this many eighths of the nonzero ones.
    Flip(usize),
    /// Overwrites the 512 bytes around that byte, which hold both copies of an entry.
    Overwrite(usize),
    /// To this many eighths of the nonzero bytes.
    Truncate(usize),
    Delete,
    /// Every `open` fails, as without a free file descriptor.
    Fail,
}

impl Fault {
    fn list_all() -> Vec<Self> {
        let flips = [0, 3, 7, 8].map(Self::Flip).into_iter().chain([0, 4].map(Self::Overwrite));
        flips.chain([0, 4].map(Self::Truncate)).chain([Self::Delete, Self::Fail]).collect()
    }

    fn inject_into(self, path: &Path) {
        let content = fs::read(path).unwrap();
        let offsets = Vec::from_iter((0..content.len()).filter(|&offset| content[offset] != 0));
        let get_offset = |eighths: usize| offsets[(offsets.len() - 1) * eighths / 8];
        let file = fs::File::options().write(true).open(path).unwrap();
        let write_bytes =
            |bytes: &[u8], offset| std::os::unix::fs::FileExt::write_all_at(&file, bytes, offset as u64);
        match self {
            Self::Flip(eighths) => write_bytes(&[content[get_offset(eighths)] ^ 1], get_offset(eighths)),
            Self::Overwrite(eighths) => {
                let offset = get_offset(eighths) / 512 * 512;
                write_bytes(&[0xAB; 512][..512.min(content.len() - offset)], offset)
            }
            Self::Truncate(eighths) => file.set_len(get_offset(eighths) as u64),
            Self::Delete => fs::remove_file(path),
            Self::Fail => fs::remove_file(path).and_then(|()| std::os::unix::fs::symlink(path, path)),
        }
        .unwrap();
    }
}

fn copy_directory(source: &Path, target: &Path) {
    fs::remove_dir_all(target).ok();
    assert!(Command::new("cp").arg("-a").args([source, target]).status().unwrap().success());
}

fn list_files(directory: &Path) -> Vec<PathBuf> {
    let entries =
        ["results", "snapshots"].into_iter().flat_map(|name| fs::read_dir(directory.join(name)).unwrap());
    let paths = entries.map(|entry| entry.unwrap().path().strip_prefix(directory).unwrap().to_owned());
    let mut paths = Vec::from_iter(paths);
    paths.sort();
    paths
}

fn get_proven_indexes() -> HeightRanges {
    (0..=PROVEN_HEIGHT - 1).into()
}

struct Source {
    fixture: Fixture,
    chain: Vec<TestBlock>,
    /// Of member 0, whose backup is that of index 0.
    storage: StorageConfig,
}

impl Source {
    fn new() -> Self {
        let fixture = Fixture { header_version: RULES_VERSION, ..Fixture::new() };
        let chain = fixture.build_expiring_chain(BLOCK_COUNT);
        let log = fixture.write_disk(0, list_records(&chain, &[]), None);
        let source = Self { storage: fixture.get_member(0).storage, fixture, chain };
        let (directory, peer_directory) = (&source.storage.directory, tempfile::tempdir().unwrap());
        source.store_results(directory, &log, INSERTED_HEIGHT + 1..=BLOCK_COUNT);
        source.store_results(peer_directory.path(), &log, 1..=INSERTED_HEIGHT);
        copy_results(peer_directory.path(), directory, u64::MAX).unwrap();
        source.fixture.confirm_snapshot(&source.fixture.write_snapshot(directory, &source.chain[..6]));
        fs::remove_dir_all(&log.directory).unwrap();
        create_backup(&source.storage, &log.directory).unwrap();
        source
    }

    fn open_prover(&self, directory: &Path, log: &Backup) -> (Arc<ResultStore>, ResultProver) {
        let (store, group) =
            (Arc::new(ResultStore::open(directory, SEGMENT_BYTES).unwrap()), &self.fixture.group);
        let prover = ResultProver::new(
            store.clone(),
            Arc::new(StoredLog::new(log.reader.clone())),
            None,
            group.epochs.clone(),
        );
        prover.set_epochs(&group.epochs, group.membership.signing_id);
        (store, prover)
    }

    fn store_results(&self, directory: &Path, log: &Backup, heights: std::ops::RangeInclusive<u64>) {
        let ((store, prover), group) = (self.open_prover(directory, log), &self.fixture.group);
        let mut recorder = ResultRecorder::new(store.clone());
        for height in heights.clone() {
            let block = &self.chain[height as usize - 1].block;
            let (index, message_id, result) = (height - 1, block.messages[0].id, format!("result-{height}"));
            let mut buffer = ResultBuffer::new(directory, index, vec![message_id]);
            buffer.push_result(result.as_bytes()).unwrap();
            recorder.record_block((&block.summary, 0), &buffer, |_| None).unwrap();
            let root =
                MerkleTree::from_leaves(vec![compute_result_leaf(index, message_id, result.as_bytes())])
                    .get_root();
            let statement = ResultStatement::from_blocks(&[BlockResults::new(&block.summary, root)]);
            for (index, key) in group.keys.iter().enumerate() {
                let signature = key.sign_statement(group.membership.signing_id, &statement);
                prover.add_signature(BLOCK_COUNT, ReplicaId::from_index(index), height, signature);
            }
        }
        store.sync_results().unwrap();
        prover.store_recent_proofs(PROVEN_HEIGHT).unwrap();
        prover.keep_pruned_roots(heights).unwrap();
    }

    /// Returns the indexes whose right results a replica would serve from `directory` with a valid proof.
    fn list_served_indexes(&self, directory: &Path, log: &Backup) -> HeightRanges {
        let (store, prover) = self.open_prover(directory, log);
        let is_served = |&index: &u64| {
            let block = &self.chain[index as usize].block.summary;
            let ResultLookup::Found(Some(proven)) = prover.prove_block(block, SignerGoal::OneHonest).unwrap()
            else {
                return false;
            };
            proven.proof.certificate.verify(&self.fixture.group.epochs).unwrap();
            let expected = ResultLookup::Found(format!("result-{}", block.height).into_bytes());
            assert_eq!(store.read_result(block, index).unwrap(), expected);
            true
        };
        (0..BLOCK_COUNT).filter(is_served).collect()
    }

    /// Verifies and restores the backup of index 1, and returns its report. Each result that it lists must be served or named.
    fn check_restore(&self, context: &str) -> Result<BackupReport, RecoveryError> {
        let backup = Backup::open(&self.fixture.get_backup_directory(1), &self.fixture.group.epochs)?;
        let (report, target) = (backup.verify()?, self.fixture.get_member(1).storage);
        fs::remove_dir_all(&target.directory).ok();
        let RestoreReport { results, missing_files, .. } = restore_backup(&backup, &target)?;
        let (served, contents) = (self.list_served_indexes(&target.directory, &backup), &report.contents);
        assert_eq!(served, contents.result_indexes.proven, "{context}");
        assert_eq!(
            (&results.lost_results, &missing_files),
            (&contents.lost_results, &contents.missing_files),
            "{context}"
        );
        let named =
            results.omitted_results.unproven_indexes.compute_union(&results.lost_results.proof_indexes);
        assert_eq!(contents.result_indexes.stored.compute_difference(&served), named, "{context}");
        Ok(report)
    }
}

/// Returns the indexes that were proven, and that `report` neither has nor names as lost.
fn list_unnamed_indexes(report: &BackupReport) -> HeightRanges {
    let ContentReport { result_indexes, lost_results, .. } = &report.contents;
    let lacking = get_proven_indexes().compute_difference(&result_indexes.proven);
    lacking.compute_difference(&lost_results.result_indexes).compute_difference(&lost_results.proof_indexes)
}

fn is_complete(report: &BackupReport) -> bool {
    report.contents.lost_results.is_empty()
        && report.contents.missing_files.is_empty()
        && report.damaged_snapshot_heights.is_empty()
}

#[test]
fn backup_with_an_unproven_tail_and_a_torn_last_record_is_complete() {
    let source = Source::new();
    let path = source.storage.directory.join(format!("results/{:020}.certificates", 1));
    let content = fs::read(&path).unwrap();
    fs::write(&path, [&content[..], &content[..100]].concat()).unwrap();
    create_backup(&source.storage, &source.fixture.get_backup_directory(1)).unwrap();
    let report = source.check_restore("no fault").unwrap();
    assert!(is_complete(&report), "{report:?}");
    let expected = ResultIndexes { stored: (0..=BLOCK_COUNT - 1).into(), proven: get_proven_indexes() };
    assert_eq!(report.contents.result_indexes, expected);
}

#[test]
fn each_fault_in_a_file_of_a_backup_is_harmless_or_named() {
    let source = Source::new();
    let [original, directory] = [0, 1].map(|index| source.fixture.get_backup_directory(index));
    let names = list_files(&original);
    assert_eq!(names.len(), 7, "{names:?}");
    for (name, fault) in
        names.iter().flat_map(|name| Fault::list_all().into_iter().map(move |fault| (name, fault)))
    {
        let context = format!("{fault:?} in {}", name.display());
        copy_directory(&original, &directory);
        fault.inject_into(&directory.join(name));
        match source.check_restore(&context) {
            Err(error) => assert!(
                matches!(fault, Fault::Fail) && error.to_string().contains(name.to_str().unwrap()),
                "{context}: {error}"
            ),
            Ok(report) => {
                assert_eq!(list_unnamed_indexes(&report), HeightRanges::default(), "{context}");
                // An entry is stored twice, and the list of an inserted file's indexes follows from its entries.
                let is_redundant = matches!(fault, Fault::Flip(_) | Fault::Overwrite(_))
                    && report.contents.result_indexes.stored.count_heights() == BLOCK_COUNT
                    && matches!(name.extension().unwrap().to_str(), Some("results" | "inserted"));
                assert_eq!(is_complete(&report), is_redundant, "{context}: {report:?}");
            }
        }
    }
}

#[test]
fn each_fault_in_a_file_of_the_source_is_harmless_or_named() {
    let source = Source::new();
    let (original, directory) = (&source.storage.directory, source.fixture.directory.path().join("faulty"));
    let (names, backup_directory) = (list_files(original), source.fixture.get_backup_directory(1));
    assert_eq!(names.len(), 9, "{names:?}");
    for (name, fault) in
        names.iter().flat_map(|name| Fault::list_all().into_iter().map(move |fault| (name, fault)))
    {
        let (context, file_name) = (format!("{fault:?} in {}", name.display()), name.to_str().unwrap());
        copy_directory(original, &directory);
        fault.inject_into(&directory.join(name));
        fs::remove_dir_all(&backup_directory).ok();
        let outcome = create_backup(
            &StorageConfig { directory: directory.clone(), ..source.storage.clone() },
            &backup_directory,
        );
        match outcome.and_then(|()| source.check_restore(&context)) {
            Err(error) => assert!(
                matches!(fault, Fault::Fail)
                    && error.to_string().contains(name.with_extension("").to_str().unwrap()),
                "{context}: {error}"
            ),
            // A data directory has no list of its files. Only the entries on both sides of a segment show that it is gone.
            Ok(_)
                if matches!(fault, Fault::Truncate(_) | Fault::Delete)
                    && !file_name.ends_with("07.results") => {}
            Ok(report) => {
                assert_eq!(list_unnamed_indexes(&report), HeightRanges::default(), "{context}");
                let has_all = report.contents.result_indexes.stored.count_heights() == BLOCK_COUNT
                    && report.snapshot_heights == [6];
                assert!(
                    !is_complete(&report) || (has_all && !file_name.ends_with(".roots")),
                    "{context}: {report:?}"
                );
            }
        }
    }
}

#[test]
fn damaged_certificate_costs_only_its_own_proof() {
    let source = Source::new();
    Fault::Flip(0).inject_into(&source.storage.directory.join(format!("results/{:020}.certificates", 1)));
    create_backup(&source.storage, &source.fixture.get_backup_directory(1)).unwrap();
    let contents = source.check_restore("first record").unwrap().contents;
    assert_eq!(contents.result_indexes.proven.count_heights(), PROVEN_HEIGHT - 1);
    assert!(contents.lost_results.proof_indexes.contains_height(INSERTED_HEIGHT), "{contents:?}");
}

#[test]
fn applies_no_copy_of_the_planned_backup_that_lacks_a_file() {
    let source = Source::new();
    let (fixture, backups) = (&source.fixture, [source.fixture.open_backup(0)]);
    let (mut recovery, backup) = fixture.plan_verified_recovery(&backups).unwrap();
    fixture.sign_as(&TWO_ROUNDS, &mut recovery, backup).unwrap();
    let (directory, member) = (fixture.get_backup_directory(1), get_archive(fixture, 3));
    for name in list_files(&backup.directory) {
        copy_directory(&backup.directory, &directory);
        Fault::Delete.inject_into(&directory.join(&name));
        let error = apply_plan(&recovery, &fixture.open_backup(1), &member).unwrap_err();
        assert!(error.to_string().contains(name.to_str().unwrap()), "{error}");
    }
    let (_, report) = apply_plan_with_report(&recovery, backup, &member).unwrap();
    assert_eq!(report.omitted_results.unproven_indexes, (PROVEN_HEIGHT..=BLOCK_COUNT - 1).into());
    assert_eq!(source.list_served_indexes(&member.storage.directory, backup), get_proven_indexes());
}

#[test]
fn member_with_retention_gets_only_the_results_of_its_blocks() {
    let source = Source::new();
    let fixture = &source.fixture;
    fixture.write_pruned_disk(3, &source.chain, 7);
    let backups = [fixture.open_backup(0)];
    let (mut recovery, backup) = fixture.plan_verified_recovery(&backups).unwrap();
    fixture.sign_as(&TWO_ROUNDS, &mut recovery, backup).unwrap();
    let member = LocalMember { retention_s: Some(0), ..fixture.get_member(3) };
    apply_plan(&recovery, backup, &member).unwrap();
    assert_eq!(member.read_held_ranges().unwrap().get_first_height(), Some(7));
    assert_eq!(source.list_served_indexes(&member.storage.directory, backup), (6..=PROVEN_HEIGHT - 1).into());
}

#[test]
fn plan_takes_the_results_and_snapshots_that_only_a_shorter_backup_has() {
    for kept_name in ["results", "snapshots"] {
        let source = Source::new();
        let (fixture, directory) = (&source.fixture, &source.storage.directory);
        fs::remove_dir_all(directory.join(if kept_name == "results" { "snapshots" } else { "results" }))
            .unwrap();
        create_backup(&source.storage, &fixture.get_backup_directory(1)).unwrap();
        let longer =
            fixture.write_disk(2, list_records(&fixture.build_expiring_chain(BLOCK_COUNT + 1), &[]), None);
        let merged = merge_backups(
            &[fixture.open_backup(1), longer],
            &fixture.group.epochs,
            &fixture.get_backup_directory(3),
        );
        let report =
            merged.unwrap().unwrap_or_else(|| panic!("the {kept_name} are dropped")).verify().unwrap();
        match kept_name {
            "results" => assert_eq!(report.contents.result_indexes.proven, get_proven_indexes()),
            _ => assert_eq!(report.snapshot_heights, [6]),
        }
    }
}

#[test]
fn opens_a_description_of_version_3_and_reports_its_completeness_as_unchecked() {
    let source = Source::new();
    let directory = source.fixture.get_backup_directory(1);
    copy_directory(&source.fixture.get_backup_directory(0), &directory);
    let description = (
        HeightRanges::from(1..=BLOCK_COUNT),
        None::<PrepareCertificate>,
        stockade_storage::UnreadEnds::default(),
    );
    write_document(&directory.join("backup"), ("Stockade backup description", 3), &description).unwrap();
    let report = source.check_restore("version 3").unwrap();
    assert!(is_complete(&report) && !report.contents.is_completeness_checked, "{report:?}");
    assert_eq!(report.contents.result_indexes.proven, get_proven_indexes());
    Fault::Flip(0).inject_into(&directory.join(format!("results/{:020}.certificates", 1)));
    assert_eq!(
        list_unnamed_indexes(&source.check_restore("damaged version 3").unwrap()),
        HeightRanges::default()
    );
}

#[test]
fn results_show_that_a_pruned_log_without_a_snapshot_needs_one() {
    let source = Source::new();
    let pruned = source.fixture.write_pruned_disk(2, &source.chain, 7);
    pruned.check_service_snapshot(std::slice::from_ref(&pruned)).unwrap();
    let storage = source.fixture.get_member(2).storage;
    source.store_results(&storage.directory, &pruned, 7..=BLOCK_COUNT);
    create_backup(&storage, &source.fixture.get_backup_directory(1)).unwrap();
    let backups = [source.fixture.open_backup(1)];
    let outcome = backups[0].check_service_snapshot(&backups);
    assert!(matches!(outcome, Err(RecoveryError::MissingServiceSnapshot { first_height: 7 })), "{outcome:?}");
}
