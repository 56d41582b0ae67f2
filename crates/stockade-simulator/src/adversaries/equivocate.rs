//! As the leader, shows a second chain to some members. In every role, confirms each peer's own votes to that peer.

use std::collections::BTreeMap;

use bytes::Bytes;
use stockade_consensus::Vote;
use stockade_replica::wire::{Control, Frame, MAX_STATUS_VOTES, PeerState};
use stockade_types::{Digest, MemberSet, ReplicaId};

use super::{Context, LeaderBlock, Outgoing, Strategy, edit_frame, sign_vote};

#[derive(Default)]
pub(super) struct Equivocate {
    /// The view for which the victims were drawn.
    victims: Option<(u64, MemberSet)>,
    /// The digest of each proposed block's counterpart on the second chain.
    counterparts: BTreeMap<Digest, Digest>,
    /// Each peer's newest position, and its votes that were not confirmed yet.
    unconfirmed_votes: BTreeMap<ReplicaId, (PeerState, Vec<Vote>)>,
}

impl Strategy for Equivocate {
    fn filter_input(&mut self, _context: &mut Context, peer: ReplicaId, frame: Bytes) -> Option<Bytes> {
        if let Ok(Frame::Control { body: Control::Status(status), .. }) = Frame::decode(frame.clone()) {
            let (position, votes) = self.unconfirmed_votes.entry(peer).or_default();
            if (position.epoch, position.view) != (status.position.epoch, status.position.view) {
                votes.clear();
            }
            *position = status.position;
            votes.extend(status.votes);
            votes.drain(..votes.len().saturating_sub(MAX_STATUS_VOTES));
        }
        Some(frame)
    }

    fn rewrite_block(&mut self, context: &mut Context, block: &LeaderBlock) -> bool {
        let (proposal, leader, members) =
            (&block.signed.proposal, context.identity.replica, context.get_members());
        self.victims.take_if(|(view, _)| *view != proposal.view);
        let (_, victims) = *self.victims.get_or_insert_with(|| (proposal.view, context.draw_victims()));
        let mut header = proposal.header.clone();
        header.parent = self.counterparts.get(&header.parent).copied().unwrap_or(header.parent);
        header.timestamp_ms += 1;
        self.counterparts.insert(proposal.digest, header.compute_digest());
        let counterpart = block.with_header(&context.identity.key, header);
        context.send_frames(counterpart.create_frames(leader, members, victims));
        context.send_frames(block.create_frames(leader, members, members - victims));
        true
    }

    fn rewrite_frame(&mut self, context: &mut Context, outgoing: Outgoing) {
        let frame = edit_frame(outgoing.frame, |frame| {
            if let Frame::Control { body: Control::Status(status), .. } = frame {
                let (position, votes) = self.unconfirmed_votes.entry(outgoing.peer).or_default();
                let (identity, epoch, view) = (&context.identity, position.epoch, position.view);
                (status.position.epoch, status.position.view) = (epoch, view);
                let confirm_vote = |vote: Vote| {
                    sign_vote(
                        &identity.key,
                        identity.epochs.get_group_id(),
                        vote.phase,
                        vote.to_block_ref(epoch, view),
                        vote.summary,
                    )
                };
                status.votes = votes.drain(..).map(confirm_vote).collect();
            }
        });
        context.send_frame(Outgoing { frame, ..outgoing });
    }
}
