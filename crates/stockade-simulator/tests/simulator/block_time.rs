//! Block time under hostile leaders and wrong clocks.

use std::{rc::Rc, time::Duration};

use bytes::Bytes;
use stockade_consensus::Phase;
use stockade_replica::{Admission, wire::Frame};
use stockade_simulator::{
    Config, Fault, Simulation, Violation,
    adversaries::{Context, Strategy, edit_frame},
};
use stockade_types::ReplicaId;

use crate::script::*;

/// Returns by how much the newest final block's timestamp is ahead of true time.
fn get_lead_ms(simulation: &Simulation) -> i64 {
    get_final_header(simulation).timestamp_ms as i64 - simulation.get_unix_ms() as i64
}

/// Makes the replica believe that every member has its own clock.
struct TrustOwnClock;

impl Strategy for TrustOwnClock {
    fn filter_input(&mut self, context: &mut Context, _: ReplicaId, frame: Bytes) -> Option<Bytes> {
        Some(edit_frame(frame, |frame| {
            get_status_mut(frame)
                .into_iter()
                .for_each(|status| status.position.clock_ms = context.now.unix_ms);
        }))
    }
}

#[test]
fn replaces_a_leader_that_moves_block_time_by_seconds() -> TestResult {
    for offset_ms in [14_000, -14_000] {
        let mut config = create_idle_config(4);
        config.adversaries.insert(0, Rc::new(|| Box::new(TrustOwnClock)));
        let mut simulation = start_group(config)?;
        simulation.apply_fault(Fault::SetClockOffset { host: 0, offset_ms })?;
        simulation.run_until(Duration::from_secs(10), |simulation| {
            get_final_header(simulation).view > 0 || get_lead_ms(simulation) > 1_000
        })?;
        assert!(get_lead_ms(&simulation).abs() < 1_000, "the lead is {} ms", get_lead_ms(&simulation));
    }
    Ok(())
}

#[test]
fn keeps_true_time_and_the_leader_when_its_clock_is_wrong_by_seconds() -> TestResult {
    let mut simulation = start_group(Config::new(4, 0))?;
    for offset_ms in [8_000, -8_000] {
        simulation.apply_fault(Fault::SetClockOffset { host: 0, offset_ms })?;
        simulation.run_for(Duration::from_secs(2))?;
        save_message(&mut simulation, 1)?;
        assert!(get_lead_ms(&simulation).abs() < 500, "the lead is {} ms", get_lead_ms(&simulation));
    }
    assert_eq!(get_final_header(&simulation).view, 0);
    Ok(())
}

#[test]
fn loses_the_lead_without_a_pause_after_all_clocks_are_set_back() -> TestResult {
    let mut config = Config::new(4, 0);
    config.load.messages_per_s = 50.0;
    let mut simulation = start_group(config)?;
    for (offset_ms, duration_s) in [(5_000, 2), (0, 5)] {
        (0..4).try_for_each(|host| simulation.apply_fault(Fault::SetClockOffset { host, offset_ms }))?;
        simulation.run_for(Duration::from_secs(duration_s))?;
    }
    assert!(
        (4_000..4_700).contains(&get_lead_ms(&simulation)),
        "the lead is {} ms",
        get_lead_ms(&simulation)
    );
    assert_eq!(get_final_header(&simulation).view, 0);
    Ok(())
}

/// Block time never goes back, so the lifetime of the message must exceed the lead.
#[test]
fn saves_messages_soon_after_most_clocks_were_90_seconds_ahead() {
    let mut simulation = start_group(Config::new(4, 0)).unwrap();
    for offset_ms in [90_000, 0] {
        (0..3)
            .try_for_each(|host| simulation.apply_fault(Fault::SetClockOffset { host, offset_ms }))
            .unwrap();
        simulation.run_for(Duration::from_secs(3)).unwrap();
    }
    let request_index = submit_payload(&mut simulation, 1, 16);
    simulation.run_for(Duration::from_secs(27)).unwrap();
    let is_saved = simulation.get_completion(request_index).is_some();
    assert!(is_saved, "no message was saved within 30 s after the clocks were corrected");
}

#[test]
#[should_panic(expected = "the new message has expired")]
fn admits_a_lifetime_of_30_seconds_after_most_clocks_were_90_seconds_ahead() {
    let mut simulation = start_group(Config::new(4, 0)).unwrap();
    for offset_ms in [90_000, 0] {
        (0..3)
            .try_for_each(|host| simulation.apply_fault(Fault::SetClockOffset { host, offset_ms }))
            .unwrap();
        simulation.run_for(Duration::from_secs(3)).unwrap();
    }
    let message = simulation.create_message(16, Duration::from_secs(30));
    let admission = simulation.offer_message(1, message);
    assert!(!matches!(admission, Admission::PastExpiry), "the new message has expired");
}

fn set_clock_offsets(simulation: &mut Simulation, offset_ms: i64) -> TestResult {
    (0..4).try_for_each(|host| simulation.apply_fault(Fault::SetClockOffset { host, offset_ms }))
}

/// Returns a group with correct clocks whose block time is about 80 s ahead of them.
fn start_group_with_lead(config: Config) -> Result<Simulation, Violation> {
    let mut simulation = start_steady_group(config)?;
    for offset_ms in [85_000, 0] {
        set_clock_offsets(&mut simulation, offset_ms)?;
        simulation.run_for(Duration::from_secs(3))?;
    }
    assert!(get_lead_ms(&simulation) > 75_000, "the lead is {} ms", get_lead_ms(&simulation));
    Ok(simulation)
}

#[test]
fn keeps_the_leader_and_loses_a_large_lead_under_load() -> TestResult {
    let mut simulation = start_group_with_lead(create_wide_area_config(4))?;
    // The measured lead falls until the next block, which takes up to a second in an idle group.
    let block_count = simulation.get_blocks().len();
    simulation.run_until(TIMEOUT, |simulation| simulation.get_blocks().len() > block_count)?;
    let (initial_lead_ms, view) = (get_lead_ms(&simulation), get_highest_view(&simulation));
    let latency = run_load(&mut simulation, &[1, 2], 16, 250)?;
    assert!(latency < Duration::from_secs(1), "the highest latency is {latency:?}");
    assert!(get_lead_ms(&simulation) < initial_lead_ms - 700, "the lead is {} ms", get_lead_ms(&simulation));
    assert_eq!(get_highest_view(&simulation), view);
    Ok(())
}

#[test]
fn continues_a_large_lead_after_a_restart_of_the_group() -> TestResult {
    let mut simulation = start_group_with_lead(create_wide_area_config(4))?;
    (0..4).try_for_each(|host| simulation.apply_fault(Fault::Crash(host)))?;
    (0..4).try_for_each(|host| simulation.apply_fault(Fault::Restart(host)))?;
    wait_for_honest_members(&mut simulation, |status| status.is_ready)?;
    save_message(&mut simulation, 1).map(drop)
}

#[test]
fn continues_a_lead_of_minutes_after_a_restart_of_the_only_quorum() -> TestResult {
    let mut simulation = start_steady_group(create_idle_config(4))?;
    for offset_ms in [500_000, 0] {
        set_clock_offsets(&mut simulation, offset_ms)?;
        simulation.run_for(Duration::from_secs(3))?;
    }
    (0..4).try_for_each(|host| simulation.apply_fault(Fault::Crash(host)))?;
    (0..3).try_for_each(|host| simulation.apply_fault(Fault::Restart(host)))?;
    simulation.run_until(TIMEOUT, |simulation| simulation.get_status(1).unwrap().is_ready)?;
    let lead = Duration::from_millis(get_lead_ms(&simulation) as u64);
    assert!(lead > Duration::from_secs(480), "the lead is {lead:?}");
    let message = simulation.create_message(16, lead + Duration::from_secs(30));
    let request_index = simulation.submit_message(1, message);
    simulation.run_until(TIMEOUT, |simulation| simulation.get_completion(request_index).is_some())?;
    Ok(())
}

#[test]
fn continues_the_lead_of_a_prepared_block_that_is_not_final() -> TestResult {
    let mut simulation = start_steady_group(create_idle_config(4))?;
    FrameLog::install(&mut simulation, |_, _, frame| {
        get_status_mut(frame)
            .into_iter()
            .for_each(|status| status.votes.retain(|vote| vote.phase == Phase::Prepare));
        true
    });
    set_clock_offsets(&mut simulation, 85_000)?;
    simulation.run_for(Duration::from_millis(1_500))?;
    set_clock_offsets(&mut simulation, 0)?;
    simulation.apply_fault(Fault::Crash(0))?;
    simulation.run_for(Duration::from_secs(2))?;
    assert!(get_lead_ms(&simulation) < 0, "the lead is {} ms", get_lead_ms(&simulation));
    simulation.set_frame_filter(|_| true);
    save_message(&mut simulation, 1)?;
    assert!(get_lead_ms(&simulation) > 70_000, "the lead is {} ms", get_lead_ms(&simulation));
    Ok(())
}

#[test]
fn hostile_leader_cannot_increase_a_large_lead() -> TestResult {
    let mut config = create_idle_config(4);
    config.adversaries.insert(0, Rc::new(|| Box::new(TrustOwnClock)));
    let mut simulation = start_group_with_lead(config)?;
    assert_eq!(get_highest_view(&simulation), 0);
    simulation.apply_fault(Fault::SetClockOffset { host: 0, offset_ms: 87_000 })?;
    simulation.run_until(TIMEOUT, |simulation| {
        get_highest_view(simulation) > 0 || get_lead_ms(simulation) > 85_000
    })?;
    assert!(get_lead_ms(&simulation) < 85_000, "the lead is {} ms", get_lead_ms(&simulation));
    Ok(())
}

#[test]
fn demotes_a_member_that_withholds_data_during_a_large_lead() -> TestResult {
    let mut simulation = start_group_with_lead(create_wide_area_config(4))?;
    simulation.mark_hostile(3);
    FrameLog::install(&mut simulation, |sender, _, frame| sender != 3 || !matches!(frame, Frame::Symbol(_)));
    run_load(&mut simulation, &[1], 4_000, 250)?;
    assert_eq!(simulation.get_protocol(1).unwrap().get_governance().get_demoted(), to_member_set([3]));
    Ok(())
}

/// Block time has already proved such a message expired, so no correction of the clocks can revoke that.
#[test]
fn message_that_expires_within_the_lead_is_never_saved_and_one_by_block_time_is() -> TestResult {
    let mut simulation = start_group_with_lead(create_idle_config(4))?;
    let (lifetime, lead) = (Duration::from_secs(30), Duration::from_millis(get_lead_ms(&simulation) as u64));
    let expired = simulation.create_message(16, lifetime);
    for host in 0..4 {
        assert_eq!(simulation.offer_message(host, expired.clone()), Admission::PastExpiry);
    }
    let renewed = simulation.create_message(16, lead + lifetime);
    let request_index = simulation.submit_message(1, renewed);
    assert_eq!(wait_for_index(&mut simulation, request_index)?, 0);
    Ok(())
}

#[test]
fn member_of_an_idle_group_rejoins_promptly_during_a_large_lead() -> TestResult {
    let mut simulation = start_group_with_lead(create_idle_config(4))?;
    let started_ms = simulation.get_blocks().last().unwrap().header.timestamp_ms;
    simulation.run_for(Duration::from_secs(10))?;
    let advance_ms = simulation.get_blocks().last().unwrap().header.timestamp_ms - started_ms;
    assert!((4_000..6_000).contains(&advance_ms), "block time advanced by {advance_ms} ms in 10 s");
    simulation.apply_fault(Fault::EraseDisk(3))?;
    simulation.apply_fault(Fault::Restart(3))?;
    simulation.run_until(Duration::from_secs(6), |simulation| {
        simulation.get_status(3).is_some_and(|status| status.is_ready && status.epoch == 1)
    })?;
    Ok(())
}
