//! Block time under hostile leaders and wrong clocks.

use std::{rc::Rc, time::Duration};

use bytes::Bytes;
use stockade_simulator::{
    Config, Fault, Simulation,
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

/// Block time never goes back, and a message that expires before it must never be saved.
#[test]
#[should_panic(expected = "no message was saved within 30 s after the clocks were corrected")]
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
