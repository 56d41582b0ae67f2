//! Lies in every status: accuses an honest leader, names a colluder as its successor, and inflates the own
//! round trips and processing delay.

use serde::Deserialize;
use stockade_replica::wire::PeerState;

use super::{Achievement, Strategy};
use crate::adversary::context::{Context, Outgoing};

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct FalseReports {
    /// Also inflates the own height. Peers then do not repeat their votes, so the member may miss certificates.
    inflates_height: bool,
    #[serde(skip)]
    status_count: u64,
    #[serde(skip)]
    accusation_count: u64,
}

/// Accuses the leader, and names the next view that a colluder leads.
pub(super) fn accuse_leader(context: &Context, position: &mut PeerState) {
    let mut views = (1..=context.membership.members.len() as u64).map(|step| position.view + step);
    let hostile_view = views.find(|&view| context.colluders.contains(context.membership.get_leader(view)));
    position.suspected_until = hostile_view.unwrap_or(position.view + 1);
    position.is_suspicion_early = false;
    position.is_late = true;
}

impl Strategy for FalseReports {
    fn edit_outgoing(&mut self, context: &mut Context, outgoing: &mut Outgoing) -> bool {
        let Some(status) = outgoing.get_status_mut().filter(|_| !context.targets.is_empty()) else {
            return true;
        };
        let position = &mut status.position;
        self.status_count += 1;
        position.quorum_round_trip_ms = u16::MAX;
        position.voter_round_trip_ms = u16::MAX;
        position.processing_delay_ms = u8::MAX;
        position.height += if self.inflates_height { 1_000 } else { 0 };
        if !context.is_leader_hostile() {
            accuse_leader(context, position);
            self.accusation_count += 1;
        }
        true
    }

    fn get_achievement(&self) -> Achievement {
        Achievement::from_counts(&[
            ("false_status_count", self.status_count),
            ("accusation_count", self.accusation_count),
        ])
    }
}
