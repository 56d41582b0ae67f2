//! Power loss at any write or sync: each unsynced sector is lost or persisted independently.

use std::{
    collections::BTreeMap,
    fs, io,
    path::{Path, PathBuf},
    sync::Arc,
};

use fastrand::Rng;
use parking_lot::Mutex;
use stockade_types::{
    Batch, BatchContent, BlockRef, Digest, LaneId, LaneTip, LogRecord, Message, PrepareCertificate,
    SigningState,
};

use super::{Operation, add_fault_hook, fixture::*, history::History, remove_fault_hooks, run_seeds};
use crate::{
    StorageConfig, StorageError, StorageEvent,
    commit::{COMMIT_AREA_BYTES, COMPLETION_MARKER},
    disk::SECTOR_BYTES,
    initialize,
};

fn is_findings_file(path: &Path) -> bool {
    path.with_extension("").ends_with("findings")
}

/// Tracks the synced content of a directory, and copies what a power loss would leave to `image_directory`.
pub struct PowerLoss {
    rng: Rng,
    directory: PathBuf,
    image_directory: PathBuf,
    /// Keyed by path without extension, so that it follows the renaming of a temporary file.
    synced_content: BTreeMap<PathBuf, Vec<u8>>,
    remaining_operation_count: usize,
}

impl PowerLoss {
    /// Adds a fault hook that cuts the power at a random operation.
    pub fn schedule(directory: &Path, image_directory: &Path, rng: &mut Rng) -> Arc<Mutex<Self>> {
        let read_content = |path: PathBuf| Some((path.with_extension(""), fs::read(path).ok()?));
        let power_loss = Arc::new(Mutex::new(Self {
            rng: rng.fork(),
            directory: directory.to_owned(),
            image_directory: image_directory.to_owned(),
            synced_content: list_paths(directory).into_iter().filter_map(read_content).collect(),
            remaining_operation_count: rng.usize(1..60),
        }));
        let hook_state = power_loss.clone();
        add_fault_hook(directory, move |operation, path| {
            // The id index has its own thread, and its files are never relied on to be durable.
            // So has the scrub, which replaces the findings atomically.
            let is_tracked = !path.parent().unwrap().ends_with("ids")
                && !is_findings_file(path)
                && matches!(operation, Operation::Write | Operation::Sync);
            if is_tracked { hook_state.lock().handle_operation(operation, path) } else { Ok(()) }
        });
        power_loss
    }

    pub fn has_occurred(&self) -> bool {
        self.remaining_operation_count == 0
    }

    fn handle_operation(&mut self, operation: Operation, path: &Path) -> io::Result<()> {
        if self.remaining_operation_count == 1 {
            self.write_image();
        }
        self.remaining_operation_count = self.remaining_operation_count.saturating_sub(1);
        if self.remaining_operation_count == 0 {
            return Err(io::Error::other("power loss"));
        }
        if operation == Operation::Sync {
            self.synced_content.insert(path.with_extension(""), fs::read(path)?);
        }
        Ok(())
    }

    fn write_image(&mut self) {
        let loss_probability = [0.0, 0.02, 0.1, 0.5, 1.0][self.rng.usize(0..5)];
        // A listing can miss a file that is replaced meanwhile.
        for path in list_paths(&self.directory).into_iter().chain([self.directory.join("findings")]) {
            let Ok(mut content) = fs::read(&path) else { continue };
            let mut synced = self.synced_content.get(&path.with_extension("")).cloned().unwrap_or_default();
            if is_findings_file(&path) {
                synced = content.clone();
            }
            if synced.len() > content.len() && self.rng.bool() {
                content.extend_from_slice(&synced[content.len()..]);
            }
            synced.resize(content.len(), 0);
            for (sector, synced_sector) in content.chunks_mut(SECTOR_BYTES).zip(synced.chunks(SECTOR_BYTES)) {
                if self.rng.f64() < loss_probability {
                    sector.copy_from_slice(synced_sector);
                }
            }
            let image_path = self.image_directory.join(path.strip_prefix(&self.directory).unwrap());
            fs::create_dir_all(image_path.parent().unwrap()).unwrap();
            fs::write(image_path, content).unwrap();
        }
    }
}

/// The number of records that the last completed sync covered, and that the last requested sync covered.
#[derive(Default)]
struct Progress {
    synced_count: usize,
    requested_count: usize,
}

/// Checks the recovered state, then appends until the history ends or storage fails.
fn run_until_failure(
    fixture: &Fixture,
    history: &History,
    rng: &mut Rng,
    progress: &mut Progress,
) -> Result<(), StorageError> {
    let state = fixture.recovered.signing_state.clone().expect("a power loss keeps the signing state");
    let covered_count = state.view as usize;
    assert!(
        [progress.synced_count, progress.requested_count].contains(&covered_count),
        "state {covered_count}"
    );
    assert!(covered_count == 0 || state == create_state(covered_count));
    *progress = Progress { synced_count: covered_count, requested_count: covered_count };

    // Everything that the state covers is recovered, even if its sync was not reported.
    let final_height = fixture.reader.get_final_height();
    fixture.check_replay(history);
    for batch in history.get_pending_batches(covered_count, final_height) {
        assert!(fixture.recovered.batches.contains(&batch), "batch {:?} is lost", batch.to_tip());
    }
    for record in &history.records[..covered_count] {
        match record {
            LogRecord::Final(block) => assert!(block.header.height <= final_height),
            LogRecord::Proposal(proposal) if proposal.header.height > final_height => {
                assert!(fixture.recovered.proposals.contains(proposal));
            }
            LogRecord::Checkpoint(checkpoint) => {
                assert!(fixture.recovered.checkpoint.as_ref().unwrap().height >= checkpoint.height);
            }
            _ => {}
        }
    }
    fixture.count_failed_reads(history);
    assert_eq!(fixture.list_damaged_heights(), [0u64; 0]);

    // A checkpoint directly after the recovered block may be lost, so that record is appended again.
    let first_index = covered_count.max(history.count_records_through(final_height));
    for (record_count, record) in (1..).zip(&history.records).skip(first_index) {
        fixture.writer.append(record.clone());
        if rng.u8(0..40) == 0 {
            fixture.writer.prune_below(fixture.reader.get_final_height() / 2);
        }
        if rng.u8(0..8) == 0 || record_count == history.records.len() {
            progress.requested_count = record_count;
            fixture.sync_state(Some(create_state(record_count)))?;
            progress.synced_count = record_count;
        }
    }
    Ok(())
}

#[test]
fn keeps_synced_records_and_state_across_repeated_power_losses() {
    run_seeds(25, |seed| {
        let (history, mut rng) = (History::generate(seed, 50), Rng::with_seed(seed));
        let mut directory = create_directory();
        initialize(&create_config(directory.path(), &history)).unwrap();
        let mut progress = Progress::default();
        loop {
            let image_directory = create_directory();
            let power_loss = PowerLoss::schedule(directory.path(), image_directory.path(), &mut rng);
            let config = create_config(directory.path(), &history);
            let result = Fixture::open(&config)
                .and_then(|fixture| run_until_failure(&fixture, &history, &mut rng, &mut progress));
            remove_fault_hooks(directory.path());
            if !power_loss.lock().has_occurred() {
                result.unwrap();
                let fixture = Fixture::open(&config).unwrap();
                assert_eq!(fixture.reader.get_final_height(), 50);
                return fixture.check_all_reads(&history);
            }
            directory = image_directory;
        }
    });
}

/// Syncs a batch with `payload` and state 1000 after state 500, in one `fdatasync`. Returns the segment's path, and its
/// content before that write and at its sync.
fn write_last_batch(config: &StorageConfig, history: &History, payload: &[u8]) -> (PathBuf, [Vec<u8>; 2]) {
    let fixture = Fixture::create_filled(config, history);
    fixture.sync_state(Some(create_state(500))).unwrap();
    let path = get_newest_segment(config);
    let old_content = fs::read(&path).unwrap();
    let content = BatchContent::Messages(vec![Message::new(config.group_id, &[1], 1, payload).unwrap()]);
    let batch = Batch::seal(config.group_id, &history.group.keys[0], 0, LaneTip::empty(LaneId(0)), content);
    fixture.writer.append(LogRecord::Batch(Arc::new(batch)));
    fixture.sync_state(Some(create_state(1000))).unwrap();
    drop(fixture);
    rewrite_commit_as_version_1(config, get_synced_length(&old_content));
    let mut new_content = fs::read(&path).unwrap();
    let marker_end = get_written_length(&new_content);
    new_content[marker_end - COMPLETION_MARKER.len()..].fill(0);
    (path, [old_content, new_content])
}

#[test]
fn rejects_a_commit_that_lacks_any_one_sector_of_a_mostly_zero_payload() {
    let history = History::generate(1, 0);
    let directory = create_directory();
    let (_, [_, content]) =
        write_last_batch(&create_config(directory.path(), &history), &history, &[9; 3000]);
    let payload_offset = content.windows(3000).position(|window| window == [9; 3000]).unwrap();
    let boundary_index = SECTOR_BYTES - payload_offset % SECTOR_BYTES;

    for sector_prefix in [&[7][..], &COMPLETION_MARKER] {
        let mut payload = [0; 3000];
        payload[boundary_index..][..sector_prefix.len()].copy_from_slice(sector_prefix);
        let mut lost_sector_count = 0;
        loop {
            let directory = create_directory();
            let config = create_config(directory.path(), &history);
            let (path, [old_content, mut content]) = write_last_batch(&config, &history, &payload);
            let offsets = (COMMIT_AREA_BYTES..=content.len() - SECTOR_BYTES).step_by(SECTOR_BYTES);
            let mut written_sectors = (offsets.map(|offset| offset..offset + SECTOR_BYTES))
                .filter(|sector| content[sector.clone()] != old_content[sector.clone()]);
            let Some(sector) = written_sectors.nth(lost_sector_count) else {
                fs::write(path, content).unwrap();
                assert_eq!(Fixture::open(&config).unwrap().recovered.signing_state.unwrap().view, 1000);
                break;
            };
            content[sector.clone()].copy_from_slice(&old_content[sector.clone()]);
            fs::write(path, content).unwrap();
            let state = Fixture::open(&config).unwrap().recovered.signing_state.unwrap();
            assert_eq!(state.view, 500, "lost sector {sector:?}, sector_prefix {sector_prefix:?}");
            lost_sector_count += 1;
        }
        assert!(lost_sector_count >= 3, "lost_sector_count {lost_sector_count}");
    }
}

#[test]
fn reports_a_failed_sync_or_write_once_and_never_syncs_again() {
    for (failing_operation, kind) in
        [(Operation::Sync, io::ErrorKind::StorageFull), (Operation::Write, io::ErrorKind::Other)]
    {
        let (history, directory) = (History::generate(1, 5), create_directory());
        let config = create_config(directory.path(), &history);
        let fixture = Fixture::create_filled(&config, &history);
        add_fault_hook(directory.path(), move |operation, _| {
            if operation == failing_operation { Err(kind.into()) } else { Ok(()) }
        });
        let error = fixture.sync_state(Some(create_state(1000))).unwrap_err();
        assert!(matches!(&error, StorageError::Io { source, .. } if source.kind() == kind), "{error}");
        assert!(error.to_string().contains(".segment"), "{error}");

        remove_fault_hooks(directory.path());
        fixture.writer.sync(6, Some(create_state(2000)));
        drop(fixture.writer);
        assert!(!fixture.events.try_iter().any(|event| matches!(event, StorageEvent::Synced { .. })));
        let fixture = Fixture::open(&config).unwrap();
        let view = fixture.recovered.signing_state.as_ref().unwrap().view;
        assert!([history.records.len() as u64, 1000].contains(&view), "view {view}");
        fixture.check_all_reads(&history);
    }
}

#[test]
fn syncs_records_first_only_if_the_signing_state_has_more_than_a_new_prepare() {
    let (history, directory) = (History::generate(1, 10), create_directory());
    let config = StorageConfig { segment_bytes: 8 << 20, ..create_config(directory.path(), &history) };
    let fixture = Fixture::open(&config).unwrap();
    let mut state = create_state(2);
    fixture.sync_state(Some(state.clone())).unwrap();
    let sync_count = Arc::new(Mutex::new(0));
    let hook_count = sync_count.clone();
    add_fault_hook(directory.path(), move |operation, _| {
        *hook_count.lock() += usize::from(operation == Operation::Sync);
        Ok(())
    });
    for (height, record) in (1..).zip(&history.records) {
        let block = BlockRef { epoch: 0, view: 2, height, digest: Digest::ZERO };
        match height % 4 {
            0 => {}
            1 => state.last_prepare = Some(block),
            2 => state.prepared = Some(Arc::new(PrepareCertificate { block, signatures: Vec::new() })),
            _ => state.lane_tips = vec![LaneTip { sequence: height, ..LaneTip::empty(LaneId(0)) }],
        }
        fixture.writer.append(record.clone());
        fixture.sync_state(Some(state.clone())).unwrap();
        fixture.sync_state(None).unwrap();
        let expected_count = if height % 4 < 2 { 1 } else { 2 };
        assert_eq!(std::mem::take(&mut *sync_count.lock()), expected_count, "height {height}");
    }
    fixture.sync_state(Some(create_state(3))).unwrap();
    assert_eq!(*sync_count.lock(), 1, "a signing state without records needs one sync");
}

#[test]
fn keeps_the_synced_signing_state_whichever_sector_a_power_loss_erases() {
    let (history, old_state) = (History::generate(3, 2), create_state(500));
    let block = create_state(1000).prepared.unwrap().block;
    let new_states = [
        SigningState { view: 1000, last_prepare: Some(block), ..old_state.clone() },
        SigningState { prepared: create_state(1000).prepared, ..old_state.clone() },
        SigningState { lane_tips: vec![LaneTip::empty(LaneId(0))], ..old_state.clone() },
        SigningState { leave_view: Some(500), ..old_state.clone() },
        SigningState { epoch: 1, ..old_state.clone() },
        SigningState { rejoin_nonce: Some(Digest::ZERO), ..old_state.clone() },
    ];
    for state in new_states {
        let directory = create_directory();
        let config = StorageConfig { segment_bytes: 256 << 10, ..create_config(directory.path(), &history) };
        let fixture = Fixture::open(&config).unwrap();
        fixture.sync_state(Some(old_state.clone())).unwrap();
        let path = get_newest_segment(&config);
        let previous_length = get_synced_length(&fs::read(&path).unwrap());
        history.records.iter().for_each(|record| fixture.writer.append(record.clone()));
        fixture.sync_state(Some(state.clone())).unwrap();
        drop(fixture);
        let mut content = fs::read(&path).unwrap();
        let synced_length = get_synced_length(&content);
        content[synced_length..].fill(0);
        assert!(synced_length > previous_length + SECTOR_BYTES, "synced_length {synced_length}");
        for offset in (previous_length..synced_length).step_by(SECTOR_BYTES) {
            let mut erased_content = content.clone();
            erased_content[offset..][..SECTOR_BYTES].fill(0);
            fs::write(&path, erased_content).unwrap();
            let recovered_state = Fixture::open(&config).unwrap().recovered.signing_state;
            assert_eq!(recovered_state.as_ref(), Some(&state), "erased sector at offset {offset}");
        }
    }
}
