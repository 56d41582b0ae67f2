//! Seems more distant from the targets than it is, by delaying its packets.
//!
//! The transport measures round trips below the frames that a strategy sees, so the network applies the delay, through
//! [`list_false_distances`]. It lasts for the whole attack run, since members remember a link's lowest round trip.
//! The strategy itself verifies that the links have that delay.

use std::time::Duration;

use serde::Deserialize;
use stockade_replica::Protocol;
use stockade_types::{MemberSet, ReplicaId};

use super::{Achievement, Strategy};
use crate::{
    adversary::context::{Context, Pacer},
    scenario::{GroupLayout, Scenario},
};

pub(super) const NAME: &str = "false_distance";
const SAMPLES_PER_S: f64 = 10.0;

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct FalseDistance {
    /// Defaults to 500.
    added_rtt_ms: Option<u16>,
    /// Otherwise the leader of view 0 keeps its true distance.
    includes_first_leader: bool,
    #[serde(skip)]
    pacer: Pacer,
    #[serde(skip)]
    distant_sample_count: u64,
}

/// What the network adds to the round trip between each of `members` and each of `targets`.
pub struct AddedDistance {
    pub members: MemberSet,
    pub targets: MemberSet,
    pub round_trip: Duration,
}

impl AddedDistance {
    pub fn covers_link(&self, first: ReplicaId, second: ReplicaId) -> bool {
        [(first, second), (second, first)]
            .into_iter()
            .any(|(member, target)| self.members.contains(member) && self.targets.contains(target))
    }
}

/// Returns the delays of the scenario's attack run.
pub fn list_false_distances(scenario: &Scenario, layout: &GroupLayout) -> anyhow::Result<Vec<AddedDistance>> {
    let strategies = scenario.get_strategies().iter().filter(|strategy| strategy.name == NAME);
    strategies
        .map(|strategy| {
            let distance: FalseDistance = serde_json::from_value(strategy.parameters.clone().into())?;
            let members = match distance.includes_first_leader {
                true => layout.hostile,
                false => layout.hostile.without(layout.leader_order[0]),
            };
            let targets = layout.select_initially(&strategy.targets)?;
            Ok(AddedDistance { members, targets, round_trip: distance.get_added_round_trip() })
        })
        .collect()
}

impl FalseDistance {
    fn get_added_round_trip(&self) -> Duration {
        Duration::from_millis(self.added_rtt_ms.unwrap_or(500).into())
    }
}

impl Strategy for FalseDistance {
    fn make_progress(&mut self, context: &mut Context) {
        if self.pacer.take_due_count(context.now.instant, SAMPLES_PER_S) == 0 {
            return;
        }
        let (status, added_ms) =
            (context.replica.get_status(context.now), self.get_added_round_trip().as_secs_f64() * 1e3);
        let mut targets = status.peers.iter().filter(|peer| context.targets.contains(peer.replica));
        self.distant_sample_count += u64::from(targets.all(|peer| peer.round_trip_ms >= added_ms));
    }

    fn get_achievement(&self) -> Achievement {
        Achievement::from_counts(&[("distant_sample_count", self.distant_sample_count)])
    }
}
