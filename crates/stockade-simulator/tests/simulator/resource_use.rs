//! Work that a member can cause without violating the protocol, and the quotas that limit it.

use std::{
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use stockade_replica::{
    CatchUpFrame, Inventory, SnapshotId, SnapshotOffer,
    wire::{Control, Frame},
};
use stockade_simulator::Fault;
use stockade_types::{Batch, BatchContent, Digest, LaneId, LaneTip, Message, Signature};

use crate::script::*;

/// Decoding allocates and hashes per message, so the allocated bytes measure that work.
#[test]
fn stops_decoding_the_batches_of_a_member_that_repeats_useless_ones() -> TestResult {
    let mut simulation = start_group(create_idle_config(4))?;
    let group_id = simulation.get_epochs().get_group_id();
    let messages = vec![Message::new(group_id, b"", 0, b"").unwrap(); 4_500];
    // The leader stores the batch once, and it never joins the lane's chain.
    let parent = LaneTip { sequence: 100, ..LaneTip::empty(LaneId::main_of(to_replica(3))) };
    let batch = Batch::seal(group_id, simulation.get_key(3), 0, parent, BatchContent::Messages(messages));
    let frame = Frame::Batch(batch.encoding).encode();
    let mut result = Ok(());
    let allocations = allocation_counter::measure(|| {
        (0..200).for_each(|_| simulation.inject_frame(3, 0, frame.clone()));
        result = simulation.run_for(Duration::from_millis(100));
    });
    assert!(allocations.bytes_total < 20 << 20, "{allocations:?}");
    result
}

/// An honest member's quota is also spent by what it passes on for hostile members. Snapshot offers stand in for
/// that here.
#[test]
fn changes_the_view_while_other_frames_exhaust_a_voters_signature_quota() -> TestResult {
    let mut simulation = start_group(create_idle_config(4))?;
    let id = SnapshotId { height: 1, digest: Digest::ZERO };
    let offer = SnapshotOffer { id, signatures: vec![(to_replica(3), Signature([0; 64])); 128] };
    let inventory = CatchUpFrame::Inventory(Inventory {
        held_ranges: (1..=u64::MAX).into(),
        offers: vec![offer; 3],
        ..Inventory::default()
    });
    let frame = create_control_frame(Control::CatchUp(inventory));
    for step in 0..4 {
        broadcast_frame(&mut simulation, 3, &frame);
        if step == 2 {
            simulation.apply_fault(Fault::Crash(0))?;
        }
        simulation.run_for(Duration::from_millis(500))?;
    }
    assert_eq!(get_final_header(&simulation).view, 1);
    Ok(())
}

#[test]
fn blames_a_member_with_invalid_votes_and_certifies_blocks_without_it() -> TestResult {
    let mut config = create_idle_config(4);
    let corrupt_votes = create_editor(|_, _, mut frame| {
        let votes = get_status_mut(&mut frame).into_iter().flat_map(|status| &mut status.votes);
        votes.for_each(|vote| vote.signature.0[0] ^= 1);
        vec![frame]
    });
    config.adversaries.insert(1, corrupt_votes);
    let mut simulation = start_group(config)?;
    save_message(&mut simulation, 2)?;
    simulation.run_until(TIMEOUT, |simulation| simulation.get_throttled().contains(to_replica(1)))?;
    assert_eq!(get_final_header(&simulation).view, 0);
    Ok(())
}

#[test]
fn logs_one_line_per_offender_under_a_flood_of_malformed_frames() -> TestResult {
    static LINE_COUNT: AtomicUsize = AtomicUsize::new(0);
    let mut simulation = start_group(create_idle_config(4))?;
    let create_writer = || {
        LINE_COUNT.fetch_add(1, Relaxed);
        std::io::sink()
    };
    let _guard =
        tracing::subscriber::set_default(tracing_subscriber::fmt().with_writer(create_writer).finish());
    for _ in 0..20 {
        (0..=u8::MAX).for_each(|tag| simulation.inject_frame(3, 1, vec![tag; 2].into()));
        simulation.run_for(Duration::from_millis(100))?;
    }
    // Two of the tags are those of batches, which a member that does not lead drops unread.
    assert_eq!(simulation.get_status(1).unwrap().peers[2].rejected_frame_count, 20 * 254);
    assert_eq!(LINE_COUNT.load(Relaxed), 1);
    Ok(())
}
