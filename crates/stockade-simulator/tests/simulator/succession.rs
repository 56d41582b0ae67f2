//! When members suspect the leader of others, and whom they choose as the next leader. All times are simulated.

use std::time::Duration;

use stockade_replica::wire::Frame;
use stockade_simulator::{Fault, HostId, MembershipChange, Simulation, Violation};

use crate::script::*;

fn get_leader(simulation: &Simulation) -> HostId {
    let statuses = simulation.get_honest_members().into_iter().filter_map(|host| simulation.get_status(host));
    statuses.max_by_key(|status| (status.epoch, status.view)).unwrap().leader.to_index()
}

/// Pauses the leader until it is replaced, and returns its successor.
fn fail_leader(simulation: &mut Simulation) -> Result<HostId, Violation> {
    let leader = get_leader(simulation);
    simulation.apply_fault(Fault::Pause(leader))?;
    simulation.run_until(TIMEOUT, |simulation| get_leader(simulation) != leader)?;
    simulation.apply_fault(Fault::Resume(leader))?;
    simulation.run_for(Duration::from_secs(2))?;
    Ok(get_leader(simulation))
}

/// Each host hears from at least two of the three followers that they are late, and has no ground of its own.
#[test]
fn replaces_the_leader_of_f_plus_one_late_members() -> TestResult {
    let mut simulation = start_steady_group(create_idle_config(4))?;
    FrameLog::install(&mut simulation, |sender, _, frame| {
        if let Some(status) = get_status_mut(frame).filter(|_| sender >= 1) {
            status.position.is_late = status.position.view == 0;
        }
        true
    });
    simulation.run_until(Duration::from_millis(500), |simulation| get_leader(simulation) != 0)?;
    assert_eq!(
        simulation.get_status(1).unwrap().view_change_code,
        Some(stockade_consensus::Cause::LateMembers)
    );
    Ok(())
}

/// Host 2 is the entry `f` later in the leader order.
#[test]
fn skips_a_successor_that_is_distant_or_does_not_vote() -> TestResult {
    for is_distant in [true, false] {
        let mut config = create_idle_config(7);
        config.load.messages_per_s = 20.0;
        config
            .adversaries
            .extend((!is_distant).then(|| (2, create_status_editor(|_, status| status.votes.clear()))));
        let mut simulation = Simulation::start(config)?;
        for peer in (0..7).filter(|&peer| is_distant && peer != 2) {
            simulation.set_round_trip(2, peer, Duration::from_millis(80));
        }
        simulation.run_for(Duration::from_secs(4))?;
        assert_eq!(fail_leader(&mut simulation)?, 3, "is_distant={is_distant}");
    }
    Ok(())
}

/// Hosts 2 and 3 are 200 ms from the others. Without hosts 0 and 6 every quorum needs them, so all members are equally
/// far from a quorum.
#[test]
fn skips_a_successor_that_is_distant_from_most_members() -> TestResult {
    let mut simulation = Simulation::start(create_idle_config(7))?;
    for (distant, near) in [2, 3].into_iter().flat_map(|distant| [0, 1, 4, 5, 6].map(|near| (distant, near)))
    {
        simulation.set_round_trip(distant, near, Duration::from_millis(200));
    }
    simulation.apply_fault(Fault::Destroy(6))?;
    simulation.run_for(Duration::from_secs(4))?;
    simulation.apply_fault(Fault::Destroy(0))?;
    simulation.run_until(TIMEOUT, |simulation| get_leader(simulation) != 0)?;
    assert!([1, 4, 5].contains(&get_leader(&simulation)), "leader={}", get_leader(&simulation));
    Ok(())
}

#[test]
fn skips_the_last_f_replaced_leaders() -> TestResult {
    let mut simulation = start_steady_group(create_idle_config(4))?;
    assert_eq!(fail_leader(&mut simulation)?, 1);
    simulation.apply_fault(Fault::SetDraining { host: 1, is_draining: true })?;
    simulation.run_until(TIMEOUT, |simulation| get_leader(simulation) != 1)?;
    // The search goes backward from host 0.
    assert_eq!(get_leader(&simulation), 3);
    Ok(())
}

/// After a failure the search would start at host 2.
#[test]
fn returns_to_the_best_entry_after_the_leader_has_stopped_voting() -> TestResult {
    let mut simulation = start_steady_group(create_idle_config(7))?;
    FrameLog::install(&mut simulation, |sender, _, frame| {
        get_status_mut(frame)
            .filter(|_| sender == 0)
            .into_iter()
            .for_each(|status| status.position.is_voter = false);
        true
    });
    simulation.run_until(TIMEOUT, |simulation| get_leader(simulation) != 0)?;
    assert_eq!(get_leader(&simulation), 1);
    Ok(())
}

#[test]
fn suspects_no_leader_while_cut_off_from_the_quorum() -> TestResult {
    let mut simulation = start_steady_group(create_idle_config(4))?;
    simulation.apply_fault(Fault::Partition(vec![1]))?;
    simulation.run_for(Duration::from_secs(2))?;
    assert_eq!(simulation.get_status(1).unwrap().suspicion, None);
    Ok(())
}

#[test]
fn waits_for_a_leader_that_starts_shortly_after_the_others() -> TestResult {
    let mut simulation = Simulation::start(create_idle_config(4))?;
    simulation.apply_fault(Fault::Pause(0))?;
    simulation.schedule_fault(Duration::from_millis(700), Fault::Resume(0));
    simulation.run_for(Duration::from_secs(3))?;
    assert_eq!(get_leader(&simulation), 0);
    Ok(())
}

/// No proposal arrives in any view, so each view ends by the progress timeout.
#[test]
fn lengthens_the_timeout_while_views_fail() -> TestResult {
    let mut simulation = start_steady_group(create_idle_config(13))?;
    FrameLog::install(&mut simulation, |_, _, frame| {
        !is_block_frame(frame) && !matches!(frame, Frame::Response { .. })
    });
    let mut durations = Vec::new();
    for _ in 0..4 {
        let (started_at, leader) = (simulation.get_elapsed(), get_leader(&simulation));
        simulation.run_until(TIMEOUT, |simulation| get_leader(simulation) != leader)?;
        durations.push(simulation.get_elapsed() - started_at);
    }
    assert!(durations[3] > durations[1] * 3 / 2, "{durations:?}");
    Ok(())
}

/// Two failed leaders of four include an honest one, which shows that the group itself is slow.
/// Without slack, the timeout of 170 ms counts from the last heartbeat.
#[test]
fn tolerates_a_longer_pause_after_f_plus_one_leaders_have_failed() -> TestResult {
    let mut simulation = start_steady_group(create_idle_config(4))?;
    fail_leader(&mut simulation)?;
    let leader = fail_leader(&mut simulation)?;
    simulation.set_message_rate(20.0);
    simulation.run_for(Duration::from_secs(8))?;
    let frames = FrameLog::install(&mut simulation, |_, _, _| true);
    simulation.apply_fault(Fault::Pause(leader))?;
    let paused_at = simulation.get_elapsed();
    simulation.run_until(TIMEOUT, |_| {
        frames.has_status(|_, status| {
            status.position.suspected_until > 0 && !status.position.is_suspicion_early
        })
    })?;
    let timeout = simulation.get_elapsed() - paused_at;
    assert!(timeout > Duration::from_millis(220), "the first accusation came after {timeout:?}");
    Ok(())
}

/// The script takes the leader's place from its closing block on, and proposes empty blocks instead.
#[test]
fn replaces_a_leader_that_does_not_close_the_epoch() -> TestResult {
    let mut simulation = start_steady_group(create_idle_config(4))?;
    let is_closing =
        |frame: &Frame| get_proposal(frame).is_some_and(|proposal| proposal.header.next_epoch.is_some());
    let mut is_replaced = false;
    let frames = FrameLog::install(&mut simulation, move |sender, _, frame| {
        is_replaced |= is_closing(frame);
        sender != 0 || !is_replaced || get_status_mut(frame).map(|status| status.votes.clear()).is_some()
    });
    simulation.apply_fault(Fault::ChangeMembership(MembershipChange::Add(to_replica(4))))?;
    simulation.run_until(TIMEOUT, |_| frames.has_frame(|_, frame| is_closing(frame)))?;
    simulation.mark_hostile(0);
    for _ in 0..30 {
        simulation.run_for(Duration::from_millis(100))?;
        if let Some(cause) = simulation.get_status(1).unwrap().view_change_cause {
            assert_eq!(cause, "the leader does not close the epoch");
            return Ok(());
        }
        let header = create_child(&get_final_header(&simulation), 0, &[]);
        broadcast_block(&mut simulation, 0, &header, &[]);
    }
    panic!("the leader was not replaced within 30 blocks");
}
