//! What members observe about each other: symptoms, sanctions and open complaints.

use std::collections::BTreeSet;

use serde::Serialize;
use stockade_accountability::{MemberState, SanctionSummary};
use stockade_replica::{PeerStatus, Role};
use stockade_types::{Class, Membership, ReplicaId};

use super::{View, Views, select_agreed};

use crate::output::escape_text;

/// Fewer dropped, delayed or rejected frames in one interval occur after a pause or a reconnect.
const MIN_FLOOD_FRAMES: u64 = 20;
/// Fewer stalled requests in one interval occur on a lossy link.
const MIN_STALLS: u64 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Symptom {
    Silent,
    NotVoting,
    ProtocolViolation,
    Flooding,
    Withholding,
}

impl Symptom {
    const ALL: [Self; 5] =
        [Self::Silent, Self::NotVoting, Self::ProtocolViolation, Self::Flooding, Self::Withholding];

    pub fn get_description(self) -> &'static str {
        match self {
            Self::Silent => "is silent",
            Self::NotVoting => "is connected but does not vote",
            Self::ProtocolViolation => "violated the protocol",
            Self::Flooding => "exceeds its quota or sends frames that are rejected",
            Self::Withholding => "stalls requests",
        }
    }

    /// Returns whether one member's two views show the symptom in `replica`.
    fn is_observed(self, before: Option<&View>, after: &View, replica: ReplicaId) -> bool {
        let Some(peer) = after.find_peer(replica) else { return false };
        let get_increase = |read: &dyn Fn(&View, &PeerStatus) -> u64| {
            let previous = before.and_then(|view| Some(read(view, view.find_peer(replica)?)));
            previous.map_or(0, |previous| read(after, peer).saturating_sub(previous))
        };
        match self {
            Self::Silent => peer.is_silent(),
            // A member that does not vote itself cannot tell whether the others could.
            Self::NotVoting => after.status.role == Role::Voter && !peer.is_silent() && !peer.is_voting(),
            Self::ProtocolViolation => peer.has_violated_protocol,
            Self::Flooding => {
                let count_excess = |view: &View, peer: &PeerStatus| {
                    let link = view.get_link(replica);
                    link.quota_drop_count
                        .saturating_add(link.read_pause_count)
                        .saturating_add(peer.rejected_frame_count)
                };
                get_increase(&count_excess) >= MIN_FLOOD_FRAMES
            }
            Self::Withholding => {
                let request_count = get_increase(&|_, peer| peer.request_count);
                !peer.is_silent()
                    && get_increase(&|_, peer| peer.stalled_request_count)
                        >= MIN_STALLS.max(request_count / 2)
            }
        }
    }
}

#[derive(Debug, Serialize)]
pub(super) struct Finding {
    pub replica: ReplicaId,
    pub symptom: Symptom,
    pub witnesses: Vec<ReplicaId>,
    pub is_confirmed: bool,
}

#[derive(Debug, Serialize)]
pub(super) struct Sanction {
    pub replica: ReplicaId,
    pub state: MemberState,
    pub class: Class,
    pub reason: String,
}

/// Complaints in the log that have not led to a sanction. They do not show which side is at fault.
#[derive(Debug, Serialize)]
pub(super) struct Dispute {
    pub accused: ReplicaId,
    pub accusers: Vec<ReplicaId>,
}

pub(super) fn list_findings(membership: &Membership, before: &Views, after: &Views) -> Vec<Finding> {
    let pairs = membership.members.iter().flat_map(|replica| Symptom::ALL.map(|symptom| (replica, symptom)));
    let findings = pairs.map(|(replica, symptom)| {
        let witnesses: Vec<_> = (after.iter())
            .filter(|&(id, view)| *id != replica && symptom.is_observed(before.get(id), view, replica))
            .map(|entry| *entry.0)
            .collect();
        Finding {
            replica,
            symptom,
            is_confirmed: witnesses.len() >= membership.thresholds.one_honest,
            witnesses,
        }
    });
    findings.filter(|finding| !finding.witnesses.is_empty()).collect()
}

pub(super) fn list_sanctions(views: &Views, witness_count: usize) -> Vec<Sanction> {
    let claims = views.values().flat_map(|view| &view.sanctions);
    let subjects: BTreeSet<_> = claims.map(|sanction| (sanction.replica, sanction.class)).collect();
    let sanctions = subjects.into_iter().filter_map(|(replica, class)| {
        let claims = views.values().filter_map(|view| {
            let sanction = view
                .sanctions
                .iter()
                .find(|sanction| (sanction.replica, sanction.class) == (replica, class))?;
            Some((view.find_state(replica)?, sanction))
        });
        let (state, sanction) = select_agreed(claims, witness_count)?;
        Some(Sanction { replica, state, class, reason: escape_text(&sanction.reason) })
    });
    sanctions.collect()
}

pub(super) fn list_disputes(membership: &Membership, views: &Views) -> Vec<Dispute> {
    let disputes = membership.members.iter().map(|accused| {
        let list_accusers = |view: &View| -> BTreeSet<_> {
            let tallies = view.complaints.iter().filter(|tally| {
                let is_sanctioned =
                    |sanction: &SanctionSummary| (sanction.replica, sanction.class) == (accused, tally.class);
                // The complaints behind a lane limit stay in the tally, since their expiry ends it.
                tally.accused == accused
                    && !(tally.class == Class::Service && view.sanctions.iter().any(is_sanctioned))
            });
            tallies.flat_map(|tally| tally.accusers.iter().copied()).collect()
        };
        let claims: Vec<_> = views.values().map(list_accusers).collect();
        let is_attested = |accuser: &ReplicaId| {
            claims.iter().filter(|claim| claim.contains(accuser)).count() >= membership.thresholds.one_honest
        };
        Dispute { accused, accusers: membership.members.iter().filter(is_attested).collect() }
    });
    disputes.filter(|dispute| !dispute.accusers.is_empty()).collect()
}
