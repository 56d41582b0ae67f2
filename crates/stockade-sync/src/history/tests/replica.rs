//! The whole component as replica 0 of seven, against peers that serve in-memory disks.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use stockade_gossip::Outcome;
use stockade_types::*;

use super::{
    fixture::{History, serve_body},
    memory_disk::MemoryDisk,
};
use crate::{history::reconciler::wire::BLOCKS_PER_CERTIFICATE, *};

const STEP_DURATION: Duration = Duration::from_millis(100);

pub struct Fixture {
    pub history: History,
    pub catch_up: CatchUp,
    pub epochs: EpochChain,
    pub now: Instant,
    pub disk: MemoryDisk,
    pub expired_height: u64,
    /// Of the linked peers, from replica 1 on.
    pub holders: Vec<MemoryDisk>,
    pub blamed: MemberSet,
    pub blocker: Option<CatchUpBlocker>,
    pub is_only_archive: bool,
    /// The next step handles them.
    pub inputs: Vec<StorageInput>,
    pub service_inputs: Vec<ServiceInput>,
}

pub fn is_listing(request: CatchUpRequest) -> bool {
    matches!(request, CatchUpRequest::Blocks(BlockRequest { content: BlockContent::Listing { .. }, .. }))
}

impl Fixture {
    /// The replica has restored a snapshot of the whole history. Peer `k + 1` holds the blocks from `first_heights[k]`.
    pub fn from_snapshot(history: History, first_heights: &[u64]) -> Self {
        let holders = first_heights
            .iter()
            .map(|&first_height| MemoryDisk::new(&history, first_height..=u64::MAX))
            .collect();
        let mut fixture = Self {
            catch_up: CatchUp::new(ReplicaId::from_index(0)),
            epochs: history.group.epochs.clone(),
            history,
            now: Instant(0),
            disk: MemoryDisk::default(),
            expired_height: 0,
            holders,
            blamed: MemberSet::EMPTY,
            blocker: None,
            is_only_archive: false,
            inputs: Vec::new(),
            service_inputs: Vec::new(),
        };
        for index in 1..=first_heights.len() {
            fixture.catch_up.reset_link(fixture.now, ReplicaId::from_index(index), true);
            fixture.edit_holder(index, |_| {});
        }
        fixture
    }

    /// Like [`Self::from_snapshot`], but the replica holds every block.
    pub fn from_archive(history: History, first_heights: &[u64]) -> Self {
        Self { disk: MemoryDisk::new(&history, 1..=u64::MAX), ..Self::from_snapshot(history, first_heights) }
    }

    /// Edits the disk of the peer with this id, which then sends its inventory.
    pub fn edit_holder(&mut self, index: usize, edit: impl FnOnce(&mut MemoryDisk)) {
        let (disk, height) = (&mut self.holders[index - 1], self.history.get_height());
        edit(disk);
        let stored = disk.describe_history(height);
        let mut held_ranges = stored.held_ranges.compute_difference(&stored.damaged_ranges);
        held_ranges.insert_range(height + 1..=u64::MAX);
        let inventory = Inventory {
            held_ranges,
            damaged_ranges: stored.damaged_ranges,
            unconfirmed_ranges: stored.unconfirmed_ranges,
            has_retention: disk.has_retention,
            ..Inventory::default()
        };
        self.catch_up.handle_frame(
            self.now,
            ReplicaId::from_index(index),
            CatchUpFrame::Inventory(inventory),
        );
    }

    /// Sends each need to its holders until one delivers. `edit_body` stands for the holder.
    pub fn run_steps(
        &mut self,
        step_count: usize,
        edit_body: impl Fn(usize, CatchUpRequest, Option<Bytes>) -> Option<Bytes>,
    ) {
        (0..step_count).for_each(|_| self.run_step(&edit_body));
    }

    fn run_step(&mut self, edit_body: &impl Fn(usize, CatchUpRequest, Option<Bytes>) -> Option<Bytes>) {
        self.now = self.now + STEP_DURATION;
        let (height, epochs) = (self.history.get_height(), &self.epochs.clone());
        let context = &CatchUpContext {
            now: self.now,
            key: &self.history.group.keys[0],
            position: HistoryPosition { height, digest: Digest::ZERO, lane_tips: &[], epochs },
            delivered_epochs: epochs,
            former_members: MemberSet::EMPTY,
            signing_epoch: epochs.get_newest().epoch.number,
            peers: (1..7).map(ReplicaId::from_index).collect(),
            round_trip: STEP_DURATION,
        };
        let stored =
            StoredHistory { expired_height: self.expired_height, ..self.disk.describe_history(height) };
        self.inputs.push(StorageInput::History(stored));
        self.inputs.drain(..).for_each(|input| self.catch_up.handle_storage_input(context, input));
        self.service_inputs.drain(..).for_each(|input| self.catch_up.handle_input(context, input));
        self.catch_up.run_tick(context);
        for (request, spec) in self.catch_up.collect_needs(context) {
            for peer in (spec.holders | spec.fallback).iter() {
                let body = self.holders.get(peer.to_index() - 1).and_then(|disk| serve_body(disk, request));
                let Some(body) = edit_body(peer.to_index(), request, body) else { continue };
                match self.catch_up.handle_response(context, peer, request, body) {
                    Outcome::Delivered => break,
                    Outcome::Missing => {}
                    Outcome::Invalid => _ = self.blamed.insert(peer),
                }
            }
        }
        while let Some(event) = self.catch_up.poll_event() {
            match event {
                CatchUpEvent::StoreItems(items) => {
                    items.into_iter().for_each(|item| self.disk.store_item(item))
                }
                CatchUpEvent::QueryDisk(query) => {
                    self.inputs.push(StorageInput::Report(query.read_report(&self.disk)))
                }
                CatchUpEvent::Service(ServiceOutput::Status(status)) => {
                    self.blocker = status.blocker;
                    self.is_only_archive = status.archive_peers == Some(MemberSet::EMPTY);
                }
                CatchUpEvent::EpochProof(proof) => self.epochs.append_proof(proof).unwrap(),
                _ => {}
            }
        }
    }

    pub fn list_stored_heights(&self) -> HeightRanges {
        self.disk.records.keys().copied().collect()
    }

    /// Checks that the disk has the true block at `height`, with or without its certificate.
    #[track_caller]
    pub fn assert_block_is_stored(&self, height: u64, is_confirmed: bool) {
        let (expected, batches) = &self.history.blocks[height as usize - 1];
        let actual = self.disk.records.get(&height).unwrap_or_else(|| panic!("block {height} is not stored"));
        let certificate = actual.certificate.as_ref().and(expected.certificate.clone());
        let expected = FinalBlock { certificate, ..FinalBlock::clone(expected) };
        assert!(
            *actual == Arc::new(if is_confirmed { expected } else { expected.to_unconfirmed() }),
            "height={height}"
        );
        assert!(
            self.disk.read_batches(height, 0..batches.len()).as_ref() == Some(batches),
            "height={height}"
        );
        assert!(actual.next_epoch.is_none() || actual.certificate.is_some(), "height={height}");
    }

    #[track_caller]
    pub fn assert_history_is_restored(&self) {
        assert!(self.catch_up.has_retained_history());
        let mut proof_length = 0;
        for height in (1..=self.history.get_height()).rev() {
            self.assert_block_is_stored(height, true);
            proof_length =
                if self.disk.records[&height].certificate.is_some() { 0 } else { proof_length + 1 };
            assert!(proof_length < 2 * BLOCKS_PER_CERTIFICATE);
        }
    }
}
