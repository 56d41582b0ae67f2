//! Drops the links to the targets again and again. Each new link costs a handshake and brings fresh frame credit.

use serde::Deserialize;
use stockade_replica::Output;
use stockade_types::MemberSet;

use super::{Achievement, Strategy};
use crate::adversary::context::{Context, Pacer};

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct HandshakeFlood {
    /// From each colluder to each target. Defaults to 50, at which a distant handshake never completes.
    handshakes_per_s: Option<u32>,
    #[serde(skip)]
    pacer: Pacer,
    #[serde(skip)]
    reset_count: u64,
}

impl Strategy for HandshakeFlood {
    fn make_progress(&mut self, context: &mut Context) {
        if self.pacer.take_due_count(context.now.instant, self.handshakes_per_s.unwrap_or(50).into()) == 0 {
            return;
        }
        for excluded in [context.targets.with(context.id), MemberSet::EMPTY.with(context.id)] {
            let peers =
                context.membership.epoch.members.iter().filter(|member| !excluded.contains(member.replica));
            context.outputs.push_back(Output::SetPeers(peers.cloned().collect()));
        }
        self.reset_count += context.targets.len() as u64;
    }

    fn get_achievement(&self) -> Achievement {
        Achievement::from_counts(&[("link_reset_count", self.reset_count)])
    }
}
