//! States a full host with the longest pace and a long queue, in order to take the leader's slots for whole bodies.

use serde::Deserialize;

use super::{Achievement, Strategy};
use crate::adversary::context::{Context, Outgoing};

/// The leader counts no longer delay.
const STATED_QUEUE_MS: u32 = 300;

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct FalseFullHost {
    #[serde(skip)]
    status_count: u64,
}

impl Strategy for FalseFullHost {
    fn edit_outgoing(&mut self, context: &mut Context, outgoing: &mut Outgoing) -> bool {
        let is_target = context.targets.contains(outgoing.peer);
        if let Some(status) = outgoing.get_status_mut().filter(|_| is_target) {
            (status.position.is_host_full, status.position.requested_pace_ms) = (true, u8::MAX);
            status.position.uses_collector = true;
            status.echo_ms = status.echo_ms.map(|echo_ms| echo_ms.wrapping_sub(STATED_QUEUE_MS));
            self.status_count += 1;
        }
        true
    }

    fn get_achievement(&self) -> Achievement {
        Achievement::from_counts(&[("false_status_count", self.status_count)])
    }
}
