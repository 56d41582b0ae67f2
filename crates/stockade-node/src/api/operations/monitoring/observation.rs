//! One sample of the state from which events are derived.

use std::collections::BTreeMap;

use stockade_accountability::{MemberStatus, SanctionSummary};
use stockade_types::{MemberSet, ReplicaId};

use super::latency_rise::LatencyRise;
use crate::{ClientLoad, Event, Problem};

#[derive(Clone, Debug, Default)]
pub struct Observation {
    pub unix_ms: u64,
    pub is_follower: bool,
    /// Whether the replica has the group's newest blocks.
    pub is_current: bool,
    /// For how long the process did not run since the previous observation, if that was over one interval.
    pub pause_ms: Option<u64>,
    /// The time since the newest block, if an idle group would have delivered another.
    pub stall_ms: Option<u64>,
    /// The epoch, the view and its leader; `None` at a follower, and unless `is_current`, since those are then of the past.
    pub term: Option<(u64, u64, ReplicaId)>,
    pub view_change_cause: Option<String>,
    pub members: Vec<MemberStatus>,
    pub sanctions: Vec<SanctionSummary>,
    pub late_members: MemberSet,
    pub missing_voters: MemberSet,
    /// For each peer, how often its quota has delayed it or dropped its packets.
    pub quota_counts: BTreeMap<ReplicaId, u64>,
    pub heaviest_writer: Option<ClientLoad>,
    pub problem: Option<Problem>,
    pub latency_rise: Option<LatencyRise>,
}

impl LatencyRise {
    /// Names the stage, and the members and the client that stand out in `observation`, which is of the same second.
    /// `replaced_leader` was the leader when the slowest messages were submitted, if that has changed.
    pub fn format_message(&self, observation: &Observation, replaced_leader: Option<ReplicaId>) -> String {
        let Self { latency_ms, median_ms, explanation, .. } = self;
        let describe_members = |label: &str, members: MemberSet| {
            let ids: Vec<_> = members.iter().map(|member| member.to_string()).collect();
            (!ids.is_empty()).then(|| format!("{label} {}", ids.join(", ")))
        };
        let clauses = [
            Some(format!("p99 rose from {median_ms:.0} to {latency_ms:.0} ms, and {explanation}")),
            observation.term.map(|(_, _, leader)| match replaced_leader {
                Some(replaced) => format!("the leader was {replaced}, then {leader}"),
                None => format!("the leader was {leader}"),
            }),
            describe_members("no votes came from", observation.missing_voters),
            describe_members("the late members were", observation.late_members),
            observation.heaviest_writer.as_ref().map(Event::describe_writer),
        ];
        clauses.into_iter().flatten().collect::<Vec<_>>().join("; ")
    }
}
