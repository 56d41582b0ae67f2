//! Builds valid chains, and the disks of a group of four members.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};

use stockade_consensus::Ledger;
use stockade_storage::StorageConfig;
use stockade_sync::{
    SNAPSHOT_FORMAT_VERSION, SnapshotCertification, SnapshotManifest, SnapshotOffer, compute_chunk_digest,
};
use stockade_types::{testing::TestGroup, *};
use tempfile::TempDir;

use crate::{chain_state::ChainState, *};

pub const TWO_ROUNDS: [usize; 6] = [0, 1, 2, 0, 1, 2];

pub struct TestBlock {
    pub block: Arc<FinalBlock>,
    pub batches: Vec<Arc<Batch>>,
}

impl TestBlock {
    pub fn to_batch_records(&self) -> Vec<LogRecord> {
        self.batches.iter().cloned().map(LogRecord::Batch).collect()
    }

    pub fn to_proposal_record(&self) -> LogRecord {
        let (header, digest) = (self.block.header.clone(), self.block.summary.block);
        LogRecord::Proposal(Arc::new(Proposal {
            view: header.view,
            header,
            signature: Signature([0; 64]),
            digest,
        }))
    }
}

/// Returns the records of a disk on which `final_blocks` are final and `prepared_blocks` are held completely.
pub fn list_records(final_blocks: &[TestBlock], prepared_blocks: &[TestBlock]) -> Vec<LogRecord> {
    let final_records = (final_blocks.iter()).flat_map(|block| {
        block.to_batch_records().into_iter().chain([LogRecord::Final(block.block.clone())])
    });
    let prepared_records = prepared_blocks
        .iter()
        .flat_map(|block| block.to_batch_records().into_iter().chain([block.to_proposal_record()]));
    final_records.chain(prepared_records).collect()
}

pub fn create_no_changes(_: &EpochChain) -> Result<Vec<Change>, RecoveryError> {
    Ok(Vec::new())
}

/// Returns the unverified parts for which a command has failed. Any other error fails the test.
pub fn list_refused_parts<T>(result: Result<T, RecoveryError>) -> Vec<UnverifiedPart> {
    match result {
        Ok(_) => Vec::new(),
        Err(RecoveryError::Unverified { parts, .. }) => parts,
        Err(error) => panic!("{error}"),
    }
}

pub fn create_content(group_id: Digest, payload: &str) -> BatchContent {
    BatchContent::Messages(vec![Message::new(group_id, &[], 100_000, payload.as_bytes()).unwrap()])
}

/// Flips a bit of `pattern` in the newest segment that has it, and returns that segment's path.
pub fn damage_pattern(directory: &Path, pattern: &[u8]) -> PathBuf {
    let find_pattern = |path: PathBuf| {
        let content = fs::read(&path).unwrap();
        content
            .windows(pattern.len())
            .position(|window| window == pattern)
            .map(|offset| (path, offset, content))
    };
    let paths = fs::read_dir(directory.join("log")).unwrap().map(|entry| entry.unwrap().path());
    let (path, offset, mut content) = paths.filter_map(find_pattern).max().unwrap();
    content[offset] ^= 1;
    fs::write(&path, content).unwrap();
    path
}

/// Replaces the snapshot of `manifest_path` by one with `service_state`, and returns the path of its manifest.
pub fn append_service_state(manifest_path: &Path, service_state: &[u8]) -> PathBuf {
    let data = [&fs::read(manifest_path.with_extension("data")).unwrap(), service_state].concat();
    let manifest = SnapshotManifest {
        service_bytes: Some(service_state.len() as u64),
        chunk_digests: vec![compute_chunk_digest(&data)],
        ..SnapshotManifest::decode(&fs::read(manifest_path).unwrap()).unwrap()
    };
    for extension in ["manifest", "data"] {
        fs::remove_file(manifest_path.with_extension(extension)).unwrap();
    }
    store_snapshot(manifest_path.parent().unwrap(), &manifest, &data)
}

fn store_snapshot(directory: &Path, manifest: &SnapshotManifest, data: &[u8]) -> PathBuf {
    let path = directory.join(format!("{}-{}.manifest", manifest.height, manifest.compute_id().digest));
    fs::create_dir_all(directory).unwrap();
    fs::write(path.with_extension("data"), data).unwrap();
    fs::write(&path, encode(manifest)).unwrap();
    path
}

pub struct Fixture {
    pub group: TestGroup,
    pub directory: TempDir,
    /// The `format_version` of the headers that it builds.
    pub header_version: u16,
}

impl Fixture {
    pub fn new() -> Self {
        Self {
            group: TestGroup::new(4),
            directory: tempfile::tempdir().unwrap(),
            header_version: FORMAT_VERSION,
        }
    }

    /// Returns one block per `(view, content)`, a second apart. `None` closes the epoch.
    pub fn build_chain(&self, contents: Vec<(u64, Option<BatchContent>)>) -> Vec<TestBlock> {
        self.build_blocks(contents, true)
    }

    pub fn build_uncertified_chain(&self, contents: Vec<(u64, Option<BatchContent>)>) -> Vec<TestBlock> {
        self.build_blocks(contents, false)
    }

    /// Returns one block per entry of `payloads`, with one batch per payload.
    pub fn build_chain_with_batches(&self, payloads: &[&[&str]]) -> Vec<TestBlock> {
        let create_batch = |payload: &&str| create_content(self.group.membership.group_id, payload);
        self.build_blocks(
            payloads.iter().map(|payloads| (0, payloads.iter().map(create_batch))).collect(),
            true,
        )
    }

    fn build_blocks<C: IntoIterator<Item = BatchContent>>(
        &self,
        contents: Vec<(u64, C)>,
        is_certified: bool,
    ) -> Vec<TestBlock> {
        let (group, group_id) = (&self.group, self.group.membership.group_id);
        let mut state =
            ChainState::replay(&group.membership, &RecoveredState::default(), std::iter::empty()).unwrap();
        let build_block = |(view, contents): (u64, C)| {
            let (head, mut parent) = (state.ledger.get_head(), state.ledger.get_state().lane_tips[0]);
            let batches = Vec::from_iter(contents.into_iter().map(|content| {
                let batch = Batch::seal(group_id, &group.keys[0], 0, parent, content);
                parent = batch.to_tip();
                Arc::new(batch)
            }));
            let next_epoch = state.governance.get_pending_epoch().filter(|_| batches.is_empty()).cloned();
            let header = BlockHeader {
                format_version: self.header_version,
                group_id,
                epoch: 0,
                view,
                height: head.height + 1,
                parent: head.digest,
                timestamp_ms: head.timestamp_ms + 1_000,
                backlog_bytes: 0,
                cut: Vec::from_iter(batches.last().map(|batch| batch.to_tip())),
                next_epoch: next_epoch.as_ref().map(Epoch::compute_digest),
            };
            let block = BlockRef { epoch: 0, view, height: header.height, digest: header.compute_digest() };
            state.ledger.execute_block(&header, block.digest, &batches, &group.membership);
            let summary = state.ledger.get_executed_head().summary;
            let certificate = is_certified.then(|| Arc::new(group.create_certificate(block, summary)));
            let block = state.ledger.finalize_block(certificate, next_epoch).unwrap().block;
            state.apply_governance(&block).unwrap();
            TestBlock { block, batches }
        };
        contents.into_iter().map(build_block).collect()
    }

    /// Returns one block with one message per `(view, payload)`.
    pub fn build_message_chain(&self, payloads: &[(u64, &str)]) -> Vec<TestBlock> {
        let group_id = self.group.membership.group_id;
        self.build_chain(
            payloads.iter().map(|&(view, payload)| (view, Some(create_content(group_id, payload)))).collect(),
        )
    }

    /// Returns blocks with the payloads `message-HEIGHT`, each of which expires before the next block.
    pub fn build_expiring_chain(&self, block_count: u64) -> Vec<TestBlock> {
        let create_content = |height: u64| {
            let (group_id, payload) = (self.group.membership.group_id, format!("message-{height}"));
            let message = Message::new(group_id, &[], 1_000 * height + 500, payload.as_bytes()).unwrap();
            (0, Some(BatchContent::Messages(vec![message])))
        };
        self.build_chain((1..=block_count).map(create_content).collect())
    }

    /// Returns a chain that orders `records` and a message, and then closes the epoch.
    pub fn build_closed_chain(&self, records: &[Record]) -> Vec<TestBlock> {
        let contents = records.iter().map(|record| BatchContent::Record(encode(record).into()));
        let contents = contents.chain([create_content(self.group.membership.group_id, "a")]);
        self.build_chain(contents.map(Some).chain([None]).map(|content| (0, content)).collect())
    }

    pub fn create_checkpoint(&self, chain: &[TestBlock]) -> Checkpoint {
        let blocks = chain.iter().map(|block| block.block.clone());
        let ChainState { ledger, governance, .. } =
            ChainState::replay(&self.group.membership, &RecoveredState::default(), blocks).unwrap();
        let state = encode(&(1u16, ledger.get_state(), governance)).into();
        Checkpoint { height: chain.len() as u64, replay_from_height: ledger.get_replay_height(), state }
    }

    /// Writes the snapshot after `chain` into a data directory or a backup, and returns the path of its manifest.
    pub fn write_snapshot(&self, directory: &Path, chain: &[TestBlock]) -> PathBuf {
        let header = &chain.last().unwrap().block.header;
        let mut data = self.create_checkpoint(chain).state.to_vec();
        data.extend(
            chain.iter().flat_map(|block| Ledger::encode_live_entries(&block.block, header.timestamp_ms)),
        );
        let manifest = SnapshotManifest {
            format_version: SNAPSHOT_FORMAT_VERSION,
            height: header.height,
            epoch: header.epoch,
            replica_bytes: data.len() as u64,
            service_bytes: None,
            chunk_digests: vec![compute_chunk_digest(&data)],
        };
        store_snapshot(&directory.join("snapshots"), &manifest, &data)
    }

    /// Stores the signatures of the first `signer_count` members for the snapshot of `manifest_path`.
    pub fn certify_snapshot(&self, manifest_path: &Path, signer_count: usize) {
        self.write_certification(manifest_path, signer_count, 1);
    }

    /// Certifies the snapshot of `manifest_path`, and records that a quorum holds it.
    pub fn confirm_snapshot(&self, manifest_path: &Path) {
        self.write_certification(manifest_path, 2, 3);
    }

    fn write_certification(&self, manifest_path: &Path, signer_count: usize, certification_tag: u8) {
        let id = SnapshotManifest::decode(&fs::read(manifest_path).unwrap()).unwrap().compute_id();
        let sign_snapshot = |index| {
            (
                ReplicaId::from_index(index),
                self.group.keys[index].sign_statement(self.group.membership.signing_id, &id),
            )
        };
        let offer = SnapshotOffer { id, signatures: (0..signer_count).map(sign_snapshot).collect() };
        let certification: SnapshotCertification =
            borsh::from_slice(&encode(&(offer, certification_tag))).unwrap();
        fs::write(manifest_path.with_extension("standing"), certification.encode()).unwrap();
    }

    /// Like [`Self::write_disk`], for a log that lacks the blocks that its checkpoint at `height` does not need.
    pub fn write_pruned_disk(&self, index: usize, chain: &[TestBlock], height: usize) -> Backup {
        let checkpoint = self.create_checkpoint(&chain[..height]);
        let retained = &chain[checkpoint.replay_from_height as usize - 1..];
        let writer = stockade_storage::open(&self.get_member(index).storage, drop).unwrap().writer;
        writer.install_checkpoint(checkpoint.into(), Vec::new(), retained[0].block.summary.first_index);
        list_records(retained, &[]).into_iter().for_each(|record| writer.append(record));
        drop(writer);
        self.write_disk(index, Vec::new(), chain.last())
    }

    pub fn delete_disk(&self, index: usize) {
        fs::remove_dir_all(self.get_member(index).storage.directory).unwrap();
    }

    pub fn open_backup(&self, index: usize) -> Backup {
        Backup::open(&self.get_backup_directory(index), &self.group.epochs).unwrap()
    }

    pub fn get_member(&self, index: usize) -> LocalMember {
        let (key, known_epochs) = (self.group.keys[index].clone(), self.group.epochs.clone());
        let directory = self.directory.path().join(format!("data-{index}"));
        let storage = StorageConfig::new(directory, known_epochs.get_group_id(), key.get_public_key());
        let storage = StorageConfig { reserve_bytes: 0, segment_bytes: 1 << 20, ..storage };
        LocalMember {
            has_service: Some(false),
            replica: ReplicaId::from_index(index),
            key,
            storage,
            retention_s: Some(3_600),
            known_epochs,
            clock_ms: 20_000,
        }
    }

    pub fn get_backup_directory(&self, index: usize) -> PathBuf {
        self.directory.path().join(format!("backup-{index}"))
    }

    /// Writes the disk of the voting member at `index`, and returns its backup.
    pub fn write_disk(&self, index: usize, records: Vec<LogRecord>, prepared: Option<&TestBlock>) -> Backup {
        let sign_block = |block: BlockRef| {
            let sign_statement = |index: usize| {
                let signature = self.group.keys[index]
                    .sign_statement(self.group.membership.group_id, &PrepareStatement { block });
                (ReplicaId::from_index(index), signature)
            };
            Arc::new(PrepareCertificate { block, signatures: (0..3).map(sign_statement).collect() })
        };
        let prepared =
            prepared.map(|prepared| sign_block(prepared.block.certificate.as_ref().unwrap().block));
        let config = self.get_member(index).storage;
        let writer = stockade_storage::open(&config, drop).unwrap().writer;
        records.into_iter().for_each(|record| writer.append(record));
        writer.sync(0, Some(SigningState { incarnation: Some(0), prepared, ..SigningState::default() }));
        drop(writer);
        create_backup(&config, &self.get_backup_directory(index)).unwrap();
        self.open_backup(index)
    }

    /// Returns options that allow unverified data, since most fixtures have no certified snapshot.
    pub fn create_plan_options<'a>(&'a self, member_backups: &'a [Backup]) -> PlanOptions<'a> {
        PlanOptions {
            known_epochs: &self.group.epochs,
            discards_later_epochs: false,
            unverified_policy: UnverifiedPolicy::Allow,
            member_backups,
            timestamp_ms: 0,
        }
    }

    pub fn plan_recovery<'a>(&self, backups: &'a [Backup], timestamp_ms: u64) -> (Recovery, &'a Backup) {
        let options = PlanOptions { timestamp_ms, ..self.create_plan_options(backups) };
        let (plan, backup) = create_plan(backups, options, create_no_changes).unwrap();
        (Recovery::resume(backup, plan).unwrap(), backup)
    }

    pub fn plan_verified_recovery<'a>(
        &self,
        backups: &'a [Backup],
    ) -> Result<(Recovery, &'a Backup), RecoveryError> {
        let options =
            PlanOptions { unverified_policy: UnverifiedPolicy::Refuse, ..self.create_plan_options(backups) };
        let (plan, backup) = create_plan(backups, options, create_no_changes)?;
        Ok((Recovery::resume(backup, plan)?, backup))
    }

    pub fn sign_as(
        &self,
        indexes: &[usize],
        recovery: &mut Recovery,
        backup: &Backup,
    ) -> Result<(), RecoveryError> {
        indexes.iter().try_for_each(|&index| {
            assert!(sign_plan(recovery, backup, &self.get_member(index), Digest([9; 32]), false)?);
            Ok(())
        })
    }

    /// Recovers the group from `backups`, and returns whether member 1 then has the snapshot of each of `manifest_paths`.
    pub fn find_recovered_snapshots(&self, backups: &[Backup], manifest_paths: &[&Path]) -> Vec<bool> {
        let (mut recovery, backup) = self.plan_recovery(backups, 0);
        self.sign_as(&TWO_ROUNDS, &mut recovery, backup).unwrap();
        apply_plan(&recovery, backup, &self.get_member(1)).unwrap();
        let directory = self.get_member(1).storage.directory.join("snapshots");
        manifest_paths.iter().map(|path| directory.join(path.file_name().unwrap()).exists()).collect()
    }

    pub fn read_signing_state(&self, index: usize) -> SigningState {
        stockade_storage::open(&self.get_member(index).storage, drop)
            .unwrap()
            .recovered
            .signing_state
            .unwrap()
    }

    /// Applies the plan to every member, and checks that each log is valid and starts with `expected_blocks`.
    pub fn check_recovery(&self, recovery: &Recovery, backup: &Backup, expected_blocks: &[TestBlock]) {
        let epoch = recovery.get_epochs().get_newest().epoch.number;
        for index in 0..4 {
            assert_eq!(
                apply_plan(recovery, backup, &self.get_member(index)).unwrap(),
                ApplyOutcome::Recovered
            );
            assert_eq!(self.read_signing_state(index), SigningState { epoch, ..SigningState::default() });
            let directory = self.get_backup_directory(10 + index);
            create_backup(&self.get_member(index).storage, &directory).unwrap();
            let recovered = Backup::open(&directory, &self.group.epochs).unwrap();
            let report = recovered.verify().unwrap();
            assert_eq!((report.epoch, report.certified_height), (epoch, expected_blocks.len() as u64 + 2));
            assert_eq!(report.damaged_heights, []);
            for TestBlock { block, .. } in expected_blocks {
                assert_eq!(recovered.reader.read_block(block.header.height).unwrap().summary, block.summary);
                recovered.epochs.verify_certificate(block.certificate.as_ref().unwrap()).unwrap();
            }
        }
    }
}
