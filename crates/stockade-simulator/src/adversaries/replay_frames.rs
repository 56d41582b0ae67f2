//! Sends old frames, its own and those of other members, to random peers as its own.

use bytes::Bytes;
use stockade_types::{Channel, ReplicaId};

use super::{Context, Outgoing, Strategy};

const MAX_STORED_FRAMES: usize = 256;

#[derive(Default)]
pub(super) struct ReplayFrames {
    frames: Vec<Bytes>,
}

impl ReplayFrames {
    fn store_frame(&mut self, context: &mut Context, frame: &Bytes) {
        if self.frames.len() == MAX_STORED_FRAMES {
            self.frames.swap_remove(context.identity.rng.usize(..MAX_STORED_FRAMES));
        }
        self.frames.push(frame.clone());
    }
}

impl Strategy for ReplayFrames {
    fn filter_input(&mut self, context: &mut Context, _peer: ReplicaId, frame: Bytes) -> Option<Bytes> {
        self.store_frame(context, &frame);
        Some(frame)
    }

    fn rewrite_frame(&mut self, context: &mut Context, outgoing: Outgoing) {
        self.store_frame(context, &outgoing.frame);
        if context.identity.rng.u8(..4) == 0 {
            let frame = self.frames[context.identity.rng.usize(..self.frames.len())].clone();
            context.send_frame(Outgoing { peer: outgoing.peer, channel: Channel::Control, frame });
        }
        context.send_frame(outgoing);
    }
}
