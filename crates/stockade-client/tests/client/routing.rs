//! A client at one location, whose messages all prefer the nearby first replica.

use std::time::Duration;

use stockade_client::{Client, ClientConfig, ErrorCode, SubmitOptions, SubmitOutcome};
use tokio::{
    sync::mpsc,
    time::{Instant, sleep},
};

use crate::{
    mock::{Behavior, FIRST_REPLICA, MockGroup},
    submitting::assert_saved_once,
};

const NEARBY_LATENCY: Duration = Duration::from_millis(200);
const REMOTE_LATENCY: Duration = Duration::from_millis(300);
const MESSAGES_PER_S: usize = 40;

struct LocatedClient {
    group: MockGroup,
    client: Client,
    options: SubmitOptions,
}

/// What happened to the messages of one call of [`LocatedClient::submit_for`].
#[derive(Debug)]
struct Phase {
    max_latency: Duration,
    entry_attempt_count: usize,
    remote_attempt_count: usize,
}

impl LocatedClient {
    /// Measures the normal latency of the first replica.
    async fn start() -> Self {
        let group = MockGroup::start(&[]);
        group.lock_log().has_heartbeats = true;
        let client = group.create_client(ClientConfig::default());
        let options = SubmitOptions { entry: Some(FIRST_REPLICA), duplicate_count: 0 };
        let client = Self { group, client, options };
        client.set_latencies(NEARBY_LATENCY, REMOTE_LATENCY);
        assert_eq!(client.submit_for(2).await.remote_attempt_count, 0);
        client
    }

    fn set_latencies(&self, nearby: Duration, remote: Duration) {
        self.group.lock_log().reply_latencies = Some([nearby, remote, remote, remote, remote]);
    }

    fn set_behavior(&self, behavior: Behavior) {
        self.group.lock_log().behaviors[0] = behavior;
    }

    /// Waits for the outcomes, and asserts that each message is saved once.
    async fn submit_for(&self, duration_s: usize) -> Phase {
        self.submit_at_rate(duration_s, MESSAGES_PER_S).await
    }

    async fn submit_at_rate(&self, duration_s: usize, messages_per_s: usize) -> Phase {
        self.group.lock_log().submission_counts.fill(0);
        let (sender, mut outcomes) = mpsc::unbounded_channel::<(SubmitOutcome, Duration)>();
        for _ in 0..duration_s * messages_per_s {
            let (sender, started_at) = (sender.clone(), Instant::now());
            let message = self.client.create_message(b"payload").unwrap();
            self.client.submit_with_callback(message, self.options, move |outcome| {
                sender.send((outcome, started_at.elapsed())).unwrap()
            });
            sleep(Duration::from_secs(1) / messages_per_s as u32).await;
        }
        drop(sender);
        let mut max_latency = Duration::ZERO;
        while let Some((outcome, latency)) = outcomes.recv().await {
            assert_saved_once(&self.group, &outcome);
            max_latency = max_latency.max(latency);
        }
        sleep(REMOTE_LATENCY).await;
        let counts = self.group.lock_log().submission_counts;
        Phase { max_latency, entry_attempt_count: counts[0], remote_attempt_count: counts[1..].iter().sum() }
    }
}

fn is_within(phase: &Phase, latency: Duration) -> bool {
    phase.max_latency <= latency * 11 / 10
}

#[tokio::test(start_paused = true)]
async fn member_that_was_late_once_is_used_again_within_10_seconds() {
    let client = LocatedClient::start().await;
    client.set_behavior(Behavior::Late);
    client.set_latencies(5 * NEARBY_LATENCY, REMOTE_LATENCY);
    client.submit_for(2).await;
    client.set_behavior(Behavior::Honest);
    client.set_latencies(NEARBY_LATENCY, REMOTE_LATENCY);
    client.submit_for(1).await;
    let phase = client.submit_for(2).await;
    assert!(is_within(&phase, NEARBY_LATENCY), "the member is still avoided: {phase:?}");
}

/// The leader serves the member in time until messages depend on it again.
#[tokio::test(start_paused = true)]
async fn no_message_depends_on_a_late_member_for_two_minutes() {
    let client = LocatedClient::start().await;
    client.set_behavior(Behavior::Late);
    client.submit_for(1).await;
    client.set_behavior(Behavior::Honest);
    let phase = client.submit_at_rate(115, 1).await;
    assert_eq!((phase.entry_attempt_count, phase.remote_attempt_count), (115, 115));
    client.submit_at_rate(10, 1).await;
    assert_eq!(client.submit_for(1).await.remote_attempt_count, 0);
}

#[tokio::test(start_paused = true)]
async fn slow_member_or_slow_group_gets_only_probes() {
    // In the second case the copies arrive first, as if a full host delayed every commit.
    for (nearby, remote) in [(5 * NEARBY_LATENCY, REMOTE_LATENCY), (2 * NEARBY_LATENCY, 2 * REMOTE_LATENCY)] {
        let client = LocatedClient::start().await;
        client.set_behavior(Behavior::Late);
        client.set_latencies(nearby, remote);
        client.submit_for(2).await;
        let phase = client.submit_for(5).await;
        assert!((3..=10).contains(&phase.entry_attempt_count), "{phase:?}");
        assert!(is_within(&phase, remote) && phase.remote_attempt_count == 5 * MESSAGES_PER_S, "{phase:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn late_member_on_full_hosts_gets_only_probes_and_is_avoided_for_30_seconds() {
    let client = LocatedClient::start().await;
    client.group.lock_log().timestamp_offset_ms = 1_000_000;
    client.group.lock_log().block_interval_ms = 120;
    client.submit_for(1).await;
    client.set_behavior(Behavior::Late);
    client.submit_for(1).await;
    client.set_behavior(Behavior::Honest);
    let phase = client.submit_for(5).await;
    assert!(phase.entry_attempt_count <= 10, "{phase:?}");
    client.submit_at_rate(25, 1).await;
    assert_eq!(client.submit_for(1).await.remote_attempt_count, 0);
}

#[tokio::test(start_paused = true)]
async fn member_that_was_stalled_for_70_seconds_gets_its_messages_alone_within_3_seconds() {
    let client = LocatedClient::start().await;
    client.set_behavior(Behavior::Stall);
    client.submit_at_rate(2, 4).await;
    let phase = client.submit_at_rate(68, 4).await;
    assert!(is_within(&phase, REMOTE_LATENCY), "a probe has delayed a message: {phase:?}");
    client.set_behavior(Behavior::Honest);
    client.submit_for(2).await;
    let phase = client.submit_for(1).await;
    assert!(is_within(&phase, NEARBY_LATENCY) && phase.remote_attempt_count == 0, "{phase:?}");
}

/// Heartbeats keep the stream open, and no message of another entry replica overtakes the stalled ones.
#[tokio::test(start_paused = true)]
async fn steady_load_leaves_its_only_entry_replica_if_that_stalls() {
    let client = LocatedClient::start().await;
    client.set_behavior(Behavior::Stall);
    client.submit_for(2).await;
    let phase = client.submit_for(2).await;
    assert!(is_within(&phase, REMOTE_LATENCY), "{phase:?}");
}

#[tokio::test(start_paused = true)]
async fn refused_or_forged_result_of_a_copy_does_not_delay_its_message() {
    let refusals = [ErrorCode::Busy, ErrorCode::Unavailable, ErrorCode::Expired, ErrorCode::Invalid];
    for behavior in refusals.map(Behavior::RefuseSubmissions).into_iter().chain([Behavior::UnorderedFork]) {
        let client = LocatedClient::start().await;
        client.set_behavior(Behavior::Late);
        client.submit_for(1).await;
        client.set_behavior(behavior);
        let phase = client.submit_for(2).await;
        assert!(
            phase.entry_attempt_count > 0 && is_within(&phase, REMOTE_LATENCY),
            "{behavior:?}: {phase:?}"
        );
        assert_eq!(phase.remote_attempt_count, 2 * MESSAGES_PER_S, "{behavior:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn copy_is_one_of_the_duplicates() {
    let mut client = LocatedClient::start().await;
    client.set_behavior(Behavior::Late);
    client.submit_for(1).await;
    client.options.duplicate_count = 1;
    let phase = client.submit_for(1).await;
    assert_eq!((phase.entry_attempt_count, phase.remote_attempt_count), (MESSAGES_PER_S, MESSAGES_PER_S));
}

#[tokio::test(start_paused = true)]
async fn messages_that_leave_an_avoided_entry_together_go_to_one_member() {
    let client = LocatedClient::start().await;
    client.set_behavior(Behavior::Late);
    client.submit_for(1).await;
    client.group.lock_log().submission_counts.fill(0);
    let submit_message =
        |_| client.client.submit_message(client.client.create_message(b"payload").unwrap(), client.options);
    (0..32).map(submit_message).collect::<tokio::task::JoinSet<_>>().join_all().await;
    sleep(REMOTE_LATENCY).await;
    let counts = client.group.lock_log().submission_counts;
    assert!(counts[1..].contains(&32), "submission_counts={counts:?}");
}
