//! Batches that an owner makes the leader decode, but that no block orders. Decoding allocates and hashes per message, so
//! the allocated bytes measure that work.

use std::time::Duration;

use stockade_replica::wire::Frame;
use stockade_types::{Batch, BatchContent, LaneTip, Message};

use crate::script::*;

/// Host 3 sends the leader 400 batches of the largest charge, which have 3 kB each, with the parents that `get_parent` gives
/// for the index and its lane's tip.
fn assert_bounded_decoding(get_parent: impl Fn(u64, LaneTip) -> LaneTip) -> TestResult {
    let mut simulation = start_steady_group(create_idle_config(4))?;
    let (group_id, tip) = (simulation.get_epochs().get_group_id(), get_main_tip(&simulation, 3));
    let messages = vec![Message::new(group_id, b"", 0, b"").unwrap(); 240];
    let create_frame = |index| {
        let content = BatchContent::Messages(messages.clone());
        Frame::Batch(
            Batch::seal(group_id, simulation.get_key(3), 0, get_parent(index, tip), content).encoding,
        )
        .encode()
    };
    let frames: Vec<_> = (0..400).map(create_frame).collect();
    let mut result = Ok(());
    let allocations = allocation_counter::measure(|| {
        frames.into_iter().for_each(|frame| simulation.inject_frame(3, 0, frame));
        result = simulation.run_for(Duration::from_millis(100));
    });
    assert!(allocations.bytes_total < 10 << 20, "{allocations:?}");
    result
}

#[test]
fn stops_decoding_next_batches_that_misstate_their_offset() -> TestResult {
    assert_bounded_decoding(|_, tip| LaneTip { offset: tip.offset + 1, ..tip })
}

#[test]
fn stops_decoding_batches_after_a_gap_whose_charge_exceeds_the_window() -> TestResult {
    assert_bounded_decoding(|index, tip| LaneTip { sequence: tip.sequence + 1 + index, ..tip })
}

/// The 60 kB of such a batch are charged 1.15 MB, which is more than the voters decode of one body at this capacity.
#[test]
fn keeps_a_leader_that_gets_batches_of_thousands_of_empty_messages() -> TestResult {
    let mut config = create_wide_area_config(4);
    config.parameters.capacity_bytes_per_s = 8_000_000;
    let mut simulation = start_steady_group(config)?;
    simulation.mark_hostile(3);
    let frames = FrameLog::install(&mut simulation, |sender, _, _| sender != 3);
    let (group_id, mut tip) = (simulation.get_epochs().get_group_id(), get_main_tip(&simulation, 3));
    for _ in 0..3 {
        let content = BatchContent::Messages(vec![Message::new(group_id, b"", 0, b"").unwrap(); 4_500]);
        let batch = Batch::seal(group_id, simulation.get_key(3), 0, tip, content);
        tip = batch.to_tip();
        inject_batches(&mut simulation, 3, 0, &[batch]);
        let latency = measure_save_latency(&mut simulation, 1)?;
        assert!(latency < Duration::from_millis(300), "latency={latency:?}");
    }
    assert_eq!(get_highest_view(&simulation), 0);
    assert!(!frames.has_frame(|sender, frame| sender != 3 && is_repair_request(frame)));
    Ok(())
}
