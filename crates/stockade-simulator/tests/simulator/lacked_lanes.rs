//! Busy lanes whose batches some members lack or do not advertise. Host 0 leads. All times are simulated.

use std::time::Duration;

use stockade_replica::wire::Frame;
use stockade_simulator::{HostId, Simulation, Violation};
use stockade_types::{LaneId, LaneTip, Parameters};

use crate::script::*;

/// Starts a wide-area group in which the last host but one sends no adverts, and reports every lane.
fn start_group_with_hidden_adverts(member_count: usize) -> Result<Simulation, Violation> {
    let mut config = create_wide_area_config(member_count);
    config.parameters = Parameters::for_new_group();
    let editor = create_status_editor(move |_, status| {
        status.adverts.clear();
        status.position.obstructing_lanes = (0..member_count).map(to_replica).collect();
    });
    config.adversaries.insert(member_count - 2, editor);
    start_steady_group(config)
}

/// Submits each `(entry, payload_bytes)` of `loads` every 5 ms, and returns the request indexes of the first one.
fn run_loads(
    simulation: &mut Simulation,
    loads: &[(HostId, usize)],
    duration_ms: usize,
) -> Result<Vec<usize>, Violation> {
    let mut request_indexes = Vec::new();
    for _ in 0..duration_ms / 5 {
        for &(entry, payload_bytes) in loads {
            request_indexes.push(submit_payload(simulation, entry, payload_bytes));
        }
        simulation.run_for(Duration::from_millis(5))?;
    }
    Ok(request_indexes.into_iter().step_by(loads.len()).collect())
}

fn measure_max_latency(
    simulation: &mut Simulation,
    request_indexes: &[usize],
) -> Result<Duration, Violation> {
    request_indexes.iter().try_fold(Duration::ZERO, |max_latency, &request_index| {
        wait_for_index(simulation, request_index)?;
        Ok(max_latency.max(simulation.get_completion(request_index).unwrap().latency))
    })
}

/// Hosts 5 and 6 vote, and each gets 6 MB/s. They send hosts 3 and 4 neither batches nor responses.
#[test]
fn members_that_busy_lanes_of_voting_colluders_skip_keep_a_bounded_latency() -> TestResult {
    let mut config = create_wide_area_config(7);
    (config.parameters, config.network.loss_probability) = (Parameters::for_new_group(), 0.01);
    let mut simulation = start_steady_group(config)?;
    (5..7).for_each(|host| simulation.mark_hostile(host));
    FrameLog::install(&mut simulation, |sender, receiver, frame| match frame {
        _ if ![3, 4].contains(&receiver) => true,
        Frame::Batch(_) | Frame::Response { .. } => sender < 5,
        _ => !matches!(frame, Frame::Shard(_)),
    });
    let loads = [(3, 16), (5, 30_000), (6, 30_000)];
    run_loads(&mut simulation, &loads, 2_500)?;
    let request_indexes = run_loads(&mut simulation, &loads, 1_000)?;
    let max_latency = measure_max_latency(&mut simulation, &request_indexes)?;
    assert!(max_latency < Duration::from_millis(600), "max_latency={max_latency:?}");
    Ok(())
}

/// The assured rate is 1.6 MB/s. Host 3 gets 2.4 MB/s and host 2 gets 1.3 MB/s, so the fair share is only 1.07 MB/s.
#[test]
fn hidden_adverts_make_a_lane_heavy_only_above_the_assured_rate() -> TestResult {
    for (bytes_per_s, is_heavy_expected) in [(1_300_000, false), (2_000_000, true)] {
        let mut simulation = start_group_with_hidden_adverts(7)?;
        let loads = [(1, bytes_per_s / 200), (2, 6_500), (3, 12_000)];
        run_loads(&mut simulation, &loads, 2_000)?;
        let request_indexes = run_loads(&mut simulation, &loads, 300)?;
        let max_latency = measure_max_latency(&mut simulation, &request_indexes)?;
        assert_eq!(
            max_latency > Duration::from_millis(450),
            is_heavy_expected,
            "bytes_per_s={bytes_per_s}, max_latency={max_latency:?}"
        );
    }
    Ok(())
}

/// Host 1 gets 5 MB/s, so its lane is heavy. The waits allow the assured response rate of 4 MB/s.
#[test]
fn certified_lane_keeps_its_throughput_while_a_member_hides_adverts() -> TestResult {
    let (mut simulation, payload_bytes) = (start_group_with_hidden_adverts(4)?, 25_000);
    run_loads(&mut simulation, &[(1, payload_bytes)], 2_000)?;
    // The throughput of single seconds varies between 2 MB/s and 4 MB/s.
    let initial_count = simulation.get_completion_count();
    run_loads(&mut simulation, &[(1, payload_bytes)], 12_000)?;
    let bytes_per_s = (simulation.get_completion_count() - initial_count) * payload_bytes / 12;
    assert!((3_200_000..4_300_000).contains(&bytes_per_s), "bytes_per_s={bytes_per_s}");
    Ok(())
}

/// Every member gets 2 MB of host 6 at once. Eleven of its batches complete a slice of 256 KiB.
#[test]
fn proposes_a_large_backlog_in_slices_while_a_member_hides_adverts() -> TestResult {
    let (mut simulation, lane) = (start_group_with_hidden_adverts(7)?, LaneId::main_of(to_replica(6)));
    // The replica of host 6 must not learn of the batches that the script signs with its key.
    simulation.set_frame_filter(|envelope| envelope.sender != 6 && envelope.receiver != 6);
    let burst = seal_burst(&mut simulation, &mut LaneTip::empty(lane), 77);
    inject_frames(&mut simulation, 6, &[0, 1, 2, 3, 4, 5], &burst);
    wait_for_honest_members(&mut simulation, |status| status.message_count == 77)?;
    let tips = simulation.get_blocks().iter().flat_map(|block| &block.header.cut);
    let sequences: Vec<_> = tips.filter(|tip| tip.lane == lane).map(|tip| tip.sequence).collect();
    // The slices are 34 ms apart, so a block may have two.
    assert!(
        sequences[0] == 11 && sequences.windows(2).all(|pair| pair[1] - pair[0] <= 22),
        "sequences={sequences:?}"
    );
    assert_eq!(get_final_header(&simulation).view, 0);
    Ok(())
}
