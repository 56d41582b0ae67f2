//! A quorum that needs a host with too little CPU. The load is 2 MB/s, and all times are simulated.

use std::{iter::repeat_n, time::Duration};

use stockade_simulator::{Fault, HostId, SlowHost, Violation};

use crate::script::*;

const SLOW_HOST: HostId = 3;
const ENTRIES: [HostId; 4] = [0, 1, 2, 4];
const STEP: Duration = Duration::from_millis(40);
const STEPS_PER_S: usize = 25;

/// What happened to the messages that were offered in one second.
#[derive(Clone, Debug, Default)]
struct Second {
    saved_count: usize,
    refused_count: usize,
    max_latency: Duration,
    /// Of the slow host, at the end of the second.
    queue_delay: Duration,
    /// Of the leader, at the end of the second.
    limit_bytes_per_s: u64,
}

/// Offers each message once. Asserts that every message gets
/// a reply, and that the leader stays. `phases` are durations in seconds, each with its cost factor.
fn run_phases(phases: &[(usize, f64)]) -> Result<Vec<Second>, Violation> {
    let cost_factors =
        Vec::from_iter(phases.iter().flat_map(|&(duration_s, factor)| repeat_n(factor, duration_s)));
    let mut simulation = start_steady_group(create_wide_area_config(7))?;
    (5..7).try_for_each(|host| simulation.apply_fault(Fault::Pause(host)))?;
    let (mut seconds, mut sent_times) = (vec![Second::default(); cost_factors.len()], Vec::new());
    for (second, cost_factor) in seconds.iter_mut().zip(cost_factors) {
        let slow_host = SlowHost { cost_factor, steal_share: 0.0..=0.0 };
        simulation.apply_fault(Fault::SetSlowHost { host: SLOW_HOST, slow_host })?;
        for _ in 0..STEPS_PER_S {
            for entry in ENTRIES {
                let message = simulation.create_message(20_000, LIFETIME);
                simulation.send_attempt(entry, message, sent_times.len());
                sent_times.push(simulation.get_elapsed());
            }
            simulation.run_for(STEP)?;
        }
        second.queue_delay = simulation.get_cpu_usage(SLOW_HOST).queue_delay;
        second.limit_bytes_per_s = simulation.get_status(0).unwrap().limit_bytes_per_s.unwrap();
    }
    simulation.run_for(Duration::from_secs(8))?;
    let replies = simulation.take_replies();
    assert_eq!(replies.len(), sent_times.len(), "messages have no reply");
    assert_eq!(get_highest_view(&simulation), 0);
    for reply in replies {
        let second = &mut seconds[reply.tag / STEPS_PER_S / ENTRIES.len()];
        if reply.refusal.is_some() {
            second.refused_count += 1;
        } else {
            second.saved_count += 1;
            let latency = Duration::from_micros(reply.received_at.0) - sent_times[reply.tag];
            second.max_latency = second.max_latency.max(latency);
        }
    }
    Ok(seconds)
}

#[test]
fn no_message_is_refused_while_a_needed_host_keeps_up_at_a_longer_interval() -> TestResult {
    let seconds = run_phases(&[(4, 25.0), (18, 42.0)])?;
    assert!(seconds.iter().all(|second| second.refused_count == 0), "{seconds:?}");
    assert!(
        seconds[10..].iter().all(|second| second.max_latency < Duration::from_millis(1_000)),
        "{seconds:?}"
    );
    Ok(())
}

#[test]
fn no_message_is_refused_while_a_full_host_loses_60_percent_of_its_time_for_two_seconds() -> TestResult {
    let seconds = run_phases(&[(6, 20.0), (2, 50.0), (6, 20.0)])?;
    assert!(seconds.iter().all(|second| second.refused_count == 0), "{seconds:?}");
    assert!(seconds[13].max_latency < Duration::from_millis(800), "{seconds:?}");
    Ok(())
}

/// Filler would get what the limit leaves, although the host never finalizes the rate at which shedding otherwise starts.
#[test]
fn limit_falls_while_a_needed_host_is_late_and_stays_low_while_the_backlog_drains() -> TestResult {
    let seconds = run_phases(&[(5, 20.0), (3, 65.0), (6, 20.0)])?;
    assert!(seconds.iter().all(|second| second.refused_count == 0), "{seconds:?}");
    let provisioned_rate = seconds[4].limit_bytes_per_s;
    assert!(seconds[7..].iter().all(|second| second.limit_bytes_per_s < provisioned_rate), "{seconds:?}");
    Ok(())
}

/// The host finalizes about three quarters of the load.
#[test]
fn admission_follows_a_needed_host_that_cannot_carry_the_load() -> TestResult {
    let seconds = run_phases(&[(4, 20.0), (24, 55.0)])?;
    for second in &seconds[20..] {
        assert!(second.saved_count >= 40 && second.refused_count > 0, "{seconds:?}");
        assert!(second.max_latency < Duration::from_millis(3_500), "{seconds:?}");
        assert!(second.queue_delay < Duration::from_millis(700), "{seconds:?}");
    }
    Ok(())
}

/// The last two members state that they vote, but send no votes.
#[test]
fn pace_stays_while_the_group_waits_for_a_paused_full_host() -> TestResult {
    let mut simulation = start_steady_group(create_wide_area_config(7))?;
    simulation.set_message_rate(100.0);
    (0..5).for_each(|host| simulation.report_cpu_wait(host, 0.9));
    simulation.run_for(Duration::from_secs(2))?;
    FrameLog::install(&mut simulation, |sender, _, frame| {
        get_status_mut(frame).filter(|_| sender >= 5).into_iter().for_each(|status| status.votes.clear());
        true
    });
    simulation.apply_fault(Fault::Pause(SLOW_HOST))?;
    simulation.run_for(Duration::from_millis(600))?;
    for _ in 0..5 {
        ENTRIES.into_iter().for_each(|host| simulation.report_cpu_wait(host, 0.0));
        simulation.run_for(Duration::from_millis(400))?;
    }
    assert_eq!(simulation.get_status(0).unwrap().block_interval_ms, 120);
    Ok(())
}
