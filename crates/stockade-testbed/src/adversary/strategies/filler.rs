//! Fills the own lanes with valid messages of the longest lifetime until the lane's window or rate refuses them.

use serde::Deserialize;

use super::{Achievement, Strategy};
use crate::adversary::context::Context;

/// Bounds the work of one wake-up. It exceeds what a lane's window can take in that time.
const MAX_MESSAGES_PER_CALL: usize = 1_000;

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct Filler {
    payload_bytes: u32,
    #[serde(skip)]
    next_attempt_at: stockade_types::Instant,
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
        let payload = vec![0; self.payload_bytes as usize];
        let admitted_count =
            (0..MAX_MESSAGES_PER_CALL).take_while(|_| context.submit_filler(&payload)).count();
        self.message_count += admitted_count as u64;
        if admitted_count < MAX_MESSAGES_PER_CALL {
            self.refusal_count += 1;
            // A refused message was hashed for nothing, so a large one is not retried at every wake-up.
            self.next_attempt_at = context.now.instant
                + std::time::Duration::from_micros(10_000 + u64::from(self.payload_bytes) / 20);
        }
    }

    /// The lane was at its cap only if it refused a message.
    fn get_achievement(&self) -> Achievement {
        let achievement = Achievement::from_counts(&[
            ("message_count", self.message_count),
            ("payload_bytes", self.message_count * u64::from(self.payload_bytes)),
        ]);
        Achievement {
            execution_share: f64::from(self.message_count > 0 && self.refusal_count > 0),
            ..achievement
        }
    }
}
