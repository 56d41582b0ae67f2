use std::time::Duration;

use stockade_client::{ClientConfig, ClientError, ErrorCode, Lookup, Subscription};
use stockade_types::{Digest, Message};

use crate::{
    mock::{Behavior, FIRST_REPLICA, Log, MockGroup},
    submitting::{assert_saved_once, submit_to_first_replica},
};

const FORGERIES: [Behavior; 3] =
    [Behavior::OmitFirstMessage, Behavior::OmitLastMessageOfBlock, Behavior::AlterPayload];

fn start_with_history(behaviors: &[Behavior]) -> (MockGroup, Vec<Message>) {
    let group = MockGroup::start(behaviors);
    [5, 3, 4, 2].into_iter().for_each(|count| group.lock_log().append_block(count, &[]));
    let messages = group.lock_log().list_messages();
    (group, messages)
}

#[tokio::test(start_paused = true)]
async fn forged_pages_are_never_returned() {
    for behavior in FORGERIES {
        let (group, expected) = start_with_history(&[behavior; 4]);
        let client = group.create_client(ClientConfig::default());
        assert!(matches!(client.read_messages(1, 0).await, Err(ClientError::Unavailable(_))), "{behavior:?}");
        group.lock_log().behaviors[3] = Behavior::Honest;
        let page = client.read_messages(1, 0).await.unwrap();
        assert_eq!(page.into_iter().map(|entry| entry.message).collect::<Vec<_>>(), expected[1..8]);
    }
}

#[tokio::test(start_paused = true)]
async fn one_replica_cannot_hide_the_log() {
    let (group, expected) = start_with_history(&[Behavior::HideLog]);
    let client = group.create_client(ClientConfig::default());
    for _ in 0..40 {
        assert_eq!(client.read_messages(2, 1).await.unwrap()[0].message, expected[2]);
        let lookup = client.lookup_message(expected[6].get_id(), None).await.unwrap();
        assert!(matches!(lookup, Lookup::Saved(receipt) if receipt.inclusion.index == 6));
        assert_eq!(client.lookup_message(Digest::ZERO, None).await, Ok(Lookup::Unknown));
    }
    assert_eq!(client.read_messages(14, 1).await, Ok(Vec::new()));
    group.lock_log().behaviors.fill(Behavior::HideLog);
    assert_eq!(client.lookup_message(Digest::ZERO, None).await, Ok(Lookup::Expired));
}

#[tokio::test(start_paused = true)]
async fn lookup_rejects_the_valid_receipt_of_another_message() {
    let (group, expected) = start_with_history(&[Behavior::WrongIndex; 4]);
    let result =
        group.create_client(ClientConfig::default()).lookup_message(expected[6].get_id(), None).await;
    assert!(matches!(result, Err(ClientError::Unavailable(_))));
}

#[tokio::test(start_paused = true)]
async fn subscription_fails_over_without_a_gap_or_a_repeat() {
    for behavior in FORGERIES.into_iter().chain([Behavior::HideLog]) {
        let (group, _) = start_with_history(&[]);
        let client = group.create_client(ClientConfig::default());
        let (mut subscription, mut received) =
            (client.subscribe(3).with_preferred_replica(FIRST_REPLICA), Vec::new());
        while subscription.get_next_index() < 14 {
            received.extend(subscription.receive_messages().await.unwrap());
        }
        {
            let mut log = group.lock_log();
            log.behaviors[0] = behavior;
            log.replace_keys();
            log.append_block(4, &[]);
            log.append_block(2, &[]);
        }
        while subscription.get_next_index() < 20 {
            received.extend(subscription.receive_messages().await.unwrap());
        }
        let expected: Vec<_> = (0..).zip(group.lock_log().list_messages()).skip(3).collect();
        assert_eq!(
            received.into_iter().map(|entry| (entry.index, entry.message)).collect::<Vec<_>>(),
            expected
        );
    }
}

#[tokio::test(start_paused = true)]
async fn subscription_leaves_a_replica_that_replays_old_empty_blocks() {
    let group = MockGroup::start(&[Behavior::ReplayEmptyBlocks]);
    (0..120).for_each(|_| group.lock_log().append_block(0, &[]));
    group.lock_log().append_block(1, &[]);
    let client = group.create_client(ClientConfig::default());
    let mut subscription = client.subscribe(0).with_preferred_replica(FIRST_REPLICA);
    let result = tokio::time::timeout(Duration::from_secs(30), subscription.receive_messages()).await;
    assert_eq!(result.expect("one replica withheld a saved message for 30 s").unwrap()[0].index, 0);
}

async fn stall_until_page_limit(group: &MockGroup, subscription: &mut Subscription) {
    while !group.lock_log().subscription_limits.contains(&256) {
        tokio::time::timeout(Duration::from_millis(10), subscription.receive_messages()).await.unwrap_err();
    }
    group.lock_log().behaviors.fill(Behavior::Honest);
    tokio::time::advance(Duration::from_secs(24)).await;
}

#[tokio::test(start_paused = true)]
async fn subscription_requests_full_pages_after_a_recent_block() {
    let group = MockGroup::start(&[Behavior::Stall; 4]);
    group.lock_log().timestamp_offset_ms = 1 << 50;
    let mut subscription = group.create_client(ClientConfig::default()).subscribe(0);
    let read_log = async {
        stall_until_page_limit(&group, &mut subscription).await;
        let stalled_stream_count = group.lock_log().subscription_limits.len();
        while !group.lock_log().subscription_limits.ends_with(&[0]) {
            // Without a backlog, 10 messages per second are too few to raise the limit.
            let has_new_stream = group.lock_log().subscription_limits.len() > stalled_stream_count;
            let page =
                tokio::time::timeout(Duration::from_millis(100), subscription.receive_messages()).await;
            if page.ok().transpose().unwrap().is_none() && has_new_stream {
                group.lock_log().append_block(1, &[]);
            }
        }
    };
    tokio::time::timeout(Duration::from_secs(600), read_log).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn subscription_requests_small_pages_after_timeouts_and_full_ones_on_a_fast_link() {
    let (group, _) = start_with_history(&[Behavior::Stall; 4]);
    let mut subscription = group.create_client(ClientConfig::default()).subscribe(0);
    let read_log = async {
        stall_until_page_limit(&group, &mut subscription).await;
        let mut messages = Vec::new();
        while !group.lock_log().subscription_limits.ends_with(&[256, 0]) {
            group.lock_log().append_block(255, &[]);
            let page =
                tokio::time::timeout(Duration::from_millis(100), subscription.receive_messages()).await;
            messages.extend(page.into_iter().flat_map(Result::unwrap).map(|entry| entry.message));
        }
        messages
    };
    let messages = tokio::time::timeout(Duration::from_secs(600), read_log).await.unwrap();
    assert!(!messages.is_empty() && group.lock_log().list_messages().starts_with(&messages));
}

#[tokio::test(start_paused = true)]
async fn subscription_reports_an_outage_until_a_replica_answers() {
    let (group, expected) = start_with_history(&[Behavior::Refuse(ErrorCode::Unavailable); 4]);
    let mut subscription = group.create_client(ClientConfig::default()).subscribe(0);
    let wait_for_outage = async {
        while subscription.get_outage().is_none() {
            assert!(
                tokio::time::timeout(Duration::from_millis(1), subscription.receive_messages())
                    .await
                    .is_err()
            );
        }
    };
    tokio::time::timeout(Duration::from_secs(60), wait_for_outage).await.unwrap();
    assert!(subscription.get_outage().unwrap().to_string().contains("refused"));
    group.lock_log().behaviors[2] = Behavior::Honest;
    assert_eq!(subscription.receive_messages().await.unwrap()[0].message, expected[0]);
    assert_eq!(subscription.get_outage(), None);
}

#[tokio::test(start_paused = true)]
async fn certificate_of_retired_keys_needs_confirmation_by_current_members() {
    let (group, expected) = start_with_history(&[Behavior::ForgeFirstBlock; 4]);
    group.lock_log().replace_keys();
    let client = group.create_client(ClientConfig::default());
    client.refresh_epochs().await.unwrap();
    assert!(matches!(client.read_messages(0, 1).await, Err(ClientError::Unavailable(_))));
    group.lock_log().behaviors[1..].fill(Behavior::Honest);
    assert_eq!(client.read_messages(0, 1).await.unwrap()[0].message, expected[0]);
    assert_saved_once(&group, &submit_to_first_replica(&client).await);
}

/// The certificate has the vote of hostile member 0, the commit vote of member 1 for a block that a view change
/// dropped, and a later signature with the retired key of member 2.
#[tokio::test(start_paused = true)]
async fn refuses_a_dropped_block_whose_certificate_one_retired_key_completes() {
    let (group, expected) = start_with_history(&[
        Behavior::ForgeFirstBlock,
        Behavior::Honest,
        Behavior::Honest,
        Behavior::Honest,
    ]);
    group.lock_log().replace_key(2);
    // Each client starts at a random member.
    for _ in 0..100 {
        let client = group.create_client(ClientConfig::default());
        client.refresh_epochs().await.unwrap();
        let page = client.read_messages(0, 1).await.unwrap();
        assert!(page[0].message == expected[0], "the client returned a message of a dropped block");
    }
}

/// Only replica 0 has the closed epoch, which is longer than three ranges of summaries. Returns the number of ranges that
/// each of two consecutive pages took.
async fn read_archive(behavior: Behavior, close_epoch: fn(&mut Log)) -> Result<[usize; 2], ClientError> {
    let (group, expected) =
        start_with_history(&[behavior, Behavior::PruneLog, Behavior::PruneLog, Behavior::PruneLog]);
    (0..3_100).for_each(|_| group.lock_log().append_block(0, &[]));
    close_epoch(&mut group.lock_log());
    // A timeout would repeat ranges, and a forged page is only refused at the timeout.
    let request_timeout = Duration::from_secs(if behavior == Behavior::Honest { 120 } else { 3 });
    let client = group.create_client(ClientConfig { request_timeout, ..ClientConfig::default() });
    client.refresh_epochs().await.unwrap();
    let mut range_counts = [0; 2];
    for (index, range_count) in [0, 8].into_iter().zip(&mut range_counts) {
        let page = client.read_messages(index as u64, 1).await?;
        assert!(page[0].message == expected[index], "the client returned a message of a forged block");
        *range_count = std::mem::take(&mut group.lock_log().block_range_count);
    }
    Ok(range_counts)
}

#[tokio::test(start_paused = true)]
async fn descendants_prove_pruned_blocks_that_rest_on_retired_keys() {
    assert_eq!(read_archive(Behavior::Honest, |log| log.replace_key(2)).await.unwrap(), [1, 1]);
    assert_eq!(read_archive(Behavior::Honest, Log::replace_keys).await.unwrap(), [5, 1]);
}

#[tokio::test(start_paused = true)]
async fn refuses_a_forged_block_at_a_height_that_a_quorum_has_pruned() {
    for close_epoch in [|log: &mut Log| log.replace_key(2), Log::replace_keys] {
        let result = read_archive(Behavior::ForgeFirstBlock, close_epoch).await;
        assert!(matches!(result, Err(ClientError::Unavailable(_))), "{result:?}");
    }
}

/// Only replica 0 has the closed epoch, and it takes `range_delay` for each of its four ranges of summaries. Returns
/// whether the first read of a new client, and the first page of another's subscription, have the first message.
async fn read_distant_archive(behavior: Behavior, range_delay: Duration) -> [bool; 2] {
    let pruned = Behavior::Refuse(ErrorCode::Pruned);
    let (group, expected) = start_with_history(&[behavior, pruned, pruned, pruned]);
    (0..3_100).for_each(|_| group.lock_log().append_block(0, &[]));
    group.lock_log().replace_keys();
    group.lock_log().pruned_replicas = vec![1, 2, 3];
    group.lock_log().block_range_delay = range_delay;
    let [reader, subscriber] = [(); 2].map(|()| group.create_client(ClientConfig::default()));
    reader.refresh_epochs().await.unwrap();
    subscriber.refresh_epochs().await.unwrap();
    let read_pages =
        async { [reader.read_messages(0, 1).await, subscriber.subscribe(0).receive_messages().await] };
    let pages = tokio::time::timeout(Duration::from_secs(120), read_pages).await.unwrap();
    pages.map(|page| match page {
        Ok(page) => {
            assert!(page[0].message == expected[0], "the client returned a message of a forged block");
            true
        }
        Err(ClientError::Unavailable(_)) => false,
        Err(error) => panic!("{error}"),
    })
}

#[tokio::test(start_paused = true)]
async fn read_and_subscription_continue_while_summaries_are_verified() {
    assert_eq!(read_distant_archive(Behavior::Honest, Duration::from_millis(1_200)).await, [true; 2]);
}

#[tokio::test(start_paused = true)]
async fn read_and_subscription_end_once_no_new_summaries_are_verified() {
    assert_eq!(read_distant_archive(Behavior::Honest, Duration::from_secs(6)).await, [false; 2]);
    assert_eq!(
        read_distant_archive(Behavior::ForgeFirstBlock, Duration::from_millis(1_200)).await,
        [false; 2]
    );
}

#[tokio::test(start_paused = true)]
async fn summaries_of_a_long_epoch_are_fetched_in_few_round_trips() {
    let (group, round_trip) = (MockGroup::start(&[]), Duration::from_millis(100));
    (0..2).for_each(|_| group.lock_log().append_block(1, &[]));
    group.lock_log().append_uncertified_blocks(30 * 1024);
    group.lock_log().replace_keys();
    group.lock_log().pruned_replicas = vec![1, 2, 3];
    let client = group.create_client(ClientConfig::default());
    client.refresh_epochs().await.unwrap();
    group.lock_log().behaviors[1..].fill(Behavior::PruneLog);
    group.lock_log().block_range_delay = round_trip;
    let started_at = tokio::time::Instant::now();
    assert_eq!(client.read_messages(0, 1).await.unwrap().len(), 1);
    assert!(started_at.elapsed() < 10 * round_trip, "{:?}", started_at.elapsed());
}

#[tokio::test(start_paused = true)]
async fn block_is_verified_again_if_its_confirmation_reveals_retired_keys() {
    let group = MockGroup::start(&[Behavior::ForgeFirstBlock]);
    (0..4).for_each(|_| group.lock_log().append_block(1, &[]));
    group.lock_log().replace_keys();
    group.lock_log().epoch_hiders = vec![0];
    let config =
        ClientConfig { followers: vec![group.api_addresses[&FIRST_REPLICA].clone()], ..Default::default() };
    let expected = group.lock_log().list_messages()[0].clone();
    assert_eq!(group.create_client(config.clone()).read_messages(0, 1).await.unwrap()[0].message, expected);
    assert_eq!(
        group.create_client(config).subscribe(0).receive_messages().await.unwrap()[0].message,
        expected
    );
}
