//! Serves clients well until the strategy starts, and then stalls or lies to them.

use rand::RngExt;
use serde::Deserialize;
use stockade_replica::Admission;

use super::{Achievement, Strategy};
use crate::adversary::context::Context;

#[derive(Clone, Copy, Default, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Mode {
    /// Accepts each message and discards it.
    #[default]
    Stall,
    /// Claims that each message is already saved or has expired.
    Lie,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct HostileEntry {
    mode: Mode,
    #[serde(skip)]
    submission_count: u64,
}

impl Strategy for HostileEntry {
    fn answer_submission(&mut self, context: &mut Context) -> Option<Admission> {
        if context.targets.is_empty() {
            return None;
        }
        self.submission_count += 1;
        Some(match self.mode {
            Mode::Stall => Admission::Admitted,
            Mode::Lie if context.rng.random() => Admission::PastExpiry,
            Mode::Lie => Admission::Duplicate { index: context.rng.random_range(0..1_000) },
        })
    }

    fn get_achievement(&self) -> Achievement {
        Achievement::from_counts(&[("mishandled_submission_count", self.submission_count)])
    }
}
