//! Keeps the own lanes busy, but sends their batches to the targets late or never. Colluders do not supply each
//! other's batches to the targets either.

use std::time::Duration;

use serde::Deserialize;
use stockade_replica::wire::{Artifact, Control, Frame};
use stockade_types::{LaneId, MemberSet, ReplicaId};

use super::{Achievement, Strategy, get_batch_owner};
use crate::adversary::context::{Context, Outgoing, Pacer};

const BURST_PAYLOAD_BYTES: usize = 15_000;

#[derive(Clone, Copy, Default, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Exception {
    /// The current leader is served, so that it proposes batches that the targets lack.
    #[default]
    Leader,
    /// The last honest member is served, so that all targets must repair from it.
    OneFollower,
    None,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct PartialAdverts {
    except: Exception,
    /// Sends the batches after this delay instead of never.
    delay_ms: Option<u32>,
    /// Colluders do not advertise each other's lanes to the targets, so that no vote can rest on their adverts.
    hides_adverts: bool,
    /// Leaves requests for the colluders' batches to the replica, or to the `withholding` strategy.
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
    batch_count: u64,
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

    fn edit_incoming(&mut self, context: &mut Context, peer: ReplicaId, frame: &mut Frame) -> bool {
        let Frame::Control {
            body: Control::Request { artifact: Artifact::Batches { lane, .. }, .. }, ..
        } = frame
        else {
            return true;
        };
        let is_ignored = !self.answers_requests
            && context.colluders.contains(lane.get_owner())
            && !context.colluders.contains(peer);
        self.ignored_request_count += u64::from(is_ignored);
        !is_ignored
    }

    fn edit_outgoing(&mut self, context: &mut Context, outgoing: &mut Outgoing) -> bool {
        let is_victim = self.get_victims(context).contains(outgoing.peer);
        if let Some(status) = outgoing.get_status_mut().filter(|_| self.hides_adverts) {
            status.adverts.retain(|advert| !context.colluders.contains(LaneId(advert.slot).get_owner()));
        }
        match get_batch_owner(&outgoing.frame) {
            Some(owner) if owner != context.id => !context.colluders.contains(owner),
            Some(_) if is_victim => {
                self.batch_count += 1;
                outgoing.delay = Duration::from_millis(self.delay_ms.unwrap_or(0).into());
                self.delay_ms.is_some()
            }
            _ => true,
        }
    }

    fn get_achievement(&self) -> Achievement {
        Achievement::from_counts(&[
            ("withheld_batch_count", self.batch_count),
            ("ignored_request_count", self.ignored_request_count),
        ])
    }
}
