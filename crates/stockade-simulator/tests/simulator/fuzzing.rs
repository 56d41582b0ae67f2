//! The fuzz targets on seeded input.

use std::time::Duration;

use arbitrary::Unstructured;
use stockade_gossip::CreditHeader;
use stockade_replica::wire::{Control, Frame};
use stockade_simulator::{Config, Simulation, fuzzing::*};
use stockade_types::{BlockHeader, encode};

use crate::script::*;

fn create_input(seed: u64, length: usize) -> Vec<u8> {
    let mut rng = fastrand::Rng::with_seed(seed);
    (0..length).map(|_| rng.u8(..)).collect()
}

#[test]
fn decodes_edited_frames_in_memory_proportional_to_their_size() -> TestResult {
    let mut simulation = Simulation::start(Config::new(4, 0))?;
    let log = FrameLog::install(&mut simulation, |_, _, _| true);
    simulation.run_for(Duration::from_secs(1))?;
    let (frames, mut rng) = (log.list_frames(), fastrand::Rng::with_seed(0));
    for _ in 0..50_000 {
        let mut bytes = match &frames[rng.usize(..frames.len())] {
            Frame::Batch(encoding) if rng.bool() => encoding.to_vec(),
            frame => frame.encode().to_vec(),
        };
        let start = rng.usize(..bytes.len());
        let end = (start + rng.usize(..=8)).min(bytes.len());
        bytes[start..end].fill(if rng.bool() { 0xff } else { rng.u8(..) });
        // Borsh reserves up to 1 MiB for a byte string before it finds that the length is wrong.
        let peak_bytes = allocation_counter::measure(|| fuzz_decoders(&bytes)).bytes_max;
        assert!(peak_bytes < (2 << 20) + 16 * bytes.len() as u64, "{peak_bytes} bytes for {bytes:?}");
    }
    Ok(())
}

/// The fuzz target asserts that a frame has one encoding. Random edits rarely produce these second ones.
#[test]
fn refuses_second_encodings_of_compact_fields() -> TestResult {
    let mut simulation = start_steady_group(Config::new(4, 0))?;
    let log = FrameLog::install(&mut simulation, |_, _, _| true);
    measure_save_latency(&mut simulation, 1)?;
    let find_proposal = |frame: Frame| match frame {
        Frame::Control { body: Control::Proposal(signed), .. } if !signed.proposal.header.cut.is_empty() => {
            Some(signed)
        }
        _ => None,
    };
    let signed = log.list_frames().into_iter().find_map(find_proposal).unwrap();
    let credit = CreditHeader::from_serial(1);
    let frame = Frame::Control { credit, body: Control::Proposal(signed.clone()) }.encode();
    let (tag, body) = (frame[0], &frame[2..]);
    let header = &signed.proposal.header;
    let header_end = 1 + 8 + encode(&BlockHeader { cut: Vec::new(), ..*header }).len();
    let encodings = [
        ("full credit header without grants", [&[0], &encode(&credit)[..], body].concat()),
        ("varint with bits beyond 128", [&[tag, 0x81][..], &[0x80; 17], &[0x04], body].concat()),
        ("cut inside the header", [&frame[..2 + 1 + 8], &encode(header), &body[header_end..]].concat()),
    ];
    let accepted: Vec<_> = (encodings.into_iter())
        .filter_map(|(name, encoding)| Frame::decode(encoding.into()).is_ok().then_some(name))
        .collect();
    assert!(accepted.is_empty(), "accepted={accepted:?}");
    Ok(())
}

#[test]
fn sanctions_no_honest_member_for_any_records_of_f_members() {
    (0..100).for_each(|seed| fuzz_governance(&create_input(seed, 1_000)));
}

#[test]
fn delivers_only_real_blocks_from_edited_history_responses() {
    let highest_height = (0..50).map(|seed| fuzz_history(&create_input(seed, 1_000))).max();
    assert!(highest_height > Some(20), "the highest delivered height is {highest_height:?}");
}

#[test]
fn recovers_after_arbitrary_signed_frames_from_the_leader_or_a_voter() -> TestResult {
    (0..60).try_for_each(|seed| fuzz_replica(&create_input(seed, 2_000)))
}

/// The bound covers the three honest replicas and their simulated disks.
#[test]
fn retains_bounded_memory_under_a_flood_of_signed_frames() -> TestResult {
    for is_leader in [true, false] {
        let (mut member, data) = (HostileMember::start(is_leader)?, create_input(1, 400_000));
        let (mut input, mut result) = (Unstructured::new(&data), Ok(()));
        let allocations = allocation_counter::measure(|| {
            while !input.is_empty() && result.is_ok() {
                (0..100).for_each(|_| member.send_drawn_frame(&mut input));
                (0..10).for_each(|_| _ = member.disperse_drawn_block(&mut input));
                result = member.simulation.run_for(Duration::from_millis(10));
            }
        });
        result?;
        assert!(allocations.bytes_total > 100_000_000 && allocations.bytes_max < 24 << 20, "{allocations:?}");
    }
    Ok(())
}
