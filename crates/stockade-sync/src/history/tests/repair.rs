//! Repair of damaged blocks with hostile holders.

use bytes::Bytes;
use stockade_gossip::Outcome;
use stockade_types::*;

use super::fixture::{History, MAX_FRAME_BYTES};
use crate::tuning::repair::{JOB_TIMEOUT, MAX_JOBS};
use crate::{BlockRepair, DamagedBlock, RepairedBlock, history::encoding::DAMAGED_ENTRY_BODY};

struct Fixture {
    history: History,
    repair: BlockRepair,
    height: u64,
}

impl Fixture {
    /// Block 1 has no certificate, and block 2 has one.
    fn new(height: u64) -> Self {
        let mut history = History::new(4);
        history.append_blocks(2, 2, 100, 2);
        let mut repair = BlockRepair::default();
        repair.set_damaged_blocks(&[DamagedBlock {
            height,
            summary_digest: None,
            is_record_readable: false,
            is_readable: false,
        }]);
        repair.get_needs(Instant(0), history.group.epochs.get_newest().members);
        Self { history, repair, height }
    }

    fn get_block(&self) -> FinalBlock {
        FinalBlock::clone(&self.history.blocks[self.height as usize - 1].0)
    }

    fn send_response(&mut self, peer: usize, request: HistoryRequest, body: Bytes) -> Outcome {
        let (epochs, peer) = (&self.history.group.epochs, ReplicaId::from_index(peer));
        self.repair.handle_response(Instant(0), epochs, peer, request, &body).unwrap()
    }

    fn send_record(&mut self, peer: usize, edit: impl FnOnce(&mut FinalBlock)) -> Outcome {
        let mut block = self.get_block();
        edit(&mut block);
        self.send_response(peer, HistoryRequest::FinalBlock { height: self.height }, encode(&block).into())
    }

    /// Answers each request for batches with a corrupt body, and then with the correct one.
    fn fetch_batches(&mut self) -> Option<RepairedBlock> {
        for (request, _) in self.repair.get_needs(Instant(0), MemberSet::EMPTY) {
            if matches!(request, HistoryRequest::Batches { .. }) {
                let body = self.history.serve_request(request, MAX_FRAME_BYTES).unwrap();
                let mut corrupt_body = body.to_vec();
                *corrupt_body.last_mut().unwrap() ^= 1;
                assert_eq!(self.send_response(1, request, corrupt_body.into()), Outcome::Invalid);
                assert_eq!(self.send_response(2, request, body), Outcome::Delivered);
            }
        }
        self.repair.poll_block()
    }
}

#[test]
fn hostile_holder_cannot_change_any_part_of_a_repaired_block() {
    let edits: [fn(&mut FinalBlock); 8] = [
        |block| block.header.timestamp_ms += 1,
        |block| block.summary.first_index += 1,
        |block| block.certificate = None,
        |block| std::sync::Arc::make_mut(block.certificate.as_mut().unwrap()).signatures.truncate(1),
        |block| _ = block.batches.remove(0),
        |block| _ = block.batches.pop(),
        |block| block.records.push((ReplicaId::from_index(1), Bytes::from_static(b"record"))),
        |block| {
            let message =
                DeliveredMessage { id: Digest::ZERO, expires_at_ms: 0, batch_index: 0, entry_index: 0 };
            block.messages.push(message)
        },
    ];
    for (edit_index, edit) in edits.into_iter().enumerate() {
        let mut fixture = Fixture::new(2);
        for _ in 0..3 {
            fixture.send_record(1, edit);
        }
        assert!(fixture.fetch_batches().is_none(), "edit_index={edit_index}");
        for peer in [2, 3] {
            assert_eq!(fixture.send_record(peer, |_| {}), Outcome::Delivered);
        }
        let repaired = fixture.fetch_batches().unwrap();
        assert_eq!(*repaired.block, fixture.get_block(), "edit_index={edit_index}");
        assert!(repaired.batches.iter().map(|batch| &batch.encoding).eq(&fixture.history.blocks[1].1));
    }
}

#[test]
fn repairs_a_block_whose_batches_take_more_than_5_seconds_to_transfer() {
    for bytes_per_s in [1_000_000, 300_000] {
        let mut fixture = Fixture { history: History::new(4), ..Fixture::new(1) };
        let chain = fixture.history.seal_chain(fixture.history.lane_tips[0], 40, 50_000);
        fixture.history.append_block(vec![chain], true, None);
        assert_eq!([2, 3].map(|peer| fixture.send_record(peer, |_| {})), [Outcome::Delivered; 2]);
        let Fixture { history, mut repair, .. } = fixture;
        let mut now = Instant(0);
        for (request, _) in repair.get_needs(now, MemberSet::EMPTY) {
            let body = history.serve_request(request, usize::MAX).unwrap();
            now.0 += body.len() as u64 * 1_000_000 / bytes_per_s;
            repair.get_needs(now, MemberSet::EMPTY);
            let outcome =
                repair.handle_response(now, &history.group.epochs, ReplicaId::from_index(2), request, &body);
            assert_ne!(outcome, Some(Outcome::Invalid));
        }
        assert!(repair.poll_block().is_some(), "the block is not repaired at bytes_per_s={bytes_per_s}");
    }
}

#[test]
fn job_that_lacks_batches_times_out_only_if_another_block_waits() {
    for (damaged_count, expected) in [(1, true), (MAX_JOBS as u64 + 1, false)] {
        let mut fixture = Fixture::new(1);
        assert_eq!([2, 3].map(|peer| fixture.send_record(peer, |_| {})), [Outcome::Delivered; 2]);
        fixture.repair.set_damaged_blocks(&Vec::from_iter((1..=damaged_count).map(|height| DamagedBlock {
            height,
            summary_digest: None,
            is_record_readable: false,
            is_readable: false,
        })));
        fixture.repair.get_needs(Instant(0), MemberSet::EMPTY);
        let needs = fixture.repair.get_needs(Instant(0) + JOB_TIMEOUT, MemberSet::EMPTY);
        let requests_batches =
            needs.iter().any(|(request, _)| matches!(request, HistoryRequest::Batches { .. }));
        assert_eq!(requests_batches, expected, "damaged_count={damaged_count}");
    }
}

#[test]
fn block_without_a_certificate_waits_for_its_successor() {
    let mut fixture = Fixture::new(1);
    for peer in [2, 3] {
        fixture.send_record(peer, |_| {});
    }
    assert!(fixture.fetch_batches().is_none());
    let summary_digest = Some(fixture.get_block().summary.compute_digest());
    fixture.repair.set_damaged_blocks(&[DamagedBlock {
        height: 1,
        summary_digest,
        is_record_readable: false,
        is_readable: false,
    }]);
    assert_eq!(fixture.send_record(1, |block| block.summary.first_index += 1), Outcome::Invalid);
    assert_eq!(*fixture.repair.poll_block().unwrap().block, fixture.get_block());
}

#[test]
fn repairs_a_record_that_exceeds_a_frame_and_blames_each_corrupt_part() {
    let mut fixture = Fixture::new(2);
    let record = (ReplicaId::from_index(1), Bytes::from(vec![7; MAX_FRAME_BYTES]));
    std::sync::Arc::make_mut(&mut fixture.history.blocks[1].0).records.push(record);
    for peer in [2, 3].repeat(10) {
        let (request, _) = fixture.repair.get_needs(Instant(0), MemberSet::EMPTY).remove(0);
        let body =
            fixture.history.serve_request(request, MAX_FRAME_BYTES).expect("the holder serves the request");
        match request {
            HistoryRequest::Batches { .. } => break,
            HistoryRequest::FinalBlock { .. } => {}
            _ => assert_eq!(fixture.send_response(1, request, body.slice(1..)), Outcome::Invalid),
        }
        assert_eq!(fixture.send_response(peer, request, body), Outcome::Delivered);
    }
    assert!(*fixture.fetch_batches().unwrap().block == fixture.get_block());
}

/// Returns whether block 2 is repaired below eight blocks with `lane_count` lanes, of which the first has 2 MB and is lost.
fn is_repaired_below_lost_blocks(lane_count: usize) -> bool {
    let mut fixture = Fixture::new(2);
    for _ in 0..8 {
        let history = &fixture.history;
        let seal_lane = |owner: usize| {
            history.seal_chain(history.lane_tips[2 * owner], if owner == 0 { 40 } else { 1 }, 50_000)
        };
        let chains = (0..lane_count).map(seal_lane).collect();
        fixture.history.append_block(chains, true, None);
    }
    let create_damage =
        |height| DamagedBlock { height, summary_digest: None, is_record_readable: true, is_readable: false };
    for (step, peer) in [1, 2, 3].repeat(5).into_iter().enumerate() {
        let first_height = if step < 6 { 3 } else { 2 };
        fixture.repair.set_damaged_blocks(&Vec::from_iter((first_height..=10).map(create_damage)));
        for (request, _) in fixture.repair.get_needs(Instant(0), MemberSet::EMPTY) {
            let body = match request {
                HistoryRequest::Batches { height: 3.., first_entry: 0, .. } => {
                    Bytes::from_static(DAMAGED_ENTRY_BODY)
                }
                _ => fixture.history.serve_request(request, 8 << 20).unwrap(),
            };
            fixture.send_response(peer, request, body);
        }
    }
    fixture.repair.poll_block().is_some_and(|repaired| *repaired.block == fixture.get_block())
}

#[test]
fn repairs_a_block_below_lost_blocks_that_exceed_the_fetch_bound_without_a_timeout() {
    assert!(is_repaired_below_lost_blocks(1));
}

/// Open, see `journal/bugs/lost-blocks-delay-repairs.md`.
#[test]
#[should_panic(expected = "block 2 waits for a timeout")]
fn repairs_a_block_below_partly_lost_blocks_without_a_timeout() {
    assert!(is_repaired_below_lost_blocks(2), "block 2 waits for a timeout");
}

#[test]
fn blames_no_holder_for_a_part_of_another_record() {
    let mut fixture = Fixture::new(2);
    let append_record = |fixture: &mut Fixture| {
        let record = (ReplicaId::from_index(1), Bytes::from(vec![7; MAX_FRAME_BYTES]));
        std::sync::Arc::make_mut(&mut fixture.history.blocks[1].0).records.push(record);
    };
    append_record(&mut fixture);
    for (peer, expected) in [(2, Outcome::Delivered), (3, Outcome::Delivered), (1, Outcome::Missing)] {
        if peer == 1 {
            append_record(&mut fixture);
        }
        let (request, _) = fixture.repair.get_needs(Instant(0), MemberSet::EMPTY).remove(0);
        let body = fixture.history.serve_request(request, MAX_FRAME_BYTES).unwrap();
        assert_eq!(fixture.send_response(peer, request, body), expected, "request={request:?}");
    }
}

#[test]
fn certificate_of_a_closed_epoch_does_not_make_correct_records_invalid() {
    let mut fixture = Fixture::new(2);
    fixture.history.append_blocks(2, 0, 0, 1);
    fixture.history.close_epoch();
    let genuine = fixture.get_block();
    let summary = DeliverySummary { first_index: 1, ..genuine.summary };
    let block = genuine.certificate.as_ref().unwrap().block;
    let certificate = fixture.history.group.create_certificate(block, summary.compute_digest());
    fixture
        .send_record(1, |forged| (forged.summary, forged.certificate) = (summary, Some(certificate.into())));
    assert_eq!([2, 3].map(|peer| fixture.send_record(peer, |_| {})), [Outcome::Delivered; 2]);
    assert_eq!(*fixture.fetch_batches().unwrap().block, genuine);
}
