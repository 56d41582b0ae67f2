//! Colluders choose the same `f` victims in each view. They give them no slice and no complete response, also as the leader, so
//! that only the other members can decode. In some views they also withhold proposals or votes, or fall silent.

use stockade_replica::wire::{BlockBody, Control, Frame};

use super::{Context, Outgoing, Strategy};

#[derive(Default)]
pub(super) struct StarveMembers;

impl Strategy for StarveMembers {
    fn rewrite_frame(&mut self, context: &mut Context, outgoing: Outgoing) {
        let Ok(mut frame) = Frame::decode(outgoing.frame.clone()) else { return };
        let mut rng = context.create_coalition_rng();
        let mut honest_members: Vec<_> = context.get_honest_members().iter().collect();
        rng.shuffle(&mut honest_members);
        honest_members.truncate(context.identity.epochs.get_newest().thresholds.max_faulty);
        let is_victim = honest_members.contains(&outgoing.peer);
        let [withholds_proposals, withholds_votes, is_silent] = [2, 2, 4].map(|odds| rng.u8(..odds) == 0);
        match &mut frame {
            Frame::Response { body: Some(encoding), .. }
                if is_victim && let Some(mut body) = BlockBody::decode(encoding.clone()) =>
            {
                body.batches.drain(..body.batches.len() / 2);
                *encoding = body.encode().into();
            }
            Frame::Symbol(_) | Frame::Response { .. } if is_victim || is_silent => return,
            Frame::Control { body: Control::Proposal(_), .. } if is_victim && withholds_proposals => return,
            Frame::Control { body: Control::Status(status), .. }
                if is_silent || (is_victim && withholds_votes) =>
            {
                status.votes.clear()
            }
            _ => {}
        }
        context.send_frame(Outgoing { frame: frame.encode(), ..outgoing });
    }

    fn serves_history(&self) -> bool {
        false
    }
}
