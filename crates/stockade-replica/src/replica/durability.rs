//! Holds back every signed statement and every advert until the state that covers it is synced.
//!
//! Invariant: [`Effect`]s are the only way in which a signature of this replica reaches the network.
//! Memory: one sync is outstanding; the waiting effects are bounded by the pipeline and the lane windows.

use std::{collections::BTreeSet, sync::Arc};

use stockade_consensus::{Report, Vote};
use stockade_types::{Instant, LaneId, LaneTip, Proposal};

use super::Replica;
use crate::Output;

#[derive(Debug)]
pub(super) enum Effect {
    Vote(Vote),
    Proposal(Arc<Proposal>),
    Report(Report),
    /// The replica has voted to leave every view below this one.
    Leave(u64),
    OwnBatch(LaneTip),
    Advert(LaneTip),
    /// Requests a sync of the signing state alone.
    SigningState,
}

/// An effect with the epoch and view in which it was created.
type Pending = (u64, u64, Effect);

#[derive(Debug, Default)]
pub(super) struct Durability {
    waiting: Vec<Pending>,
    in_flight: Option<Vec<Pending>>,
    token: u64,
    requested_at: Instant,
    /// Lanes with batches that no sync has been requested for.
    pub unsynced_lanes: BTreeSet<LaneId>,
}

impl Durability {
    pub fn is_unsynced_proposal(&self, proposal: &Proposal) -> bool {
        let mut effects = self.waiting.iter().chain(self.in_flight.iter().flatten());
        effects.any(|(_, _, effect)| matches!(effect, Effect::Proposal(unsynced) if unsynced.digest == proposal.digest))
    }
}

impl Replica {
    pub(super) fn run_after_sync(&mut self, effect: Effect) {
        self.durability.waiting.push((self.voter.get_state().epoch, self.voter.get_view(), effect));
    }

    pub(super) fn request_sync(&mut self) {
        let Durability { waiting, in_flight, requested_at, unsynced_lanes, .. } = &self.durability;
        // No vote waits for the advert of a lane on the certified path.
        let is_awaited = |lane: &LaneId| !self.lane_watch.is_certified_lane(self.now.instant, *lane);
        let advert_delay = if unsynced_lanes.iter().any(is_awaited) {
            self.get_advert_delay()
        } else {
            self.get_paced_interval()
        };
        if in_flight.is_some()
            || (waiting.is_empty()
                && (unsynced_lanes.is_empty() || !self.is_due(*requested_at + advert_delay)))
        {
            return;
        }
        for lane in std::mem::take(&mut self.durability.unsynced_lanes) {
            // Members vote on adverts, so a block that names an advertised tip must be executable on top of any fork.
            // That holds within one window; batches that were fetched for a block can extend the chain further.
            let window_end = self.get_window_end(lane);
            let boundaries = (self.get_lane(lane).get_chain_after(0).rev())
                .filter(|batch| batch.is_message_boundary() && batch.header.offset <= window_end);
            let newest_tips: Vec<_> = boundaries.take(2).map(|batch| batch.to_tip()).collect();
            newest_tips.into_iter().rev().for_each(|tip| self.run_after_sync(Effect::Advert(tip)));
        }
        let durability = &mut self.durability;
        durability.in_flight = Some(std::mem::take(&mut durability.waiting));
        durability.token += 1;
        durability.requested_at = self.now.instant;
        self.outputs.push_back(Output::Sync {
            token: durability.token,
            signing_state: self.voter.take_changed_state(),
        });
    }

    pub(super) fn handle_synced(&mut self, token: u64) {
        let Some(effects) = self.durability.in_flight.take_if(|_| token == self.durability.token) else {
            return;
        };
        self.timing.record_delay(self.now.instant, self.now.instant - self.durability.requested_at);
        for (epoch, view, effect) in effects {
            let is_same_epoch = epoch == self.voter.get_state().epoch;
            let is_same_view = is_same_epoch && view == self.voter.get_view();
            match effect {
                Effect::Vote(vote) if is_same_view => self.publish_vote(vote),
                Effect::Proposal(proposal) if is_same_view => self.publish_proposal(proposal),
                Effect::Report(report) if is_same_view => self.publish_report(report),
                Effect::Leave(next_view) if is_same_epoch => self.publish_leave(next_view),
                Effect::OwnBatch(tip) => self.publish_own_batch(tip),
                Effect::Advert(tip)
                    if self.get_lane(tip.lane).get_batch(tip.sequence, tip.digest).is_some()
                        && tip.offset <= self.get_window_end(tip.lane) =>
                {
                    self.outbox.push_advert(tip);
                }
                _ => {}
            }
        }
    }
}
