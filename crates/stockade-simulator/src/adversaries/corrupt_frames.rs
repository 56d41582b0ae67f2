//! Mutates one frame in ten. The mutations start from valid frames, so they reach the handlers behind the decoder.

use super::{Context, Outgoing, Strategy};

#[derive(Default)]
pub(super) struct CorruptFrames;

impl Strategy for CorruptFrames {
    fn rewrite_frame(&mut self, context: &mut Context, mut outgoing: Outgoing) {
        let rng = &mut context.identity.rng;
        if rng.u8(..10) == 0 && !outgoing.frame.is_empty() {
            let mut bytes = outgoing.frame.to_vec();
            let index = rng.usize(..bytes.len().min(1000));
            let word = index..(index + 8).min(bytes.len());
            match rng.u8(..6) {
                0 => bytes.truncate(index),
                1 => bytes[word].fill(0xff),
                2 => bytes[word].fill(0),
                3 => bytes[index] = bytes[index].wrapping_add(1),
                4 => bytes[index] = bytes[index].wrapping_sub(1),
                _ => bytes[index] ^= 1 << rng.u8(..8),
            }
            outgoing.frame = bytes.into();
        }
        context.send_frame(outgoing);
    }
}
