//! Sends the targets its votes late, or not at all. The member stays responsive and is in no quorum that can do without it.

use std::{collections::VecDeque, time::Duration};

use serde::Deserialize;
use stockade_consensus::{Phase, Vote};
use stockade_replica::wire::{Control, Status};
use stockade_types::{Instant, ReplicaId};

use super::{Achievement, Strategy};
use crate::adversary::context::{Context, Outgoing};

struct DelayedVotes {
    release_at: Instant,
    peer: ReplicaId,
    epoch: u64,
    view: u64,
    votes: Vec<Vote>,
}

#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
enum AffectedPhase {
    Prepare,
    Commit,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct LateVotes {
    /// Defaults to 150.
    delay_ms: Option<u32>,
    /// Defaults to both.
    phase: Option<AffectedPhase>,
    withholds: bool,
    #[serde(skip)]
    queue: VecDeque<DelayedVotes>,
    #[serde(skip)]
    vote_count: u64,
}

impl Strategy for LateVotes {
    fn make_progress(&mut self, context: &mut Context) {
        while let Some(delayed) = self.queue.pop_front_if(|delayed| delayed.release_at <= context.now.instant)
        {
            let Some(status) = context.links.get(&delayed.peer).map(|link| &link.status) else { continue };
            if (status.position.epoch, status.position.view) == (delayed.epoch, delayed.view) {
                let (vote_count, status) =
                    (delayed.votes.len() as u64, Status { votes: delayed.votes, ..status.clone() });
                self.vote_count +=
                    vote_count * u64::from(context.send_control(delayed.peer, Control::Status(status)));
            }
        }
    }

    fn edit_outgoing(&mut self, context: &mut Context, outgoing: &mut Outgoing) -> bool {
        let peer = outgoing.peer;
        let Some(status) = outgoing.get_status_mut().filter(|_| context.targets.contains(peer)) else {
            return true;
        };
        let is_affected = |vote: &mut Vote| {
            self.phase.is_none_or(|phase| (phase == AffectedPhase::Commit) == (vote.phase == Phase::Commit))
        };
        let votes: Vec<_> = status.votes.extract_if(.., is_affected).collect();
        if self.withholds {
            self.vote_count += votes.len() as u64;
        } else if !votes.is_empty() {
            self.queue.push_back(DelayedVotes {
                release_at: context.now.instant + Duration::from_millis(self.delay_ms.unwrap_or(150).into()),
                peer,
                epoch: status.position.epoch,
                view: status.position.view,
                votes,
            });
        }
        true
    }

    fn get_achievement(&self) -> Achievement {
        Achievement::from_counts(&[("late_vote_count", self.vote_count)])
    }
}
