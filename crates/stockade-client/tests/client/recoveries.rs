//! A client that keeps running across a recovery from backups.

use std::time::{Duration, SystemTime};

use stockade_client::{ClientConfig, ClientError, ErrorCode, SubmitOptions};
use stockade_types::{FORMAT_VERSION, RECOVERED_EPOCH_VERSION, ReplicaId, testing::TestGroup};

use crate::{
    mock::{Behavior, FIRST_REPLICA, MockGroup, create_refusing_address},
    submitting::{assert_saved_once, submit_to_first_replica},
};

/// The `format_version` of a recovered epoch in earlier releases, and in this one.
const EPOCH_VERSIONS: [u16; 2] = [FORMAT_VERSION, RECOVERED_EPOCH_VERSION];

fn start_group(recovered_epoch_version: u16) -> MockGroup {
    let group = MockGroup::start(&[]);
    group.lock_log().recovered_epoch_version = recovered_epoch_version;
    group
}

#[tokio::test(start_paused = true)]
async fn subscription_fails_only_if_a_recovery_abandons_one_of_its_messages() {
    for epoch_version in EPOCH_VERSIONS {
        for kept_height in [1, 2] {
            let group = start_group(epoch_version);
            (0..2).for_each(|_| group.lock_log().append_block(1, &[]));
            let client = group.create_client(ClientConfig::default());
            let mut subscription = client.subscribe(0);
            assert_eq!(subscription.receive_messages().await.unwrap().len(), 2);
            group.lock_log().recover_from_height(kept_height);
            group.lock_log().append_block(3, &[]);
            let result = subscription.receive_messages().await.map(|messages| messages.len());
            let expected = if kept_height == 1 {
                Err(ClientError::HistoryReplaced { height: 2, next_index: 2 })
            } else {
                Ok(3)
            };
            assert_eq!(result, expected);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn client_discards_the_blocks_that_a_recovery_has_abandoned() {
    for epoch_version in EPOCH_VERSIONS {
        let group = start_group(epoch_version);
        (0..8).for_each(|_| group.lock_log().append_block(1, &[]));
        let client = group.create_client(ClientConfig::default());
        for from_index in 0..8 {
            client.read_messages(from_index, 1).await.unwrap();
        }
        group.lock_log().recover_from_height(1);
        assert_saved_once(&group, &submit_to_first_replica(&client).await);
        assert_eq!(client.read_messages(4, 1).await, Ok(Vec::new()));
    }
}

#[tokio::test(start_paused = true)]
async fn subscription_checks_a_block_that_is_far_below_the_closing_block() {
    for epoch_version in EPOCH_VERSIONS {
        for is_replaced in [false, true] {
            let group = start_group(epoch_version);
            (0..2).for_each(|_| group.lock_log().append_block(1, &[]));
            let mut subscription = group.create_client(ClientConfig::default()).subscribe(0);
            assert_eq!(subscription.receive_messages().await.unwrap().len(), 2);
            {
                let mut log = group.lock_log();
                if is_replaced {
                    log.truncate_log(1);
                }
                (0..4).for_each(|_| log.append_block(0, &[]));
                log.recover_from_height(5);
                log.append_block(3, &[]);
            }
            let result = subscription.receive_messages().await.map(|messages| messages.len());
            let error = ClientError::HistoryReplaced { height: 2, next_index: 2 };
            assert_eq!(result, if is_replaced { Err(error) } else { Ok(3) });
        }
    }
}

#[tokio::test(start_paused = true)]
async fn query_does_not_wait_for_a_height_that_a_recovery_has_abandoned() {
    for epoch_version in EPOCH_VERSIONS {
        let group = start_group(epoch_version);
        group.lock_log().is_query_height_limited = true;
        (0..8).for_each(|_| group.lock_log().append_block(1, &[]));
        let client = group
            .create_client(ClientConfig { request_timeout: Duration::from_secs(2), ..Default::default() });
        client.read_messages(7, 1).await.unwrap();
        group.lock_log().recover_from_height(1);
        assert_eq!(client.query_service("key", None).await.unwrap().result, "key");
    }
}

/// The position has the number of the recovered epoch, so no closing header excludes it.
#[tokio::test(start_paused = true)]
async fn subscription_in_a_lost_epoch_fails_before_the_recovered_log_reaches_its_height() {
    let group = MockGroup::start(&[]);
    group.lock_log().replace_keys();
    (0..8).for_each(|_| group.lock_log().append_block(1, &[]));
    let client = group.create_client(ClientConfig::default());
    let mut subscription = client.subscribe(7);
    assert_eq!(subscription.receive_messages().await.unwrap().len(), 1);
    group.lock_log().signers = TestGroup::new(4);
    group.lock_log().recover_from_height(0);
    let result = tokio::time::timeout(Duration::from_secs(60), async {
        client.refresh_epochs().await.unwrap();
        subscription.receive_messages().await
    });
    assert_eq!(result.await, Ok(Err(ClientError::HistoryReplaced { height: 9, next_index: 8 })));
}

#[tokio::test(start_paused = true)]
async fn subscription_at_a_pruned_block_continues_after_a_recovery_only_if_an_archive_proves_it() {
    for (pruned_count, is_replaced) in [(2, false), (2, true), (3, false), (3, true), (4, false), (4, true)] {
        let group = MockGroup::start(&[]);
        group.lock_log().append_block(1, &[]);
        let mut subscription = group.create_client(ClientConfig::default()).subscribe(0);
        assert_eq!(subscription.receive_messages().await.unwrap().len(), 1);
        {
            let mut log = group.lock_log();
            if is_replaced {
                log.truncate_log(0);
                log.append_block(0, &[]);
            }
            (0..4).for_each(|_| log.append_block(0, &[]));
            log.recover_from_height(5);
            log.append_block(2, &[]);
            log.pruned_replicas = (0..pruned_count).collect();
        }
        let result = tokio::time::timeout(Duration::from_secs(60), subscription.receive_messages()).await;
        let expected = match (pruned_count, is_replaced) {
            (4, _) => Err(ClientError::HistoryUnverifiable { height: 1, next_index: 1 }),
            (_, true) => Err(ClientError::HistoryReplaced { height: 1, next_index: 1 }),
            (_, false) => Ok(2),
        };
        assert_eq!(result.unwrap().map(|messages| messages.len()), expected, "pruned_count {pruned_count}");
    }
}

#[tokio::test(start_paused = true)]
async fn subscription_fails_if_the_certificate_of_a_recovery_proves_a_block_that_replaces_its_own() {
    for epoch_version in EPOCH_VERSIONS {
        let group = start_group(epoch_version);
        group.lock_log().append_block(1, &[]);
        let mut subscription = group.create_client(ClientConfig::default()).subscribe(0);
        assert_eq!(subscription.receive_messages().await.unwrap().len(), 1);
        {
            let mut log = group.lock_log();
            log.truncate_log(0);
            log.append_block(3, &[]);
            log.recover_from_height(1);
        }
        let result = subscription.receive_messages().await.map(|messages| messages.len());
        assert_eq!(result, Err(ClientError::HistoryReplaced { height: 1, next_index: 1 }));
    }
}

#[tokio::test(start_paused = true)]
async fn subscription_at_a_pruned_block_waits_for_an_unavailable_archive_after_a_recovery() {
    let group = MockGroup::start(&[]);
    group.lock_log().append_block(1, &[]);
    let mut subscription = group.create_client(ClientConfig::default()).subscribe(0);
    assert_eq!(subscription.receive_messages().await.unwrap().len(), 1);
    {
        let mut log = group.lock_log();
        (0..4).for_each(|_| log.append_block(0, &[]));
        log.recover_from_height(5);
        log.append_block(2, &[]);
        (log.pruned_replicas, log.unavailable_replicas) = (vec![0, 1, 2], vec![3]);
    }
    let result = tokio::time::timeout(Duration::from_secs(60), subscription.receive_messages()).await;
    group.lock_log().unavailable_replicas.clear();
    assert_eq!(subscription.receive_messages().await.unwrap().len(), 2);
    assert!(result.is_err(), "a kept block is reported as replaced");
}

#[tokio::test(start_paused = true)]
async fn subscription_at_a_pruned_block_is_unavailable_if_a_member_stays_down_after_a_recovery() {
    let group = MockGroup::start(&[]);
    group.lock_log().append_block(1, &[]);
    let mut subscription = group.create_client(ClientConfig::default()).subscribe(0);
    assert_eq!(subscription.receive_messages().await.unwrap().len(), 1);
    {
        let mut log = group.lock_log();
        log.truncate_log(0);
        (0..5).for_each(|_| log.append_block(0, &[]));
        log.recover_from_height(5);
        log.append_block(2, &[]);
        (log.pruned_replicas, log.unavailable_replicas) = (vec![0, 1, 2], vec![3]);
    }
    let error = subscription.receive_messages().await.unwrap_err();
    assert!(matches!(error, ClientError::Unavailable(_)), "{error}");
    assert!(error.to_string().contains("replica 3"), "{error}");
    group.lock_log().unavailable_replicas.clear();
    let expected = ClientError::HistoryReplaced { height: 1, next_index: 1 };
    assert_eq!(subscription.receive_messages().await, Err(expected));
}

#[tokio::test(start_paused = true)]
async fn subscription_at_a_pruned_block_does_not_accept_an_empty_block_of_a_fork_as_proof() {
    let group = MockGroup::start(&[Behavior::SinglePage; 4]);
    group.lock_log().append_block(1, &[]);
    let mut subscription = group.create_client(ClientConfig::default()).subscribe(0);
    assert_eq!(subscription.receive_messages().await.unwrap().len(), 1);
    {
        let mut log = group.lock_log();
        log.truncate_log(0);
        (1..=9).for_each(|height| log.append_block((height == 2).into(), &[]));
        log.subscription_limits.clear();
    }
    // Each stream proves height 9 before the subscription opens the next one.
    while group.lock_log().subscription_limits.len() < 4 {
        tokio::time::timeout(Duration::from_millis(50), subscription.receive_messages()).await.unwrap_err();
    }
    {
        let mut log = group.lock_log();
        log.behaviors.fill(Behavior::Honest);
        log.recover_from_height(9);
        log.append_block(2, &[]);
        (log.pruned_replicas, log.last_pruned_height) = ((0..4).collect(), 1);
    }
    let result = subscription.receive_messages().await.map(|messages| messages.len());
    assert_eq!(result, Err(ClientError::HistoryUnverifiable { height: 1, next_index: 1 }));
}

/// No member has the summaries that would link the subscription's block to the closing block.
#[tokio::test(start_paused = true)]
async fn subscription_is_unverifiable_after_a_lossless_recovery_if_every_member_has_pruned_its_block() {
    let group = MockGroup::start(&[]);
    group.lock_log().append_block(1, &[]);
    let mut subscription = group.create_client(ClientConfig::default()).subscribe(0);
    assert_eq!(subscription.receive_messages().await.unwrap().len(), 1);
    {
        let mut log = group.lock_log();
        (0..4).for_each(|_| log.append_block(0, &[]));
        log.recover_from_height(5);
        log.append_block(2, &[]);
        log.pruned_replicas = (0..4).collect();
    }
    for _repetition in 0..2 {
        let result = subscription.receive_messages().await.map(|messages| messages.len());
        assert_eq!(result, Err(ClientError::HistoryUnverifiable { height: 1, next_index: 1 }));
    }
    let mut resumed = group.create_client(ClientConfig::default()).subscribe(subscription.get_next_index());
    let messages = resumed.receive_messages().await.unwrap();
    assert_eq!(Vec::from_iter(messages.iter().map(|message| message.index)), [1, 2]);
}

/// The spare replica is a hostile follower, and replica 0 a hostile member. The kept block has one message, the abandoned
/// ones have two each, and the new one has three.
fn start_group_with_abandoned_log() -> MockGroup {
    let group = MockGroup::start(&[]);
    let mut log = group.lock_log();
    [1, 2, 2, 2].into_iter().for_each(|message_count| log.append_block(message_count, &[]));
    log.recover_from_height(1);
    log.append_block(3, &[]);
    (log.behaviors[0], log.behaviors[4]) = (Behavior::ServeAbandonedLog, Behavior::ServeAbandonedLog);
    log.epoch_hiders = vec![0, 4];
    drop(log);
    group
}

fn create_follower_config(group: &MockGroup) -> ClientConfig {
    ClientConfig {
        followers: vec![group.api_addresses[&ReplicaId::from_index(4)].clone()],
        ..Default::default()
    }
}

#[tokio::test(start_paused = true)]
async fn client_with_epochs_from_before_a_recovery_returns_no_abandoned_message() {
    let group = start_group_with_abandoned_log();
    let expected = group.lock_log().list_messages().split_off(1);
    let create_client = || group.create_client(create_follower_config(&group));
    let member_subscription = group.create_client(ClientConfig::default()).subscribe(1);
    for messages in [
        create_client().read_messages(1, 0).await,
        create_client().subscribe(1).receive_messages().await,
        member_subscription.with_preferred_replica(ReplicaId::from_index(0)).receive_messages().await,
    ] {
        assert_eq!(Vec::from_iter(messages.unwrap().into_iter().map(|entry| entry.message)), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn old_history_needs_a_quorum_or_allow_stale() {
    let group = start_group_with_abandoned_log();
    group.lock_log().unavailable_replicas = vec![1, 2, 3];
    group.lock_log().epoch_refusals[1..4].fill(Some(ErrorCode::Unavailable));
    let error = group.create_client(create_follower_config(&group)).read_messages(1, 0).await.unwrap_err();
    assert!(
        matches!(error, ClientError::Unavailable(_)) && error.to_string().contains("no recent block"),
        "{error}"
    );
    let client = group.create_client(ClientConfig { allow_stale: true, ..create_follower_config(&group) });
    assert_eq!(client.read_messages(1, 0).await.unwrap().len(), 4);
}

#[tokio::test(start_paused = true)]
async fn recent_block_of_the_source_replaces_the_quorum_after_one_check_at_any_clock_offset() {
    for (lead_ms, hostile_claim_ms) in [(-600_000, 1), (0, u64::MAX), (600_000, 1)] {
        let group = MockGroup::start(&[]);
        (0..4).for_each(|_| group.lock_log().append_block(1, &[]));
        let block_time_ms = group.lock_log().set_block_time(lead_ms);
        group.lock_log().block_time_claims_ms = [hostile_claim_ms, block_time_ms, block_time_ms, 0, 0];
        group.lock_log().epoch_refusals[3] = Some(ErrorCode::Unavailable);
        let client = group.create_client(create_follower_config(&group));
        for (delay_s, is_block_new, check_count) in [(0, false, 1), (100, true, 1), (4, false, 2)] {
            tokio::time::sleep(Duration::from_secs(delay_s)).await;
            if is_block_new {
                group.lock_log().timestamp_offset_ms += 1000 * delay_s;
                group.lock_log().append_block(0, &[]);
            }
            assert_eq!(client.read_messages(0, 1).await.unwrap().len(), 1);
            assert_eq!(group.lock_log().epoch_request_counts[1], check_count, "lead_ms={lead_ms}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn client_that_reaches_only_a_follower_uses_its_local_clock() {
    let mut group = MockGroup::start(&[]);
    group.lock_log().set_block_time(2_500);
    group.lock_log().append_block(1, &[]);
    group.lock_log().epoch_delays[..4].fill(Duration::from_secs(600));
    group.lock_log().behaviors[..4].fill(Behavior::Refuse(ErrorCode::Unavailable));
    for is_refused in [false, true] {
        if is_refused {
            group.api_addresses.values_mut().take(4).for_each(|address| *address = create_refusing_address());
        }
        let create_client = || group.create_client(create_follower_config(&group));
        assert_eq!(create_client().read_messages(0, 1).await.unwrap().len(), 1);
        assert_eq!(create_client().subscribe(0).receive_messages().await.unwrap().len(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn abandoned_block_is_neither_a_receipt_nor_read_nor_a_position_at_any_clock_offset() {
    for lead_ms in [-600_000, 2_500] {
        let group = MockGroup::start(&[Behavior::ServeAbandonedLog]);
        let create_client = || group.create_client(ClientConfig::default());
        let message = create_client().create_message(b"lost").unwrap();
        {
            let mut log = group.lock_log();
            (0..2).for_each(|_| log.append_block(1, &[]));
            log.set_block_time(lead_ms);
            log.append_block(0, std::slice::from_ref(&message));
            log.recover_from_height(1);
            log.append_block(5, &[]);
            log.epoch_hiders = vec![0];
        }
        let subscribe = |index| create_client().subscribe(index).with_preferred_replica(FIRST_REPLICA);
        for index in [2, 3] {
            let expected = group.lock_log().list_messages()[index as usize].clone();
            assert_eq!(subscribe(index).receive_messages().await.unwrap()[0].message, expected);
        }
        let options = SubmitOptions { entry: Some(FIRST_REPLICA), duplicate_count: 0 };
        assert_eq!(create_client().submit_message(message, options).await.unwrap().index, 8);
    }
}

#[tokio::test(start_paused = true)]
async fn timely_receipts_of_new_messages_need_no_epoch_check() {
    let group = MockGroup::start(&[]);
    let client = group.create_client(ClientConfig::default());
    for _ in 0..3 {
        assert_saved_once(&group, &submit_to_first_replica(&client).await);
        tokio::time::sleep(Duration::from_secs(60)).await;
    }
    assert_eq!(group.lock_log().epoch_request_counts, [0; 5]);
}

#[tokio::test(start_paused = true)]
async fn error_names_the_clock_offset_of_a_client_that_reaches_only_a_follower() {
    for (lead_ms, direction) in [(600_000, "ahead of"), (-600_000, "behind")] {
        let mut group = MockGroup::start(&[]);
        let started_at = SystemTime::now();
        let now_ms = started_at.duration_since(SystemTime::UNIX_EPOCH).unwrap().as_millis() as u64;
        // The mock adds 1 s per height.
        group.lock_log().timestamp_offset_ms = now_ms.saturating_add_signed(lead_ms) - 1_000;
        group.lock_log().append_block(1, &[]);
        group.api_addresses.values_mut().take(4).for_each(|address| *address = create_refusing_address());
        let config = create_follower_config(&group);
        let prefix = format!("the newest verified block from {} is ", config.followers[0]);
        let read_error = group.create_client(config.clone()).read_messages(0, 1).await.unwrap_err();
        let mut subscription = group.create_client(config).subscribe(0);
        tokio::time::timeout(Duration::from_secs(60), subscription.receive_messages()).await.unwrap_err();
        for error in [&read_error, subscription.get_outage().unwrap()] {
            assert!(matches!(error, ClientError::Unavailable(_)), "{error}");
            let text = error.to_string();
            let (offset_ms, suffix) = text.split_once(&prefix).expect(&text).1.split_once(" ms ").unwrap();
            let deviation_ms = offset_ms.parse::<u128>().unwrap().abs_diff(600_000);
            assert!(deviation_ms <= started_at.elapsed().unwrap().as_millis() + 1, "{text}");
            assert!(suffix.starts_with(&format!("{direction} the local clock")), "{text}");
            let remedies = "synchronize the clock, reach a quorum of members, or use allow_stale";
            assert!(suffix.contains(remedies) && text.contains("replicas 0, 1, 2, 3"), "{text}");
        }
    }
}
