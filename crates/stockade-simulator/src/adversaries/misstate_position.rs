//! Tells a changing subset of the members false heights, views, suspicions, round trips, delays and acknowledgements.

use std::time::Duration;

use stockade_replica::wire::{Control, Frame};
use stockade_types::{Instant, MemberSet};

use super::{Context, Outgoing, Strategy, edit_frame};

#[derive(Default)]
pub(super) struct MisstatePosition {
    victims: MemberSet,
    /// One bit per field.
    false_fields: u8,
    excess: u64,
    next_change: Instant,
}

impl Strategy for MisstatePosition {
    fn rewrite_frame(&mut self, context: &mut Context, outgoing: Outgoing) {
        let frame = edit_frame(outgoing.frame, |frame| {
            let Frame::Control { body: Control::Status(status), .. } = frame else { return };
            let position = &mut status.position;
            let (view, excess) = (position.view, self.excess);
            if position.is_host_full && self.victims.contains(outgoing.peer) {
                position.exemption_slot = (self.false_fields & 1 == 1).then_some(excess as u8 >> 1);
            }
            for field in (0..8)
                .filter(|field| self.victims.contains(outgoing.peer) && self.false_fields >> field & 1 == 1)
            {
                match field {
                    0 => position.height = position.height.saturating_add(excess),
                    1 => position.next_view = view.saturating_add(excess),
                    2 => (position.suspected_until, position.is_late) = (view.saturating_add(excess), true),
                    3 => (position.quorum_round_trip_ms, position.voter_round_trip_ms) = (u16::MAX, u16::MAX),
                    4 => (position.processing_delay_ms, position.has_anchor) = (u8::MAX, false),
                    5 => status.votes.clear(),
                    6 => status.forwarded_count = status.forwarded_count.wrapping_add(excess as u16),
                    _ => (status.acknowledged.iter_mut().flatten())
                        .for_each(|sequence| *sequence = sequence.saturating_add(excess)),
                }
            }
        });
        context.send_frame(Outgoing { frame, ..outgoing });
    }

    fn make_progress(&mut self, context: &mut Context) {
        if context.now.instant >= self.next_change {
            self.victims = context.draw_victims() | context.draw_victims();
            let rng = &mut context.identity.rng;
            (self.false_fields, self.excess) = (rng.u8(..), [1, 1, 2, 1000, u64::MAX][rng.usize(..5)]);
            self.next_change = context.now.instant + Duration::from_millis(100 << rng.u8(..10));
        }
    }
}
