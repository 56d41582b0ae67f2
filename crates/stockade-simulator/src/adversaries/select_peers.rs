//! Withholds some channels from a changing subset of the honest members, while its links stay up.

use std::time::Duration;

use stockade_types::{Instant, MemberSet};

use super::{Context, Outgoing, Strategy};

#[derive(Default)]
pub(super) struct SelectPeers {
    victims: MemberSet,
    /// One bit per channel.
    withheld_channels: u8,
    next_change: Instant,
}

impl Strategy for SelectPeers {
    fn rewrite_frame(&mut self, context: &mut Context, outgoing: Outgoing) {
        if !self.victims.contains(outgoing.peer) || self.withheld_channels >> outgoing.channel as u8 & 1 == 0
        {
            context.send_frame(outgoing);
        }
    }

    fn make_progress(&mut self, context: &mut Context) {
        if context.now.instant >= self.next_change {
            self.victims = context.draw_victims();
            let rng = &mut context.identity.rng;
            self.withheld_channels = rng.u8(..) | rng.u8(..);
            self.next_change = context.now.instant + Duration::from_millis(100 << rng.u8(..10));
        }
    }
}
