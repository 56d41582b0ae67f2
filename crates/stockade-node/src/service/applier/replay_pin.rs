//! Keeps what a reset service needs to recompute the results that this member has missed and could not recover.
//!
//! Invariants:
//! - The missed heights are durable before the service gets a later block. Until their results are proven here, the disk
//!   keeps a certified snapshot below them, or else the log from height 1, and every later block, unless it lacks spare space.
//! - A replay adds results only at those heights, and only in the history in which they were missed.
//!
//! Memory: one range of heights per crash. Disk: hard links to one snapshot, and the blocks after it.

use std::{
    fs, io,
    path::{Path, PathBuf},
    sync::Arc,
    time::Instant,
};

use serde::{Deserialize, Serialize};
use stockade_replica::SnapshotManifest;
use stockade_results::{Denial, ResultHolding, get_window};
use stockade_types::{Digest, HeightRanges, is_bug_planted};

use super::{Applier, IDLE_TIMEOUT, blocks::describe_store_failure};
use crate::service::{
    config::ServiceSetupError,
    findings::write_json,
    lock,
    progress::{MissedResults, Progress},
    snapshots::SnapshotStore,
    state::Outage,
};

/// Below the data directory.
const DIRECTORY: &str = "missed-results";
const RECORD_FILE: &str = "heights.json";

#[derive(Clone, Serialize, Deserialize)]
struct PinRecord {
    heights: HeightRanges,
    /// The height and the summary digest of the first block that was missed. A recovery can abandon it.
    first_block: (u64, Digest),
}

pub(in crate::service) struct ReplayPin {
    directory: PathBuf,
    record: Option<PinRecord>,
    /// `None` if the replay starts at height 1.
    snapshot: Option<(Arc<SnapshotStore>, Arc<SnapshotManifest>)>,
    next_check_at: Instant,
}

impl ReplayPin {
    /// Call it before the replica can prune.
    pub fn open(data_directory: &Path, progress: &Progress) -> Result<Self, ServiceSetupError> {
        let directory = data_directory.join(DIRECTORY);
        let create_error = |path, cause| ServiceSetupError::MissedResults {
            path,
            directory: data_directory.join(DIRECTORY),
            cause,
        };
        let mut pin = Self { directory, record: None, snapshot: None, next_check_at: Instant::now() };
        let path = pin.directory.join(RECORD_FILE);
        match fs::read(&path).and_then(|content| Ok(serde_json::from_slice(&content)?)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(pin),
            record => pin.record = Some(record.map_err(|error| create_error(path, error))?),
        }
        pin.load_snapshot().map_err(|error| create_error(pin.directory.clone(), error))?;
        pin.publish_heights(progress);
        Ok(pin)
    }

    fn load_snapshot(&mut self) -> io::Result<()> {
        let store = Arc::new(SnapshotStore::open(self.directory.clone())?);
        let manifest = store.list_ids().first().and_then(|&id| store.get_manifest(id));
        self.snapshot = manifest.map(|manifest| (store, manifest));
        Ok(())
    }

    fn get_snapshot_height(&self) -> u64 {
        self.snapshot.as_ref().map_or(0, |(_, manifest)| manifest.height)
    }

    fn publish_heights(&self, progress: &Progress) {
        lock(&progress.health).missed_results = self.record.as_ref().map(|record| MissedResults {
            heights: record.heights.clone(),
            first_replayed_height: self.get_snapshot_height() + 1,
        });
    }

    /// Returns the greatest missed height, or 0.
    pub fn get_last_height(&self) -> u64 {
        self.record.as_ref().and_then(|record| record.heights.get_last_height()).unwrap_or(0)
    }

    pub fn contains_height(&self, height: u64) -> bool {
        self.record.as_ref().is_some_and(|record| record.heights.contains_height(height))
    }

    pub fn release(&mut self, progress: &Progress) {
        if self.record.take().is_some() {
            self.snapshot = None;
            // A record without its snapshot would pin the log from height 1.
            fs::remove_file(self.directory.join(RECORD_FILE)).ok();
            fs::remove_dir_all(&self.directory).ok();
            self.publish_heights(progress);
        }
    }
}

impl Applier {
    /// The service has applied the blocks from `first_height` to `last_height`, and nothing has supplied their results.
    pub(super) fn pin_replay(&mut self, first_height: u64, last_height: u64) -> Result<(), Outage> {
        self.update_replay_pin();
        let Ok(first_block) = self.reader.read_block(first_height) else { return Ok(()) };
        if self.replay_pin.record.is_none() || self.replay_pin.get_snapshot_height() >= first_height {
            let directory = &self.replay_pin.directory;
            let manifests = self.list_certified_snapshots(self.reader.get_first_height() - 1);
            let is_below = |manifest: &&Arc<SnapshotManifest>| {
                manifest.height < first_height && manifest.service_bytes.is_some()
            };
            fs::remove_dir_all(directory).ok();
            fs::create_dir(directory).map_err(describe_store_failure)?;
            if let Some(manifest) = manifests.iter().find(is_below)
                && let Err(error) = self.store.link_snapshot(manifest.compute_id(), directory)
            {
                tracing::error!(height = manifest.height, %error, "cannot keep the snapshot below missed results");
            }
            self.replay_pin.load_snapshot().map_err(describe_store_failure)?;
        }
        let pin = &mut self.replay_pin;
        let mut record = pin.record.clone().unwrap_or(PinRecord {
            heights: HeightRanges::default(),
            first_block: (first_height, first_block.summary.compute_digest()),
        });
        record.heights.insert_range(first_height..=last_height);
        write_json(&pin.directory.join(RECORD_FILE), &record)
            .and_then(|()| fs::File::open(&self.results.data_directory)?.sync_all())
            .map_err(describe_store_failure)?;
        pin.record = Some(record);
        pin.publish_heights(&self.progress);
        Ok(())
    }

    /// Removes the lowest `heights` that need no replay, in one window at most.
    fn remove_settled_heights(&self, heights: &mut HeightRanges) -> io::Result<()> {
        let Some(range) = heights.iter_ranges().next() else { return Ok(()) };
        let range = *range.start()..=*range.end().min(get_window(*range.start()).end());
        for (height, holding) in range.clone().zip(self.results.list_holdings(range)?) {
            let is_settled = matches!(holding, ResultHolding::Proven | ResultHolding::Resultless)
                || self.results.store.is_withdrawn(height)
                || self.results.fetch_queue.find_denial(height) == Some(Denial::Resultless)
                || self.reader.read_block(height).is_ok_and(|block| block.summary.message_count == 0);
            if !is_settled {
                break;
            }
            heights.remove_range(height..=height);
        }
        Ok(())
    }

    /// Calls [`Self::update_replay_pin`] once per [`IDLE_TIMEOUT`].
    pub(super) fn poll_replay_pin(&mut self) {
        if self.replay_pin.record.is_some() && Instant::now() >= self.replay_pin.next_check_at {
            self.replay_pin.next_check_at = Instant::now() + IDLE_TIMEOUT;
            self.update_replay_pin();
        }
    }

    /// Releases a pin that has no use any more, and otherwise asks the peers for the first result or proof that it awaits.
    pub(super) fn update_replay_pin(&mut self) {
        let Some(mut record) = self.replay_pin.record.clone() else { return };
        let (first_height, summary_digest) = record.first_block;
        let first_block = self.reader.read_block(first_height);
        if first_block.is_ok_and(|block| block.summary.compute_digest() != summary_digest) {
            return self.replay_pin.release(&self.progress);
        }
        // The next call repeats a failed read.
        self.remove_settled_heights(&mut record.heights).ok();
        let Some(height) = record.heights.get_first_height() else {
            return self.replay_pin.release(&self.progress);
        };
        if self.reader.get_lowest_height() > self.replay_pin.get_snapshot_height() + 1 {
            let heights = &record.heights;
            tracing::error!(%heights, "the blocks that recompute missed results are pruned, so those results are lost here");
            return self.replay_pin.release(&self.progress);
        }
        self.results.fetch_queue.add_demand(height);
        self.replay_pin.record = Some(record);
        self.replay_pin.publish_heights(&self.progress);
    }

    /// Returns whether a reset service must replay from the pin. A diverged one first needs the members' newest state.
    pub(super) fn needs_pinned_replay(&mut self) -> bool {
        self.update_replay_pin();
        let snapshot_height = self.replay_pin.get_snapshot_height();
        // Until the log has that block, a recovery may have abandoned the snapshot.
        self.replay_pin
            .record
            .as_ref()
            .is_some_and(|record| self.reader.read_block(record.first_block.0).is_ok())
            && !self.result_history.is_repairing
            && self.reader.get_first_height() <= snapshot_height + 1
            && self.find_last_unsupported_height().unwrap_or(0) <= snapshot_height
            && !is_bug_planted("reset_skips_missed_results")
    }

    /// Returns whether a service at height 0 has restored the pinned snapshot.
    pub(super) fn restore_pinned_snapshot(&mut self) -> bool {
        let snapshot = self.needs_pinned_replay().then(|| self.replay_pin.snapshot.clone()).flatten();
        snapshot.is_some_and(|(store, manifest)| {
            self.restore_state(&store, &manifest).inspect_err(|outage| tracing::warn!("{}", outage.message))
                == Ok(true)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn error_of_a_damaged_record_names_the_file_and_what_its_deletion_loses() {
        let data_directory = tempfile::tempdir().unwrap();
        let progress = Progress::new(&Default::default(), 0, Default::default());
        let directory = data_directory.path().join(DIRECTORY);
        let path = directory.join(RECORD_FILE);
        fs::create_dir(&directory).unwrap();
        fs::write(&path, "{").unwrap();
        let message = ReplayPin::open(data_directory.path(), &progress).err().unwrap().to_string();
        for expected in [
            &format!("cannot read {}:", path.display()),
            &format!("delete the whole directory {} ", directory.display()),
            "cannot recompute the results that it has missed",
        ] {
            assert!(message.contains(expected), "{message}");
        }
        fs::remove_dir_all(directory).unwrap();
        assert!(ReplayPin::open(data_directory.path(), &progress).is_ok());
    }
}
