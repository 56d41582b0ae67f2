//! Reads, and therefore acknowledges, only a small part of what the targets send, so that they retransmit the rest.
//! It is meant to be combined with `request_flood`, and lasts for ten minutes once started.

use serde::Deserialize;
use stockade_replica::Output;
use stockade_types::MemberSet;

use super::{Achievement, Strategy};
use crate::adversary::context::Context;

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct SlowReader {
    #[serde(skip)]
    throttled: MemberSet,
}

impl Strategy for SlowReader {
    fn make_progress(&mut self, context: &mut Context) {
        for peer in context.get_linked_targets() {
            if self.throttled.insert(peer) {
                context.outputs.push_back(Output::Throttle { peer });
            }
        }
    }

    fn get_achievement(&self) -> Achievement {
        Achievement::from_counts(&[("throttled_link_count", self.throttled.len() as u64)])
    }
}
