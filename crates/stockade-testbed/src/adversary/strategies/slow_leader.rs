//! Harms the targets while a colluder leads. Colluders help by not supplying its slices and proposals. While
//! an honest member leads, they accuse it, so that they regain the leadership at the first opportunity.

use std::{collections::BTreeSet, time::Duration};

use serde::Deserialize;
use stockade_consensus::Phase;
use stockade_replica::wire::{Control, Frame};
use stockade_types::{Instant, ReplicaId};

use super::{Achievement, Strategy, false_reports::accuse_leader, get_batch_owner, is_repair_request};
use crate::adversary::{
    collusion::is_certificate,
    context::{Context, Outgoing},
};

#[derive(Clone, Copy, Default, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Mode {
    /// Sends the targets nothing at all while it leads, and looks healthy otherwise.
    Silent,
    /// Sends the targets its proposals and slices after `delay_ms`.
    #[default]
    Delay,
    /// Sends the targets heartbeats, but no proposals or slices.
    Starve,
    /// Omits the targets' lanes, also if other members hand it their batches.
    Censor,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct SlowLeader {
    mode: Mode,
    /// Defaults to 150.
    delay_ms: Option<u32>,
    /// The colluders behave correctly for this long in each view, and in the first one from the strategy's start.
    onset_s: u32,
    /// While a colluder leads, no honest member gets their commit votes, so each certificate waits for the targets.
    withholds_commit_votes: bool,
    /// The current view, and when the strategy first saw it.
    #[serde(skip)]
    view_start: Option<(u64, Instant)>,
    /// The views in which this member harmed a target as their leader.
    #[serde(skip)]
    attacked_views: BTreeSet<u64>,
    #[serde(skip)]
    frame_count: u64,
    #[serde(skip)]
    commit_vote_count: u64,
    #[serde(skip)]
    accusation_count: u64,
}

impl SlowLeader {
    fn is_before_onset(&mut self, context: &Context) -> bool {
        let (view, now) = (context.position.view, context.now.instant);
        self.view_start.take_if(|start| start.0 != view);
        let started_at = self.view_start.get_or_insert((view, now)).1;
        context.is_leader_hostile() && (now - started_at).as_secs() < self.onset_s.into()
    }

    fn record_affected_frame(&mut self, context: &Context) {
        self.frame_count += 1;
        self.attacked_views.insert(context.position.view);
    }
}

impl Strategy for SlowLeader {
    fn filter_incoming(&mut self, context: &mut Context, peer: ReplicaId, frame: &Frame) -> bool {
        if self.is_before_onset(context) {
            return true;
        }
        if is_repair_request(frame) {
            return !(context.is_leader_hostile() && context.targets.contains(peer));
        }
        if self.mode != Mode::Censor || context.get_leader() != context.id {
            return true;
        }
        let is_censored = get_batch_owner(frame).is_some_and(|owner| context.targets.contains(owner));
        if is_censored {
            self.record_affected_frame(context);
        }
        !is_censored
    }

    fn edit_outgoing(&mut self, context: &mut Context, outgoing: &mut Outgoing) -> bool {
        if self.is_before_onset(context) {
            return true;
        }
        let is_target = self.mode != Mode::Censor && context.targets.contains(outgoing.peer);
        if is_certificate(&outgoing.frame) && (is_target || self.withholds_commit_votes) {
            return false;
        }
        if let Some(status) = outgoing.get_status_mut() {
            if !context.is_leader_hostile() {
                accuse_leader(context, &mut status.position);
                self.accusation_count += 1;
            } else if self.withholds_commit_votes {
                let withheld = status.votes.extract_if(.., |vote| vote.phase == Phase::Commit);
                self.commit_vote_count += withheld.count() as u64;
            }
        }
        if self.mode == Mode::Censor
            || !context.is_leader_hostile()
            || !context.targets.contains(outgoing.peer)
        {
            return true;
        }
        if let Some(status) = outgoing.get_status_mut() {
            // Prepare votes would tell the target early that it lacks a proposal.
            status.votes.retain(|vote| vote.phase == Phase::Commit);
        }
        let is_block =
            matches!(outgoing.frame, Frame::Symbol(_) | Frame::Control { body: Control::Proposal(_), .. });
        if context.get_leader() != context.id {
            return !is_block;
        }
        let is_affected = is_block || self.mode == Mode::Silent;
        if is_affected {
            self.record_affected_frame(context);
            outgoing.delay = Duration::from_millis(self.delay_ms.unwrap_or(150).into());
        }
        !is_affected || self.mode == Mode::Delay
    }

    fn get_achievement(&self) -> Achievement {
        Achievement::from_counts(&[
            ("affected_frame_count", self.frame_count),
            ("attacked_view_count", self.attacked_views.len() as u64),
            ("withheld_commit_vote_count", self.commit_vote_count),
            ("accusation_count", self.accusation_count),
        ])
    }
}
