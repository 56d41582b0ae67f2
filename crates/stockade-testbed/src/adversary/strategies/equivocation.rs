//! Shows the targets a second version of its batches, proposals or votes. Each member sees only one version, so a
//! proof needs two honest members. The leader gets the original batches, and the targets a statement of others.

use std::collections::BTreeMap;

use serde::Deserialize;
use stockade_replica::wire::{Control, Frame, SignedProposal};
use stockade_simulator::adversaries::{sign_proposal, sign_vote};
use stockade_types::Digest;

use super::{Achievement, Strategy};
use crate::adversary::context::{Context, Outgoing};

/// Second versions are kept for this many heights.
const MAX_FORK_LENGTH: usize = 256;

#[derive(Clone, Copy, Default, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Kind {
    #[default]
    Batches,
    Proposals,
    Votes,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct Equivocation {
    kind: Kind,
    /// By view and height.
    #[serde(skip)]
    forked_digests: BTreeMap<(u64, u64), Digest>,
    #[serde(skip)]
    statement_count: u64,
}

impl Strategy for Equivocation {
    fn edit_outgoing(&mut self, context: &mut Context, outgoing: &mut Outgoing) -> bool {
        let signing_id = context.membership.signing_id;
        match (&mut outgoing.frame, self.kind) {
            _ if !context.targets.contains(outgoing.peer) => {}
            (Frame::Control { body: Control::Status(status), .. }, Kind::Batches)
                if outgoing.peer != context.get_leader() =>
            {
                if let Some((statement, signature)) = &mut status.batch {
                    statement.digest.0[0] ^= 1;
                    *signature = context.key.sign_statement(signing_id, statement);
                    self.statement_count += 1;
                }
            }
            (
                Frame::Control { body: Control::Proposal(SignedProposal { proposal, .. }), .. },
                Kind::Proposals,
            ) => {
                let (view, mut header) = (proposal.view, proposal.header.clone());
                header.parent =
                    self.forked_digests.get(&(view, header.height - 1)).copied().unwrap_or(header.parent);
                header.timestamp_ms += 1;
                *proposal = sign_proposal(&context.key, view, header);
                self.forked_digests.insert((view, proposal.header.height), proposal.digest);
                if self.forked_digests.len() > MAX_FORK_LENGTH {
                    self.forked_digests.pop_first();
                }
                self.statement_count += 1;
            }
            // The leader's own votes for the original chain would prove it faulty at once.
            (Frame::Control { body: Control::Status(status), .. }, Kind::Proposals)
                if context.is_leader_hostile() =>
            {
                status.votes.clear()
            }
            (Frame::Control { body: Control::Status(status), .. }, Kind::Votes) => {
                for vote in &mut status.votes {
                    let mut block = vote.to_block_ref(status.position.epoch, status.position.view);
                    block.digest.0[0] ^= 1;
                    *vote = sign_vote(&context.key, signing_id, vote.phase, block, vote.summary);
                    self.statement_count += 1;
                }
            }
            _ => {}
        }
        true
    }

    fn get_achievement(&self) -> Achievement {
        Achievement::from_counts(&[("conflicting_statement_count", self.statement_count)])
    }
}
