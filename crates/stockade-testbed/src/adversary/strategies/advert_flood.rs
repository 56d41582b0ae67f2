//! Floods the targets with duplicate, expired or invented adverts. Votes advertise blocks, statements advertise
//! batches, and slot adverts advertise service artifacts. No advert is evidence against its sender.

use std::{collections::VecDeque, time::Duration};

use rand::RngExt;
use serde::Deserialize;
use stockade_consensus::Vote;
use stockade_replica::{
    ArtifactContent, CatchUpFrame, SlotId,
    wire::{Control, Frame, MAX_STATUS_VOTES, Status},
};
use stockade_types::{BatchStatement, Digest, Instant, LaneId, ReplicaId, Signature};

use super::{Achievement, Strategy};
use crate::adversary::context::{Context, Outgoing, Pacer};

const MAX_ADVERTS_PER_FRAME: usize = 100;
/// The own votes that are kept for repetition. The older half has expired.
const KEPT_VOTE_COUNT: usize = 128;

#[derive(Clone, Copy, Default, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Kind {
    Duplicate,
    Expired,
    Invented,
    #[default]
    Mixed,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct AdvertFlood {
    kind: Kind,
    /// Over all targets. Defaults to 50,000.
    adverts_per_s: Option<u32>,
    /// Whether the rate applies to each colluder instead of to all together.
    per_member: bool,
    /// Defaults to 1, which costs the receiver the most packets. Above what a status holds, every second frame has
    /// slot adverts.
    adverts_per_frame: Option<usize>,
    /// Spends only the frame credit that the targets grant, so that no complaint is justified.
    within_quota: bool,
    #[serde(skip)]
    progress: Progress,
}

#[derive(Default)]
struct Progress {
    pacer: Pacer,
    frame_count: usize,
    /// Adverts that are due, or if negative were sent early.
    due_count: i64,
    /// The votes that the replica has cast in `view`, which is an epoch and a view, oldest first.
    votes: VecDeque<Vote>,
    view: (u64, u64),
    advert_count: u64,
    /// The time during which a target was linked, and the adverts that the rate asked for in it.
    duration: Duration,
    expected_count: f64,
    updated_at: Option<Instant>,
}

impl AdvertFlood {
    /// Returns a frame body and its number of adverts.
    fn create_adverts(&self, context: &mut Context, target: ReplicaId, has_slots: bool) -> (Control, usize) {
        let (count, rng) =
            (self.adverts_per_frame.unwrap_or(1).clamp(1, MAX_ADVERTS_PER_FRAME), &mut context.rng);
        let kind = match self.kind {
            Kind::Mixed => [Kind::Duplicate, Kind::Expired, Kind::Invented][rng.random_range(0..3)],
            kind => kind,
        };
        if has_slots && count > MAX_STATUS_VOTES {
            let create_advert = |slot| {
                let digest = if matches!(kind, Kind::Invented) { Digest(rng.random()) } else { Digest::ZERO };
                let content =
                    (!matches!(kind, Kind::Expired)).then_some(ArtifactContent { digest, size_bytes: 1_000 });
                (SlotId { kind: 1, origin: target, slot }, content)
            };
            return (
                Control::CatchUp(CatchUpFrame::Adverts((0..count as u16).map(create_advert).collect())),
                count,
            );
        }
        let (mut status, votes) = (context.links[&target].status.clone(), &self.progress.votes);
        let vote_count = count.min(MAX_STATUS_VOTES);
        if (status.position.epoch, status.position.view) == self.progress.view {
            // A duplicate trails by a few blocks, so that it does not complete a quorum that the member abstains from.
            match kind {
                Kind::Duplicate => {
                    status.votes.extend(votes.iter().rev().skip(KEPT_VOTE_COUNT / 4).take(vote_count))
                }
                Kind::Expired => status
                    .votes
                    .extend(votes.iter().take(vote_count).filter(|_| votes.len() == KEPT_VOTE_COUNT)),
                Kind::Invented | Kind::Mixed => {}
            }
        }
        if status.votes.is_empty() {
            // Receivers store a statement before they verify it, and a distinct sequence conflicts with nothing.
            let sequence = rng.random_range(1 << 40..1 << 62);
            let statement = BatchStatement {
                lane: LaneId::main_of(context.id),
                incarnation: 0,
                start_id: 0,
                sequence,
                digest: Digest::ZERO,
            };
            status.batch = Some((statement, Signature([0; 64])));
        }
        let count = status.votes.len().max(1);
        (Control::Status(status), count)
    }
}

impl Strategy for AdvertFlood {
    fn observe_outgoing(&mut self, outgoing: &Outgoing) {
        let Frame::Control { body: Control::Status(Status { position, votes, .. }), .. } = &outgoing.frame
        else {
            return;
        };
        let progress = &mut self.progress;
        if std::mem::replace(&mut progress.view, (position.epoch, position.view)) != progress.view {
            progress.votes.clear();
        }
        for vote in votes {
            if !progress.votes.iter().rev().any(|kept| kept == vote) {
                progress.votes.push_back(*vote);
            }
        }
        progress.votes.drain(..progress.votes.len().saturating_sub(KEPT_VOTE_COUNT));
    }

    fn make_progress(&mut self, context: &mut Context) {
        let (now, targets, progress) =
            (context.now.instant, context.get_linked_targets(), &mut self.progress);
        let elapsed = now - progress.updated_at.replace(now).unwrap_or(now);
        let share = if self.per_member { 1 } else { context.colluders.len() };
        let rate_per_s = f64::from(self.adverts_per_s.unwrap_or(50_000)) / share as f64;
        let due_count = progress.pacer.take_due_count(now, rate_per_s);
        if targets.is_empty() {
            return;
        }
        progress.duration += elapsed;
        progress.expected_count += elapsed.as_secs_f64() * rate_per_s;
        progress.due_count += due_count as i64;
        while self.progress.due_count > 0 {
            self.progress.frame_count += 1;
            let (round, index) =
                (self.progress.frame_count / targets.len(), self.progress.frame_count % targets.len());
            let (body, count) = self.create_adverts(context, targets[index], round % 2 == 1);
            let frame = Frame::Control { credit: Default::default(), body };
            self.progress.due_count -= count as i64;
            if context.inject_frame(targets[index], frame, self.within_quota) {
                self.progress.advert_count += count as u64;
            }
        }
    }

    /// A flood beyond the quota counts only if it reached four fifths of its rate.
    fn get_achievement(&self) -> Achievement {
        let Progress { advert_count, duration, expected_count, .. } = self.progress;
        let count = advert_count as f64;
        Achievement {
            execution_share: f64::from(
                advert_count > 0 && (self.within_quota || count >= 0.8 * expected_count),
            ),
            counters: vec![
                ("advert_count", count),
                ("adverts_per_s", count / duration.as_secs_f64().max(1e-3)),
            ],
        }
    }
}
