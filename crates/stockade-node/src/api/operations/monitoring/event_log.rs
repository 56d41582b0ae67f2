//! The recent events of one replica, derived from one observation per second. No I/O.
//!
//! Invariant: an event displaces only events of the same kind about the same member, so no member can erase another's.
//! Memory: [`MAX_MEMBER_EVENTS`] events per kind and member, and [`MAX_OWN_EVENTS`] per kind without a member.

use std::collections::{BTreeMap, VecDeque};

use stockade_accountability::MemberState;
use stockade_types::{MemberSet, ReplicaId};

use super::observation::Observation;
use crate::{Cause, Event, EventKind};

pub const OBSERVATION_INTERVAL_MS: u64 = 1_000;
const MAX_MEMBER_EVENTS: usize = 2;
const MAX_OWN_EVENTS: usize = 8;
const RETENTION_MS: u64 = 24 * 3_600_000;
/// A condition that returns within this time continues its event.
const MAX_INTERRUPTION_MS: u64 = 10_000;

#[derive(Default)]
pub struct EventLog {
    events: BTreeMap<(EventKind, Option<ReplicaId>), VecDeque<Event>>,
    /// The newest current observation. Nothing is recorded before the first, so a start causes no event.
    previous: Option<Observation>,
    /// The highest p99 of the newest latency event.
    peak_latency_ms: f64,
    /// The most recently replaced leader, and when the change was observed.
    replaced_leader: Option<(ReplicaId, u64)>,
    /// While an outage lasts: for how long its event's cause has applied.
    outage_cause_ms: Option<u64>,
    /// The replica has not been current since a pause, so its peers' silence may be its own.
    is_resuming: bool,
}

impl EventLog {
    /// Returns the events, oldest first.
    pub fn list_events(&self) -> Vec<Event> {
        let mut events: Vec<_> = self.events.values().flatten().cloned().collect();
        events.sort_by_key(|event| event.first_unix_ms);
        events
    }

    pub fn add_observation(&mut self, observation: Observation) {
        let unix_ms = observation.unix_ms;
        self.events.retain(|_, events| {
            events.retain(|event| unix_ms.saturating_sub(event.last_unix_ms) < RETENTION_MS);
            !events.is_empty()
        });
        self.is_resuming = observation.pause_ms.is_some() || (self.is_resuming && !observation.is_current);
        if let Some(previous) = self.previous.take() {
            self.record_outage(&observation);
            if observation.is_current {
                self.record_leader_change(&previous, &observation);
                self.record_sanctions(&previous, &observation);
            }
            self.record_conditions(&previous, &observation);
            self.previous = Some(previous);
        }
        if observation.is_current && (self.previous.is_some() || observation.problem.is_none()) {
            self.previous = Some(observation);
        } else if let Some(previous) = &mut self.previous {
            previous.quota_counts = observation.quota_counts;
        }
    }

    /// Continues the newest event of `kind` about `member` if it is recent and `cause` is equal. Returns the event.
    fn record_event(
        &mut self,
        unix_ms: u64,
        (kind, member): (EventKind, Option<ReplicaId>),
        cause: Option<String>,
        message: String,
    ) -> &mut Event {
        let events = self.events.entry((kind, member)).or_default();
        let is_continued = |event: &mut Event| {
            (event.cause == cause || kind == EventKind::LatencyRise)
                && unix_ms.saturating_sub(event.last_unix_ms) <= MAX_INTERRUPTION_MS
        };
        let continued = events.pop_back_if(is_continued);
        if events.len() == member.map_or(MAX_OWN_EVENTS, |_| MAX_MEMBER_EVENTS) {
            events.pop_front();
        }
        let event = Event { kind, member, cause, message, first_unix_ms: unix_ms, last_unix_ms: unix_ms };
        events.push_back(Event { last_unix_ms: unix_ms, ..continued.unwrap_or(event) });
        let index = events.len() - 1;
        &mut events[index]
    }

    /// An uninterrupted outage is one event, which has the cause that applied for longest.
    fn record_outage(&mut self, observation: &Observation) {
        let (unix_ms, key) = (observation.unix_ms, (EventKind::Outage, None));
        let (cause, message, duration_ms) = match (observation.pause_ms, &observation.problem) {
            (Some(pause_ms), _) => (Cause::Unresponsive, "the process did not run".into(), pause_ms),
            (None, Some(problem)) => {
                (problem.cause, problem.message.clone(), unix_ms.saturating_sub(problem.since_unix_ms))
            }
            (None, None) => return self.outage_cause_ms = None,
        };
        let effect =
            if observation.is_follower { "the follower was not ready" } else { "no message could be saved" };
        let (name, message) = (Some(cause.get_name().to_owned()), format!("{effect}: {message}"));
        let ongoing = self.outage_cause_ms.zip(self.events.get_mut(&key).and_then(VecDeque::back_mut));
        if let Some((longest_ms, event)) = ongoing {
            event.last_unix_ms = unix_ms;
            if duration_ms > longest_ms {
                (event.cause, event.message, self.outage_cause_ms) = (name, message, Some(duration_ms));
            }
            return;
        }
        let stall_ms = observation.stall_ms.filter(|_| matches!(cause, Cause::NoQuorum | Cause::NoProgress));
        let started_ms = unix_ms.saturating_sub(observation.pause_ms.or(stall_ms).unwrap_or(0));
        let event = self.record_event(unix_ms, key, name, message);
        event.first_unix_ms = event.first_unix_ms.min(started_ms);
        self.outage_cause_ms = Some(duration_ms);
    }

    fn record_conditions(&mut self, previous: &Observation, observation: &Observation) {
        let unix_ms = observation.unix_ms;
        let is_flooding = |&(peer, count): &(&ReplicaId, &u64)| {
            previous.quota_counts.get(peer).is_some_and(|previous_count| count > previous_count)
        };
        let flooders = observation.quota_counts.iter().filter(is_flooding).map(|(&peer, _)| peer).collect();
        let missing_voters = if self.is_resuming { MemberSet::EMPTY } else { observation.missing_voters };
        for (kind, members, predicate) in [
            (EventKind::LateMember, observation.late_members, "stated that the leader serves it late"),
            (EventKind::MissingVotes, missing_voters, "sent no timely votes"),
            (EventKind::Flooding, flooders, "exhausted its quota"),
        ] {
            for member in MemberSet::iter(members) {
                self.record_event(
                    unix_ms,
                    (kind, Some(member)),
                    None,
                    format!("member {member} {predicate}"),
                );
            }
        }
        if let Some(rise) = &observation.latency_rise {
            // The slowest messages of the sample were submitted up to this long ago.
            let age_ms = (rise.latency_ms as u64).saturating_add(OBSERVATION_INTERVAL_MS);
            let replaced_leader = (self.replaced_leader).and_then(|(leader, changed_ms)| {
                (unix_ms.saturating_sub(changed_ms) <= age_ms).then_some(leader)
            });
            let (cause, message) =
                (Some(rise.stage_name.to_owned()), rise.format_message(observation, replaced_leader));
            let peak_latency_ms = self.peak_latency_ms;
            let event = self.record_event(unix_ms, (EventKind::LatencyRise, None), None, String::new());
            // The event describes its worst second.
            if event.cause.is_none() || rise.latency_ms > peak_latency_ms {
                (event.cause, event.message) = (cause, message);
                self.peak_latency_ms = rise.latency_ms;
            }
        }
    }

    fn record_leader_change(&mut self, previous: &Observation, observation: &Observation) {
        let Some(((old_epoch, old_view, old_leader), (epoch, view, leader))) =
            previous.term.zip(observation.term)
        else {
            return;
        };
        if (old_epoch, old_view) == (epoch, view) || (old_leader == leader && view == 0) {
            return;
        }
        self.replaced_leader = Some((old_leader, observation.unix_ms));
        let reason = match &observation.view_change_cause {
            _ if view == 0 => "the epoch changed",
            Some(cause) => cause,
            None => "the other members left the view",
        };
        let message = format!("member {leader} replaced leader {old_leader}: {reason}");
        let cause = Some(format!("epoch {epoch}, view {view}"));
        self.record_event(observation.unix_ms, (EventKind::LeaderChange, Some(leader)), cause, message);
    }

    fn record_sanctions(&mut self, previous: &Observation, observation: &Observation) {
        for member in &observation.members {
            let replica = member.replica;
            let Some(old) = previous.members.iter().find(|old| old.replica == replica) else { continue };
            let (kind, name) = match member.state {
                _ if member.is_lane_limited && !old.is_lane_limited => {
                    (EventKind::Sanction, "limited to a minimal share")
                }
                state if state == old.state => continue,
                MemberState::Active => continue,
                MemberState::Demoted => (EventKind::Sanction, "demoted"),
                MemberState::Disconnected => (EventKind::Sanction, "disconnected"),
                MemberState::Removed => (EventKind::Removal, "removed"),
            };
            let mut sanctions = observation.sanctions.iter().chain(&previous.sanctions);
            let reason = sanctions.find(|sanction| sanction.replica == replica);
            let reason = reason.map(|sanction| format!(" for {}", sanction.reason)).unwrap_or_default();
            let message = format!("member {replica} was {name}{reason}");
            self.record_event(observation.unix_ms, (kind, Some(replica)), Some(name.into()), message);
        }
    }
}

#[cfg(test)]
mod tests {
    use stockade_accountability::{MemberStatus, SanctionSummary};
    use stockade_types::Class;

    use super::{
        super::latency_rise::{HostDelays, RiseDetector},
        *,
    };
    use crate::{Problem, latency::StageMaxima};

    fn to_replica(index: usize) -> ReplicaId {
        ReplicaId::from_index(index)
    }

    fn add_second(log: &mut EventLog, second: u64, edit: impl FnOnce(&mut Observation)) {
        let create_member = |index| MemberStatus {
            replica: to_replica(index),
            state: MemberState::Active,
            is_lane_limited: false,
        };
        let mut observation = Observation {
            unix_ms: 1_000 * second,
            is_current: true,
            term: Some((0, 0, to_replica(0))),
            members: (0..4).map(create_member).collect(),
            ..Observation::default()
        };
        edit(&mut observation);
        log.add_observation(observation);
    }

    fn list_messages(log: &EventLog) -> Vec<String> {
        log.list_events().into_iter().map(|event| event.message).collect()
    }

    #[test]
    fn keeps_a_leader_change_and_a_removal_while_another_member_alternates() {
        let log = &mut EventLog::default();
        add_second(log, 0, |_| {});
        let replace_leader = |observation: &mut Observation| {
            observation.term = Some((0, 2, to_replica(2)));
            observation.view_change_cause = Some("it was silent".into());
            observation.members[0].state = MemberState::Removed;
        };
        add_second(log, 1, |observation| {
            replace_leader(observation);
            let reason = "equivocation".into();
            observation.sanctions.push(SanctionSummary {
                replica: to_replica(0),
                class: Class::Provable,
                reason,
            });
        });
        for second in (20..2_000).step_by(20) {
            add_second(log, second, |observation| {
                replace_leader(observation);
                observation.late_members.insert(to_replica(3));
            });
        }
        let late = "member 3 stated that the leader serves it late";
        let expected = [
            "member 2 replaced leader 0: it was silent",
            "member 0 was removed for equivocation",
            late,
            late,
        ];
        assert_eq!(list_messages(log), expected);
        add_second(log, 100_000, replace_leader);
        assert!(log.list_events().is_empty());
    }

    #[test]
    fn records_an_outage_once_and_not_at_the_start() {
        let log = &mut EventLog::default();
        for second in 0..30 {
            let problem = Problem { cause: Cause::NoQuorum, message: "no quorum".into(), since_unix_ms: 0 };
            add_second(log, second, |observation| observation.problem = (second != 5).then_some(problem));
        }
        let events = log.list_events();
        let spans: Vec<_> =
            events.iter().map(|event| (event.kind, event.first_unix_ms, event.last_unix_ms)).collect();
        assert_eq!(spans, [(EventKind::Outage, 6_000, 29_000)]);
    }

    fn list_spans(log: &EventLog) -> Vec<(Option<String>, u64, u64)> {
        let events = log.list_events().into_iter();
        events.map(|event| (event.cause, event.first_unix_ms / 1_000, event.last_unix_ms / 1_000)).collect()
    }

    #[test]
    fn outage_with_several_causes_is_one_event_from_the_last_block_on() {
        let log = &mut EventLog::default();
        add_second(log, 0, |_| {});
        for (cause, seconds) in
            [(Cause::NoProgress, 5..7), (Cause::NoQuorum, 7..20), (Cause::CatchingUp, 20..22)]
        {
            let problem = Problem { cause, message: String::new(), since_unix_ms: 1_000 * seconds.start };
            for second in seconds {
                add_second(log, second, |observation| {
                    (observation.problem, observation.stall_ms) =
                        (Some(problem.clone()), Some(1_000 * (second - 1)));
                });
            }
        }
        assert_eq!(list_spans(log), [(Some("no_quorum".into()), 1, 21)]);
    }

    #[test]
    fn own_pause_is_an_outage_and_names_no_peer() {
        let log = &mut EventLog::default();
        add_second(log, 0, |observation| observation.term = None);
        for (second, pause_ms) in [(11, Some(10_000)), (12, None)] {
            add_second(log, second, |observation| {
                (observation.term, observation.is_current, observation.pause_ms) = (None, false, pause_ms);
                observation.missing_voters.insert(to_replica(2));
            });
        }
        assert_eq!(list_spans(log), [(Some("unresponsive".into()), 1, 11)]);
    }

    #[test]
    fn latency_rise_names_the_replaced_leader_while_its_messages_can_be_in_the_sample() {
        let mut detector = RiseDetector::default();
        let samples = [100.0; 9].into_iter().chain([2_500.0]);
        let create_maxima =
            |ordering_ms| StageMaxima { admission_ms: 0.0, to_leader_ms: 0.0, ordering_ms, sync_ms: 0.0 };
        let rise = samples
            .filter_map(|p99_ms| detector.add_sample(p99_ms, create_maxima(p99_ms), HostDelays::default()))
            .last();
        for (rise_second, expected) in
            [(1, "the leader was 0, then 2"), (4, "the leader was 0, then 2"), (5, "the leader was 2")]
        {
            let log = &mut EventLog::default();
            add_second(log, 0, |_| {});
            for second in 1..=rise_second {
                add_second(log, second, |observation| {
                    observation.term = Some((0, 2, to_replica(2)));
                    observation.latency_rise = rise.clone().filter(|_| second == rise_second);
                });
            }
            let messages = list_messages(log);
            assert!(messages.iter().any(|message| message.ends_with(expected)), "{messages:?}");
        }
    }

    #[test]
    fn epoch_change_that_keeps_the_leader_is_no_leader_change() {
        let log = &mut EventLog::default();
        add_second(log, 0, |observation| observation.term = Some((0, 4, to_replica(0))));
        add_second(log, 1, |observation| observation.term = Some((1, 0, to_replica(0))));
        add_second(log, 2, |observation| observation.term = Some((2, 0, to_replica(1))));
        assert_eq!(list_messages(log), ["member 1 replaced leader 0: the epoch changed"]);
    }
}
