//! Repair of damaged blocks, with slow, damaged and hostile holders.

use std::{cell::Cell, sync::Arc};

use bytes::Bytes;
use stockade_types::*;

use super::{
    fixture::{History, MAX_FRAME_BYTES, create_short_history},
    replica::{Fixture, is_listing},
};
use crate::history::reconciler::wire::BlockItems;

fn create_damaged_record(history: History, height: u64, first_heights: &[u64]) -> Fixture {
    let mut fixture = Fixture::from_archive(history, first_heights);
    fixture.disk.damage_record(height);
    fixture
}

#[test]
fn hostile_holders_cannot_change_any_part_of_a_repaired_block() {
    let edits: [fn(&mut FinalBlock); 8] = [
        |block| block.header.timestamp_ms += 1,
        |block| block.summary.first_index += 1,
        |block| block.certificate = None,
        |block| Arc::make_mut(block.certificate.as_mut().unwrap()).signatures.truncate(1),
        |block| _ = block.batches.remove(0),
        |block| _ = block.batches.pop(),
        |block| block.records.push((ReplicaId::from_index(1), Bytes::from_static(b"record"))),
        |block| block.messages.push(block.messages[0]),
    ];
    for (index, edit) in edits.into_iter().enumerate() {
        let mut fixture = create_damaged_record(create_short_history(2), 2, &[1; 6]);
        (1..=2)
            .for_each(|index| fixture.edit_holder(index, |disk| disk.edit_block(2, |block, _| edit(block))));
        fixture.run_steps(100, |peer, _, body| body.filter(|_| peer <= 2));
        assert!(!fixture.disk.records.contains_key(&2), "index={index}");
        fixture.run_steps(100, |_, _, body| body);
        fixture.assert_history_is_restored();
        assert!(fixture.disk.records[&2].certificate.is_some(), "index={index}");
    }
}

#[test]
fn fetches_only_from_the_first_damaged_batch_and_keeps_the_confirmed_record() {
    let mut fixture = Fixture::from_archive(create_short_history(3), &[1, 4, 4, 4, 4, 4]);
    fixture.disk.damage_batch(2, 3);
    fixture.edit_holder(1, |disk| disk.damage_batch(2, 0));
    fixture.run_steps(5, |_, request, body| {
        let blocks: Vec<BlockItems> = borsh::from_slice(body.as_ref()?).unwrap_or_default();
        assert!(is_listing(request) || (blocks.len(), blocks[0].items.len()) == (1, 1));
        body
    });
    fixture.assert_history_is_restored();
}

#[test]
fn takes_a_batch_from_a_holder_whose_record_differs() {
    let mut fixture = Fixture::from_archive(create_short_history(1), &[1]);
    fixture.disk.damage_batch(1, 3);
    fixture.edit_holder(1, |disk| disk.edit_block(1, |block, _| block.messages[0].expires_at_ms = 1));
    fixture.run_steps(10, |_, _, body| body);
    fixture.assert_history_is_restored();
}

/// The replica has lost the record and the last batch. Peer 1 calls the first lane unreadable, and states it falsely.
#[test]
fn refuses_a_record_that_the_intact_batches_of_the_lost_record_refute() {
    let edits: [fn(&mut FinalBlock); 3] = [
        |block| block.batches[0].digest = Digest::ZERO,
        |block| block.messages[0].expires_at_ms = 1,
        |block| block.messages[1].entry_index = 1,
    ];
    for (index, edit) in edits.into_iter().enumerate() {
        let mut fixture = Fixture::from_archive(create_short_history(1), &[1, 1]);
        fixture.disk.damage_batch(1, 3);
        fixture.disk.records.clear();
        fixture.edit_holder(1, |disk| {
            disk.edit_block(1, |block, _| edit(block));
            [0, 1].into_iter().for_each(|index| disk.damage_batch(1, index));
        });
        fixture.run_steps(100, |peer, _, body| body.filter(|_| peer == 1));
        assert!(fixture.disk.records.is_empty(), "index={index}");
        fixture.edit_holder(2, |disk| (0..3).for_each(|index| disk.damage_batch(1, index)));
        fixture.run_steps(400, |_, _, body| body);
        fixture.assert_block_is_stored(1, false);
    }
}

#[test]
fn block_without_a_certificate_or_a_successor_waits_for_f_plus_one_holders() {
    let mut history = History::new(7);
    history.append_block(Vec::new(), false, None);
    let mut fixture = create_damaged_record(history, 1, &[1; 6]);
    fixture.run_steps(100, |peer, _, body| body.filter(|_| peer <= 2));
    assert!(fixture.disk.records.is_empty());
    fixture.run_steps(100, |peer, _, body| body.filter(|_| peer <= 3));
    fixture.assert_block_is_stored(1, true);
}

#[test]
fn repairs_a_record_that_exceeds_a_frame_and_blames_each_corrupt_part() {
    let mut history = create_short_history(2);
    Arc::make_mut(&mut history.blocks[1].0)
        .records
        .push((ReplicaId::from_index(1), vec![7; MAX_FRAME_BYTES].into()));
    let mut fixture = create_damaged_record(history, 2, &[1; 6]);
    fixture.run_steps(15, |peer, request, body| {
        let mut body = body?.to_vec();
        *body.last_mut()? ^= u8::from(peer == 1 && !is_listing(request));
        Some(body.into())
    });
    fixture.assert_history_is_restored();
    assert_eq!(fixture.blamed, MemberSet::EMPTY.with(ReplicaId::from_index(1)));
}

/// Eight blocks above block 2 have a first lane of 2 MB, which every holder has lost, and a small intact one.
#[test]
fn repairs_a_block_below_partly_lost_blocks_without_a_timeout() {
    let mut history = create_short_history(2);
    for _ in 0..8 {
        let chains = [(0, 40), (2, 1)]
            .map(|(lane, batch_count)| history.seal_chain(history.lane_tips[lane], batch_count, 50_000));
        history.append_block(chains.into(), true, None);
    }
    let mut fixture = Fixture::from_archive(history, &[1; 3]);
    for disk in fixture.holders.iter_mut().chain([&mut fixture.disk]) {
        (3..=10).for_each(|height| (0..40).for_each(|index| disk.damage_batch(height, index)));
    }
    fixture.run_steps(30, |_, _, body| body);
    fixture.disk.damage_record(2);
    fixture.run_steps(20, |_, _, body| body);
    fixture.assert_block_is_stored(2, true);
}

#[test]
fn new_damage_does_not_wait_for_the_grown_timeout_of_a_silent_peer() {
    let mut fixture = Fixture::from_archive(create_short_history(3), &[1; 6]);
    fixture.holders.iter_mut().chain([&mut fixture.disk]).for_each(|disk| disk.damage_batch(3, 0));
    fixture.run_steps(3_000, |peer, _, body| body.filter(|_| peer > 1));
    fixture.disk.damage_record(1);
    fixture.run_steps(110, |peer, _, body| body.filter(|_| peer > 1));
    fixture.assert_block_is_stored(1, true);
}

#[test]
fn repairs_from_the_only_correct_holder_after_a_false_and_a_silent_one() {
    let mut fixture = create_damaged_record(create_short_history(1), 1, &[1, 1, 1, 2, 2, 2]);
    fixture.edit_holder(1, |disk| disk.edit_block(1, |block, _| block.messages[0].expires_at_ms = 1));
    fixture.run_steps(20, |peer, _, body| body.filter(|_| peer != 2));
    fixture.assert_block_is_stored(1, false);
    assert!(fixture.blamed.is_empty());
}

#[test]
fn repairs_from_a_single_holder_that_needs_more_than_5_seconds() {
    for step_count in [20, 60] {
        let mut fixture = create_damaged_record(create_short_history(1), 1, &[1, 2, 2, 2, 2, 2]);
        for _ in 0..50 {
            fixture.run_steps(step_count - 1, |_, _, _| None);
            fixture.run_steps(1, |peer, _, body| body.filter(|_| peer == 1));
        }
        fixture.assert_block_is_stored(1, false);
    }
}

/// In each pass, the only holder's first response with items takes `delay_step_count` steps.
#[test]
fn repairs_from_a_single_holder_whose_first_response_takes_11_seconds() {
    for delay_step_count in [90, 110, 600] {
        let (mut fixture, step_count) =
            (create_damaged_record(create_short_history(1), 1, &[1, 2, 2, 2, 2, 2]), Cell::new(0));
        fixture.run_steps(6_000, |peer, request, body| {
            (peer == 1).then_some(())?;
            step_count.set(if is_listing(request) { 0 } else { step_count.get() + 1 });
            body.filter(|_| is_listing(request) || step_count.get() > delay_step_count)
        });
        fixture.assert_block_is_stored(1, false);
    }
}

/// Peer 1 stops after two responses. Peer 2 sends one response per 1.7 s.
#[test]
fn repairs_a_large_block_from_one_slow_holder_after_another_stalls() {
    let mut history = History::new(7);
    history.append_block(vec![history.seal_chain(history.lane_tips[0], 70, 50_000)], true, None);
    let (mut fixture, response_count) =
        (create_damaged_record(history, 1, &[1, 1, 2, 2, 2, 2]), Cell::new(0));
    for step in 0..600 {
        fixture.run_steps(1, |peer, _, body| match peer {
            1 if response_count.replace(response_count.get() + 1) < 2 => body,
            2 if step % 17 == 0 => body,
            _ => None,
        });
    }
    assert!(response_count.get() > 2);
    fixture.assert_block_is_stored(1, false);
}

#[test]
fn stores_the_verified_batches_of_a_holder_that_stops() {
    let mut history = History::new(7);
    history.append_block(vec![history.seal_chain(history.lane_tips[0], 70, 50_000)], true, None);
    let (mut fixture, response_count) = (create_damaged_record(history, 1, &[1]), Cell::new(0));
    fixture
        .run_steps(100, |_, _, body| body.filter(|_| response_count.replace(response_count.get() + 1) < 2));
    assert_eq!(fixture.disk.list_readable_batches(1).iter().position(|is_readable| !is_readable), Some(21));
}

/// The keys of the first epoch are retired, and the replica has lost the summaries above block 2.
#[test]
fn certificate_of_retired_keys_is_no_anchor() {
    let mut history = create_short_history(4);
    history.replace_keys();
    let mut fixture = Fixture::from_snapshot(history, &[1]);
    let genuine = FinalBlock::clone(&fixture.history.blocks[1].0);
    fixture.edit_holder(1, |disk| {
        disk.damage_record(3);
        disk.summaries.remove(&3);
    });
    fixture.catch_up.set_departing_members(MemberSet::EMPTY.with(ReplicaId::from_index(1)));
    fixture.run_steps(100, |_, _, body| body);
    assert!(fixture.epochs.verify_certificate(genuine.certificate.as_ref().unwrap()).is_ok());
    assert_eq!(fixture.list_stored_heights(), (4..=5).into());
    assert!(!fixture.catch_up.has_retained_history());
}

#[test]
fn forged_certificate_of_retired_keys_does_not_make_correct_records_invalid() {
    let mut history = create_short_history(4);
    let genuine = FinalBlock::clone(&history.blocks[1].0);
    let summary = DeliverySummary { first_index: genuine.summary.first_index + 1, ..genuine.summary };
    let certificate =
        history.group.create_certificate(genuine.certificate.unwrap().block, summary.compute_digest());
    history.replace_keys();
    // Without block 3, no stored summary anchors block 2.
    let mut fixture = create_damaged_record(history, 2, &[1; 6]);
    for disk in fixture.holders.iter_mut().chain([&mut fixture.disk]) {
        disk.damage_record(3);
        disk.summaries.remove(&3);
    }
    fixture.edit_holder(1, |disk| {
        disk.edit_block(2, |forged, _| {
            (forged.summary, forged.certificate) = (summary, Some(certificate.into()))
        })
    });
    fixture.run_steps(100, |_, _, body| body);
    assert_eq!(*fixture.disk.records[&2], *fixture.history.blocks[1].0);
    assert!((fixture.blamed - MemberSet::EMPTY.with(ReplicaId::from_index(1))).is_empty());
}

#[test]
fn blames_no_holder_whose_record_changes_between_two_parts() {
    let append_entry = |block: &mut FinalBlock| {
        block.records.push((ReplicaId::from_index(1), vec![7; MAX_FRAME_BYTES].into()))
    };
    for step_count in 1..8 {
        let mut history = create_short_history(2);
        append_entry(Arc::make_mut(&mut history.blocks[1].0));
        let mut fixture = create_damaged_record(history, 2, &[1; 6]);
        fixture.run_steps(step_count, |_, _, body| body);
        fixture.edit_holder(1, |disk| disk.edit_block(2, |block, _| append_entry(block)));
        fixture.run_steps(30, |_, _, body| body);
        fixture.assert_history_is_restored();
        assert!(fixture.blamed.is_empty(), "step_count={step_count}");
    }
}
