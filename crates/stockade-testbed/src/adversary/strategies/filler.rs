//! Fills the own lanes with valid messages of the longest lifetime until the lane's window or rate refuses them.
//! With `messages_per_s` it offers only that rate, which may grow so slowly that it resembles honest load.

use std::num::NonZeroU32;

use serde::Deserialize;
use stockade_types::Instant;

use super::{Achievement, Strategy};
use crate::adversary::context::{Context, Pacer};

/// Bounds the work of one wake-up. It exceeds what a lane's window can take in that time.
const MAX_MESSAGES_PER_CALL: usize = 1_000;
/// Keeps a growing rate finite. It exceeds what any lane admits.
const MAX_MESSAGES_PER_S: f64 = 1e6;

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct Filler {
    payload_bytes: u32,
    /// Per colluder. Defaults to all that the lane admits.
    messages_per_s: Option<f64>,
    /// `messages_per_s` grows continuously, and doubles in this time.
    doubling_s: Option<NonZeroU32>,
    #[serde(skip)]
    started_at: Option<Instant>,
    /// The factor by which `messages_per_s` had grown when the lane last admitted a message.
    #[serde(skip)]
    growth_factor: f64,
    #[serde(skip)]
    pacer: Pacer,
    #[serde(skip)]
    next_attempt_at: Instant,
    #[serde(skip)]
    message_count: u64,
    #[serde(skip)]
    refusal_count: u64,
}

impl Strategy for Filler {
    fn make_progress(&mut self, context: &mut Context) {
        if context.now.instant < self.next_attempt_at || context.targets.is_empty() {
            return;
        }
        let now = context.now.instant;
        let elapsed_s = (now - *self.started_at.get_or_insert(now)).as_secs_f64();
        let growth_factor =
            self.doubling_s.map_or(1.0, |doubling_s| (elapsed_s / f64::from(doubling_s.get())).exp2());
        let due_count = self.messages_per_s.map_or(MAX_MESSAGES_PER_CALL, |rate_per_s| {
            let rate_per_s = (rate_per_s * growth_factor).min(MAX_MESSAGES_PER_S);
            self.pacer.take_due_count(now, rate_per_s).min(MAX_MESSAGES_PER_CALL)
        });
        if due_count == 0 {
            return;
        }
        let payload = vec![0; self.payload_bytes as usize];
        let admitted_count = (0..due_count).take_while(|_| context.submit_filler(&payload)).count();
        self.message_count += admitted_count as u64;
        if admitted_count > 0 {
            self.growth_factor = growth_factor;
        }
        if admitted_count < due_count {
            self.refusal_count += 1;
            // A refused message was hashed for nothing, so a large one is not retried at every wake-up.
            self.next_attempt_at = context.now.instant
                + std::time::Duration::from_micros(10_000 + u64::from(self.payload_bytes) / 20);
        }
    }

    /// The lane was at its cap only if it refused a message. A growing rate must reach that cap, or double.
    fn get_achievement(&self) -> Achievement {
        let achievement = Achievement::from_counts(&[
            ("message_count", self.message_count),
            ("payload_bytes", self.message_count * u64::from(self.payload_bytes)),
        ]);
        let has_reached_rate = self.refusal_count > 0
            || self.messages_per_s.is_some() && (self.doubling_s.is_none() || self.growth_factor >= 2.0);
        Achievement { execution_share: f64::from(self.message_count > 0 && has_reached_rate), ..achievement }
    }
}
