//! Tells the targets a fixed value of `is_late`. The count of late members decides whether they suspect the leader, and
//! whether a late member sends its clients away.

use serde::Deserialize;

use super::{Achievement, Strategy};
use crate::adversary::context::{Context, Outgoing};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct FalseLateness {
    is_late: bool,
    /// Also omits the echo of the targets' stamps, from which they take their deadlines.
    #[serde(default)]
    omits_echo: bool,
    #[serde(skip)]
    status_count: u64,
}

impl Strategy for FalseLateness {
    fn edit_outgoing(&mut self, context: &mut Context, outgoing: &mut Outgoing) -> bool {
        let is_target = context.targets.contains(outgoing.peer);
        if let Some(status) = outgoing.get_status_mut().filter(|_| is_target) {
            status.position.is_late = self.is_late;
            status.echo_ms.take_if(|_| self.omits_echo);
            self.status_count += 1;
        }
        true
    }

    fn get_achievement(&self) -> Achievement {
        Achievement::from_counts(&[("false_status_count", self.status_count)])
    }
}
