//! Results, which have proofs, and queries, which have none.

use std::time::Duration;

use stockade_client::{ClientConfig, ClientError, ErrorCode};

use crate::{
    mock::{Behavior, FIRST_REPLICA, MockGroup, create_refusing_address},
    submitting::submit_to_first_replica,
};

#[tokio::test(start_paused = true)]
async fn answer_of_one_member_is_not_believed() {
    for hostile in [
        Behavior::AlterPayload,
        Behavior::WrongIndex,
        Behavior::Refuse(ErrorCode::Invalid),
        Behavior::Refuse(ErrorCode::Pruned),
    ] {
        let group = MockGroup::start(&[hostile]);
        for _ in 0..20 {
            let client = group.create_client(ClientConfig::default());
            assert_eq!(client.wait_for_result(7).await.unwrap(), "result 7");
            assert_eq!(client.query_service("key", None).await.unwrap().result, "key");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn entry_replica_can_neither_forge_nor_withhold_the_result_of_a_saved_message() {
    for behavior in [
        Behavior::Honest,
        Behavior::AlterPayload,
        Behavior::RepeatResultSignature,
        Behavior::WrongIndex,
        Behavior::Stall,
        Behavior::Refuse(ErrorCode::Pruned),
    ] {
        let group = MockGroup::start(&[]);
        let client = group.create_client(ClientConfig::default());
        let saved = submit_to_first_replica(&client).await.result.unwrap();
        assert_eq!(saved.replica, FIRST_REPLICA);
        group.lock_log().behaviors[0] = behavior;
        let proven = client.wait_for_saved_result(&saved).await.unwrap();
        assert_eq!(proven.result, format!("result {}", saved.index), "{behavior:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn answers_that_do_not_agree_are_unavailable() {
    let unavailable = Behavior::Refuse(ErrorCode::Unavailable);
    let group = MockGroup::start(&[Behavior::AlterPayload, unavailable, unavailable]);
    let client = group
        .create_client(ClientConfig { submit_timeout: Duration::from_millis(300), ..Default::default() });
    assert!(matches!(client.query_service("key", None).await, Err(ClientError::Unavailable(_))));
    group.lock_log().behaviors[3] = Behavior::AlterPayload;
    assert!(matches!(client.wait_for_result(7).await, Err(ClientError::Unavailable(_))));
    group.lock_log().behaviors.fill(Behavior::Refuse(ErrorCode::NotFound));
    assert!(matches!(client.wait_for_result(7).await, Err(ClientError::NotFound(_))));
}

#[tokio::test(start_paused = true)]
async fn query_reflects_the_clients_own_message() {
    let group = MockGroup::start(&[Behavior::Lag; 2]);
    (0..10).for_each(|_| group.lock_log().append_block(1, &[]));
    let client = group.create_client(ClientConfig::default());
    let saved = submit_to_first_replica(&client).await.result.unwrap();
    for _ in 0..20 {
        assert_eq!(client.query_service("key", None).await.unwrap().height, saved.height);
    }
}

#[tokio::test(start_paused = true)]
async fn value_that_differs_at_every_height_is_read_at_a_common_height() {
    let client = MockGroup::start(&[]).create_client(ClientConfig::default());
    let answer = client.query_service("height", None).await.unwrap();
    assert_eq!(answer.result, answer.height.to_string());
}

#[tokio::test(start_paused = true)]
async fn silent_member_does_not_delay_a_refusal() {
    let refusal = Behavior::Refuse(ErrorCode::NotFound);
    let group = MockGroup::start(&[Behavior::Stall, refusal, refusal, refusal]);
    let client =
        group.create_client(ClientConfig { request_timeout: Duration::from_secs(600), ..Default::default() });
    let result = tokio::time::timeout(Duration::from_secs(60), client.wait_for_result(7)).await;
    assert!(matches!(result, Ok(Err(ClientError::NotFound(_)))), "{result:?}");
}

/// A pause of the test could hide a cached epoch check, so it has several attempts.
#[tokio::test(start_paused = true)]
async fn member_that_was_just_removed_does_not_confirm_a_result() {
    for _ in 0..5 {
        let group = MockGroup::start(&[]);
        let client = group.create_client(ClientConfig::default());
        client.wait_for_result(7).await.unwrap();
        group.lock_log().replace_last_member();
        let (hostile, unavailable) = (Behavior::AlterPayload, Behavior::Refuse(ErrorCode::Unavailable));
        group.lock_log().behaviors = [hostile, unavailable, Behavior::Honest, hostile, Behavior::Honest];
        assert_eq!(
            client.wait_for_result(7).await.unwrap(),
            "result 7",
            "the client counts a removed member"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn retired_key_and_a_hostile_member_prove_no_result_to_an_outdated_client() {
    let group = MockGroup::start(&[]);
    (0..5).for_each(|_| group.lock_log().append_block(0, &[]));
    let client =
        group.create_client(ClientConfig { submit_timeout: Duration::from_secs(1), ..Default::default() });
    client.wait_for_result(7).await.unwrap();
    group.lock_log().replace_last_member();
    group.lock_log().behaviors.fill(Behavior::AlterPayload);
    let error = client.wait_for_result(7).await.unwrap_err();
    assert!(error.to_string().contains("rests on retired keys"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn each_result_without_a_quorum_of_signatures_needs_an_epoch_check() {
    let group = MockGroup::start(&[]);
    group.lock_log().result_signer_count = 2;
    group.lock_log().epoch_delays.fill(Duration::from_millis(10));
    let client = group.create_client(ClientConfig::default());
    for index in 0..5 {
        assert_eq!(client.wait_for_result(index).await.unwrap(), format!("result {index}"));
    }
    assert!(group.lock_log().epoch_request_counts.iter().sum::<usize>() >= 5 * 3);
}

#[tokio::test(start_paused = true)]
async fn consecutive_results_need_no_epoch_check_each() {
    for behavior in
        [Behavior::Honest, Behavior::Stall, Behavior::AlterPayload, Behavior::Refuse(ErrorCode::Pruned)]
    {
        let group = MockGroup::start(&[behavior]);
        group.lock_log().epoch_delays.fill(Duration::from_millis(400));
        let client = group.create_client(ClientConfig::default());
        for index in 0..30 {
            assert_eq!(client.wait_for_result(index).await.unwrap(), format!("result {index}"));
        }
        let check_count = group.lock_log().epoch_request_counts[1];
        assert!(check_count < 15, "30 results took {check_count} epoch checks");
    }
}

#[tokio::test(start_paused = true)]
async fn equal_results_of_a_later_epoch_cause_an_epoch_check() {
    let group = MockGroup::start(&[]);
    let client = group.create_client(ClientConfig::default());
    client.wait_for_result(7).await.unwrap();
    group.lock_log().replace_last_member();
    client.wait_for_result(7).await.unwrap();
    assert_eq!(client.get_epochs().get_newest().epoch.number, 1);
}

#[tokio::test(start_paused = true)]
async fn query_of_a_common_height_does_not_wait_for_an_epoch_check() {
    let group = MockGroup::start(&[]);
    group.lock_log().epoch_delays.fill(Duration::from_secs(600));
    group.lock_log().blocks_per_query = 10;
    let client =
        group.create_client(ClientConfig { request_timeout: Duration::from_secs(600), ..Default::default() });
    let wait_for_second_round = async {
        while group.lock_log().service_height <= 4 * 10 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::select! {
        result = client.query_service("height", None) => panic!("{result:?} needs an epoch check"),
        result = tokio::time::timeout(Duration::from_secs(60), wait_for_second_round) => result.unwrap(),
    }
}

#[tokio::test(start_paused = true)]
async fn service_calls_wait_for_submit_timeout_while_every_member_refuses_connections() {
    let mut group = MockGroup::start(&[]);
    group.api_addresses.values_mut().for_each(|address| *address = create_refusing_address());
    let submit_timeout = Duration::from_secs(60);
    let client = group.create_client(ClientConfig { submit_timeout, ..Default::default() });
    let started_at = tokio::time::Instant::now();
    let results = tokio::join!(client.wait_for_result(7), client.query_service("key", None));
    assert!(
        matches!(results, (Err(ClientError::Unavailable(_)), Err(ClientError::Unavailable(_)))),
        "{results:?}"
    );
    assert!(started_at.elapsed() >= submit_timeout, "both calls fail before submit_timeout");
}

#[tokio::test(start_paused = true)]
async fn retired_key_and_a_hostile_member_forge_no_result_of_a_page() {
    for behavior in [Behavior::SplitResultSections, Behavior::ForgeOversizedResults] {
        for is_subscription in [false, true] {
            let group = MockGroup::start(&[]);
            group.lock_log().behaviors.fill(behavior);
            group.lock_log().append_block(2, &[]);
            let client = group.create_client(ClientConfig::default());
            group.lock_log().replace_last_member();
            let read_page = async || match is_subscription {
                true => client.subscribe(0).with_results().receive_messages().await,
                false => client.read_messages_with_results(0, 0).await,
            };
            let page = tokio::time::timeout(Duration::from_secs(20), read_page()).await;
            assert!(!matches!(page, Ok(Ok(_))), "{behavior:?}, is_subscription={is_subscription}: {page:?}");
            group.lock_log().behaviors.fill(Behavior::Honest);
            let results =
                read_page().await.unwrap().into_iter().map(|message| message.result.unwrap().result);
            assert_eq!(Vec::from_iter(results), ["true", "true"]);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn neither_side_of_a_split_is_believed_but_the_only_running_services_are() {
    let group = MockGroup::start(&[
        Behavior::Honest,
        Behavior::Honest,
        Behavior::RunOtherRules,
        Behavior::RunOtherRules,
    ]);
    group.lock_log().result_signer_count = 2;
    let client = group.create_client(ClientConfig::default());
    let error = client.wait_for_result(7).await.unwrap_err();
    assert!(error.to_string().contains("prove different results"), "{error}");
    group.lock_log().behaviors[2..4].fill(Behavior::Stall);
    assert!(matches!(client.wait_for_result(7).await, Err(ClientError::Unavailable(_))));
    group.lock_log().behaviors[2] = Behavior::Refuse(ErrorCode::Unavailable);
    assert_eq!(client.wait_for_result(7).await.unwrap(), "result 7");
}
