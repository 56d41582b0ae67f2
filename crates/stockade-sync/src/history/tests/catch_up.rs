//! The whole component, against peers that serve an in-memory history.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use stockade_gossip::Outcome;
use stockade_types::*;

use super::fixture::{History, MAX_FRAME_BYTES};
use crate::{
    history::{
        encoding::{BLOCKS_PER_CERTIFICATE, RecordDigests},
        serving::RESPONSE_PREFIX_BYTES,
    },
    *,
};

const STEP_DURATION: Duration = Duration::from_millis(100);

/// Replica 0 of seven.
struct Fixture {
    history: History,
    catch_up: CatchUp,
    epochs: EpochChain,
    now: Instant,
    /// In descending order.
    prepended: Vec<RepairedBlock>,
    blamed: MemberSet,
    blocker: Option<SyncBlocker>,
    is_only_archive: bool,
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
            blamed: MemberSet::EMPTY,
            blocker: None,
            is_only_archive: false,
        }
    }

    /// The replica has restored a snapshot of the whole history. Peer `k + 1` claims `first_heights[k]`.
    fn from_snapshot(history: History, first_heights: &[u64]) -> Self {
        let mut fixture = Self::new(history);
        for (index, &first_height) in first_heights.iter().enumerate() {
            let (peer, inventory) =
                (ReplicaId::from_index(index + 1), Inventory { first_height, ..Inventory::default() });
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
                final_height: height,
                stored_height: height,
                expired_height: 0,
                is_space_low: false,
            };
            self.catch_up.handle_input(context, ServiceInput::StoredHistory(stored));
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
                    SyncEvent::Service(ServiceOutput::PrependBlock(block)) => self.prepended.push(block),
                    SyncEvent::Service(ServiceOutput::Status(status)) => {
                        (self.blocker, self.is_only_archive) = (status.blocker, status.is_only_archive)
                    }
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
fn gives_up_on_a_retained_block_only_once_a_correct_member_lacks_it() {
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
    assert!(is_ready_after(&[2, 2, 2, 1, 1, 1], 100));
    assert!(is_ready_after(&[2, 2, 2, 2, 1, 1], 1), "false holders cannot keep the replica from being ready");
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
fn refuses_a_state_sync_without_retention_once_it_stores_a_block() {
    for stored_count in [0, 1] {
        let mut history = History::new(7);
        history.append_blocks(5, 0, 0, 1);
        let block = RepairedBlock { block: history.blocks[4].0.clone(), batches: Vec::new() };
        let mut fixture = Fixture::from_snapshot(history, &[100; 6]);
        fixture.prepended = vec![block; stored_count];
        fixture.run_steps(20, |_, _, _| None);
        let expected = [SyncBlocker::NoSnapshot(5), SyncBlocker::CompleteHistory(5)][stored_count];
        assert_eq!(fixture.blocker, Some(expected));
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

/// Two of seven members are down, two have pruned the block, and two serve it. Its record needs three equal digests.
#[test]
#[should_panic(expected = "the replica is not ready although a quorum runs")]
fn becomes_ready_while_f_members_are_down_and_f_hold_the_next_retained_block() {
    let mut history = History::new(7);
    history.append_blocks(1, 0, 0, 1);
    let mut fixture = Fixture::from_snapshot(history, &[2, 2, 1, 1]);
    fixture.run_steps(100, |_, _, body| body);
    assert!(fixture.catch_up.has_retained_history(), "the replica is not ready although a quorum runs");
}

/// Five of the six peers have pruned the block, and an archive serves it.
#[test]
#[should_panic(expected = "the replica lacks a block that an archive serves")]
fn archive_that_restored_a_snapshot_fetches_the_earlier_blocks_from_one_archive() {
    let mut history = History::new(7);
    history.append_blocks(1, 2, 100, 1);
    let mut fixture = Fixture::from_snapshot(history, &[2, 2, 2, 2, 2, 1]);
    fixture.run_steps(100, |_, _, body| body);
    assert!(fixture.prepended.len() == 1, "the replica lacks a block that an archive serves");
}
