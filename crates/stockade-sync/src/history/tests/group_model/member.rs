//! A member's configuration and disk, and its end of the links.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    num::NonZeroU64,
    time::Duration,
};

use stockade_gossip::Outcome;
use stockade_storage::StorageConfig;
use stockade_types::{Instant, MemberSet, ReplicaId, encode};
use tempfile::TempDir;

use super::{
    checks::Item,
    hostile::Strategy,
    network::{Network, Packet, Payload},
    process::Process,
};
use crate::{CatchUpFrame, SnapshotCertification, SnapshotId, SnapshotUse, history::tests::fixture::History};

/// What survives a restart.
pub struct Disk {
    directory: TempDir,
    pub snapshots: BTreeMap<SnapshotId, Option<SnapshotCertification>>,
    /// The readable items at the last check, without those that were damaged since.
    pub checked_items: BTreeSet<Item>,
    pub checkpoint_height: u64,
    pub has_flipped_record: bool,
    pub inherited_interval: Option<NonZeroU64>,
}

impl Default for Disk {
    fn default() -> Self {
        let (snapshots, checked_items, checkpoint_height, has_flipped_record) = Default::default();
        Self {
            directory: tempfile::tempdir().unwrap(),
            snapshots,
            checked_items,
            checkpoint_height,
            has_flipped_record,
            inherited_interval: None,
        }
    }
}

impl Disk {
    /// The model scrubs at each start, so that a seed repeats exactly.
    pub fn create_config(&self, history: &History) -> StorageConfig {
        let (group_id, public_key) =
            (history.group.epochs.get_group_id(), history.group.keys[0].get_public_key());
        let config = StorageConfig::new(self.directory.path(), group_id, public_key);
        StorageConfig { segment_bytes: 128 << 10, reserve_bytes: 0, scrub_bytes_per_s: Some(0), ..config }
    }

    /// Damages the record or a batch of the block at `height`, or else of a random one below the checkpoint, and returns its height.
    pub fn flip_bit(
        &mut self,
        history: &History,
        height: Option<u64>,
        random: &mut fastrand::Rng,
    ) -> Option<u64> {
        let is_candidate = |item: &&Item| {
            item.height < self.checkpoint_height && height.is_none_or(|height| item.height == height)
        };
        let item = *random.choice(Vec::from_iter(self.checked_items.iter().filter(is_candidate)))?;
        let (record, batches) = &history.blocks[item.height as usize - 1];
        let encoding = match item.batch_digest {
            Some(digest) => batches[record.batches.iter().position(|tip| tip.digest == digest)?].to_vec(),
            None => encode(&(&record.header, record.summary)),
        };
        let directories = ["log", "earlier-log"].map(|name| fs::read_dir(self.directory.path().join(name)));
        for path in directories.into_iter().flatten().flatten().map(|entry| entry.unwrap().path()) {
            let mut content = fs::read(&path).unwrap();
            let offsets: Vec<_> = memchr::memmem::find_iter(&content, &encoding).collect();
            offsets.iter().for_each(|offset| content[offset + encoding.len() / 2] ^= 1);
            if !offsets.is_empty() {
                fs::write(&path, content).unwrap();
            }
        }
        self.has_flipped_record |= item.batch_digest.is_none();
        // A batch is readable only through its record.
        self.checked_items
            .retain(|other| other.height != item.height || (item.batch_digest.is_some() && *other != item));
        Some(item.height)
    }
}

/// How a member takes and uses snapshots. The default has a configured interval, and writes in no time.
#[derive(Clone, Copy, Debug, Default)]
pub struct SnapshotBehavior {
    pub inherits_interval: bool,
    pub write_duration: Duration,
    /// A hostile member always states that it downloads its oldest snapshot.
    pub pins_falsely: bool,
}

pub struct Member {
    pub replica: ReplicaId,
    /// `None` for an archive.
    pub retained_block_count: Option<u64>,
    /// `None` for a correct member.
    pub strategy: Option<Strategy>,
    pub snapshot_behavior: SnapshotBehavior,
    /// It precedes `disk`, so that it is dropped first.
    pub process: Option<Process>,
    pub disk: Disk,
}

impl Member {
    pub fn new(replica: ReplicaId, retained_block_count: Option<u64>, strategy: Option<Strategy>) -> Self {
        let (snapshot_behavior, process, disk) = Default::default();
        Self { replica, retained_block_count, strategy, snapshot_behavior, process, disk }
    }

    pub fn is_correct_archive(&self) -> bool {
        self.strategy.is_none() && self.retained_block_count.is_none()
    }

    pub fn get_height(&self) -> Option<u64> {
        self.process.as_ref().map(|process| process.height)
    }

    /// Returns whether the member has its retained history and is near the head. A learner receives no block directly.
    pub fn is_ready(&self, history: &History) -> bool {
        (self.process.as_ref()).is_some_and(|process| {
            process.catch_up.has_retained_history() && process.height + 10 >= history.get_height()
        })
    }

    pub fn start_process(&mut self, now: Instant, history: &History, departing_members: MemberSet) {
        let mut process = Process::start(
            now,
            history,
            self.replica,
            self.retained_block_count,
            self.snapshot_behavior,
            &mut self.disk,
        );
        process.catch_up.set_departing_members(departing_members);
        self.process = Some(process);
    }

    pub fn stop_process(&mut self) {
        self.process = None;
    }

    pub fn deliver_live_block(&mut self, now: Instant, history: &History) {
        let process = self.process.as_mut().unwrap();
        let certificate = history.blocks[process.height as usize].0.certificate.clone();
        process.deliver_block(now, history, certificate, &mut self.disk);
    }

    /// Returns whether the sender is blamed.
    pub fn handle_packet(
        &mut self,
        now: Instant,
        history: &History,
        network: &mut Network,
        packet: Packet,
    ) -> bool {
        let (Some(process), sender) = (&mut self.process, packet.sender) else { return false };
        match packet.payload {
            Payload::Head(height) => process.catch_up.record_claim(sender, height, 0),
            Payload::Frame(CatchUpFrame::Inventory(inventory))
                if !history.group.membership.members.contains(sender) =>
            {
                process.catch_up.handle_learner_inventory(sender, &inventory);
            }
            Payload::Frame(frame) => process.catch_up.handle_frame(now, sender, frame),
            Payload::Request(request_id, request) => {
                let body = match self.strategy {
                    Some(strategy) => strategy.answer_request(history, request),
                    None => Some(process.serve_request(request, &self.disk)),
                };
                body.into_iter().for_each(|body| {
                    network.send_packet(now, self.replica, sender, Payload::Response(request_id, body))
                });
            }
            Payload::Response(request_id, body) => {
                return process.handle_response(now, history, sender, request_id, body)
                    == Some(Outcome::Invalid);
            }
        }
        false
    }

    pub fn run_step(&mut self, now: Instant, history: &History, network: &mut Network) {
        let Some(process) = &mut self.process else { return };
        for (peer, mut payload) in process.run_step(now, history, &mut self.disk) {
            if let (Payload::Frame(CatchUpFrame::Inventory(inventory)), Some(_)) =
                (&mut payload, self.strategy)
            {
                (inventory.held_ranges, inventory.unconfirmed_ranges) =
                    ((1..=u64::MAX).into(), Default::default());
                if self.snapshot_behavior.pins_falsely {
                    inventory.snapshot_use = inventory
                        .offers
                        .first()
                        .map(|offer| SnapshotUse::Restore { height: offer.id.height });
                }
            }
            network.send_packet(now, self.replica, peer, payload);
        }
    }
}
