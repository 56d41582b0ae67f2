//! Keeps the own lanes busy, and sends the targets its slices, batch statements and batches late or never.
//!
//! Only the leader gets batches. If it is a victim, the replica shows each batch to all members as overdue, and those
//! that are not victims hand it to the leader and watch whether it is proposed.

use std::time::Duration;

use serde::Deserialize;
use stockade_replica::wire::Frame;
use stockade_types::{MemberSet, ReplicaId};

use super::{Achievement, Strategy, is_repair_request};
use crate::adversary::context::{Context, Outgoing, Pacer};

const BURST_PAYLOAD_BYTES: usize = 15_000;

#[derive(Clone, Copy, Default, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Exception {
    /// The current leader is served, so that it proposes tips that the targets have not been told of.
    #[default]
    Leader,
    /// The last honest member is served, so that it alone hands overdue batches to the leader.
    OneFollower,
    None,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct PartialAdverts {
    except: Exception,
    /// Sends slices and batches after this delay instead of never.
    delay_ms: Option<u32>,
    /// Also omits the votes, which advertise the blocks that the member holds.
    hides_adverts: bool,
    /// Leaves the victims' repair requests to the replica, or to the `withholding` strategy.
    answers_requests: bool,
    /// Defaults to 40.
    messages_per_s: Option<u32>,
    /// Defaults to 512.
    payload_bytes: Option<u32>,
    /// Submitted at once whenever the member's turn or burst begins.
    burst_bytes: u32,
    #[serde(skip)]
    had_targets: bool,
    #[serde(skip)]
    pacer: Pacer,
    #[serde(skip)]
    frame_count: u64,
    #[serde(skip)]
    ignored_request_count: u64,
}

impl PartialAdverts {
    fn get_victims(&self, context: &Context) -> MemberSet {
        let served = match self.except {
            Exception::Leader => Some(context.get_leader()),
            Exception::OneFollower => {
                context.get_honest_members().without(context.get_leader()).iter().last()
            }
            Exception::None => None,
        };
        served.into_iter().fold(context.targets, MemberSet::without)
    }
}

impl Strategy for PartialAdverts {
    fn make_progress(&mut self, context: &mut Context) {
        let has_targets = !context.targets.is_empty();
        if !std::mem::replace(&mut self.had_targets, has_targets) && has_targets {
            for _ in 0..self.burst_bytes as usize / BURST_PAYLOAD_BYTES {
                context.submit_filler(&[0; BURST_PAYLOAD_BYTES]);
            }
        }
        let due_count =
            self.pacer.take_due_count(context.now.instant, self.messages_per_s.unwrap_or(40).into());
        for _ in 0..due_count {
            context.submit_filler(&vec![0; self.payload_bytes.unwrap_or(512) as usize]);
        }
    }

    fn filter_incoming(&mut self, context: &mut Context, peer: ReplicaId, frame: &Frame) -> bool {
        let is_ignored =
            !self.answers_requests && is_repair_request(frame) && self.get_victims(context).contains(peer);
        self.ignored_request_count += u64::from(is_ignored);
        !is_ignored
    }

    fn edit_outgoing(&mut self, context: &mut Context, outgoing: &mut Outgoing) -> bool {
        if !self.get_victims(context).contains(outgoing.peer) {
            return true;
        }
        if let Some(status) = outgoing.get_status_mut() {
            self.frame_count += u64::from(status.batch.take().is_some());
            status.votes.retain(|_| !self.hides_adverts);
        }
        let is_affected = match &outgoing.frame {
            Frame::Symbol(symbol) => symbol.body.source != context.id,
            frame => matches!(frame, Frame::Batch(_) | Frame::OverdueBatch(_)),
        };
        if is_affected {
            self.frame_count += 1;
            outgoing.delay = Duration::from_millis(self.delay_ms.unwrap_or(0).into());
        }
        !is_affected || self.delay_ms.is_some()
    }

    fn get_achievement(&self) -> Achievement {
        Achievement::from_counts(&[
            ("withheld_frame_count", self.frame_count),
            ("ignored_request_count", self.ignored_request_count),
        ])
    }
}
