//! A replica signs only what is being ordered, so that it can still refuse the rest. All times are simulated.

use std::time::Duration;

use stockade_replica::{
    Admission, BusyCause, Timeliness,
    wire::{Control, Frame},
};
use stockade_simulator::{Fault, HostId, Simulation, Violation};
use stockade_types::{LaneId, Message};

use crate::script::*;

const STEP: Duration = Duration::from_millis(50);
/// Hosts 2 and 3 are needed for a quorum of four members.
const PAUSED_HOSTS: [HostId; 2] = [2, 3];

/// Sends one attempt per [`STEP`] to host 1, tagged with its index in the result. Every tenth message is large.
fn send_attempts(simulation: &mut Simulation, duration: Duration) -> Result<Vec<Message>, Violation> {
    let mut messages = Vec::new();
    for tag in 0..duration.div_duration_f64(STEP) as usize {
        let message = simulation.create_message(if tag % 10 == 9 { 40_000 } else { 16 }, LIFETIME);
        // A late replica refuses the first offer of a message.
        if simulation.get_status(1).unwrap().timeliness == Timeliness::Refusing {
            simulation.offer_message(1, message.clone());
        }
        simulation.send_attempt(1, message.clone(), tag);
        messages.push(message);
        simulation.run_for(STEP)?;
    }
    Ok(messages)
}

fn apply_to_paused_hosts(simulation: &mut Simulation, create_fault: fn(HostId) -> Fault) -> TestResult {
    PAUSED_HOSTS.into_iter().try_for_each(|host| simulation.apply_fault(create_fault(host)))
}

/// Stalls the lanes of host 1, while all members stay responsive and current.
fn drop_batches(simulation: &mut Simulation) {
    FrameLog::install(simulation, |sender, _, frame| {
        sender != 1 || !matches!(frame, Frame::Batch(_) | Frame::OverdueBatch(_))
    });
}

fn end_faults(simulation: &mut Simulation) -> TestResult {
    simulation.set_frame_filter(|_| true);
    simulation.apply_fault(Fault::Heal)?;
    simulation.run_for(Duration::from_secs(4))
}

fn is_saved(simulation: &Simulation, message: &Message) -> bool {
    simulation.get_blocks().iter().flat_map(|block| &block.messages).any(|saved| saved.id == message.get_id())
}

#[test]
fn stall_of_3_seconds_refuses_no_admitted_message() -> TestResult {
    for is_pause in [false, true] {
        let mut simulation = start_steady_group(create_wide_area_config(4))?;
        match is_pause {
            true => apply_to_paused_hosts(&mut simulation, Fault::Pause)?,
            false => drop_batches(&mut simulation),
        }
        let messages = send_attempts(&mut simulation, Duration::from_secs(3))?;
        end_faults(&mut simulation)?;
        assert_eq!(simulation.list_withdrawn_ids(), [], "is_pause={is_pause}");
        let replies = simulation.take_replies();
        assert_eq!(replies.len(), messages.len(), "is_pause={is_pause}");
        // Without a quorum, the replica is not ready after 2 s.
        assert!(replies.iter().filter(|reply| reply.refusal.is_none()).count() >= 40, "is_pause={is_pause}");
    }
    Ok(())
}

/// Returns the number of messages that have no outcome after a stall of 12 s, and checks that no refused one is saved.
fn count_timeouts(
    mut simulation: Simulation,
    expected_refusal: impl Fn(Admission) -> bool,
) -> Result<usize, Violation> {
    let messages = send_attempts(&mut simulation, Duration::from_secs(6))?;
    simulation.run_for(Duration::from_secs(6))?;
    let replies = simulation.take_replies();
    let withdrawn_ids = simulation.list_withdrawn_ids();
    end_faults(&mut simulation)?;
    for reply in &replies {
        let (refusal, message) = (reply.refusal.unwrap(), &messages[reply.tag]);
        assert!(!is_saved(&simulation, message), "message {} is refused and saved", reply.tag);
        assert!(!withdrawn_ids.contains(&message.get_id()) || expected_refusal(refusal), "{refusal:?}");
    }
    assert_eq!(
        messages.iter().filter(|message| is_saved(&simulation, message)).count(),
        messages.len() - replies.len()
    );
    Ok(messages.len() - replies.len())
}

#[test]
fn only_the_messages_of_the_first_half_second_without_a_quorum_time_out() -> TestResult {
    let mut simulation = start_steady_group(create_wide_area_config(4))?;
    apply_to_paused_hosts(&mut simulation, Fault::Pause)?;
    let timeout_count = count_timeouts(simulation, |refusal| refusal == Admission::Unavailable)?;
    assert!(timeout_count <= 10, "timeout_count={timeout_count}");
    Ok(())
}

#[test]
fn only_the_messages_of_the_first_1600_ms_of_a_stall_beside_a_responsive_quorum_time_out() -> TestResult {
    let mut simulation = start_steady_group(create_wide_area_config(4))?;
    drop_batches(&mut simulation);
    let is_stalled = |refusal| matches!(refusal, Admission::Busy { cause: BusyCause::LaneStalled, .. });
    let timeout_count = count_timeouts(simulation, is_stalled)?;
    assert!(timeout_count <= 32, "timeout_count={timeout_count}");
    Ok(())
}

#[test]
fn retry_is_refused_only_if_no_copy_of_its_message_is_sealed() -> TestResult {
    for payload_bytes in [16, 40_000] {
        let mut simulation = start_steady_group(create_wide_area_config(4))?;
        drop_batches(&mut simulation);
        let [sealed, deferred] = [(); 2].map(|()| simulation.create_message(payload_bytes, LIFETIME));
        for (delay_ms, message) in [(2_000, &sealed), (0, &sealed), (2_000, &deferred), (2_500, &deferred)] {
            // A late replica refuses the first offer of a message.
            assert!((0..2).any(|_| simulation.offer_message(1, message.clone()) == Admission::Admitted));
            simulation.run_for(Duration::from_millis(delay_ms))?;
        }
        // The second copy of `deferred` is not overdue yet, but must not outlast the refusal of the first.
        assert_eq!(simulation.list_withdrawn_ids(), [deferred.get_id()]);
        end_faults(&mut simulation)?;
        assert_eq!([&sealed, &deferred].map(|message| is_saved(&simulation, message)), [true, false]);
    }
    Ok(())
}

#[test]
fn retries_of_a_large_message_at_its_entry_add_no_copy() -> TestResult {
    let mut simulation = start_steady_group(create_wide_area_config(4))?;
    let message = simulation.create_message(100_000, LIFETIME);
    for _ in 0..3 {
        assert_eq!(simulation.offer_message(1, message.clone()), Admission::Admitted);
        simulation.run_for(STEP)?;
    }
    simulation.run_for(Duration::from_secs(2))?;
    assert_eq!(get_final_tip(&simulation, LaneId::bulk_of(to_replica(1))).sequence, 2);
    Ok(())
}

#[test]
fn false_claim_of_lag_beside_a_crashed_member_refuses_no_message() -> TestResult {
    let mut simulation = start_steady_group(create_wide_area_config(4))?;
    simulation.run_for(Duration::from_secs(70))?;
    simulation.apply_fault(Fault::Destroy(3))?;
    FrameLog::install(&mut simulation, |sender, receiver, frame| {
        let status = get_status_mut(frame).filter(|_| (sender, receiver) == (2, 1));
        status.into_iter().for_each(|status| status.position.height = 0);
        true
    });
    let messages = send_attempts(&mut simulation, Duration::from_secs(6))?;
    simulation.run_for(Duration::from_secs(1))?;
    assert!(messages.iter().all(|message| is_saved(&simulation, message)));
    Ok(())
}

/// Returns the latencies of a large message at host 1 that host 3 falsely claims, and of the unclaimed one behind it.
fn measure_latencies_under_false_claim(has_other_large_messages: bool) -> Result<[Duration; 2], Violation> {
    let mut simulation = start_steady_group(create_wide_area_config(4))?;
    let messages = [(); 2].map(|()| simulation.create_message(100_000, LIFETIME));
    let (ids, mut replaced_count) = (vec![messages[0].get_id()], 0);
    FrameLog::install(&mut simulation, move |sender, receiver, frame| {
        if let Frame::Control { body, .. } = frame
            && (sender, receiver) == (3, 1)
        {
            replaced_count += 1;
            if replaced_count % 3 == 0 {
                *body = Control::Claim(ids.clone());
            }
        }
        true
    });
    let mut request_indexes = [0; 2];
    for step in 0..140 {
        if has_other_large_messages {
            offer_payload(&mut simulation, 2, 100_000);
        }
        if step == 40 {
            request_indexes = messages.clone().map(|message| simulation.submit_message(1, message));
        }
        simulation.run_for(STEP)?;
    }
    assert_eq!(simulation.list_withdrawn_ids(), []);
    Ok(request_indexes.map(|index| simulation.get_completion(index).expect("the message is saved").latency))
}

#[test]
fn false_claim_delays_only_its_message_and_by_at_most_3_seconds() -> TestResult {
    let latencies_ms = measure_latencies_under_false_claim(true)?.map(|latency| latency.as_millis());
    assert!(matches!(latencies_ms, [3_000..3_600, ..600]), "latencies_ms={latencies_ms:?}");
    Ok(())
}

#[test]
fn false_claim_delays_nothing_while_the_bulk_rate_is_unused() -> TestResult {
    let latencies_ms = measure_latencies_under_false_claim(false)?.map(|latency| latency.as_millis());
    assert!(matches!(latencies_ms, [..600, ..600]), "latencies_ms={latencies_ms:?}");
    Ok(())
}
