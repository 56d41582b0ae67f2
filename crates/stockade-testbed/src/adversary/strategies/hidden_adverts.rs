//! Hides what the member holds: omits its prepare votes and batch statements, but keeps its commit votes. Receivers
//! then cannot tell that its slice has left. Optionally it states that it is late, and suspects the leader.

use serde::Deserialize;
use stockade_consensus::Phase;

use super::{Achievement, Strategy};
use crate::adversary::context::{Context, Outgoing};

#[derive(Clone, Copy, Default, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Receivers {
    #[default]
    All,
    Leader,
    Followers,
    None,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct HiddenAdverts {
    receivers: Receivers,
    reports_late: bool,
    #[serde(skip)]
    edited_status_count: u64,
}

impl Strategy for HiddenAdverts {
    fn edit_outgoing(&mut self, context: &mut Context, outgoing: &mut Outgoing) -> bool {
        let is_leader = outgoing.peer == context.get_leader();
        let Some(status) = outgoing.get_status_mut().filter(|_| !context.targets.is_empty()) else {
            return true;
        };
        let is_hidden = match self.receivers {
            Receivers::All => true,
            Receivers::Leader => is_leader,
            Receivers::Followers => !is_leader,
            Receivers::None => false,
        };
        let advert_count = status.votes.len();
        if is_hidden {
            status.votes.retain(|vote| vote.phase == Phase::Commit);
            status.batch = None;
        }
        let is_reported = self.reports_late && (is_hidden || self.receivers == Receivers::None);
        if is_reported {
            status.position.suspected_until = status.position.view + 1;
            status.position.is_late = true;
        }
        self.edited_status_count += u64::from(is_reported || status.votes.len() < advert_count);
        true
    }

    fn get_achievement(&self) -> Achievement {
        Achievement::from_counts(&[("edited_status_count", self.edited_status_count)])
    }
}
