//! Derives the cause, the warnings and the verdict from the replica's status.

use std::time::Duration;

use stockade_accountability::MemberState;
use stockade_consensus::MAX_CLOCK_SKEW_MS;
use stockade_replica::{Admission, BusyCause, KeyState, Role, UnreadyCause};
use stockade_types::{Instant, Now, ReplicaId, Thresholds, WIRE_VERSION};

use crate::{
    NodeStatus,
    event_loop_load::LoadMeter,
    health::{Health, describe_position},
    problem::Cause,
};

/// An idle group delivers a block every second, and replaces a dead leader within a few more.
const MAX_BLOCK_GAP: Duration = Duration::from_secs(5);

/// A sync takes milliseconds, and a few hundred on a contended disk.
const MAX_SYNC_DURATION: Duration = Duration::from_secs(3);

/// A larger offset is a warning. Queueing delay distorts the estimate by less.
const MAX_SILENT_CLOCK_OFFSET_MS: u64 = 3_000;

/// Combines the replica's status with what only the event loop observes.
#[derive(Default)]
pub(crate) struct HealthMonitor {
    /// When the outstanding sync was requested.
    pub sync_started_at: Option<Instant>,
    /// The delivered height, and when it last changed or the replica last expected no block.
    progress: (u64, Instant),
    previous: Health,
    pub load_meter: LoadMeter,
}

fn list_members(members: impl Iterator<Item = ReplicaId>) -> String {
    let ids: Vec<_> = members.map(|member| member.to_string()).collect();
    format!("{} {}", if ids.len() == 1 { "member" } else { "members" }, ids.join(", "))
}

/// Returns `None` if every member's votes arrive.
fn describe_missing_votes(node_status: &NodeStatus) -> Option<String> {
    let missing =
        || node_status.status.peers.iter().filter(|peer| !peer.is_voting()).map(|peer| peer.replica);
    missing().next()?;
    let (voter_count, Thresholds { member_count, quorum, .. }) =
        (node_status.status.list_voters().count(), node_status.epochs.get_newest().thresholds);
    let mut text = format!(
        "no votes from {} ({voter_count} of {member_count} vote, a quorum is {quorum})",
        list_members(missing())
    );
    let list_incompatible = || {
        node_status
            .links
            .iter()
            .filter(|(_, link)| link.incompatible_wire_version.is_some())
            .map(|(peer, _)| *peer)
    };
    if list_incompatible().next().is_some() {
        text += &format!("; the wire version is not {WIRE_VERSION} at {}", list_members(list_incompatible()));
    }
    Some(text)
}

/// Returns `None` if the voters receive each other's votes.
fn describe_missing_links(node_status: &NodeStatus) -> Option<String> {
    let (status, quorum) = (&node_status.status, node_status.epochs.get_newest().thresholds.quorum);
    let partly_linked = status.build_vote_graph().select_partly_linked(status.list_voters().collect());
    (!partly_linked.is_empty()).then(|| {
        let (members, spare_vote_count) =
            (list_members(partly_linked.iter()), status.count_spare_votes(quorum));
        format!("some votes that arrive here do not arrive at {members} (spare votes: {spare_vote_count})")
    })
}

fn list_warnings(node_status: &NodeStatus) -> Vec<String> {
    let mut warnings = Vec::from_iter(describe_missing_votes(node_status));
    warnings.extend(describe_missing_links(node_status));
    warnings.extend(node_status.governance.list_rejoin_refusals().iter().map(ToString::to_string));
    let members = node_status.governance.get_member_states();
    for (state, name) in [(MemberState::Demoted, "demoted"), (MemberState::Disconnected, "disconnected")] {
        let sanctioned =
            || members.iter().filter(|member| member.state == state).map(|member| member.replica);
        warnings.extend(
            sanctioned().next().map(|_| format!("the group has {name} {}", list_members(sanctioned()))),
        );
    }
    let limited = node_status.governance.get_limited();
    if !limited.is_empty() {
        warnings.push(format!(
            "services have reported inadmissible messages of {}, whose lanes get a minimal share",
            list_members(limited.iter())
        ));
    }
    // One such member can still dial all others, as from behind a NAT.
    let list_unreachable =
        || node_status.links.iter().filter(|(_, link)| link.is_address_unreachable).map(|(peer, _)| *peer);
    if list_unreachable().count() > 1 {
        warnings.push(format!(
            "{} do not answer at their advertised peer addresses, so after a restart they can link only at earlier ones; \
             check their peer_listen_address",
            list_members(list_unreachable())
        ));
    }
    if let Some(height) = node_status.service.disputed_snapshot_height {
        warnings.push(format!(
            "other members' services have another state at height {height}, so nothing is pruned"
        ));
    }
    let missed_heights = &node_status.service.missed_result_heights;
    if !missed_heights.is_empty() {
        warnings.push(format!(
            "the results at heights {missed_heights} were missed and have no proof; reset the services of f + 1 members, \
             one at a time and archives first, to recompute them. Until then their blocks are pruned only if the disk lacks spare space"
        ));
    }
    warnings.extend(node_status.service.snapshot_store.as_ref().and_then(|store| store.get_creation_error()));
    if node_status.status.clock_offset_ms.unsigned_abs() > MAX_SILENT_CLOCK_OFFSET_MS {
        warnings.push(describe_clock_offset(node_status.status.clock_offset_ms));
    }
    if let count @ 1.. = node_status.service.missing_retained_block_count {
        warnings.push(format!(
            "the log has a gap of up to {count} retained blocks, which no peer has supplied yet"
        ));
    }
    if node_status.damaged_block_count > 0 {
        warnings.push(format!("{} stored blocks are damaged", node_status.damaged_block_count));
    }
    warnings
}

fn describe_clock_offset(offset_ms: i64) -> String {
    let direction = if offset_ms > 0 { "ahead of" } else { "behind" };
    format!("the replica's clock is {} s {direction} the group's", offset_ms.unsigned_abs() / 1000)
}

fn describe_protocol_cause(cause: UnreadyCause, node_status: &NodeStatus) -> (Cause, String) {
    let (status, quorum) = (&node_status.status, node_status.epochs.get_newest().thresholds.quorum);
    // A replica that has just started becomes a voter only once a quorum has answered it.
    let is_alone = status.peers.iter().filter(|peer| !peer.is_silent()).count() + 1 < quorum;
    match (cause, &node_status.service.sync_error) {
        (UnreadyCause::Draining, _) => (Cause::Draining, "the replica is draining".into()),
        _ if status.key_state == KeyState::Removed => (
            Cause::NotVoter,
            "the replica is not a member: a later epoch lacks its key; run `stockade group update`".into(),
        ),
        // A new member whose group file lists it is also outside the epoch that its log has reached.
        (_, error)
            if status.key_state == KeyState::Unlisted
                || (status.role == Role::Observer
                    && !node_status.epochs.get_newest().members.contains(status.replica)) =>
        {
            let progress = match error {
                _ if status.peers.iter().all(|peer| peer.is_silent()) => {
                    "no member links with it, which needs a quorum's approval of `member propose --add-learner`".into()
                }
                Some(error) => error.clone(),
                None => format!("it is learning, {}", describe_position(status)),
            };
            (Cause::NotVoter, format!("the replica is not a member; {progress}"))
        }
        _ if status.is_file_copy => (
            Cause::NotVoter,
            "the data directory is a file copy, so the replica votes only after a rejoin, which needs a quorum without it; \
             if the copy has the replica's last state, stop the replica and run `stockade replica adopt-directory`".into(),
        ),
        (cause, _) if cause == UnreadyCause::NoQuorum || is_alone => {
            let detail =
                describe_missing_votes(node_status).unwrap_or("the members' answers are outdated".into());
            (Cause::NoQuorum, format!("the replica has no quorum; {detail}"))
        }
        (_, Some(error)) => (Cause::CatchingUp, error.clone()),
        (UnreadyCause::NotVoter, None) => (
            Cause::NotVoter,
            "the replica is not a voter: it is recovering or rejoining, or its key is not a member's".into(),
        ),
        (_, None) => (Cause::CatchingUp, format!("the replica is catching up, {}", describe_position(status))),
    }
}

impl HealthMonitor {
    fn is_sync_stalled(&self, now: Now) -> bool {
        self.sync_started_at.is_some_and(|started_at| now.instant - started_at > MAX_SYNC_DURATION)
    }

    /// Returns the reply to submissions that the protocol would admit and might never save.
    pub fn get_refusal(&self, now: Now) -> Option<Admission> {
        if self.is_sync_stalled(now) {
            return Some(Admission::Busy {
                cause: BusyCause::HostQueue,
                retry_after: Duration::from_secs(1),
            });
        }
        // The replica would accept expiries that the group skips as too distant.
        (self.previous.get_cause() == Some(Cause::WrongClock)).then_some(Admission::Unavailable)
    }

    fn find_cause(&self, now: Now, node_status: &NodeStatus) -> Option<(Cause, String)> {
        let (status, block_gap) = (&node_status.status, now.instant - self.progress.1);
        let is_group_stalled = block_gap > MAX_BLOCK_GAP;
        Some(if node_status.is_space_low {
            (Cause::DiskFull, "the disk is full or max_disk_bytes is reached".into())
        } else if let Some(started_at) = self.sync_started_at.filter(|_| self.is_sync_stalled(now)) {
            let duration_s = (now.instant - started_at).as_secs();
            (Cause::SyncStalled, format!("a sync of the data directory has not returned for {duration_s} s"))
        } else if status.clock_offset_ms.unsigned_abs() > MAX_CLOCK_SKEW_MS && !status.is_draining {
            (Cause::WrongClock, describe_clock_offset(status.clock_offset_ms))
        } else if let Some(cause) = status.unready_cause.filter(|_| !is_group_stalled) {
            describe_protocol_cause(cause, node_status)
        } else if let Some(error) = &node_status.service.service_error {
            (Cause::ServiceUnavailable, error.clone())
        } else if is_group_stalled {
            let summary = format!("no block for {} s under leader {}", block_gap.as_secs(), status.leader);
            let details = [Some(summary), status.suspicion.clone(), describe_missing_votes(node_status)];
            (Cause::NoProgress, details.into_iter().flatten().collect::<Vec<_>>().join("; "))
        } else if let Some(height) = node_status.service.awaited_result_height {
            (
                Cause::CatchingUp,
                format!("the replica is fetching the service's results up to height {height}"),
            )
        } else if status.is_group_space_low {
            let message = "more than a third of the members report that their disks are nearly full, so no member admits messages";
            (Cause::DiskFull, message.into())
        } else if status.is_deduplication_full {
            let (live_count, limit) = (
                status.live_message_count,
                node_status.epochs.get_newest().epoch.parameters.max_live_messages,
            );
            let message = format!(
                "the deduplication table holds {live_count} unexpired messages, and this replica has used its share of \
                 max_live_messages = {limit}"
            );
            (Cause::DeduplicationFull, message)
        } else {
            return None;
        })
    }

    /// Call it on the event loop's thread. It ignores `snapshot.health`.
    pub fn assess_health(&mut self, now: Now, node_status: &NodeStatus) -> Health {
        let status = &node_status.status;
        // A replica that has all known blocks becomes ready only with the next one, so it also detects a stall.
        let expects_block = status.unready_cause.is_none_or(|cause| {
            cause == UnreadyCause::CatchingUp
                && status.height >= status.group_height
                && node_status.service.sync_error.is_none()
        });
        if self.progress.0 != status.height || !expects_block {
            self.progress = (status.height, now.instant);
        }
        let (event_loop, mut warnings) =
            (self.load_meter.measure_load(now.instant), list_warnings(node_status));
        warnings.extend(event_loop.filter(|load| load.is_saturated()).map(|load| load.to_string()));
        let (cause, message) =
            (self.find_cause(now, node_status), "all members vote, and this replica saves messages");
        let health = Health { event_loop, ..self.previous.create_successor(now, cause, warnings, message) };
        self.previous = health.clone();
        health
    }
}
