//! The head on a virtual clock, beside silent, slow and just-in-time sources.

use std::collections::BTreeMap;

use super::*;

const STEP_MS: u64 = 10;
const BLOCK_INTERVAL_MS: u64 = 50;
const TICK_INTERVAL_MS: u64 = 100;
const CONFIRMATION_INTERVAL_MS: u64 = 1_500;
/// A follower is unready beyond it.
const MAX_LAG_MS: u64 = 3_000;
/// The group's time at the start of a run.
const START_MS: u64 = 1_000_000;

#[derive(Clone, Copy, Debug)]
enum Behavior {
    Correct,
    Silent,
    /// At each multiple of this age of its stream, it sends the blocks that existed one period before.
    Bursts {
        period_ms: u64,
    },
    /// It is correct until its stream has this age, and then sends this many ms of the log per second.
    Slows {
        after_ms: u64,
        speed: u64,
    },
    Pruned,
}

struct ModelStream {
    opened_ms: u64,
    /// The block time up to which it has transferred the log.
    position_ms: u64,
}

struct Scenario {
    upstreams: Vec<Behavior>,
    members: Vec<Behavior>,
    /// In ms of the log per second. The streams that have data share it equally.
    link_speed: u64,
    initial_lag_ms: u64,
    /// A stream delivers only whole blocks of this much block time.
    block_ms: u64,
}

#[derive(Debug, Default)]
struct Report {
    unready_ms: u64,
    max_lag_ms: u64,
    final_lag_ms: u64,
    source: Option<ReplicaId>,
    needs_snapshot_after_ms: Option<u64>,
}

impl Scenario {
    fn new(upstreams: &[Behavior], members: &[Behavior]) -> Self {
        Self {
            upstreams: upstreams.into(),
            members: members.into(),
            link_speed: 100_000,
            initial_lag_ms: 0,
            block_ms: BLOCK_INTERVAL_MS,
        }
    }

    fn get_behavior(&self, source: ReplicaId) -> Behavior {
        source
            .to_follower_index()
            .map_or_else(|| self.members[source.to_index()], |index| self.upstreams[index])
    }

    fn get_position(&self, time_ms: u64) -> Position {
        Position { height: time_ms / self.block_ms, timestamp_ms: time_ms - time_ms % self.block_ms }
    }

    /// Returns the block time up to which the stream may advance in this step.
    fn find_limit_ms(&self, source: ReplicaId, stream: &ModelStream, time_ms: u64) -> u64 {
        let age_ms = time_ms - stream.opened_ms;
        match self.get_behavior(source) {
            Behavior::Silent | Behavior::Pruned => 0,
            Behavior::Bursts { period_ms } => time_ms - age_ms % period_ms - period_ms,
            Behavior::Slows { after_ms, speed } if age_ms >= after_ms => {
                time_ms.min(stream.position_ms + speed * STEP_MS / 1_000)
            }
            Behavior::Correct | Behavior::Slows { .. } => time_ms,
        }
    }

    /// The members are preferred in their order, so hostile ones should come first.
    fn run_for(&self, duration_s: u64) -> Report {
        let (mut sources, mut report) = (HeadSources::default(), Report::default());
        let mut streams = BTreeMap::<(ReplicaId, Duration), ModelStream>::new();
        sources.restart_at(self.get_position(START_MS - self.initial_lag_ms));
        let upstreams = (0..self.upstreams.len()).filter_map(ReplicaId::from_follower_index);
        let mut group = GroupState {
            sources: upstreams.chain((0..self.members.len()).map(ReplicaId::from_index)).collect(),
            one_honest: (self.members.len() - 1) / 3 + 1,
            confirmed: Position::default(),
        };
        for elapsed_ms in (0..duration_s * 1_000).step_by(STEP_MS as usize) {
            let (now, time_ms) = (Duration::from_millis(elapsed_ms), START_MS + elapsed_ms);
            if elapsed_ms.is_multiple_of(CONFIRMATION_INTERVAL_MS) {
                group.confirmed = self.get_position(time_ms);
            }
            if elapsed_ms.is_multiple_of(TICK_INTERVAL_MS)
                && sources.update_streams(now, &group) == Some(HeadEvent::RoundFailed { is_pruned: true })
            {
                report.needs_snapshot_after_ms.get_or_insert(elapsed_ms);
            }
            let keys = Vec::from_iter(sources.iter_streams());
            streams.retain(|key, _| keys.contains(key));
            for key in keys {
                streams
                    .entry(key)
                    .or_insert(ModelStream { opened_ms: time_ms, position_ms: sources.head.timestamp_ms });
            }
            let mut demands = Vec::from_iter(streams.iter_mut().map(|(&(source, _), stream)| {
                (
                    self.find_limit_ms(source, stream, time_ms).saturating_sub(stream.position_ms),
                    source,
                    stream,
                )
            }));
            demands.sort_by_key(|demand| demand.0);
            let (mut capacity_ms, stream_count) = (self.link_speed * STEP_MS / 1_000, demands.len());
            for (index, (demand_ms, source, stream)) in demands.into_iter().enumerate() {
                let (previous, share_ms) = (
                    self.get_position(stream.position_ms),
                    demand_ms.min(capacity_ms / (stream_count - index) as u64),
                );
                (capacity_ms, stream.position_ms) = (capacity_ms - share_ms, stream.position_ms + share_ms);
                if self.get_position(stream.position_ms) != previous {
                    sources.record_block(now, source, self.get_position(stream.position_ms));
                } else if matches!(self.get_behavior(source), Behavior::Pruned) {
                    sources.record_failure(now, source, true);
                }
            }
            let is_unready = sources.head.timestamp_ms + MAX_LAG_MS < group.confirmed.timestamp_ms;
            report.unready_ms += u64::from(is_unready) * STEP_MS;
            report.final_lag_ms = time_ms - sources.head.timestamp_ms;
            report.max_lag_ms = report.max_lag_ms.max(report.final_lag_ms);
        }
        Report { source: sources.get_source(), ..report }
    }
}

const CORRECT_MEMBERS: [Behavior; 4] = [Behavior::Correct; 4];

#[test]
fn stalled_upstreams_delay_the_head_only_once() {
    for upstream_count in [1, 3, 16] {
        let report = Scenario::new(&vec![Behavior::Silent; upstream_count], &CORRECT_MEMBERS).run_for(600);
        assert!(
            report.unready_ms == 0 && report.max_lag_ms < 2_000,
            "upstream_count={upstream_count}: {report:?}"
        );
    }
}

#[test]
fn just_in_time_source_keeps_no_follower_unready() {
    let bursts = (2..40).map(|count| Behavior::Bursts { period_ms: 100 * count });
    let slowdowns = (0..30)
        .flat_map(|count| [0, 100, 500, 900].map(|speed| Behavior::Slows { after_ms: 230 * count, speed }));
    for behavior in bursts.chain(slowdowns) {
        let members = [behavior, Behavior::Correct, Behavior::Correct, Behavior::Correct];
        for scenario in [Scenario::new(&[behavior], &CORRECT_MEMBERS), Scenario::new(&[], &members)] {
            let report = scenario.run_for(300);
            assert!(
                report.unready_ms == 0 && report.max_lag_ms <= MAX_LAG_MS + 100,
                "{behavior:?}: {report:?}"
            );
        }
    }
}

#[test]
fn each_silent_member_delays_the_head_by_one_period() {
    let members = [[Behavior::Silent; 13].as_slice(), &[Behavior::Correct; 27]].concat();
    let report = Scenario::new(&[], &members).run_for(120);
    assert!(report.max_lag_ms <= 13 * 1_600 + 100 && report.final_lag_ms < 100, "{report:?}");
}

#[test]
fn follower_returns_to_the_first_upstream_that_works() {
    let report = Scenario::new(&[Behavior::Silent, Behavior::Correct, Behavior::Correct], &CORRECT_MEMBERS)
        .run_for(30);
    assert_eq!(report.source, ReplicaId::from_follower_index(1));
}

#[test]
fn head_catches_up_on_a_link_that_is_little_faster_than_the_log() {
    let slow = Behavior::Slows { after_ms: 0, speed: 300 };
    for (upstreams, first_member) in
        [(&[][..], Behavior::Correct), (&[], slow), (&[], Behavior::Silent), (&[slow], slow)]
    {
        let members = [first_member, Behavior::Correct, Behavior::Correct, Behavior::Correct];
        let scenario =
            Scenario { link_speed: 1_200, initial_lag_ms: 30_000, ..Scenario::new(upstreams, &members) };
        let report = scenario.run_for(240);
        assert!(
            report.max_lag_ms < 36_000 && report.final_lag_ms < MAX_LAG_MS,
            "{first_member:?}: {report:?}"
        );
    }
}

#[test]
fn block_that_takes_longer_than_a_trial_arrives_beside_a_silent_source() {
    let members = [Behavior::Silent, Behavior::Correct, Behavior::Correct, Behavior::Correct];
    let scenario = Scenario {
        link_speed: 4_000,
        initial_lag_ms: 200_000,
        block_ms: 40_000,
        ..Scenario::new(&[], &members)
    };
    let report = scenario.run_for(400);
    assert!(report.final_lag_ms < 60_000, "{report:?}");
}

#[test]
fn snapshot_replaces_pruned_blocks_only_if_no_upstream_keeps_up() {
    let trickle = Behavior::Slows { after_ms: 0, speed: 100 };
    for (upstream, needs_snapshot) in [(Behavior::Correct, false), (Behavior::Silent, true), (trickle, true)]
    {
        let scenario = Scenario {
            link_speed: 3_000,
            initial_lag_ms: 100_000,
            ..Scenario::new(&[upstream], &[Behavior::Pruned; 4])
        };
        let report = scenario.run_for(6);
        assert_eq!(report.needs_snapshot_after_ms.is_some(), needs_snapshot, "{upstream:?}: {report:?}");
    }
}
