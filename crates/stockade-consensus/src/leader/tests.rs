//! Runs the monitor of member 1 of seven, whose links have round trips of 100 ms, against scripted outcomes.

use std::{cell::Cell, collections::VecDeque, sync::Arc, time::Duration};

use stockade_types::{Epoch, Instant, MemberSet, Membership, Now, ReplicaId, testing::TestGroup};

use super::*;
use crate::{Allocation, GroupClock, Peers};

const STEP_MS: u64 = 10;
const ROUND_TRIP: Duration = Duration::from_millis(100);
/// Two round trips and the block interval.
const DEADLINE_MS: u64 = 240;
const LIMIT_BYTES_PER_S: u64 = 4_500_000;
const GUARANTEED_BYTES_PER_S: u64 = 300_000;

/// What the monitor reads through its [`Context`].
struct Group {
    now: Instant,
    membership: Arc<Membership>,
    pending_epoch: Option<Epoch>,
    peers: Peers,
    timing: crate::Timing,
    clock: GroupClock,
    allocation: Allocation,
    deadline: Cell<Instant>,
}

impl Group {
    fn to_context(&self) -> Context<'_> {
        Context {
            now: Now { instant: self.now, unix_ms: 0 },
            id: ReplicaId::from_index(1),
            is_voter: true,
            is_draining: false,
            membership: &self.membership,
            pending_epoch: self.pending_epoch.as_ref(),
            ineligible_members: MemberSet::EMPTY,
            demoted_members: MemberSet::EMPTY,
            limited_members: MemberSet::EMPTY,
            peers: &self.peers,
            timing: &self.timing,
            clock: &self.clock,
            allocation: &self.allocation,
            deadline: &self.deadline,
        }
    }
}

/// How the leader serves the member's main lane, which sends one batch per 40 ms.
#[derive(Clone, Copy)]
struct Service {
    batch_bytes: u64,
    /// From the sending of a batch to its proposal, and to its finality.
    proposal_ms: u64,
    finality_ms: u64,
    /// The rate at which the leader orders the other main lanes.
    other_bytes_per_s: u64,
}

const TIMELY: Service =
    Service { batch_bytes: 1_000, proposal_ms: 100, finality_ms: 200, other_bytes_per_s: 0 };

fn with_finality(finality_ms: u64) -> Service {
    Service { finality_ms, ..TIMELY }
}

struct Member {
    group: Group,
    monitor: LeaderMonitor,
    view: ViewObservation,
    replica: ReplicaObservation,
    /// The peers that send no status.
    silent_peers: MemberSet,
    /// The time of sending and the offset of each batch that is not final.
    batches: VecDeque<(Instant, u64)>,
    sent_offset: u64,
}

impl Member {
    fn start() -> Self {
        let (membership, now) = (TestGroup::new(7).membership, Instant(1_000_000));
        let mut group = Group {
            now,
            pending_epoch: None,
            peers: Peers::default(),
            timing: Default::default(),
            clock: GroupClock::new(Now::default(), 0),
            allocation: Allocation::new(&membership),
            deadline: Cell::default(),
            membership,
        };
        group.peers.members = group.membership.members.without(ReplicaId::from_index(1));
        group.timing.round_trip = ROUND_TRIP;
        group.timing.echoes.update_times(now, &mut group.peers, 5, 0, ROUND_TRIP, false);
        let view = ViewObservation {
            paced_interval: Duration::from_millis(40),
            limit_bytes_per_s: LIMIT_BYTES_PER_S,
            guaranteed_bytes_per_s: GUARANTEED_BYTES_PER_S,
            bulk_bytes_per_s: LIMIT_BYTES_PER_S / 2,
            ..ViewObservation::default()
        };
        let mut member = Self {
            group,
            monitor: LeaderMonitor::new(now),
            view,
            replica: ReplicaObservation { is_current: true, has_been_ready: true, ..Default::default() },
            silent_peers: MemberSet::EMPTY,
            batches: VecDeque::new(),
            sent_offset: 0,
        };
        member.run_for(1_000, TIMELY);
        member
    }

    fn run_for(&mut self, duration_ms: u64, service: Service) {
        for _ in 0..duration_ms / STEP_MS {
            self.group.now = self.group.now + Duration::from_millis(STEP_MS);
            let now = self.group.now;
            for member in (self.group.peers.members - self.silent_peers).iter() {
                let peer = &mut self.group.peers[member];
                peer.is_linked = true;
                peer.status_received_at = Some(now);
                peer.echoed_at = Some(now);
                peer.position.is_voter = true;
                peer.position.view = self.view.view;
            }
            if now.0.is_multiple_of(40_000) {
                self.sent_offset += service.batch_bytes;
                self.batches.push_back((now, self.sent_offset));
                self.monitor.record_sent_batch(now, self.sent_offset);
            }
            let has_age = |batch: &(Instant, u64), age_ms| now - batch.0 >= Duration::from_millis(age_ms);
            if let Some(batch) = self.batches.iter().rfind(|batch| has_age(batch, service.proposal_ms)) {
                self.view.proposed_offset = self.view.proposed_offset.max(batch.1);
            }
            while let Some(batch) = self.batches.pop_front_if(|batch| has_age(batch, service.finality_ms)) {
                self.monitor.record_final_offset(now, batch.1);
            }
            self.view.main_bytes += service.other_bytes_per_s * STEP_MS / 1_000;
            self.view.proposed_at = Some(now);
            self.monitor.record_progress(now);
            self.group.timing.echoes.update_times(now, &mut self.group.peers, 5, 0, ROUND_TRIP, false);
            self.monitor.watch_leader(&self.group.to_context(), &self.view, &self.replica);
        }
    }

    fn set_late_peers(&mut self, indexes: &[usize]) {
        for member in self.group.peers.members.iter() {
            self.group.peers[member].position.is_late = indexes.contains(&member.to_index());
        }
    }

    /// Enters the view that the monitor has named.
    fn change_view(&mut self) {
        let next_view = self.monitor.get_suspicion().until_view;
        assert!(next_view > self.view.view, "the leader of view {} is not suspected", self.view.view);
        self.monitor.record_view_end(&self.group.to_context(), self.view.view);
        self.monitor.start_view(&self.group.to_context());
        self.view.view = next_view;
    }

    fn get_cause(&self) -> Option<Cause> {
        self.monitor.get_suspicion().cause
    }

    fn get_timeliness(&self) -> Timeliness {
        self.monitor.get_timeliness()
    }
}

#[test]
fn member_is_late_once_the_excess_over_the_deadline_adds_up_to_the_limit() {
    for (finality_ms, duration_ms, expected) in [
        (DEADLINE_MS, 60_000, Timeliness::Timely),
        (DEADLINE_MS + 10, 1_500, Timeliness::Timely),
        (DEADLINE_MS + 10, 2_100, Timeliness::Avoided),
        (DEADLINE_MS + 20, 1_000, Timeliness::Late),
        (DEADLINE_MS + 20, 1_120, Timeliness::Avoided),
        (DEADLINE_MS + 40, 900, Timeliness::Avoided),
    ] {
        let mut member = Member::start();
        member.run_for(duration_ms, with_finality(finality_ms));
        assert_eq!(
            (member.get_timeliness(), member.get_cause()),
            (expected, None),
            "finality_ms={finality_ms}"
        );
    }
}

/// Each delay exceeds the deadline by 50 ms, of which 7 ms decay within 2 s.
#[test]
fn short_delays_add_up_unless_they_are_rare() {
    for (period_ms, expected_delay_count) in [(2_000, Some(10)), (60_000, None)] {
        let mut member = Member::start();
        let is_late_after_delay = |_: &u32| {
            member.run_for(120, with_finality(320));
            member.run_for(period_ms, TIMELY);
            member.get_timeliness().is_late()
        };
        assert_eq!((1..=12).find(is_late_after_delay), expected_delay_count, "period_ms={period_ms}");
    }
}

#[test]
fn refusal_and_avoidance_end_soon_after_their_cause_and_lateness_after_five_minutes() {
    let mut member = Member::start();
    member.run_for(2_000, with_finality(500));
    assert_eq!(member.get_timeliness(), Timeliness::Refusing);
    member.run_for(6_000, TIMELY);
    assert_eq!(member.get_timeliness(), Timeliness::Avoided);
    member.run_for(5_000, TIMELY);
    assert_eq!(member.get_timeliness(), Timeliness::Late);
    member.run_for(285_000, TIMELY);
    assert_eq!(member.get_timeliness(), Timeliness::Late);
    member.run_for(5_000, TIMELY);
    assert_eq!(member.get_timeliness(), Timeliness::Timely);
}

/// The leader serves the member in time exactly while clients avoid it.
#[test]
fn avoidance_lengthens_with_each_repetition_until_the_member_is_timely() {
    let mut member = Member::start();
    for expected_s in [10, 40, 160, 300, 10] {
        member.run_for(1_000, with_finality(300));
        let is_over = |_: &u64| {
            member.run_for(1_000, TIMELY);
            !member.get_timeliness().is_avoided()
        };
        assert_eq!((0..400).find(is_over), Some(expected_s));
    }
}

#[test]
fn member_is_avoided_only_while_f_plus_one_others_are_timely() {
    for (late_peers, expected) in [(&[2, 3, 4][..], Timeliness::Refusing), (&[2, 3, 4, 5], Timeliness::Late)]
    {
        let mut member = Member::start();
        member.set_late_peers(late_peers);
        member.run_for(2_000, with_finality(500));
        assert_eq!(member.get_timeliness(), expected);
    }
}

#[test]
fn suspects_the_leader_of_f_plus_one_late_members_and_a_new_view_clears_the_lateness() {
    let mut member = Member::start();
    member.set_late_peers(&[5, 6]);
    member.run_for(1_000, TIMELY);
    assert_eq!(member.get_cause(), None);
    member.run_for(1_000, with_finality(300));
    assert_eq!(member.get_cause(), Some(Cause::LateMembers));
    member.change_view();
    member.run_for(1_000, TIMELY);
    assert_eq!((member.get_timeliness(), member.get_cause()), (Timeliness::Timely, None));
    assert_eq!(member.monitor.get_view_change_cause(), Some(Cause::LateMembers));
}

#[test]
fn successor_is_not_a_member_whose_host_is_overloaded() {
    for (requested_pace_ms, processing_delay_ms, expected_leader) in [(40, 30, 2), (120, 30, 3), (40, 200, 3)]
    {
        let mut member = Member::start();
        let position = &mut member.group.peers[ReplicaId::from_index(2)].position;
        (position.requested_pace_ms, position.processing_delay_ms) = (requested_pace_ms, processing_delay_ms);
        member.set_late_peers(&[4, 5, 6]);
        member.run_for(100, TIMELY);
        assert_eq!(member.monitor.get_suspicion().until_view, expected_leader);
    }
}

#[test]
fn suspects_the_leader_only_if_the_view_needs_an_abstaining_member() {
    // Member 0 leads, and member 1 runs the monitor.
    let cases: [(&[usize], &[usize], bool); 7] = [
        (&[5, 6], &[], false),
        (&[], &[5, 6], false),
        (&[1], &[6], false),
        (&[4], &[5, 6], true),
        (&[1], &[5, 6], true),
        (&[4, 5, 6], &[], true),
        (&[0], &[], true),
    ];
    for (abstainers, unlinked_peers, is_suspected) in cases {
        let mut member = Member::start();
        member.view.is_abstaining = abstainers.contains(&1);
        member.silent_peers = unlinked_peers.iter().copied().map(ReplicaId::from_index).collect();
        for peer in member.group.peers.members.iter() {
            member.group.peers[peer].position.is_abstaining = abstainers.contains(&peer.to_index());
            member.group.peers[peer].is_linked = !member.silent_peers.contains(peer);
        }
        if unlinked_peers.is_empty() {
            // A linked member counts as a preparer although its statuses are late.
            member.silent_peers.insert(ReplicaId::from_index(2));
        }
        member.run_for(1_000, TIMELY);
        let expected = is_suspected.then_some(Cause::Abstention);
        assert_eq!(
            member.get_cause(),
            expected,
            "abstainers={abstainers:?}, unlinked_peers={unlinked_peers:?}"
        );
    }
}

#[test]
fn suspects_a_leader_that_stalls_the_own_lane_unless_the_member_lags() {
    for (is_current, expected) in [(true, Some(Cause::UnproposedBatch)), (false, None)] {
        let mut member = Member::start();
        member.replica.is_current = is_current;
        member.run_for(1_000, Service { proposal_ms: 9_000, ..with_finality(9_000) });
        assert_eq!((member.get_cause(), member.get_timeliness().is_late()), (expected, true));
    }
}

#[test]
fn outages_of_the_own_links_and_the_time_before_readiness_do_not_count() {
    let mut member = Member::start();
    let stalled = Service { proposal_ms: 9_000, ..with_finality(9_000) };
    for _ in 0..20 {
        member.silent_peers = member.group.peers.members;
        member.run_for(500, stalled);
        member.silent_peers = MemberSet::EMPTY;
        member.run_for(1_000, TIMELY);
    }
    member.replica.has_been_ready = false;
    member.run_for(5_000, stalled);
    assert_eq!((member.get_timeliness(), member.get_cause()), (Timeliness::Timely, None));
}

#[test]
fn member_without_a_link_to_the_leader_refuses() {
    let mut member = Member::start();
    member.silent_peers.insert(ReplicaId::from_index(0));
    member.run_for(1_000, TIMELY);
    assert_eq!((member.get_timeliness(), member.get_cause()), (Timeliness::Refusing, Some(Cause::Silent)));
}

/// The leader makes each batch wait for a second. A lane of 40 kB per batch then has a backlog of over three seconds of
/// its guaranteed rate.
#[test]
fn only_saturation_excuses_a_wait_and_only_above_the_guaranteed_rate() {
    for (batch_bytes, other_bytes_per_s, is_late) in [
        (40_000, LIMIT_BYTES_PER_S, false),
        (40_000, LIMIT_BYTES_PER_S / 2, true),
        (6_000, LIMIT_BYTES_PER_S, true),
    ] {
        let mut member = Member::start();
        member.run_for(1_000, Service { batch_bytes, other_bytes_per_s, ..TIMELY });
        for proposal_ms in (100..=1_000).step_by(20) {
            member.run_for(
                80,
                Service { batch_bytes, proposal_ms, finality_ms: proposal_ms + 100, other_bytes_per_s },
            );
        }
        assert_eq!(
            member.get_timeliness().is_late(),
            is_late,
            "batch_bytes={batch_bytes}, other_bytes_per_s={other_bytes_per_s}"
        );
    }
}

#[test]
fn saturation_does_not_excuse_a_lane_that_gets_less_than_its_guaranteed_rate() {
    let mut member = Member::start();
    let service = Service { batch_bytes: 40_000, other_bytes_per_s: LIMIT_BYTES_PER_S, ..TIMELY };
    member.run_for(1_000, service);
    member.run_for(1_500, Service { proposal_ms: 9_000, finality_ms: 9_000, ..service });
    assert!(member.get_timeliness().is_late());
}

#[test]
fn only_other_large_messages_excuse_the_wait_of_one_for_at_most_a_minute() {
    for (bulk_bytes_per_s, expected_s) in [(0, 9), (LIMIT_BYTES_PER_S / 2, 61)] {
        let mut member = Member::start();
        member.view.has_unproposed_large_message = true;
        let is_suspected = |_: &u64| {
            member.view.bulk_bytes += bulk_bytes_per_s;
            member.run_for(1_000, Service { other_bytes_per_s: LIMIT_BYTES_PER_S, ..TIMELY });
            member.get_cause() == Some(Cause::OmittedLane)
        };
        assert_eq!((1..100).find(is_suspected), Some(expected_s));
    }
}

#[test]
fn suspects_a_leader_that_omits_a_relayed_batch_or_does_not_close_the_epoch() {
    let mut member = Member::start();
    member.replica.relayed_at = Some(member.group.now);
    member.run_for(150, TIMELY);
    assert_eq!(member.get_cause(), None);
    member.run_for(850, TIMELY);
    assert_eq!((member.get_cause(), member.get_timeliness()), (Some(Cause::OmittedLane), Timeliness::Timely));
    member.run_for(500, TIMELY);
    assert!(member.get_timeliness().is_late());

    let mut member = Member::start();
    member.group.pending_epoch = Some(member.group.membership.epoch.clone());
    member.run_for(2_500, TIMELY);
    assert_eq!(member.get_cause(), Some(Cause::UnclosedEpoch));
}

/// Every leader takes 300 ms, beside `f` liars.
#[test]
fn deadline_gains_slack_after_f_plus_one_leaders_and_loses_what_is_not_used() {
    let mut member = Member::start();
    member.set_late_peers(&[5, 6]);
    let mut leaders = Vec::new();
    for _ in 0..3 {
        member.run_for(2_000, with_finality(300));
        member.change_view();
        leaders.push(member.group.membership.get_leader(member.view.view).to_index());
    }
    // Each search starts `f` entries later.
    assert_eq!(leaders, [2, 4, 6]);
    member.run_for(100_000, with_finality(300));
    assert_eq!(member.get_cause(), None);
    member.run_for(25_000, with_finality(300));
    member.change_view();
    member.run_for(65_000, TIMELY);
    member.run_for(2_000, with_finality(300));
    assert_eq!(member.get_cause(), Some(Cause::LateMembers));
}

/// The hosts' delay of two hops is normal up to 24 ms.
#[test]
fn failed_leaders_earn_slack_only_on_hosts_with_abnormal_delays() {
    for (delay_ms, expected_slack_ms) in [(12, 0), (42, 240)] {
        let mut member = Member::start();
        member.set_late_peers(&[5, 6]);
        member.group.timing.processing_delay = Duration::from_millis(delay_ms);
        for _ in 0..2 {
            member.run_for(3_000, with_finality(600));
            member.change_view();
        }
        let slack = member.monitor.timeouts.deadline_slack.get_duration(&member.group.to_context());
        assert_eq!(slack, Duration::from_millis(expected_slack_ms), "delay_ms={delay_ms}");
    }
}

#[test]
fn leaders_that_only_others_find_late_or_that_are_silent_earn_the_deadline_no_slack() {
    let mut member = Member::start();
    for index in 0..12 {
        let leader = member.group.membership.get_leader(member.view.view);
        if index < 6 || leader == ReplicaId::from_index(1) {
            member.set_late_peers(&[4, 5, 6]);
            member.run_for(500, TIMELY);
        } else {
            member.set_late_peers(&[]);
            member.silent_peers.insert(leader);
            while member.get_cause() != Some(Cause::Silent) {
                member.run_for(STEP_MS, TIMELY);
            }
            member.silent_peers = MemberSet::EMPTY;
        }
        member.change_view();
    }
    member.run_for(2_000, with_finality(300));
    assert!(member.get_timeliness().is_late());
}

/// The `f` nearest peers withhold their votes.
#[test]
fn vote_time_leaves_out_withholders_unless_the_leader_may_have_starved_them() {
    for (is_peer_starved, is_starved, expected_ms) in
        [(false, false, 300), (true, false, 20), (false, true, 20)]
    {
        let mut member = Member::start();
        let (group, round_trip) = (&mut member.group, Duration::from_millis(20));
        for (index, round_trip_ms, voted_height) in
            [(0, 20, 9), (2, 20, 9), (3, 20, 9), (4, 300, 9), (5, 2, 0), (6, 2, 0)]
        {
            let peer = &mut group.peers[ReplicaId::from_index(index)];
            peer.round_trip = Duration::from_millis(round_trip_ms);
            peer.status_round_trip = peer.round_trip;
            peer.prepare_height = voted_height;
            peer.position.is_starved = is_peer_starved;
        }
        let mut echoes = crate::EchoTimes::default();
        echoes.record_proposal(Instant(group.now.0 - 300_000), 9, ReplicaId::from_index(0));
        echoes.update_times(group.now, &mut group.peers, 5, 9, round_trip, is_starved);
        assert_eq!((echoes.echo_time, echoes.vote_time), (round_trip, Duration::from_millis(expected_ms)));
    }
}

#[test]
fn clients_hear_of_the_lateness_later_while_the_leader_is_about_to_be_replaced() {
    for (late_peers, expected_ms) in [(&[][..], 140), (&[5, 6], 500)] {
        let mut member = Member::start();
        member.set_late_peers(late_peers);
        let mut late_ms = 0;
        while !member.get_timeliness().is_avoided() {
            member.run_for(STEP_MS, with_finality(300));
            late_ms += STEP_MS * u64::from(member.get_timeliness().is_late());
        }
        assert_eq!(late_ms, expected_ms);
    }
}
