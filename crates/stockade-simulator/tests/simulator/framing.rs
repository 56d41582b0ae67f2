//! Colluders that make one honest member accuse or report another. With their own `f` accusations or complaints, one
//! honest member is enough to replace a leader or to demote a member.

use std::time::Duration;

use stockade_consensus::Phase;
use stockade_replica::wire::Frame;
use stockade_simulator::{Config, HostId, Simulation, Violation, adversaries::create_overdue_frame};
use stockade_types::MemberSet;

use crate::script::*;

/// Host 4 is 300 ms from the others, which are 20 ms from each other. Hosts 5 and 6 are left for colluders.
fn start_group_with_distant_member(mut config: Config) -> Result<Simulation, Violation> {
    config.parameters.block_interval_ms = 20;
    let mut simulation = Simulation::start(config)?;
    (0..7).filter(|&host| host != 4).for_each(|host| {
        simulation.set_round_trip(host, 4, Duration::from_millis(300));
    });
    simulation.run_for(Duration::from_secs(5))?;
    simulation.set_message_rate(100.0);
    Ok(simulation)
}

fn list_honest_accusers(simulation: &Simulation) -> MemberSet {
    let tallies = simulation.get_protocol(1).unwrap().get_governance().list_complaint_tallies();
    tallies.into_iter().flat_map(|tally| tally.accusers).collect::<MemberSet>()
        & to_member_set(simulation.get_honest_members())
}

/// Without the colluders' prepare votes, the victim needs the distant member's. The commit certificate arrives before
/// that, so the victim never casts a commit vote.
#[test]
fn reports_no_member_from_which_colluders_withhold_their_prepare_votes() -> TestResult {
    const VICTIM: HostId = 0;
    let mut config = create_idle_config(7);
    let withhold_prepares = create_status_editor(|peer, status| {
        status.votes.retain(|vote| peer != VICTIM || vote.phase == Phase::Commit)
    });
    config.adversaries.extend([5, 6].map(|host| (host, withhold_prepares.clone())));
    let mut simulation = start_group_with_distant_member(config)?;
    for _ in 0..12 {
        simulation.run_for(Duration::from_secs(1))?;
        let demoted = simulation.get_protocol(1).unwrap().get_governance().get_demoted();
        assert_eq!((demoted, list_honest_accusers(&simulation)), (MemberSet::EMPTY, MemberSet::EMPTY));
    }
    assert_eq!(get_highest_view(&simulation), 0);
    Ok(())
}

/// The owner shows its batch to one member only, whose relay to the leader is lost once. The leader also drops a relay
/// when colluders have spent that member's signature quota.
#[test]
fn keeps_a_leader_that_misses_one_relay_of_an_overdue_batch() -> TestResult {
    let mut simulation = start_steady_group(create_wide_area_config(4))?;
    simulation.mark_hostile(3);
    let mut is_relay_lost = false;
    FrameLog::install(&mut simulation, move |sender, _, frame| match (sender, frame) {
        (3, frame) => get_status_mut(frame).is_some_and(|status| {
            status.position.suspected_until = status.position.view + 1;
            status.position.is_late = true;
            true
        }),
        (_, Frame::OverdueBatch(_)) => std::mem::replace(&mut is_relay_lost, true),
        _ => true,
    });
    let tip = get_main_tip(&simulation, 3);
    let chain = seal_chain(&mut simulation, 3, tip, [16]);
    simulation.inject_frame(3, 1, create_overdue_frame(&chain).encode());
    simulation.run_for(Duration::from_secs(6))?;
    assert_eq!(get_highest_view(&simulation), 0);
    Ok(())
}

/// The colluders answer statuses, so the round trip to a quorum seems short, but every certificate needs host 4. They
/// state that they are late.
fn start_group_with_abstainers(claims_starvation: bool) -> Result<Simulation, Violation> {
    let mut config = create_idle_config(7);
    let abstain = create_status_editor(move |_, status| {
        status.votes.clear();
        status.position.is_late = true;
        status.position.is_starved = claims_starvation;
    });
    config.adversaries.extend([5, 6].map(|host| (host, abstain.clone())));
    start_group_with_distant_member(config)
}

#[test]
fn keeps_a_leader_whose_quorum_needs_a_distant_member() -> TestResult {
    let mut simulation = start_group_with_abstainers(false)?;
    simulation.run_for(Duration::from_secs(60))?;
    assert_eq!(get_highest_view(&simulation), 0);
    Ok(())
}

#[test]
fn keeps_a_leader_whose_quorum_needs_a_distant_member_beside_liars() -> TestResult {
    let mut simulation = start_group_with_abstainers(true)?;
    simulation.run_for(Duration::from_secs(20))?;
    assert_eq!(get_highest_view(&simulation), 0, "an honest leader was replaced");
    Ok(())
}

/// The colluders look like the victims of a leader whose own colluder is host 4, until `f + 1` leaders have failed.
#[test]
fn settles_on_a_leader_whose_quorum_needs_a_distant_member_beside_liars() -> TestResult {
    let mut simulation = start_group_with_abstainers(true)?;
    simulation.run_for(Duration::from_secs(20))?;
    let view = get_highest_view(&simulation);
    simulation.run_for(Duration::from_secs(60))?;
    assert_eq!(get_highest_view(&simulation), view);
    Ok(())
}

/// Host 1 casts no commit votes, as above. If it did not count as a voter, the colluders' request would complete the quorum.
#[test]
fn keeps_the_block_interval_when_colluders_prevent_a_members_commit_votes() -> TestResult {
    let mut config = create_idle_config(7);
    let request_slow_pace = create_status_editor(|peer, status| {
        status.position.requested_pace_ms = u8::MAX;
        status.votes.retain(|vote| peer != 1 || vote.phase == Phase::Commit)
    });
    config.adversaries.extend([5, 6].map(|host| (host, request_slow_pace.clone())));
    let mut simulation = start_group_with_distant_member(config)?;
    simulation.run_for(Duration::from_secs(3))?;
    assert_eq!(simulation.get_status(0).unwrap().block_interval_ms, 20);
    Ok(())
}
