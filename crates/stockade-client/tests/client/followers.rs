//! History that every member has pruned, and that a configured follower may retain.

use std::time::Duration;

use stockade_client::{Client, ClientConfig, ClientError, ErrorCode, Subscription};
use stockade_types::{Digest, ReplicaId};
use tokio::time::{Instant, sleep, timeout};

use crate::mock::{Behavior, MockGroup, create_refusing_address};

const PRUNED: Behavior = Behavior::Refuse(ErrorCode::Pruned);
const UNAVAILABLE: Behavior = Behavior::Refuse(ErrorCode::Unavailable);
const BUSY: Behavior = Behavior::Refuse(ErrorCode::Busy);
/// The spare replica of the mock group.
const FOLLOWER_INDEX: usize = 4;

/// The log has one message, which every member has pruned.
fn start_pruned_group(follower_behavior: Behavior) -> MockGroup {
    let group = MockGroup::start(&[PRUNED, PRUNED, PRUNED, PRUNED, follower_behavior]);
    group.lock_log().append_block(1, &[]);
    group
}

fn get_follower_address(group: &MockGroup) -> String {
    group.api_addresses[&ReplicaId::from_index(FOLLOWER_INDEX)].clone()
}

fn create_client(group: &MockGroup, followers: Vec<String>) -> Client {
    group.create_client(ClientConfig { followers, ..Default::default() })
}

async fn collect_query_errors(group: &MockGroup, client: &Client) -> [ClientError; 3] {
    let message_id = group.lock_log().list_messages()[0].get_id();
    [
        client.read_messages(0, 1).await.unwrap_err(),
        client.lookup_message(message_id, None).await.unwrap_err(),
        client.wait_for_result(0).await.unwrap_err(),
    ]
}

async fn assert_subscription_waits(subscription: &mut Subscription) {
    let result = timeout(Duration::from_secs(30), subscription.receive_messages()).await;
    assert!(result.is_err(), "{result:?}");
    assert!(matches!(subscription.get_outage(), Some(ClientError::Unavailable(_))));
}

#[tokio::test(start_paused = true)]
async fn history_is_unavailable_until_the_follower_returns() {
    for behavior in [UNAVAILABLE, BUSY, Behavior::MalformedStatus] {
        let group = start_pruned_group(behavior);
        let address = get_follower_address(&group);
        let client = create_client(&group, vec![address.clone()]);
        for error in collect_query_errors(&group, &client).await {
            assert!(matches!(error, ClientError::Unavailable(_)), "{error}");
            assert!(error.to_string().contains(&address), "{error}");
        }
        group.lock_log().behaviors[FOLLOWER_INDEX] = Behavior::Honest;
        assert_eq!(client.read_messages(0, 1).await.unwrap().len(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn subscription_waits_until_the_follower_returns() {
    for behavior in [UNAVAILABLE, BUSY, Behavior::Stall] {
        let group = start_pruned_group(behavior);
        let mut subscription = create_client(&group, vec![get_follower_address(&group)]).subscribe(0);
        assert_subscription_waits(&mut subscription).await;
        group.lock_log().behaviors[FOLLOWER_INDEX] = Behavior::Honest;
        assert_eq!(subscription.receive_messages().await.unwrap()[0].index, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn read_retries_a_busy_follower() {
    let group = start_pruned_group(BUSY);
    let client = create_client(&group, vec![get_follower_address(&group)]);
    let end_overload = async {
        sleep(Duration::from_secs(1)).await;
        group.lock_log().behaviors[FOLLOWER_INDEX] = Behavior::Honest;
    };
    assert_eq!(tokio::join!(client.read_messages(0, 1), end_overload).0.unwrap().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn history_is_pruned_only_if_every_follower_has_pruned_it() {
    let group = start_pruned_group(PRUNED);
    let client = create_client(&group, vec![get_follower_address(&group)]);
    let subscription_error = client.subscribe(0).receive_messages().await.unwrap_err();
    for error in collect_query_errors(&group, &client).await.into_iter().chain([subscription_error]) {
        assert!(matches!(error, ClientError::Pruned(_)), "{error}");
    }
    let client = create_client(&group, vec![get_follower_address(&group), create_refusing_address()]);
    let started_at = Instant::now();
    let subscription_error = client.subscribe(0).receive_messages().await.unwrap_err();
    assert!(started_at.elapsed() >= Duration::from_secs(72), "{subscription_error}");
    for error in collect_query_errors(&group, &client).await.into_iter().chain([subscription_error]) {
        assert!(matches!(error, ClientError::Unavailable(_)), "{error}");
    }
}

#[tokio::test(start_paused = true)]
async fn lookup_is_pruned_if_the_follower_does_not_know_the_message() {
    let group = start_pruned_group(Behavior::Honest);
    let client = create_client(&group, vec![get_follower_address(&group)]);
    let result = client.lookup_message(Digest([7; 32]), None).await;
    assert!(matches!(result, Err(ClientError::Pruned(_))), "{result:?}");
}

/// The time is simulated.
#[tokio::test(start_paused = true)]
async fn silent_follower_delays_only_the_first_read() {
    let group = MockGroup::start(&[[Behavior::Honest; 4].as_slice(), &[Behavior::Stall]].concat());
    group.lock_log().append_block(1, &[]);
    let client = create_client(&group, vec![get_follower_address(&group)]);
    client.wait_for_result(0).await.unwrap();
    let started_at = Instant::now();
    for _ in 0..10 {
        client.wait_for_result(0).await.unwrap();
    }
    assert!(started_at.elapsed() < Duration::from_secs(2), "{:?}", started_at.elapsed());
}
