//! Fetching of missing heights, with absent, damaged and hostile holders.

use std::{
    cell::{Cell, RefCell},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use stockade_types::*;

use super::{
    fixture::{History, MAX_FRAME_BYTES, create_short_history, serve_body},
    memory_disk::MemoryDisk,
    replica::{Fixture, is_listing},
};
use crate::{
    history::reconciler::wire::{BlockItems, Listing},
    tuning::reconciler::UNPROVEN_BLOCK_BURST,
    *,
};

type BlockEdit = fn(&mut FinalBlock, &mut Vec<Bytes>);

/// Several windows, an epoch change, and a block that is larger than a frame.
fn create_long_history() -> History {
    let mut history = History::new(7);
    history.append_blocks(20, 2, 100, 3);
    history.close_epoch();
    history.append_block(vec![history.seal_chain(history.lane_tips[0], 70, 50_000)], true, None);
    history.append_blocks(260, 0, 0, 5);
    history.append_blocks(5, 2, 100, 1);
    history
}

/// Peers 1 and 2 are hostile, and are asked first. Returns the blamed peers.
fn fetch_with_hostile_peers(edit_body: impl Fn(CatchUpRequest, Bytes) -> Option<Bytes>) -> MemberSet {
    let mut fixture = Fixture::from_snapshot(create_long_history(), &[1; 6]);
    fixture.run_steps(1, |_, _, _| None);
    assert!(!fixture.catch_up.has_retained_history());
    fixture.run_steps(12, |peer, request, body| if peer <= 2 { edit_body(request, body?) } else { body });
    fixture.assert_history_is_restored();
    fixture.blamed
}

fn edit_listing(request: CatchUpRequest, body: Bytes, edit: impl Fn(&mut Listing)) -> Option<Bytes> {
    if !is_listing(request) {
        return Some(body);
    }
    let mut listing = Listing::decode(&body)?;
    edit(&mut listing);
    Some(encode(&listing).into())
}

fn remove_certificates(listing: &mut Listing) {
    (listing.certificates, listing.proof) = Default::default();
}

#[test]
fn fetches_the_retained_blocks_whatever_f_holders_list() {
    let edits: [fn(&mut Listing); 6] = [
        |listing| listing.records.values_mut().for_each(|offer| offer.digest = Digest::ZERO),
        |listing| listing.records.retain(|height, _| height % 2 == 0),
        |listing| listing.summaries.clear(),
        |listing| listing.summaries.values_mut().for_each(|summary| summary.root = Digest::ZERO),
        remove_certificates,
        |listing| {
            listing
                .certificates
                .values_mut()
                .for_each(|certificate| Arc::make_mut(certificate).summary = Digest::ZERO)
        },
    ];
    for edit in edits {
        assert!(fetch_with_hostile_peers(|request, body| edit_listing(request, body, edit)).is_empty());
    }
}

#[test]
fn blames_only_the_holders_that_corrupt_retained_blocks() {
    assert!(fetch_with_hostile_peers(|_, _| None).is_empty());
    let blamed = fetch_with_hostile_peers(|request, body| {
        let mut body = body.to_vec();
        *body.last_mut()? ^= u8::from(!is_listing(request));
        Some(body.into())
    });
    assert_eq!(blamed, (1..=2).map(ReplicaId::from_index).collect());
}

#[test]
fn blames_no_holder_whose_restored_records_differ_from_the_agreed_ones() {
    let mut fixture = Fixture::from_snapshot(create_short_history(3), &[1; 6]);
    for (index, height) in [(1, 2), (1, 3), (2, 2)] {
        fixture.edit_holder(index, |disk| {
            disk.edit_block(height, |block, _| block.batches.insert(0, block.batches[0]))
        });
    }
    fixture.run_steps(12, |_, _, body| body);
    fixture.assert_history_is_restored();
    assert!(fixture.blamed.is_empty());
}

#[test]
fn fetches_retained_records_that_fill_or_exceed_a_frame() {
    let mut history = create_short_history(3);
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
fn omits_a_batch_only_once_every_linked_holder_lacks_it() {
    let mut fixture = Fixture::from_snapshot(create_short_history(2), &[1; 6]);
    (1..=5).for_each(|index| fixture.edit_holder(index, |disk| disk.damage_batch(2, 2)));
    fixture.run_steps(40, |peer, _, body| body.filter(|_| peer < 6));
    assert!(fixture.disk.records.is_empty(), "the block is stored before the timeout of peer 6");
    fixture.run_steps(20, |peer, _, body| body.filter(|_| peer < 6));
    assert_eq!(fixture.disk.list_readable_batches(2), [true, true, false, true]);
    fixture.assert_block_is_stored(1, true);
    fixture.run_steps(20, |_, _, body| body);
    fixture.assert_history_is_restored();
    assert!(fixture.blamed.is_empty());
}

#[test]
fn stores_no_block_that_expires_during_its_transfer() {
    let mut fixture = Fixture::from_snapshot(create_short_history(10), &[1; 6]);
    fixture.run_steps(10, |_, request, body| body.filter(|_| is_listing(request)));
    fixture.expired_height = 7;
    fixture.run_steps(10, |_, _, body| body);
    assert_eq!(fixture.list_stored_heights(), (7..=10).into());
}

/// Returns an archive that has received block 3 and a part of block 2, which exceeds a response, from three holders.
fn start_interrupted_transfer(has_retention: bool) -> Fixture {
    let mut history = create_short_history(1);
    history.append_block(vec![history.seal_chain(history.lane_tips[0], 70, 50_000)], true, None);
    history.append_blocks(1, 2, 100, 1);
    let (mut fixture, has_served_items) = (Fixture::from_snapshot(history, &[2; 3]), Cell::new(false));
    (1..=3).for_each(|index| fixture.edit_holder(index, |disk| disk.has_retention = has_retention));
    fixture.run_steps(10, |_, request, body| {
        body.filter(|_| is_listing(request) || !has_served_items.replace(true))
    });
    assert_eq!(fixture.list_stored_heights(), (3..=3).into());
    fixture
}

#[test]
fn block_that_is_pruned_during_its_transfer_stays_in_the_gap() {
    for silent_step_count in [0, 300] {
        let mut fixture = start_interrupted_transfer(true);
        fixture.run_steps(silent_step_count, |_, _, _| None);
        (1..=3).for_each(|index| fixture.edit_holder(index, |disk| disk.prune_below(3)));
        fixture.run_steps(300, |_, _, body| body);
        assert_eq!(fixture.list_stored_heights(), (3..=3).into(), "silent_step_count={silent_step_count}");
        assert!(fixture.catch_up.has_retained_history());
    }
}

#[test]
fn keeps_the_verified_batches_of_an_archive_that_stops() {
    let mut fixture = start_interrupted_transfer(false);
    fixture.run_steps(300, |_, _, _| None);
    assert_eq!(fixture.disk.list_readable_batches(2).iter().position(|is_readable| !is_readable), Some(21));
}

#[test]
fn keeps_the_intact_batches_of_a_block_that_is_damaged_at_pruning_holders() {
    let mut fixture = start_interrupted_transfer(true);
    (1..=3).for_each(|index| fixture.edit_holder(index, |disk| disk.damage_batch(2, 30)));
    fixture.run_steps(20, |_, _, body| body);
    assert_eq!(fixture.disk.list_readable_batches(2), Vec::from_iter((0..70).map(|index| index != 30)));
}

#[test]
fn holder_does_not_state_damage_of_a_block_that_it_prunes_during_the_read() {
    struct PruningDisk(RefCell<MemoryDisk>);
    impl HistoryReader for PruningDisk {
        fn read_final_block(&self, height: u64) -> Option<Arc<FinalBlock>> {
            self.0.borrow().read_final_block(height)
        }

        fn read_batches(&self, height: u64, batch_indexes: Range<usize>) -> Option<Vec<Bytes>> {
            let batches = self.0.borrow().read_batches(height, batch_indexes);
            self.0.borrow_mut().prune_below(height + 1);
            batches
        }
    }
    let disk = PruningDisk(MemoryDisk::new(&create_short_history(1), 1..=1).into());
    let content = BlockContent::Items { first_item: 0 };
    let request = BlockRequest { purpose: Purpose::Backfill, first_height: 1, last_height: 1, content };
    let blocks: Vec<BlockItems> = borsh::from_slice(&request.read_response(&disk)).unwrap();
    assert_eq!((blocks[0].record_digest, blocks[0].items.len()), (None, 0));
    disk.0.replace(MemoryDisk::new(&create_short_history(1), 1..=1));
    disk.0.borrow_mut().damage_batch(1, 0);
    let request = HistoryRequest::Batches { height: 1, first_entry: 0, entry_count: 1 };
    assert_eq!(serve_body(&disk, request.into()), None);
}

#[test]
fn merges_the_batches_of_holders_with_different_damage() {
    let mut fixture = Fixture::from_snapshot(create_short_history(1), &[1, 1]);
    fixture.edit_holder(1, |disk| [0, 3].into_iter().for_each(|index| disk.damage_batch(1, index)));
    fixture.edit_holder(2, |disk| [1, 2].into_iter().for_each(|index| disk.damage_batch(1, index)));
    fixture.run_steps(10, |_, _, body| body);
    fixture.assert_block_is_stored(1, false);
}

/// Five of the six peers have pruned the block, and an archive serves it.
#[test]
fn archive_that_restored_a_snapshot_fetches_the_earlier_blocks_from_one_archive() {
    let mut fixture = Fixture::from_snapshot(create_short_history(1), &[2, 2, 2, 2, 2, 1]);
    fixture.run_steps(5, |_, _, body| body);
    fixture.assert_block_is_stored(1, false);
}

#[test]
fn confirms_the_blocks_of_one_holder_by_their_digests_once_f_plus_one_respond() {
    let mut fixture = Fixture::from_snapshot(create_long_history(), &[1; 6]);
    fixture.run_steps(400, |peer, _, body| body.filter(|_| peer == 3));
    (1..=fixture.history.get_height()).for_each(|height| fixture.assert_block_is_stored(height, false));
    for _ in 0..30 {
        fixture.run_steps(1, |_, request, body| {
            assert!(is_listing(request), "request={request:?}");
            body
        });
        assert!(fixture.catch_up.has_retained_history());
    }
    fixture.assert_history_is_restored();
    assert!(fixture.blamed.is_empty());
}

#[test]
fn unconfirmed_records_of_f_plus_one_holders_confirm_nothing() {
    let mut fixture = Fixture::from_snapshot(create_short_history(1), &[1; 6]);
    (1..=4).for_each(|index| {
        fixture.edit_holder(index, |disk| disk.edit_block(1, |block, _| *block = block.to_unconfirmed()))
    });
    fixture.run_steps(100, |_, _, body| body);
    fixture.assert_block_is_stored(1, false);
}

#[test]
fn refuses_a_false_record_of_one_holder_and_fetches_from_the_next() {
    let edits: [BlockEdit; 9] = [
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
    for edit in edits {
        let mut fixture = Fixture::from_snapshot(create_short_history(1), &[1, 1, 2, 2, 2, 2]);
        fixture.edit_holder(1, |disk| disk.edit_block(1, edit));
        fixture.run_steps(10, |_, _, body| body);
        fixture.assert_block_is_stored(1, false);
        assert!(fixture.blamed.is_empty());
    }
}

#[test]
fn refuses_a_false_record_beside_an_omitted_batch() {
    let edits: [BlockEdit; 7] = [
        |_, _| {},
        |block, _| block.messages.clear(),
        |block, _| block.messages[0].batch_index = 1,
        |block, _| block.messages[0].batch_index = u32::MAX,
        |block, _| block.batches[3].digest = Digest::ZERO,
        |block, _| block.records.push((ReplicaId::from_index(1), vec![0; 16 << 20].into())),
        |block, batches| {
            block.batches.insert(0, block.batches[0]);
            batches.insert(0, batches[0].clone());
        },
    ];
    for (index, edit) in edits.into_iter().enumerate() {
        let mut fixture = Fixture::from_snapshot(create_short_history(1), &[1, 2, 2, 2, 2, 2]);
        fixture.edit_holder(1, |disk| {
            disk.edit_block(1, edit);
            disk.damage_batch(1, disk.records[&1].batches.len() - 1);
        });
        fixture.run_steps(150, |_, _, body| body);
        assert_eq!(fixture.disk.records.len(), usize::from(index == 0), "index={index}");
    }
}

/// Peer 1 lists a false batch in a lane that it calls unreadable. Peer 2 answers later, and has lost the last batch.
#[test]
fn replaces_an_unconfirmed_record_only_by_one_that_makes_more_messages_readable() {
    let mut fixture = Fixture::from_snapshot(create_short_history(1), &[1, 1]);
    fixture.edit_holder(1, |disk| {
        disk.edit_block(1, |block, _| block.batches[0].digest = Digest::ZERO);
        [0, 1, 2].into_iter().for_each(|index| disk.damage_batch(1, index));
    });
    fixture.edit_holder(2, |disk| disk.damage_batch(1, 2));
    fixture.run_steps(100, |peer, _, body| body.filter(|_| peer == 1));
    assert_eq!(fixture.disk.list_readable_batches(1), [false, false, false, true]);
    for _ in 0..2 {
        fixture.run_steps(600, |_, _, body| body);
        assert_eq!(fixture.disk.records[&1].batches, fixture.history.blocks[0].0.batches);
        assert_eq!(fixture.disk.list_readable_batches(1), [true, true, false, true]);
    }
}

/// The only holder repeats the batches of each block in the next, whose header carries over the earlier backlog.
/// Returns how many such blocks are stored.
fn count_padded_blocks(edit_items: fn(&mut BlockItems)) -> u64 {
    let mut history = History::new(7);
    history.append_blocks(100, 1, 50_000, 1);
    assert!(history.blocks[1].0.header.backlog_bytes > 150_000);
    let original = MemoryDisk::new(&history, 1..=100);
    let mut fixture = Fixture::from_snapshot(history, &[1]);
    for height in 2..=100 {
        fixture.holders[0].edit_block(height, |block, batches| {
            block.batches.splice(..0, original.records[&(height - 1)].batches.clone());
            batches.splice(..0, original.read_batches(height - 1, 0..2).unwrap());
            block.messages.iter_mut().for_each(|message| message.batch_index += 2);
        });
    }
    fixture.run_steps(100, |_, request, body| {
        let mut blocks: Vec<BlockItems> =
            borsh::from_slice(body.as_ref().filter(|_| !is_listing(request)).unwrap_or(&Bytes::new()))
                .unwrap_or_default();
        blocks.iter_mut().for_each(edit_items);
        if is_listing(request) { body } else { Some(encode(&blocks).into()) }
    });
    fixture.disk.records.values().filter(|record| record.batches.len() > 2).count() as u64
}

#[test]
fn refuses_repeated_batches_within_the_backlog_of_their_header() {
    assert_eq!(count_padded_blocks(|_| {}), 0);
}

#[test]
fn stores_a_bounded_number_of_blocks_whose_holder_omits_the_preceding_header() {
    assert_eq!(count_padded_blocks(|block| block.parent_header = None), UNPROVEN_BLOCK_BURST);
}

/// No check can refute the governance entries of a record whose batches are absent.
#[test]
fn stores_a_bounded_number_of_padded_records_whose_holder_omits_a_batch() {
    let mut fixture = Fixture::from_snapshot(create_short_history(100), &[1]);
    for height in 1..=100 {
        let entry = (ReplicaId::from_index(1), vec![0; 50_000].into());
        fixture.holders[0].edit_block(height, |block, _| block.records.push(entry));
        fixture.holders[0].damage_batch(height, 1);
    }
    fixture.run_steps(100, |_, _, body| body);
    assert_eq!(fixture.disk.records.len() as u64, UNPROVEN_BLOCK_BURST);
}

#[test]
fn refuses_a_forged_batch_that_exceeds_its_listed_offsets_below_an_omitted_one() {
    let mut history = History::new(7);
    history.append_block(vec![history.seal_chain(history.lane_tips[0], 4, 100)], true, None);
    let forged = history.seal_chain(LaneTip::empty(LaneId(0)), 2, 50_000).pop().unwrap();
    let mut fixture = Fixture::from_snapshot(history, &[1]);
    fixture.edit_holder(1, |disk| {
        disk.edit_block(1, |block, batches| {
            block.batches[0] = LaneTip {
                digest: forged.header.parent,
                offset: forged.header.offset - 1,
                ..block.batches[0]
            };
            (block.batches[1], batches[1]) = (forged.to_tip(), forged.encoding.clone());
            block.messages[1].batch_index = 0;
        });
        [0, 2].into_iter().for_each(|index| disk.damage_batch(1, index));
    });
    fixture.run_steps(100, |_, _, body| body);
    assert!(fixture.disk.batches.is_empty());
}

#[test]
fn fetches_a_block_whose_forked_lane_understates_its_size() {
    let mut history = create_short_history(1);
    history.append_blocks(1, 0, 0, 1);
    let fork_parent = LaneTip { offset: 0, digest: Digest([9; 32]), ..history.lane_tips[0] };
    history.append_block(vec![history.seal_chain(fork_parent, 20, 20_000)], true, None);
    let mut fixture = Fixture::from_snapshot(history, &[1]);
    fixture.run_steps(20, |_, _, body| body);
    fixture.assert_block_is_stored(3, false);
}

#[test]
fn stops_fetching_a_record_that_exceeds_the_backlog_of_its_header() {
    let (mut fixture, max_index) =
        (Fixture::from_snapshot(create_short_history(1), &[1, 2, 2, 2, 2, 2]), Cell::new(0));
    fixture.edit_holder(1, |disk| {
        disk.edit_block(1, |block, _| {
            block.records.push((ReplicaId::from_index(1), vec![0; 40 << 20].into()))
        })
    });
    fixture.run_steps(30, |_, request, body| {
        if let CatchUpRequest::Blocks(BlockRequest { content: BlockContent::Items { first_item }, .. }) =
            request
        {
            max_index.set(max_index.get().max(first_item));
        }
        body
    });
    assert!(
        (1..=16).contains(&max_index.get()) && fixture.disk.records.is_empty(),
        "max_index={max_index:?}"
    );
}

/// The replica holds the certified block 1,101 above a gap.
fn create_gap_with_sparse_certificates(first_heights: &[u64]) -> Fixture {
    let mut history = History::new(7);
    history.append_blocks(1_101, 0, 0, 50);
    Fixture {
        disk: MemoryDisk::new(&history, 1_101..=1_101),
        ..Fixture::from_snapshot(history, first_heights)
    }
}

#[test]
fn bounds_the_proofs_if_one_holder_omits_every_certificate() {
    let mut fixture = create_gap_with_sparse_certificates(&[1]);
    fixture.run_steps(200, |_, request, body| edit_listing(request, body?, remove_certificates));
    assert_eq!(fixture.list_stored_heights(), (1_101 - 1_024..=1_101).into());
    fixture.run_steps(200, |_, _, body| body);
    assert_eq!(fixture.list_stored_heights(), (1..=1_101).into());
}

#[test]
fn stores_no_certificate_with_false_signatures_and_bounds_the_proofs_across_holders() {
    let mut fixture = create_gap_with_sparse_certificates(&[1, 1]);
    let block = BlockRef { epoch: 0, view: 0, height: 1, digest: Digest::ZERO };
    let signatures = fixture.history.group.create_certificate(block, Digest::ZERO).signatures;
    fixture.run_steps(300, |_, request, body| {
        edit_listing(request, body?, |listing| {
            let proven = listing.proof.iter_mut().map(|proof| &mut Arc::make_mut(proof).certificate);
            let certificates = listing.certificates.values_mut().map(Arc::make_mut).chain(proven);
            certificates.for_each(|certificate| certificate.signatures = signatures.clone());
        })
    });
    assert_eq!(fixture.list_stored_heights(), (1_101 - 1_024..=1_101).into());
    assert!(fixture.disk.records.range(..1_101).all(|(_, record)| record.certificate.is_none()));
    assert!(fixture.disk.proofs.is_empty());
}

#[test]
fn fetches_large_blocks_below_1024_whose_certificates_a_holder_omitted() {
    let mut history = History::new(7);
    history.append_blocks(1, 0, 0, 1);
    for _ in 0..14 {
        history.append_block(vec![history.seal_chain(history.lane_tips[0], 70, 50_000)], false, None);
    }
    history.append_blocks(1_025, 0, 0, 50);
    let disk = MemoryDisk::new(&history, 1_040..=1_040);
    let mut fixture = Fixture { disk, ..Fixture::from_snapshot(history, &[1, 1]) };
    fixture.run_steps(200, |peer, request, body| {
        edit_listing(request, body.filter(|_| peer == 1)?, remove_certificates)
    });
    assert_eq!(fixture.list_stored_heights(), (16..=1_040).into());
    fixture.run_steps(1_200, |peer, _, body| body.filter(|_| peer == 2));
    assert_eq!(fixture.list_stored_heights(), (1..=1_040).into());
}

#[test]
fn asks_a_returning_holder_within_80_seconds_after_hours_of_failed_attempts() {
    for returning_peer in [1, 2] {
        let mut fixture = Fixture::from_snapshot(create_short_history(1), &[1, 1, 2, 2, 2, 2]);
        for _ in 0..100 {
            fixture.now = fixture.now + Duration::from_secs(300);
            fixture.run_steps(1, |_, _, _| None);
        }
        fixture.run_steps(810, |peer, _, body| body.filter(|_| peer == returning_peer));
        fixture.assert_block_is_stored(1, false);
    }
}

/// Peer 1 answers one request per second, for records that nobody else offers.
#[test]
fn slow_holder_of_other_records_does_not_set_the_rate() {
    let mut history = History::new(7);
    history.append_blocks(2_000, 1, 100, 4);
    let mut fixture = Fixture::from_snapshot(history, &[1, 1]);
    (1..=2_000).for_each(|height| {
        fixture.holders[0].edit_block(height, |block, _| block.messages[0].expires_at_ms = 1)
    });
    for step in 0..300 {
        let has_answered = Cell::new(step % 10 != 0);
        fixture.run_steps(1, |peer, request, body| {
            body.filter(|_| peer == 2 || is_listing(request) || !has_answered.replace(true))
        });
    }
    (1..=2_000).for_each(|height| fixture.assert_block_is_stored(height, false));
}

#[test]
fn fetches_the_intact_blocks_below_a_damaged_record_of_the_only_archive() {
    for damaged_height in [2, 3] {
        let mut fixture = Fixture::from_snapshot(create_short_history(3), &[4, 4, 4, 4, 4, 1]);
        fixture.edit_holder(6, |disk| disk.damage_record(damaged_height));
        fixture.run_steps(10, |_, _, body| body);
        [1, 5 - damaged_height].into_iter().for_each(|height| fixture.assert_block_is_stored(height, false));
        assert_eq!(fixture.disk.summaries.contains_key(&damaged_height), damaged_height == 2);
    }
}

#[test]
fn fetches_the_intact_blocks_below_a_damaged_batch_of_the_only_archive() {
    let mut fixture = Fixture::from_snapshot(create_short_history(3), &[4, 4, 4, 4, 4, 1]);
    fixture.edit_holder(6, |disk| disk.damage_batch(2, 2));
    fixture.run_steps(10, |_, _, body| body);
    [1, 3].into_iter().for_each(|height| fixture.assert_block_is_stored(height, false));
    assert_eq!(fixture.disk.list_readable_batches(2), [true, true, false, true]);
}

#[test]
fn fetches_the_intact_batches_of_more_than_64_damaged_blocks() {
    let mut fixture = Fixture::from_snapshot(create_short_history(70), &[1]);
    fixture.edit_holder(1, |disk| (1..=70).for_each(|height| disk.damage_batch(height, 0)));
    fixture.run_steps(20, |_, _, body| body);
    (1..=70)
        .for_each(|height| assert_eq!(fixture.disk.list_readable_batches(height), [false, true, true, true]));
}

/// The holder's replay stalled at height 22, within a range whose certificate is at height 32.
#[test]
fn fetches_a_range_far_below_a_gap_with_the_proof_of_its_last_blocks() {
    let mut history = History::new(7);
    history.append_blocks(1_024, 0, 0, 32);
    let summaries = history.blocks[21..32].iter().map(|(block, _)| block.summary).collect();
    let proof = Arc::new(BlockProof {
        summaries,
        certificate: history.blocks[31].0.certificate.as_deref().unwrap().clone(),
    });
    let range = MemoryDisk::new(&history, 1..=22);
    let mut fixture = Fixture::from_snapshot(history, &[1]);
    fixture.edit_holder(1, |disk| *disk = range);
    fixture.run_steps(100, |_, _, body| body);
    assert!(fixture.disk.records.is_empty());
    fixture.holders[0].proofs.push(proof.clone());
    fixture.run_steps(400, |_, _, body| body);
    assert_eq!((fixture.list_stored_heights(), &fixture.disk.proofs), ((1..=22).into(), &vec![proof]));
}

#[test]
fn serves_an_unconfirmed_record_only_to_the_reconciler() {
    let mut disk = MemoryDisk::new(&create_short_history(1), 1..=1);
    let requests = [
        HistoryRequest::RecordPart { height: 1, part_index: 0 }.into(),
        HistoryRequest::Batches { height: 1, first_entry: 0, entry_count: 1 }.into(),
    ];
    let content = BlockContent::Listing { holder: ReplicaId::from_index(1) };
    let listing_request = CatchUpRequest::Blocks(BlockRequest {
        purpose: Purpose::Repair,
        first_height: 0,
        last_height: 1,
        content,
    });
    for is_confirmed in [true, false] {
        assert_eq!(requests.map(|request| serve_body(&disk, request).is_some()), [is_confirmed, true]);
        let listing = Listing::decode(&serve_body(&disk, listing_request).unwrap()).unwrap();
        assert_eq!(listing.records[&1].is_confirmed, is_confirmed);
        disk.edit_block(1, |block, _| *block = block.to_unconfirmed());
    }
}

/// Each lost record has the preceding header of an intact block.
#[test]
fn fetches_the_successors_of_more_than_64_lost_records_without_a_delay() {
    let mut fixture = Fixture::from_snapshot(create_short_history(200), &[1]);
    fixture.edit_holder(1, |disk| (1..200).step_by(2).for_each(|height| disk.damage_record(height)));
    fixture.run_steps(300, |_, _, body| body);
    assert!(fixture.disk.records.len() as u64 >= UNPROVEN_BLOCK_BURST);
    assert_eq!(fixture.disk.records.len(), 100, "intact blocks wait for the quota");
}

/// Peer 1 holds the blocks up to 100 and from 2,000 on, and the others from 2,000 on. Peer 2 has every summary.
#[test]
fn crosses_a_gap_after_a_key_change_by_the_summaries_of_a_pruning_member_and_lists_them_once() {
    let mut history = create_short_history(2_010);
    history.replace_keys();
    let summaries =
        Vec::from_iter(history.blocks.iter().map(|(block, _)| (block.summary.height, block.summary)));
    let earlier_disk = MemoryDisk::new(&history, 1..=100);
    let mut fixture = Fixture::from_snapshot(history, &[2_000; 6]);
    fixture.edit_holder(1, |disk| {
        earlier_disk.records.into_values().for_each(|record| disk.store_item(HistoryItem::Record(record)));
        disk.batches.extend(earlier_disk.batches);
    });
    fixture.edit_holder(2, |disk| disk.summaries.extend(summaries));
    fixture.catch_up.set_departing_members(MemberSet::EMPTY.with(ReplicaId::from_index(1)));
    fixture.run_steps(300, |_, _, body| body);
    assert_eq!(fixture.list_stored_heights(), [1..=100, 2_000..=2_011].into_iter().collect());
    assert_eq!(fixture.disk.summaries.len(), 2_011);
    assert_eq!(fixture.blocker, None);

    let listed_heights = Cell::new((0, u64::MAX));
    fixture.run_steps(1_000, |_, request, body| {
        if let CatchUpRequest::Blocks(request) = request {
            let (request_count, lowest_height) = listed_heights.get();
            listed_heights.set((request_count + 1, lowest_height.min(request.first_height)));
        }
        body
    });
    assert!(matches!(listed_heights.get(), (1.., 1_744)), "{listed_heights:?}");
}
