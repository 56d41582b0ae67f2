//! Busy replies, outages, and replicas that do not read.

use std::time::Duration;

use stockade_client::{Client, ClientConfig, ClientError, ErrorCode, SavedMessage, SubmitOptions};
use tokio::{task::JoinSet, time::Instant};

use crate::{
    mock::{Behavior, FIRST_REPLICA, MockGroup},
    submitting::{assert_saved_once, submit_to_first_replica},
};

const BUSY: Behavior = Behavior::Refuse(ErrorCode::Busy);

#[tokio::test(start_paused = true)]
async fn message_is_busy_only_if_no_member_has_capacity() {
    let group = MockGroup::start(&[BUSY; 3]);
    let create_client = || group.create_client(ClientConfig::default());
    for _ in 0..20 {
        assert_saved_once(&group, &submit_to_first_replica(&create_client()).await);
    }
    group.lock_log().behaviors.fill(BUSY);
    let outcome = submit_to_first_replica(&create_client()).await;
    assert!(matches!(outcome.result, Err(ClientError::Busy { .. })), "{outcome:?}");
}

#[tokio::test(start_paused = true)]
async fn overloaded_group_gets_each_message_at_most_twice() {
    let group = MockGroup::start(&[BUSY; 4]);
    let client = group.create_client(ClientConfig::default());
    assert!(submit_to_first_replica(&client).await.result.is_err());
    group.lock_log().submission_counts.fill(0);
    for _ in 0..100 {
        assert!(matches!(submit_to_first_replica(&client).await.result, Err(ClientError::Busy { .. })));
    }
    assert!(group.lock_log().submission_counts.iter().sum::<usize>() <= 200);
}

#[tokio::test(start_paused = true)]
async fn message_that_one_member_refuses_just_after_an_overload_is_saved_by_another() {
    let group = MockGroup::start(&[BUSY; 4]);
    let client = group.create_client(ClientConfig::default());
    assert!(submit_to_first_replica(&client).await.result.is_err());
    group.lock_log().behaviors[1..].fill(Behavior::Honest);
    tokio::time::sleep(Duration::from_millis(1_100)).await;
    assert_saved_once(&group, &submit_to_first_replica(&client).await);
}

/// The messages exceed the replicas' flow-control windows, but not the bytes that the client may queue.
#[tokio::test(start_paused = true)]
async fn messages_that_no_replica_reads_end_as_busy() {
    for (payload_bytes, message_count) in [(32 << 10, 220), (4 << 10, 1760)] {
        let group = MockGroup::start(&[Behavior::IgnoreStream; 4]);
        let (client, mut results) = (group.create_client(ClientConfig::default()), JoinSet::new());
        for _ in 0..message_count {
            let message = client.create_message(&vec![0; payload_bytes]).unwrap();
            results.spawn(client.submit_message(message, SubmitOptions::default()));
            tokio::task::yield_now().await;
        }
        let result = results.join_next().await.unwrap().unwrap();
        assert!(matches!(result, Err(ClientError::Busy { .. })), "{result:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn busy_error_names_the_cause_that_the_replicas_gave() {
    let group = MockGroup::start(&[BUSY; 4]);
    let error =
        submit_to_first_replica(&group.create_client(ClientConfig::default())).await.result.unwrap_err();
    assert!(error.to_string().contains(": refused); retry with the same message after"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn outage_costs_one_probe_per_member_and_pause_and_its_messages_are_saved_afterwards() {
    let group = MockGroup::start(&[Behavior::Refuse(ErrorCode::Unavailable); 4]);
    let (client, mut results) = (group.create_client(ClientConfig::default()), JoinSet::new());
    let mut submit_message = || {
        results.spawn(
            client.submit_message(client.create_message(b"payload").unwrap(), SubmitOptions::default()),
        )
    };
    submit_message();
    while group.lock_log().submission_counts[..4].iter().any(|count| *count < 2) {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    group.lock_log().submission_counts.fill(0);
    let started_at = Instant::now();
    (0..200).for_each(|_| _ = submit_message());
    tokio::time::sleep(Duration::from_millis(500)).await;
    let attempt_count: usize = group.lock_log().submission_counts.iter().sum();
    let max_count = 4 * (2 + started_at.elapsed().as_millis() as usize / 100);
    assert!(attempt_count <= max_count, "attempt_count {attempt_count} exceeds max_count {max_count}");
    group.lock_log().behaviors.fill(Behavior::Honest);
    assert!(results.join_all().await.iter().all(Result::is_ok));
}

async fn submit_large_message(client: &Client) -> Result<SavedMessage, ClientError> {
    let options = SubmitOptions { entry: Some(FIRST_REPLICA), duplicate_count: 0 };
    client.submit_message(client.create_message(&[0; 40_000]).unwrap(), options).await
}

#[tokio::test(start_paused = true)]
async fn refusal_of_a_large_message_diverts_only_large_ones() {
    let group = MockGroup::start(&[Behavior::RefuseLargeMessages]);
    let client = group.create_client(ClientConfig::default());
    submit_large_message(&client).await.unwrap();
    submit_large_message(&client).await.unwrap();
    assert_eq!(group.lock_log().submission_counts[0], 1);
    // The burst exceeds the smallest congestion window.
    let options = SubmitOptions { entry: Some(FIRST_REPLICA), duplicate_count: 0 };
    let submit_message = |_| client.submit_message(client.create_message(b"payload").unwrap(), options);
    let results = (0..100).map(submit_message).collect::<JoinSet<_>>().join_all().await;
    assert!(results.into_iter().all(|result| result.unwrap().replica == FIRST_REPLICA));
}

/// Each replica's `retry_after_ms` has passed before the next one replies.
#[tokio::test(start_paused = true)]
async fn overload_of_large_messages_ends_only_those_as_busy() {
    let group = MockGroup::start(&[Behavior::RefuseLargeMessages; 4]);
    group.lock_log().commit_latency = Duration::from_millis(100);
    let client = group.create_client(ClientConfig::default());
    let result = submit_large_message(&client).await;
    assert!(matches!(result, Err(ClientError::Busy { .. })), "{result:?}");
    assert_eq!(group.lock_log().submission_counts, [1, 1, 1, 1, 0]);
    assert_eq!(submit_to_first_replica(&client).await.result.unwrap().replica, FIRST_REPLICA);
}
