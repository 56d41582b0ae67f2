//! Delays everything that it sends by a constant of up to 2 s, which also makes it a slow leader and a slow holder.

use std::{collections::VecDeque, time::Duration};

use stockade_types::Instant;

use super::{Context, Outgoing, Strategy};

#[derive(Default)]
pub(super) struct DelayFrames {
    delay: Option<Duration>,
    queue: VecDeque<(Instant, Outgoing)>,
}

impl Strategy for DelayFrames {
    fn rewrite_frame(&mut self, context: &mut Context, outgoing: Outgoing) {
        let delay =
            *self.delay.get_or_insert_with(|| Duration::from_millis(context.identity.rng.u64(50..2000)));
        self.queue.push_back((context.now.instant + delay, outgoing));
    }

    fn make_progress(&mut self, context: &mut Context) {
        while let Some((_, outgoing)) = self.queue.pop_front_if(|(due, _)| *due <= context.now.instant) {
            context.send_frame(outgoing);
        }
    }
}
