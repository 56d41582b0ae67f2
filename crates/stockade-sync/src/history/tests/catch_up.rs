//! The whole component, against peers that serve an in-memory history.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use stockade_gossip::Outcome;
use stockade_types::*;

use super::fixture::{History, MAX_FRAME_BYTES};
use crate::{
    history::{
        encoding::{BLOCKS_PER_CERTIFICATE, DAMAGED_ENTRY_BODY, RecordDigests, RetainedItem},
        record_parts,
        serving::RESPONSE_PREFIX_BYTES,
    },
    *,
};

const STEP_DURATION: Duration = Duration::from_millis(100);

fn create_inventory(first_height: u64) -> Inventory {
    Inventory { held_ranges: (first_height..=u64::MAX).into(), first_height, ..Inventory::default() }
}

fn create_pruning_settings() -> StorageInput {
    let policy = SnapshotPolicy::Configured { interval_blocks: 4.try_into().unwrap(), has_service: false };
    StorageInput::Settings(SnapshotSettings { policy, has_retention: true, ..SnapshotSettings::default() })
}

/// Replica 0 of seven.
struct Fixture {
    history: History,
    catch_up: CatchUp,
    epochs: EpochChain,
    now: Instant,
    /// In descending order.
    prepended: Vec<RepairedBlock>,
    repaired: Vec<RepairedBlock>,
    blamed: MemberSet,
    blocker: Option<SyncBlocker>,
    is_only_archive: bool,
    /// The next step handles them.
    inputs: Vec<StorageInput>,
}

impl Fixture {
    fn new(history: History) -> Self {
        let (catch_up, epochs) = (CatchUp::new(ReplicaId::from_index(0)), history.group.epochs.clone());
        Self {
            history,
            catch_up,
            epochs,
            now: Instant(0),
            prepended: Vec::new(),
            repaired: Vec::new(),
            blamed: MemberSet::EMPTY,
            blocker: None,
            is_only_archive: false,
            inputs: Vec::new(),
        }
    }

    /// The replica has restored a snapshot of the whole history. Peer `k + 1` claims `first_heights[k]`.
    fn from_snapshot(history: History, first_heights: &[u64]) -> Self {
        let mut fixture = Self::new(history);
        for (index, &first_height) in first_heights.iter().enumerate() {
            let (peer, inventory) = (ReplicaId::from_index(index + 1), create_inventory(first_height));
            fixture.catch_up.reset_link(fixture.now, peer, true);
            fixture.catch_up.handle_frame(fixture.now, peer, SyncFrame::Inventory(inventory));
        }
        fixture
    }

    /// Sends each need to its first holder that has not failed it. `edit_body` stands for the holder.
    fn run_steps(
        &mut self,
        step_count: usize,
        edit_body: impl Fn(usize, SyncRequest, Option<Bytes>) -> Option<Bytes>,
    ) {
        let height = self.history.get_height();
        for _ in 0..step_count {
            self.now = self.now + STEP_DURATION;
            let context = &SyncContext {
                now: self.now,
                key: &self.history.group.keys[0],
                position: HistoryPosition {
                    height,
                    digest: Digest::ZERO,
                    lane_tips: &[],
                    epochs: &self.epochs,
                },
                delivered_epochs: &self.epochs,
                former_members: stockade_types::MemberSet::EMPTY,
                signing_epoch: self.epochs.get_newest().epoch.number,
                peers: (1..7).map(ReplicaId::from_index).collect(),
                round_trip: STEP_DURATION,
            };
            let first_height = height + 1 - self.prepended.len() as u64;
            let stored = StoredHistory {
                first_height,
                unconfirmed_count: self
                    .prepended
                    .iter()
                    .filter(|stored| stored.block.is_unconfirmed())
                    .count() as u64,
                parent_summary: (self.history.read_final_block(first_height - 1))
                    .map(|block| block.summary.compute_digest()),
                final_height: height,
                stored_height: height,
                expired_height: 0,
                is_space_low: false,
            };
            self.inputs.drain(..).for_each(|input| self.catch_up.handle_storage_input(context, input));
            self.catch_up.handle_storage_input(context, StorageInput::History(stored));
            self.catch_up.run_tick(context);
            for (request, spec) in self.catch_up.collect_needs(context) {
                let frame = build_history_response(&self.history, 0, request, MAX_FRAME_BYTES);
                let body = Some(frame.slice(RESPONSE_PREFIX_BYTES..)).filter(|body| !body.is_empty());
                for peer in spec.holders.iter() {
                    let Some(body) = edit_body(peer.to_index(), request, body.clone()) else { continue };
                    match self.catch_up.handle_response(context, peer, request, body) {
                        Outcome::Delivered => break,
                        Outcome::Missing => {}
                        Outcome::Invalid => _ = self.blamed.insert(peer),
                    }
                }
            }
            while let Some(event) = self.catch_up.poll_event() {
                match event {
                    SyncEvent::Service(ServiceOutput::PrependBlock(block)) => {
                        match self.prepended.get_mut((height - block.block.header.height) as usize) {
                            Some(stored) => *stored = block,
                            None => self.prepended.push(block),
                        }
                    }
                    SyncEvent::Service(ServiceOutput::Status(status)) => {
                        (self.blocker, self.is_only_archive) =
                            (status.blocker, status.archive_peers == Some(MemberSet::EMPTY))
                    }
                    SyncEvent::Repaired(block) => self.repaired.push(block),
                    SyncEvent::EpochProof(proof) => self.epochs.append_proof(proof).unwrap(),
                    _ => {}
                }
            }
        }
    }

    #[track_caller]
    fn assert_history_is_restored(&self) {
        assert!(self.catch_up.has_retained_history());
        assert_eq!(self.prepended.len(), self.history.blocks.len());
        let mut proof_length = 0;
        for (actual, (expected, batches)) in self.prepended.iter().zip(self.history.blocks.iter().rev()) {
            let certificate = actual.block.certificate.as_ref().and(expected.certificate.clone());
            assert_eq!(*actual.block, FinalBlock { certificate, ..FinalBlock::clone(expected) });
            assert!(actual.batches.iter().map(|batch| &batch.encoding).eq(batches));
            assert!(expected.next_epoch.is_none() || actual.block.certificate.is_some());
            proof_length = if actual.block.certificate.is_some() { 0 } else { proof_length + 1 };
            assert!(proof_length < 2 * BLOCKS_PER_CERTIFICATE);
        }
    }
}

/// Several digest ranges, an epoch change, and a block that is larger than a frame.
fn create_history() -> History {
    let mut history = History::new(7);
    history.append_blocks(20, 2, 100, 3);
    history.close_epoch();
    history.append_block(vec![history.seal_chain(history.lane_tips[0], 70, 50_000)], true, None);
    history.append_blocks(260, 0, 0, 5);
    history.append_blocks(5, 2, 100, 1);
    history
}

/// Peers 1 and 2 are hostile, and are asked first.
fn fetch_with_hostile_peers(edit_body: impl Fn(SyncRequest, Bytes) -> Option<Bytes>) -> MemberSet {
    let mut fixture = Fixture::from_snapshot(create_history(), &[1; 6]);
    fixture.run_steps(1, |_, _, _| None);
    assert!(!fixture.catch_up.has_retained_history());
    fixture.run_steps(12, |peer, request, body| if peer <= 2 { edit_body(request, body?) } else { body });
    fixture.assert_history_is_restored();
    fixture.blamed
}

fn edit_digests(request: SyncRequest, body: Bytes, edit: impl Fn(&mut RecordDigests)) -> Option<Bytes> {
    let SyncRequest::RecordDigests { .. } = request else { return Some(body) };
    let mut response = RecordDigests::decode(&body)?;
    edit(&mut response);
    Some(encode(&response).into())
}

#[test]
fn fetches_the_retained_blocks_whatever_f_holders_say_about_digests() {
    let edits: [fn(&mut RecordDigests); 4] = [
        |response| response.digests.fill(Digest::ZERO),
        |response| response.digests.truncate(1),
        |response| response.certificates.clear(),
        |response| {
            response
                .certificates
                .iter_mut()
                .for_each(|certificate| Arc::make_mut(certificate).summary = Digest::ZERO)
        },
    ];
    for edit in edits {
        assert!(fetch_with_hostile_peers(|request, body| edit_digests(request, body, edit)).is_empty());
    }
}

#[test]
fn blames_only_the_holders_that_corrupt_retained_blocks() {
    assert!(fetch_with_hostile_peers(|_, _| None).is_empty());
    let blamed = fetch_with_hostile_peers(|_, body| {
        let mut body = body.to_vec();
        *body.last_mut()? ^= 1;
        Some(body.into())
    });
    assert_eq!(blamed, (1..=2).map(ReplicaId::from_index).collect());
}

#[test]
fn blames_no_holder_whose_restored_records_differ_from_the_agreed_ones() {
    let blamed = fetch_with_hostile_peers(|request, body| {
        let SyncRequest::RetainedBlocks { .. } = request else { return Some(body) };
        let mut items: Vec<crate::history::encoding::RetainedItem> = borsh::from_slice(&body).unwrap();
        for item in &mut items {
            // An additional batch changes the record, and the index of each other batch.
            match item.index {
                0 => {
                    let (next_digest, content): (Option<Digest>, Vec<u8>) =
                        borsh::from_slice(&item.encoding).unwrap();
                    let mut block: FinalBlock = borsh::from_slice(&content).unwrap();
                    block.batches.splice(..0, block.batches.first().copied());
                    item.encoding = encode(&(next_digest, encode(&block))).into();
                }
                _ => item.index += 1,
            }
        }
        Some(encode(&items).into())
    });
    assert!(blamed.is_empty(), "blamed={blamed:?}");
}

#[test]
fn omits_a_retained_batch_only_if_it_is_damaged_at_a_quorum_without_the_replica() {
    for (holder_count, expected) in [(3, vec![]), (4, vec![(2, 2), (1, 4)])] {
        let mut history = History::new(7);
        history.append_blocks(2, 2, 100, 1);
        history.blocks[1].1.truncate(2);
        let mut fixture = Fixture::from_snapshot(history, &[1; 6][..holder_count]);
        fixture.run_steps(20, |_, _, body| body);
        let blocks = fixture.prepended.iter().map(|block| (block.block.header.height, block.batches.len()));
        assert_eq!(blocks.collect::<Vec<_>>(), expected);
        assert_eq!(fixture.catch_up.has_retained_history(), !expected.is_empty());
        assert!(fixture.blamed.is_empty());
    }
}

#[test]
fn is_ready_without_a_retained_block_only_if_at_most_f_peers_claim_it() {
    let is_ready_after = |first_heights: &[u64], step_count| {
        let mut history = History::new(7);
        history.append_blocks(1, 0, 0, 1);
        let mut fixture = Fixture::from_snapshot(history, first_heights);
        fixture.run_steps(step_count, |_, _, _| None);
        fixture.catch_up.has_retained_history()
    };
    assert!(!is_ready_after(&[], 100));
    assert!(!is_ready_after(&[2, 1, 1, 1, 1, 1], 100));
    assert!(!is_ready_after(&[2, 2, 1, 1, 1, 1], 10));
    assert!(!is_ready_after(&[2, 2, 1, 1, 1, 1], 100), "f claims and a timeout prove nothing");
    assert!(!is_ready_after(&[2, 2, 2, 1], 10));
    assert!(is_ready_after(&[2, 2, 2, 1], 100), "f members that are down cannot keep the replica unready");
    assert!(!is_ready_after(&[2, 2, 2, 1, 1, 1], 100), "one of f + 1 holders is correct");
    assert!(
        is_ready_after(&[2, 2, 2, 2, 1, 1], 51),
        "false holders cannot keep the replica from being ready"
    );
    assert!(is_ready_after(&[2, 2, 2, 2], 1));
}

#[test]
fn learns_newer_epochs_from_a_single_peer_that_has_pruned_its_history() {
    let mut source = History::new(7);
    (0..3).for_each(|_| source.close_epoch());
    let (mut fixture, peer) = (Fixture::new(History::new(7)), ReplicaId::from_index(1));
    fixture.catch_up.reset_link(fixture.now, peer, true);
    fixture.catch_up.record_claim(peer, 1_000, 3);
    fixture.run_steps(20, |_, request, _| match request {
        SyncRequest::EpochProof { epoch } => {
            Some(encode(&source.group.epochs.get_proofs()[epoch as usize - 1]).into())
        }
        _ => None,
    });
    assert_eq!(fixture.epochs.get_newest().epoch.number, 3);
}

#[test]
fn fetches_retained_records_that_fill_or_exceed_a_frame() {
    let mut history = History::new(7);
    history.append_blocks(3, 2, 100, 1);
    for ((block, _), size_bytes) in
        history.blocks.iter_mut().zip([MAX_FRAME_BYTES, MAX_FRAME_BYTES - 9_000, 900_000])
    {
        Arc::make_mut(block).records.push((ReplicaId::from_index(1), vec![7; size_bytes].into()));
    }
    let mut fixture = Fixture::from_snapshot(history, &[1; 6]);
    fixture.run_steps(15, |_, _, body| body);
    fixture.assert_history_is_restored();
}

#[test]
fn archive_waits_for_a_snapshot_whether_or_not_it_stores_a_block() {
    for stored_count in [0, 1] {
        let mut history = History::new(7);
        history.append_blocks(5, 0, 0, 1);
        let block = RepairedBlock { block: history.blocks[4].0.clone(), batches: Vec::new() };
        let mut fixture = Fixture::from_snapshot(history, &[100; 6]);
        fixture.prepended = vec![block; stored_count];
        fixture.run_steps(20, |_, _, _| None);
        assert_eq!(fixture.blocker, Some(SyncBlocker::NoSnapshot(5)));
    }
}

#[test]
fn is_the_only_archive_until_the_other_one_has_fetched_the_pruned_blocks() {
    let mut history = History::new(7);
    history.append_blocks(9, 0, 0, 1);
    let blocks = history.blocks.iter().rev();
    let prepended =
        blocks.map(|(block, _)| RepairedBlock { block: block.clone(), batches: Vec::new() }).collect();
    let mut fixture = Fixture { prepended, ..Fixture::from_snapshot(history, &[1, 7, 7, 7, 7, 7]) };
    for (height, expected) in [(0, true), (5, true), (6, false)] {
        fixture.catch_up.record_claim(ReplicaId::from_index(1), height, 0);
        fixture.run_steps(1, |_, _, _| None);
        assert_eq!(fixture.is_only_archive, expected, "height={height}");
    }
    // After a removal, only the archive that is still in the previous epoch keeps its link.
    (2..7).for_each(|peer| fixture.catch_up.reset_link(fixture.now, ReplicaId::from_index(peer), false));
    for (height, expected) in [(5, true), (8, true), (9, false)] {
        fixture.catch_up.record_claim(ReplicaId::from_index(1), height, 0);
        fixture.run_steps(1, |_, _, _| None);
        assert_eq!(fixture.is_only_archive, expected, "height={height} with one link");
    }
}

/// Returns the response of a holder whose record at height 2 is damaged.
fn omit_second_record(request: SyncRequest, body: Option<Bytes>) -> Option<Bytes> {
    match request {
        SyncRequest::RecordDigests { last_height: 2, .. } | SyncRequest::RetainedBlocks { height: 2, .. } => {
            None
        }
        _ => edit_digests(request, body?, |response| response.digests.truncate(1)),
    }
}

#[test]
fn archive_learner_lacks_the_retained_history_until_it_has_the_blocks_of_a_departing_member() {
    for case @ (departing, is_damaged, expected) in
        [(6, false, [false, true]), (6, true, [false, false]), (5, true, [false, true])]
    {
        let mut history = History::new(7);
        history.append_blocks(3, 2, 100, 1);
        let mut fixture = Fixture::from_snapshot(history, &[4, 4, 4, 4, 4, 1]);
        fixture.catch_up.set_departing_members(MemberSet::EMPTY.with(ReplicaId::from_index(departing)));
        let actual = [10, 200].map(|step_count| {
            fixture.run_steps(
                step_count,
                |_, request, body| if is_damaged { omit_second_record(request, body) } else { body },
            );
            fixture.catch_up.has_retained_history()
        });
        assert_eq!(actual, expected, "{case:?}");
        assert_eq!(fixture.blocker, (!expected[1]).then_some(SyncBlocker::Repair(1)));
    }
}

#[test]
fn archive_learner_lacks_the_retained_history_until_it_has_the_blocks_below_a_damaged_batch() {
    let mut history = History::new(7);
    history.append_blocks(3, 2, 100, 1);
    history.blocks[1].1.truncate(2);
    let mut fixture = Fixture::from_snapshot(history, &[4, 4, 4, 4, 4, 1]);
    fixture.catch_up.set_departing_members(MemberSet::EMPTY.with(ReplicaId::from_index(6)));
    for step in 0..210 {
        fixture.run_steps(1, |_, _, body| body);
        assert!(fixture.prepended.len() == 3 || !fixture.catch_up.has_retained_history(), "step={step}");
    }
    assert!(fixture.catch_up.has_retained_history());
}

/// Replica 6 departs, and has no link.
#[test]
fn learner_replaces_an_unlinked_member_if_it_has_block_1_or_retention_or_the_member_is_lost() {
    for case @ (peer_first_height, has_retention, lost_index, expected) in
        [(2, false, 5, false), (1, false, 5, true), (2, true, 5, true), (2, false, 6, true)]
    {
        let mut history = History::new(7);
        history.append_blocks(1, 2, 100, 1);
        let mut fixture = Fixture::from_snapshot(history, &[2, 2, 2, 2, peer_first_height]);
        let departing = ReplicaId::from_index(6);
        fixture.catch_up.set_departing_members(MemberSet::EMPTY.with(departing));
        let lost_members = MemberSet::EMPTY.with(ReplicaId::from_index(lost_index));
        let settings = SnapshotSettings { has_retention, lost_members, ..SnapshotSettings::default() };
        fixture.inputs.push(StorageInput::Settings(settings));
        fixture.run_steps(200, |_, _, body| body);
        assert_eq!(fixture.catch_up.has_retained_history(), expected, "{case:?}");
        assert_eq!(fixture.blocker, (!expected).then_some(SyncBlocker::UnlinkedDepartingMember(departing)));
    }
}

#[test]
fn archive_learner_waits_for_a_departing_archive_that_has_no_link_yet() {
    let mut fixture = Fixture::from_snapshot(create_history_with_message(), &[2; 5]);
    fixture.catch_up.set_departing_members(MemberSet::EMPTY.with(ReplicaId::from_index(6)));
    fixture.run_steps(20, |_, _, body| body);
    assert!(!fixture.catch_up.has_retained_history(), "the learner may join without block 1");
}

/// The learner stores blocks 1 to 3. It replaces replica 6, the only archive, which states damage up to `peer_damaged_height`.
fn create_learner(is_pending: bool, damaged_heights: &[u64], peer_damaged_height: u64) -> Fixture {
    let mut history = History::new(7);
    history.append_blocks(3, 2, 100, 1);
    let (mut fixture, departing) = (Fixture::from_snapshot(history, &[1; 6]), ReplicaId::from_index(6));
    fixture.run_steps(20, |_, _, body| body);
    for peer in (1..7).map(ReplicaId::from_index) {
        let (first_height, last_damaged_height) =
            if peer == departing { (1, peer_damaged_height) } else { (4, 0) };
        let inventory = Inventory { last_damaged_height, ..create_inventory(first_height) };
        fixture.catch_up.handle_frame(fixture.now, peer, SyncFrame::Inventory(inventory));
    }
    fixture.catch_up.set_departing_members(MemberSet::EMPTY.with(departing));
    fixture.catch_up.set_damaged_blocks(&Vec::from_iter(damaged_heights.iter().map(|&height| {
        DamagedBlock {
            height,
            summary_digest: fixture
                .history
                .read_final_block(height)
                .map(|block| block.summary.compute_digest()),
            is_record_readable: true,
            is_readable: false,
        }
    })));
    fixture.inputs.push(StorageInput::Scrub { is_pending, damaged_heights: damaged_heights.to_vec() });
    fixture.run_steps(1, |_, _, _| None);
    assert_eq!(fixture.catch_up.has_retained_history(), fixture.blocker.is_none());
    fixture
}

#[test]
fn learner_waits_for_its_scrub_and_for_repairs_that_the_departing_member_can_supply() {
    for case @ (is_pending, last_damaged_height, peer_damaged_height, expected) in [
        (true, None, 0, Some(SyncBlocker::Scrub)),
        (false, Some(2), 0, Some(SyncBlocker::Repair(2))),
        (false, Some(2), 1, Some(SyncBlocker::Repair(2))),
        (false, Some(2), 2, None),
        (false, None, 0, None),
    ] {
        let fixture = create_learner(is_pending, last_damaged_height.as_slice(), peer_damaged_height);
        assert_eq!(fixture.blocker, expected, "case={case:?}");
    }
}

#[test]
fn learner_waits_for_a_repair_below_the_damage_of_the_departing_member() {
    for damaged_heights in [&[2][..], &[2, 3]] {
        let mut fixture = create_learner(false, damaged_heights, 3);
        fixture.run_steps(1_000, |_, _, _| None);
        assert_eq!(fixture.blocker, Some(SyncBlocker::Repair(2)), "damaged_heights={damaged_heights:?}");
    }
}

/// Edits a response as a holder does whose item `damaged_index` of each block is damaged. Item 0 is the record.
fn damage_item(damaged_index: u32, request: SyncRequest, body: Option<Bytes>) -> Option<Bytes> {
    let SyncRequest::RetainedBlocks { height, first_item, .. } = request else { return body };
    if first_item == damaged_index {
        return Some(Bytes::from_static(DAMAGED_ENTRY_BODY));
    }
    let mut items: Vec<RetainedItem> = borsh::from_slice(&body?).unwrap();
    items.retain(|item| item.height == height && (item.index < damaged_index || first_item > damaged_index));
    Some(borsh::to_vec(&items).unwrap().into())
}

#[test]
fn learner_does_not_wait_for_blocks_while_they_are_damaged_at_the_departing_member() {
    let mut fixture = create_learner(false, &[1, 2, 3], 3);
    fixture.run_steps(80, |_, request, body| damage_item(1, request, body));
    assert!(fixture.catch_up.has_retained_history(), "blocker={:?}", fixture.blocker);
    fixture.inputs.push(StorageInput::Scrub { is_pending: false, damaged_heights: vec![1, 2] });
    fixture.run_steps(1, |_, _, _| None);
    assert_eq!(fixture.blocker, None);

    let inventory = Inventory { first_height: 1, ..Inventory::default() };
    fixture.catch_up.handle_frame(fixture.now, ReplicaId::from_index(6), SyncFrame::Inventory(inventory));
    fixture.run_steps(1, |_, _, _| None);
    assert_eq!(fixture.blocker, Some(SyncBlocker::Repair(1)));
}

/// Open, see `journal/bugs/learner-is-promoted-with-damage.md`. The departing member has every batch of block 2 but the last.
#[test]
#[should_panic(expected = "the learner is promoted without the intact batches of block 2")]
fn learner_fetches_the_intact_batches_of_a_block_that_is_also_damaged_at_the_departing_member() {
    let mut fixture = create_learner(false, &[2], 2);
    let last_index = fixture.history.blocks[1].1.len() as u32;
    fixture.run_steps(1_000, |_, request, body| damage_item(last_index, request, body));
    assert!(
        fixture.blocker.is_some() || !fixture.repaired.is_empty(),
        "the learner is promoted without the intact batches of block 2"
    );
}

#[test]
fn lagging_replica_takes_a_scheduled_snapshot_that_a_peer_offers_without_a_certificate() {
    for (height, offered_height, expected) in [(4, 4, true), (4, 8, false), (3, 3, false)] {
        let mut history = History::new(7);
        history.append_blocks(height, 0, 0, 1);
        let block = history.blocks.last().unwrap().0.clone();
        let mut fixture = Fixture::from_snapshot(history, &[1; 6]);
        (1..7).for_each(|index| fixture.catch_up.record_claim(ReplicaId::from_index(index), 100, 0));
        let id = SnapshotId { height: offered_height, digest: Digest::ZERO };
        let inventory =
            Inventory { offers: vec![SnapshotOffer { id, signatures: Vec::new() }], ..Inventory::default() };
        fixture.catch_up.handle_frame(fixture.now, ReplicaId::from_index(1), SyncFrame::Inventory(inventory));
        fixture.inputs.push(create_pruning_settings());
        fixture.run_steps(1, |_, _, _| None);
        let is_due = fixture.catch_up.is_snapshot_due(&block, block.header.timestamp_ms);
        assert_eq!(is_due, expected, "height={height}, offered_height={offered_height}");
    }
}

#[test]
fn takes_snapshots_while_a_learner_is_below_a_lost_record() {
    let mut history = History::new(7);
    history.append_blocks(256, 0, 0, 50);
    let (block, mut fixture) = (history.blocks[255].0.clone(), Fixture::from_snapshot(history, &[1; 6]));
    for peer in (1..7).map(ReplicaId::from_index) {
        let held_ranges = [1..=4, 6..=u64::MAX].into_iter().collect();
        let inventory = Inventory { held_ranges, last_damaged_record_height: 5, ..Inventory::default() };
        fixture.catch_up.handle_frame(fixture.now, peer, SyncFrame::Inventory(inventory));
        fixture.catch_up.record_claim(peer, 256, 0);
    }
    let damaged =
        DamagedBlock { height: 5, summary_digest: None, is_record_readable: false, is_readable: false };
    fixture.catch_up.set_damaged_blocks(&[damaged]);
    fixture.inputs.push(StorageInput::Scrub { is_pending: false, damaged_heights: vec![5] });
    for is_learner_linked in [false, true, false] {
        fixture.catch_up.reset_link(fixture.now, ReplicaId::from_index(7), is_learner_linked);
        fixture.run_steps(1, |_, _, _| None);
        assert_eq!(fixture.catch_up.is_snapshot_due(&block, 255), is_learner_linked);
    }
}

#[test]
fn group_space_is_low_only_while_f_plus_one_peers_state_it() {
    let mut fixture = Fixture::new(History::new(7));
    for (peer, is_space_low, expected) in
        [(1, true, false), (2, true, false), (3, true, true), (1, false, false)]
    {
        let frame = SyncFrame::Inventory(Inventory { is_space_low, ..Inventory::default() });
        fixture.catch_up.handle_frame(fixture.now, ReplicaId::from_index(peer), frame);
        fixture.run_steps(1, |_, _, _| None);
        assert_eq!(fixture.catch_up.is_group_space_low(), expected, "peer={peer}");
    }
}

/// Two of seven members are down, two have pruned the block, and two serve it.
#[test]
fn becomes_ready_while_f_members_are_down_and_f_hold_the_next_retained_block() {
    let mut history = History::new(7);
    history.append_blocks(1, 0, 0, 1);
    let mut fixture = Fixture::from_snapshot(history, &[2, 2, 1, 1]);
    fixture.run_steps(100, |_, _, body| body);
    assert!(fixture.catch_up.has_retained_history(), "the replica is not ready although a quorum runs");
}

/// Five of the six peers have pruned the block, and an archive serves it.
#[test]
fn archive_that_restored_a_snapshot_fetches_the_earlier_blocks_from_one_archive() {
    let mut history = History::new(7);
    history.append_blocks(1, 2, 100, 1);
    let mut fixture = Fixture::from_snapshot(history, &[2, 2, 2, 2, 2, 1]);
    fixture.run_steps(100, |_, _, body| body);
    assert!(fixture.prepended.len() == 1, "the replica lacks a block that an archive serves");
}

/// Five of the six peers have pruned the block. The archive that claims it does not answer, as a hostile member would not.
#[test]
#[should_panic(expected = "the archive is ready without block 1")]
fn archive_is_not_ready_before_it_has_the_earlier_blocks_of_another_archive() {
    let mut history = History::new(7);
    history.append_blocks(1, 2, 100, 1);
    let mut fixture = Fixture::from_snapshot(history, &[2, 2, 2, 2, 2, 1]);
    fixture.run_steps(100, |_, _, _| None);
    assert!(fixture.prepended.is_empty());
    assert!(!fixture.catch_up.has_retained_history(), "the archive is ready without block 1");
}

#[test]
fn confirms_the_blocks_of_one_holder_once_f_plus_one_respond() {
    let mut fixture = Fixture::from_snapshot(create_history(), &[1; 6]);
    fixture.run_steps(400, |peer, _, body| body.filter(|_| peer == 3));
    assert!(fixture.catch_up.has_retained_history());
    assert!(fixture.prepended.iter().all(|stored| stored.block.is_unconfirmed()));
    for _ in 0..30 {
        fixture.run_steps(1, |_, _, body| body);
        assert!(fixture.catch_up.has_retained_history());
    }
    fixture.assert_history_is_restored();
    assert!(fixture.blamed.is_empty());
}

/// One block, which delivers the message of its first batch.
fn create_history_with_message() -> History {
    let mut history = History::new(7);
    history.append_blocks(1, 2, 100, 1);
    let (block, batches) = &mut history.blocks[0];
    let block = Arc::make_mut(block);
    let id = Batch::decode(block.header.group_id, batches[0].clone()).unwrap().messages[0].get_id();
    block.messages.push(DeliveredMessage { id, expires_at_ms: 0, batch_index: 0, entry_index: 0 });
    (block.summary.message_count, block.summary.root) = (1, MerkleTree::from_leaves(vec![id]).get_root());
    history
}

fn serve_body(history: &History, request: SyncRequest) -> Option<Bytes> {
    let frame = build_history_response(history, 0, request, MAX_FRAME_BYTES);
    Some(frame.slice(RESPONSE_PREFIX_BYTES..)).filter(|body| !body.is_empty())
}

#[test]
fn refuses_a_false_record_of_one_holder_and_fetches_from_the_next() {
    let edits: [fn(&mut FinalBlock, &mut Vec<Bytes>); 9] = [
        |block, _| block.header.timestamp_ms += 1,
        |block, _| block.summary.first_index += 1,
        |block, _| block.messages.clear(),
        |block, _| block.messages[0].batch_index = 1,
        |block, _| block.messages[0].batch_index = u32::MAX,
        |block, _| block.messages[0].expires_at_ms = 1,
        |block, _| block.records.push((ReplicaId::from_index(1), Bytes::new())),
        |block, _| block.next_epoch = Some(History::new(7).group.membership.epoch.clone()),
        |block, batches| _ = (block.batches.pop(), batches.pop()),
    ];
    for (index, edit) in edits.into_iter().enumerate() {
        let mut false_history = create_history_with_message();
        let (block, batches) = &mut false_history.blocks[0];
        // The certificate states the summary from before the message was added.
        let expected = FinalBlock { certificate: None, ..block.to_unconfirmed() };
        edit(Arc::make_mut(block), batches);
        let mut fixture = Fixture::from_snapshot(create_history_with_message(), &[1, 1, 2, 2, 2, 2]);
        fixture.run_steps(
            150,
            |peer, request, body| if peer == 1 { serve_body(&false_history, request) } else { body },
        );
        assert_eq!(*fixture.prepended[0].block, expected, "index={index}");
        assert!(fixture.blamed.is_empty());
    }
}

/// The only holder repeats the batches of block 1 in block 2, whose header carries over `carried_bytes` of backlog.
fn is_repeated_batch_stored(carried_bytes: u64) -> bool {
    let mut history = History::new(7);
    history.append_blocks(2, 1, 100, 1);
    let (first_block, first_batches) = history.blocks[0].clone();
    let (block, batches) = &mut history.blocks[1];
    let block = Arc::make_mut(block);
    block.header.backlog_bytes += carried_bytes;
    block.summary.block = block.header.compute_digest();
    block.batches.splice(..0, first_block.batches.clone());
    batches.splice(..0, first_batches);
    let mut fixture = Fixture::from_snapshot(history, &[1, 3, 3, 3, 3, 3]);
    fixture.run_steps(150, |_, _, body| body);
    fixture.prepended.iter().any(|stored| stored.batches.len() > 2)
}

#[test]
fn refuses_repeated_batches_that_exceed_the_backlog_of_their_header() {
    assert!(!is_repeated_batch_stored(0));
}

/// Open, see `journal/bugs/holder-repeats-batches.md`.
#[test]
#[should_panic(expected = "the replica stores repeated batches")]
fn refuses_repeated_batches_within_the_backlog_of_their_header() {
    assert!(!is_repeated_batch_stored(1 << 20), "the replica stores repeated batches");
}

#[test]
fn repairs_from_the_only_correct_holder_after_a_false_and_a_silent_one() {
    let mut false_history = create_history_with_message();
    let block = &mut false_history.blocks[0].0;
    let expected = FinalBlock { certificate: None, ..block.to_unconfirmed() };
    Arc::make_mut(block).messages[0].expires_at_ms = 1;
    let mut fixture = Fixture::from_snapshot(create_history_with_message(), &[1, 1, 1, 2, 2, 2]);
    fixture.run_steps(10, |_, _, body| body);
    let summary_digest = Some(expected.summary.compute_digest());
    let damaged = DamagedBlock { height: 1, summary_digest, is_record_readable: false, is_readable: false };
    fixture.catch_up.set_damaged_blocks(&[damaged]);
    fixture.run_steps(400, |peer, request, body| match peer {
        1 => serve_body(&false_history, request),
        2 => None,
        _ => body,
    });
    assert_eq!(fixture.repaired.iter().map(|repaired| &*repaired.block).collect::<Vec<_>>(), [&expected]);
    assert!(fixture.blamed.is_empty());
}

#[test]
fn repairs_from_a_single_holder_that_needs_more_than_5_seconds() {
    for step_count in [20, 60] {
        let mut fixture = Fixture::from_snapshot(create_history_with_message(), &[1, 2, 2, 2, 2, 2]);
        let block = fixture.history.blocks[0].0.clone();
        let summary_digest = Some(block.summary.compute_digest());
        fixture.prepended.push(RepairedBlock { block, batches: Vec::new() });
        let damaged =
            DamagedBlock { height: 1, summary_digest, is_record_readable: false, is_readable: false };
        fixture.catch_up.set_damaged_blocks(&[damaged]);
        for _ in 0..50 {
            fixture.run_steps(step_count - 1, |_, _, _| None);
            fixture.run_steps(1, |peer, _, body| body.filter(|_| peer == 1));
        }
        assert!(!fixture.repaired.is_empty(), "no repair with one response per {step_count} steps");
    }
}

/// In each attempt, the only holder's first response with items takes `delay_step_count` steps.
fn check_repair_with_slow_first_response(delay_step_count: usize) {
    let mut fixture = Fixture::from_snapshot(create_history_with_message(), &[1, 2, 2, 2, 2, 2]);
    fixture.run_steps(100, |_, _, body| body);
    let summary_digest = Some(fixture.prepended[0].block.summary.compute_digest());
    let damaged = DamagedBlock { height: 1, summary_digest, is_record_readable: false, is_readable: false };
    fixture.catch_up.set_damaged_blocks(&[damaged]);
    let step_count = std::cell::Cell::new(0);
    fixture.run_steps(6_000, |peer, request, body| {
        match request {
            SyncRequest::RecordDigests { .. } => step_count.set(0),
            SyncRequest::RetainedBlocks { .. }
                if step_count.replace(step_count.get() + 1) < delay_step_count =>
            {
                return None;
            }
            _ => {}
        }
        body.filter(|_| peer == 1)
    });
    assert!(!fixture.repaired.is_empty(), "no repair with delay_step_count={delay_step_count}");
}

/// Open, see `journal/bugs/slow-repair-response-is-discarded.md`.
#[test]
#[should_panic(expected = "no repair with delay_step_count=110")]
fn repairs_from_a_single_holder_whose_first_response_takes_11_seconds() {
    check_repair_with_slow_first_response(90);
    check_repair_with_slow_first_response(110);
}

/// Peer 1 stops after two responses. Peer 2 sends one response per 1.7 s.
#[test]
fn repairs_a_large_block_from_one_slow_holder_after_another_stalls() {
    let mut history = History::new(7);
    history.append_block(vec![history.seal_chain(history.lane_tips[0], 70, 50_000)], true, None);
    let summary_digest = Some(history.blocks[0].0.summary.compute_digest());
    let mut fixture = Fixture::from_snapshot(history, &[1, 1, 2, 2, 2, 2]);
    fixture.run_steps(100, |_, _, body| body);
    assert_eq!(fixture.prepended.len(), 1);
    let damaged = DamagedBlock { height: 1, summary_digest, is_record_readable: false, is_readable: false };
    fixture.catch_up.set_damaged_blocks(&[damaged]);
    let response_count = std::cell::Cell::new(0);
    for step in 0..600 {
        fixture.run_steps(1, |peer, request, body| match peer {
            1 if request.allows_unconfirmed() && response_count.replace(response_count.get() + 1) < 2 => body,
            2 if step % 17 == 0 => body,
            _ => None,
        });
    }
    assert!(response_count.get() > 2);
    assert_eq!(Vec::from_iter(fixture.repaired.iter().map(|repaired| repaired.batches.len())), [70]);
}

/// Returns the heights of the snapshots that a member with free space requests at its start after a recovery at height 10.
fn list_recovery_snapshots(stored_snapshot_heights: &[u64]) -> Vec<u64> {
    let group = History::new(7).group;
    let context = &SyncContext {
        now: Instant(0),
        key: &group.keys[0],
        position: HistoryPosition { height: 10, digest: Digest::ZERO, lane_tips: &[], epochs: &group.epochs },
        delivered_epochs: &group.epochs,
        former_members: MemberSet::EMPTY,
        signing_epoch: 0,
        peers: (1..7).map(ReplicaId::from_index).collect(),
        round_trip: STEP_DURATION,
    };
    let sources = [9, 10].map(|height| SnapshotSource {
        height,
        state: Bytes::new(),
        replay_from_height: None,
        is_required: true,
    });
    let mut catch_up = CatchUp::new(ReplicaId::from_index(0)).with_recovery_snapshots(sources.into());
    catch_up.handle_storage_input(context, create_pruning_settings());
    for &height in stored_snapshot_heights {
        catch_up.handle_storage_input(
            context,
            StorageInput::SnapshotStored {
                id: SnapshotId { height, digest: Digest::ZERO },
                size_bytes: 1,
                standing: None,
            },
        );
    }
    catch_up.run_tick(context);
    std::iter::from_fn(|| catch_up.poll_event())
        .filter_map(|event| match event {
            SyncEvent::Service(ServiceOutput::CreateSnapshot(source)) => Some(source.height),
            _ => None,
        })
        .collect()
}

#[test]
fn takes_the_recovery_snapshots_beside_two_earlier_ones_that_no_peer_has() {
    assert_eq!(list_recovery_snapshots(&[4]), [9, 10]);
    assert_eq!(
        list_recovery_snapshots(&[4, 8]),
        [9, 10],
        "the service can pass both recovery heights without a snapshot"
    );
}

#[test]
fn stops_fetching_a_record_that_exceeds_the_backlog_of_its_header() {
    let mut block = FinalBlock::clone(&create_history_with_message().blocks[0].0);
    block.records.push((ReplicaId::from_index(1), vec![0; 40 << 20].into()));
    let (parts, max_index) = (record_parts::split_record(&block), std::cell::Cell::new(0));
    let digests = RecordDigests {
        digests: vec![record_parts::compute_record_digest(&block)],
        certificates: Vec::new(),
    };
    let mut fixture = Fixture::from_snapshot(create_history_with_message(), &[1, 2, 2, 2, 2, 2]);
    fixture.run_steps(200, |_, request, _| {
        let SyncRequest::RetainedBlocks { height, first_item: index, .. } = request else {
            return Some(encode(&digests).into());
        };
        max_index.set(max_index.get().max(index));
        Some(
            encode(&vec![RetainedItem { height, index, encoding: parts.get(index as usize)?.clone() }])
                .into(),
        )
    });
    assert_eq!((max_index.get(), fixture.prepended.len()), (64, 0));
}

#[test]
fn bounds_the_proofs_if_one_holder_omits_every_certificate() {
    let mut history = History::new(7);
    history.append_blocks(1_100, 0, 0, 50);
    let mut fixture = Fixture::from_snapshot(history, &[1]);
    fixture.run_steps(200, |_, request, body| {
        edit_digests(request, body?, |response| response.certificates.clear())
    });
    assert_eq!(fixture.prepended.len(), 1_024);
    fixture.run_steps(200, |_, _, body| body);
    assert_eq!(fixture.prepended.len(), 1_100);
}

#[test]
fn stores_no_certificate_with_false_signatures_and_bounds_the_proofs_across_holders() {
    let mut history = History::new(7);
    history.append_blocks(1_100, 0, 0, 50);
    let other = history
        .group
        .create_certificate(BlockRef { epoch: 0, view: 0, height: 1, digest: Digest::ZERO }, Digest::ZERO);
    let mut fixture = Fixture::from_snapshot(history, &[1, 1]);
    fixture.run_steps(300, |_, request, body| {
        edit_digests(request, body?, |response| {
            for certificate in &mut response.certificates {
                let (block, summary) = (certificate.block, certificate.summary);
                *certificate = Arc::new(Certificate { block, summary, ..other.clone() });
            }
        })
    });
    assert_eq!(fixture.prepended.len(), 1_024);
    assert!(fixture.prepended.iter().all(|stored| stored.block.certificate.is_none()));
}

/// Open, see `journal/bugs/ready-without-retained-history.md`.
#[test]
#[should_panic(expected = "the correct holder supplies no block")]
fn fetches_large_blocks_below_1024_whose_certificates_a_holder_omitted() {
    let mut history = History::new(7);
    history.append_blocks(1, 0, 0, 1);
    for _ in 0..14 {
        history.append_block(vec![history.seal_chain(history.lane_tips[0], 70, 50_000)], false, None);
    }
    history.append_blocks(1_024, 0, 0, 50);
    let mut fixture = Fixture::from_snapshot(history, &[1, 1]);
    fixture.run_steps(200, |peer, request, body| match peer {
        1 => edit_digests(request, body?, |response| response.certificates.clear()),
        _ => None,
    });
    assert_eq!(fixture.prepended.len(), 1_024);
    fixture.run_steps(1_200, |peer, _, body| body.filter(|_| peer == 2));
    assert!(fixture.prepended.len() > 1_024, "the correct holder supplies no block");
}

#[test]
fn asks_a_returning_holder_within_80_seconds_after_hours_of_failed_attempts() {
    let mut history = History::new(7);
    history.append_blocks(1, 0, 0, 1);
    let mut fixture = Fixture::from_snapshot(history, &[1, 1, 2, 2, 2, 2]);
    fixture.run_steps(10, |_, _, _| None);
    let asked_peer = std::cell::Cell::new(0);
    for _ in 0..100 {
        fixture.now = fixture.now + Duration::from_secs(300);
        fixture.run_steps(1, |peer, _, _| {
            asked_peer.set(peer);
            None
        });
    }
    fixture.run_steps(810, |peer, _, body| body.filter(|_| peer != asked_peer.get()));
    assert_eq!(fixture.prepended.len(), 1);
}

#[test]
fn omits_a_bounded_number_of_batches_and_only_if_a_quorum_claims_no_intact_copy() {
    for case @ (first_heights, expected_count) in [
        (&[1, 99, 99, 99][..], tuning::backfill::MAX_INCOMPLETE_BLOCKS as usize),
        (&[1, 99, 99], 0),
        (&[1, 99, 99, 99, 99, 1], 0),
    ] {
        let mut history = History::new(7);
        history.append_blocks(70, 1, 100, 1);
        history.blocks.iter_mut().for_each(|(_, batches)| _ = batches.pop());
        let mut fixture = Fixture::from_snapshot(history, first_heights);
        fixture.run_steps(400, |peer, _, body| body.filter(|_| peer == 1));
        assert_eq!(fixture.prepended.len(), expected_count, "case={case:?}");
    }
}

#[test]
fn refuses_a_false_record_beside_an_omitted_batch() {
    let edits: [fn(&mut FinalBlock, &mut Vec<Bytes>); 7] = [
        |_, _| {},
        |block, _| block.messages.clear(),
        |block, _| block.messages[0].batch_index = 1,
        |block, _| block.messages[0].batch_index = u32::MAX,
        |block, _| block.batches[3].digest = Digest::ZERO,
        |block, _| block.records.push((ReplicaId::from_index(1), vec![0; 1 << 20].into())),
        |block, batches| {
            block.batches.insert(0, block.batches[0]);
            batches.insert(0, batches[0].clone());
        },
    ];
    for (index, edit) in edits.into_iter().enumerate() {
        let mut history = create_history_with_message();
        let (block, batches) = &mut history.blocks[0];
        batches.pop();
        edit(Arc::make_mut(block), batches);
        let mut fixture = Fixture::from_snapshot(history, &[1, 2, 2, 2, 2, 2]);
        fixture.run_steps(150, |_, _, body| body);
        assert_eq!(fixture.prepended.len(), usize::from(index == 0), "index={index}");
    }
}

/// Open, see `journal/bugs/lost-record-blocks-sync.md`.
#[test]
#[should_panic(expected = "the replica lacks the intact block 1")]
fn fetches_the_intact_blocks_below_a_damaged_record_of_the_only_archive() {
    let mut history = History::new(7);
    history.append_blocks(3, 2, 100, 1);
    let mut fixture = Fixture::from_snapshot(history, &[4, 4, 4, 4, 4, 1]);
    fixture.run_steps(300, |_, request, body| omit_second_record(request, body));
    assert_eq!(fixture.prepended[0].block.header.height, 3);
    let first_height = fixture.prepended.last().unwrap().block.header.height;
    assert!(first_height == 1, "the replica lacks the intact block 1");
}

#[test]
fn fetches_the_intact_blocks_below_a_damaged_batch_of_the_only_archive() {
    let mut history = History::new(7);
    history.append_blocks(3, 2, 100, 1);
    history.blocks[1].1.truncate(2);
    let mut fixture = Fixture::from_snapshot(history, &[4, 4, 4, 4, 4, 1]);
    fixture.run_steps(300, |_, _, body| body);
    assert_eq!(fixture.prepended[0].block.header.height, 3);
    assert!(fixture.prepended.len() == 3, "the replica lacks the intact block 1");
}

#[test]
fn serves_an_unconfirmed_record_only_if_the_request_allows_it() {
    let (mut history, holder) = (create_history_with_message(), ReplicaId::from_index(1));
    let create_requests = |allows_unconfirmed| {
        [
            SyncRequest::RecordDigests { last_height: 1, holder, allows_unconfirmed },
            SyncRequest::RetainedBlocks { height: 1, first_item: 0, allows_unconfirmed },
            HistoryRequest::FinalBlock { height: 1 }.into(),
            HistoryRequest::RecordPart { height: 1, part_index: 0 }.into(),
            HistoryRequest::Batches { height: 1, first_entry: 0, entry_count: 1 }.into(),
        ]
    };
    assert!(create_requests(false).into_iter().all(|request| serve_body(&history, request).is_some()));
    history.blocks[0].0 = Arc::new(history.blocks[0].0.to_unconfirmed());
    for allows_unconfirmed in [false, true] {
        let has_bodies =
            create_requests(allows_unconfirmed).map(|request| serve_body(&history, request).is_some());
        assert_eq!(has_bodies, [allows_unconfirmed, allows_unconfirmed, false, false, true]);
    }
}

/// Open, see `journal/bugs/learner-is-promoted-with-damage.md`. A holder returns an empty body for an unreadable record.
#[test]
#[should_panic(expected = "the learner waits for a lost record: Some(Repair(1))")]
fn learner_does_not_wait_for_records_that_are_damaged_at_the_departing_member() {
    let mut fixture = create_learner(false, &[1, 2], 2);
    let inventory = Inventory {
        first_height: 1,
        last_damaged_height: 2,
        last_damaged_record_height: 2,
        ..Inventory::default()
    };
    fixture.catch_up.handle_frame(fixture.now, ReplicaId::from_index(6), SyncFrame::Inventory(inventory));
    fixture.run_steps(1_000, |_, _, _| Some(Bytes::new()));
    assert!(fixture.blocker.is_none(), "the learner waits for a lost record: {:?}", fixture.blocker);
}
