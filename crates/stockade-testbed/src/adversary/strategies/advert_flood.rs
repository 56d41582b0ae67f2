//! Floods the targets with duplicate, expired or invented adverts.

use std::time::Duration;

use rand::RngExt;
use serde::Deserialize;
use stockade_gossip::Advert;
use stockade_replica::wire::{Control, Status, get_advert_identity};
use stockade_types::{Instant, LaneTip};

use super::{Achievement, Strategy};
use crate::adversary::context::{Context, Pacer};

/// As many as fit a status datagram.
const MAX_ADVERTS_PER_FRAME: usize = 100;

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
    /// Defaults to 1, which costs the receiver the most packets.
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
    advert_count: u64,
    /// The time during which a target was linked, and the adverts that the rate asked for in it.
    duration: Duration,
    expected_count: f64,
    updated_at: Option<Instant>,
}

impl Strategy for AdvertFlood {
    fn make_progress(&mut self, context: &mut Context) {
        let (now, targets, progress) =
            (context.now.instant, context.get_linked_targets(), &mut self.progress);
        let tips: Vec<LaneTip> = context.final_tips.values().copied().collect();
        let elapsed = now - progress.updated_at.replace(now).unwrap_or(now);
        let share = if self.per_member { 1 } else { context.colluders.len() };
        let rate_per_s = f64::from(self.adverts_per_s.unwrap_or(50_000)) / share as f64;
        let adverts_per_frame = self.adverts_per_frame.unwrap_or(1).clamp(1, MAX_ADVERTS_PER_FRAME);
        let due_count = progress.pacer.take_due_count(now, rate_per_s / adverts_per_frame as f64);
        if targets.is_empty() || tips.is_empty() {
            return;
        }
        progress.duration += elapsed;
        progress.expected_count += elapsed.as_secs_f64() * rate_per_s;
        for _ in 0..due_count {
            progress.frame_count += 1;
            let target = targets[progress.frame_count % targets.len()];
            if self.within_quota && !context.has_spare_credit(target) {
                continue;
            }
            let (link, rng) = (&context.links[&target], &mut context.rng);
            let create_advert = |_| {
                let tip = tips[rng.random_range(0..tips.len())];
                let advert = link.adverts.create_advert(tip.lane.0, tip.sequence, &get_advert_identity(&tip));
                let kind = match self.kind {
                    Kind::Mixed => [Kind::Duplicate, Kind::Expired, Kind::Invented][rng.random_range(0..3)],
                    kind => kind,
                };
                match kind {
                    Kind::Expired => Advert { sequence: rng.random_range(0..=advert.sequence), ..advert },
                    Kind::Invented => {
                        let sequence = advert.sequence.wrapping_add(rng.random_range(1..1_000));
                        Advert { sequence, tag: rng.random(), ..advert }
                    }
                    Kind::Duplicate | Kind::Mixed => advert,
                }
            };
            let status = Status {
                adverts: (0..adverts_per_frame).map(create_advert).collect(),
                ..link.status.clone()
            };
            context.send_control(target, Control::Status(status));
            progress.advert_count += adverts_per_frame as u64;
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
