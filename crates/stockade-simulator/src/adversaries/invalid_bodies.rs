//! As the leader, sends valid headers with bodies that only some members, or none, can restore and accept.

use stockade_types::BATCH_PREFIX_BYTES;

use super::{Context, LeaderBlock, Strategy, create_slice_frames};

#[derive(Default)]
pub(super) struct InvalidBodies;

impl Strategy for InvalidBodies {
    fn rewrite_block(&mut self, context: &mut Context, block: &LeaderBlock) -> bool {
        let (leader, members, victims) =
            (context.identity.replica, context.get_members(), context.draw_victims());
        let mut altered = block.clone();
        let mut body = block.encode_body(leader, members);
        match context.identity.rng.u8(..12) {
            0 => body = block.encode_non_codeword(leader, members),
            // The victims get another commitment to a body that has a surplus element, or lacks a batch.
            1 => altered.batches.push(vec![0; 64].into()),
            2 => _ = altered.batches.pop(),
            3 => {
                altered.batches.clear();
                body = altered.encode_body(leader, members);
            }
            // A digest does not cover the signature.
            4 | 5 => {
                for encoding in &mut altered.batches {
                    let mut bytes = encoding.to_vec();
                    bytes[BATCH_PREFIX_BYTES - 64] ^= 1;
                    *encoding = bytes.into();
                }
                body = altered.encode_body(leader, members);
            }
            6 => altered.signed.tip_signatures.response = [0; 32],
            _ => return false,
        }
        let others = (members - victims).without(leader);
        context.send_frames(altered.create_frames(leader, members, victims));
        context.send_frames(others.iter().map(|peer| block.create_proposal_frame(peer)));
        context.send_frames(create_slice_frames(&body, members, others));
        true
    }
}
