//! Checks that honest members keep their membership, their state and their leadership.
//!
//! Invariant: a fault excuses only a demotion of a member that it affected, or a change of the leader, and only from
//! its start until its recovery time has passed.

use stockade_types::{ReplicaId, Thresholds};

use crate::{
    measurements::{ExecutedFault, GroupMeasurements, MemberState, RunKind},
    scenario::Scenario,
};

/// The observation in `second` was made at its end.
fn is_in_effect(scenario: &Scenario, fault: &ExecutedFault, second: u64) -> bool {
    let end_s = fault.end_s.map_or(f64::INFINITY, |end_s| end_s + scenario.expect.recovery_s);
    (fault.start_s - 2.0..=end_s).contains(&(second as f64))
}

/// A network fault of more than `f` members also cuts the others off from a quorum.
fn is_affected(group: &GroupMeasurements, fault: &ExecutedFault, id: ReplicaId) -> bool {
    let is_network_fault = matches!(&*fault.kind, "partition" | "delay" | "external");
    fault.replicas.contains(&id)
        || (is_network_fault
            && fault.replicas.len() > Thresholds::from_member_count(group.member_count).max_faulty)
}

pub(super) fn check_sanctions(scenario: &Scenario, kind: RunKind, group: &GroupMeasurements) -> Vec<String> {
    let (expect, removed_by_operators) = (&scenario.expect, group.get_removed_by_operators());
    let may_demote = |id: ReplicaId| {
        let second = group.sanction_seconds.get(&id).copied().unwrap_or(scenario.duration_s as u64);
        // Demotion is based on timing, which a scenario without `check_performance` does not control.
        let is_excused_by = |fault| {
            !expect.check_performance
                || (is_affected(group, fault, id) && is_in_effect(scenario, fault, second))
        };
        expect.allow_honest_demotion || group.faults.values().any(is_excused_by)
    };
    (group.states.iter())
        .filter(|&(id, _)| {
            (kind == RunKind::Baseline || !group.hostile.contains(id)) && !removed_by_operators.contains(id)
        })
        .filter(|&(&id, &state)| {
            state > if may_demote(id) { MemberState::Demoted } else { MemberState::Active }
        })
        .map(|(id, state)| match group.sanction_seconds.get(id) {
            Some(second) => format!("honest replica {id} was {state}, first sanctioned at {second} s"),
            None => format!("honest replica {id} was {state}"),
        })
        .collect()
}

/// Reports each change of the leader while all members are honest and no fault is in effect. Leadership may
/// return at any time to a member that a fault affected earlier.
pub(super) fn check_leaders(scenario: &Scenario, kind: RunKind, group: &GroupMeasurements) -> Vec<String> {
    let attack = scenario.get_attack_interval().filter(|_| kind != RunKind::Baseline);
    let honest_s = scenario.get_measured_interval().start_s..attack.map_or(u64::MAX, |attack| attack.start_s);
    let changes = group.leaders.iter().zip(group.leaders.iter().skip(1)).filter(|(previous, next)| {
        let is_excused_by = |fault: &ExecutedFault| {
            is_in_effect(scenario, fault, next.second)
                || (fault.start_s <= next.second as f64 && fault.replicas.contains(&next.leader))
        };
        scenario.expect.check_performance
            && previous.leader != next.leader
            && honest_s.contains(&next.second)
            && !group.faults.values().any(is_excused_by)
    });
    changes
        .map(|(previous, next)| {
            format!(
                "honest leader {} was replaced by {} at {} s without a fault or attack",
                previous.leader, next.leader, next.second
            )
        })
        .collect()
}
