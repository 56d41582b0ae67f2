//! Shows the targets a second version of its batches, proposals or votes. Each member sees only one version, so a
//! proof needs two honest members. The leader gets the original batches, so that the targets must fetch them.

use std::collections::BTreeMap;

use serde::Deserialize;
use stockade_replica::wire::{Control, Frame};
use stockade_simulator::adversaries::{sign_proposal, sign_vote};
use stockade_types::{Batch, BatchContent, Digest, LaneId, Message};

use super::{Achievement, Strategy};
use crate::adversary::context::{Context, Outgoing};

/// Second versions are kept for this many sequence numbers or heights.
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
    /// By sequence.
    #[serde(skip)]
    forked_batches: BTreeMap<u64, Batch>,
    /// By view and height.
    #[serde(skip)]
    forked_digests: BTreeMap<(u64, u64), Digest>,
    #[serde(skip)]
    statement_count: u64,
}

fn truncate_fork<K: Ord, V>(fork: &mut BTreeMap<K, V>) {
    if fork.len() > MAX_FORK_LENGTH {
        fork.pop_first();
    }
}

impl Equivocation {
    fn fork_batch(&mut self, context: &Context, batch: &Batch) -> &Batch {
        truncate_fork(&mut self.forked_batches);
        let (group_id, header) = (context.membership.group_id, batch.header);
        let parent =
            self.forked_batches.get(&(header.sequence - 1)).map_or(batch.to_parent_tip(), Batch::to_tip);
        self.forked_batches.entry(header.sequence).or_insert_with(|| {
            let message = Message::new(group_id, &batch.digest.0, context.now.unix_ms + 10_000, b"fork");
            let content = BatchContent::Messages(message.into_iter().collect());
            Batch::seal(group_id, &context.key, header.incarnation, parent, content)
        })
    }
}

impl Strategy for Equivocation {
    fn edit_outgoing(&mut self, context: &mut Context, outgoing: &mut Outgoing) -> bool {
        let group_id = context.membership.group_id;
        match (&mut outgoing.frame, self.kind) {
            _ if !context.targets.contains(outgoing.peer) => {}
            (Frame::Batch(encoding), Kind::Batches) if outgoing.peer != context.get_leader() => {
                if let Ok(batch) = Batch::decode(group_id, encoding.clone())
                    && batch.header.lane == LaneId::main_of(context.id)
                {
                    *encoding = self.fork_batch(context, &batch).encoding.clone();
                    self.statement_count += 1;
                }
            }
            (Frame::Proposal(proposal), Kind::Proposals) => {
                let (view, mut header) = (proposal.view, proposal.header.clone());
                header.parent =
                    self.forked_digests.get(&(view, header.height - 1)).copied().unwrap_or(header.parent);
                header.timestamp_ms += 1;
                *proposal = sign_proposal(&context.key, view, header);
                self.forked_digests.insert((view, proposal.header.height), proposal.digest);
                truncate_fork(&mut self.forked_digests);
                self.statement_count += 1;
            }
            // The leader's own votes for the original chain would convict it at once.
            (Frame::Control { body: Control::Status(status), .. }, Kind::Proposals)
                if context.is_leader_hostile() =>
            {
                status.votes.clear()
            }
            (Frame::Control { body: Control::Status(status), .. }, Kind::Votes) => {
                for vote in &mut status.votes {
                    let mut block = vote.to_block_ref(status.position.epoch, status.position.view);
                    block.digest.0[0] ^= 1;
                    *vote = sign_vote(&context.key, group_id, vote.phase, block, vote.summary);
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
