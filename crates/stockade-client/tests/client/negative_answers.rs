//! Answers that have no proof: expired, invalid, unknown, pruned and the end of the log.

use std::time::Duration;

use stockade_client::{ClientConfig, ClientError, ErrorCode, FailureKind, Lookup};
use stockade_types::{Digest, Message};

use crate::{
    mock::{Behavior, MockGroup, create_refusing_address},
    submitting::{assert_saved_once, submit_to_first_replica},
};

const UNAVAILABLE: Behavior = Behavior::Refuse(ErrorCode::Unavailable);
const PRUNED: Behavior = Behavior::Refuse(ErrorCode::Pruned);
/// The client asks members in random order.
const REPETITION_COUNT: usize = 30;

fn start_with_message(behaviors: &[Behavior]) -> (MockGroup, Message) {
    let group = MockGroup::start(behaviors);
    group.lock_log().append_block(1, &[]);
    let message = group.lock_log().list_messages().remove(0);
    (group, message)
}

/// Replica 0 and the replaced replica 3 are hostile, and hide the epoch in which only replica 4 serves.
fn start_with_replaced_member(hostile: Behavior, correct: Behavior) -> (MockGroup, Message) {
    let (group, message) = start_with_message(&[hostile, correct, correct, hostile]);
    group.lock_log().replace_last_member();
    group.lock_log().epoch_hiders = vec![0, 3];
    (group, message)
}

#[tokio::test(start_paused = true)]
async fn replaced_member_does_not_count_toward_a_refusal() {
    for code in [ErrorCode::Expired, ErrorCode::Invalid, ErrorCode::TooLarge, ErrorCode::Unavailable] {
        let (group, _) = start_with_replaced_member(Behavior::Refuse(code), UNAVAILABLE);
        assert_saved_once(
            &group,
            &submit_to_first_replica(&group.create_client(ClientConfig::default())).await,
        );
    }
}

#[tokio::test(start_paused = true)]
async fn replaced_member_does_not_count_toward_a_negative_read() {
    for hostile in [Behavior::HideLog, Behavior::Lag, PRUNED, UNAVAILABLE] {
        let (group, message) = start_with_replaced_member(hostile, UNAVAILABLE);
        let create_client = || group.create_client(ClientConfig::default());
        let lookup = create_client().lookup_message(message.get_id(), None).await;
        assert!(matches!(lookup, Ok(Lookup::Saved(_))), "{hostile:?}: {lookup:?}");
        assert_eq!(create_client().read_messages(0, 1).await.unwrap()[0].message, message);
    }
    let (group, message) = start_with_replaced_member(PRUNED, PRUNED);
    let mut subscription = group.create_client(ClientConfig::default()).subscribe(0);
    assert_eq!(subscription.receive_messages().await.unwrap()[0].message, message);
}

#[tokio::test(start_paused = true)]
async fn hostile_member_and_lagging_member_cannot_hide_a_message() {
    let (group, message) = start_with_message(&[Behavior::Lag; 2]);
    for _ in 0..REPETITION_COUNT {
        let create_client = || group.create_client(ClientConfig::default());
        assert_eq!(create_client().read_messages(0, 1).await.unwrap()[0].message, message);
        assert!(matches!(create_client().lookup_message(message.get_id(), None).await, Ok(Lookup::Saved(_))));
    }
}

#[tokio::test(start_paused = true)]
async fn log_never_ends_below_a_verified_message() {
    let (group, _) = start_with_message(&[]);
    let client =
        group.create_client(ClientConfig { request_timeout: Duration::from_secs(2), ..Default::default() });
    assert_eq!(client.read_messages(0, 1).await.unwrap().len(), 1);
    group.lock_log().behaviors.fill(Behavior::Lag);
    assert!(matches!(client.read_messages(0, 1).await, Err(ClientError::Unavailable(_))));
}

#[tokio::test(start_paused = true)]
async fn one_member_cannot_name_the_cause_of_an_outage() {
    for code in [ErrorCode::Pruned, ErrorCode::GroupMismatch, ErrorCode::Forbidden] {
        let group = MockGroup::start(&[Behavior::Refuse(code), UNAVAILABLE, UNAVAILABLE, UNAVAILABLE]);
        let result = group.create_client(ClientConfig::default()).read_messages(0, 1).await;
        assert!(matches!(result, Err(ClientError::Unavailable(_))), "{code:?}: {result:?}");
    }
}

/// One member cannot establish `expired` or `unknown`, but it has not said that it lacks the history.
#[tokio::test(start_paused = true)]
async fn negative_answer_of_the_only_archive_does_not_count_as_pruned() {
    let (group, _) = start_with_message(&[PRUNED; 3]);
    let client = group.create_client(ClientConfig::default());
    let result = client.lookup_message(Digest([7; 32]), None).await;
    assert!(matches!(result, Err(ClientError::Unavailable(_))), "{result:?}");

    group.lock_log().behaviors[3] = Behavior::Refuse(ErrorCode::Expired);
    let result = submit_to_first_replica(&client).await.result;
    let Err(ClientError::OutcomeUnknown { failures, .. }) = result else { panic!("{result:?}") };
    let codes = Vec::from_iter(failures.iter().map(|failure| failure.kind));
    assert!(codes.contains(&FailureKind::Refused(ErrorCode::Expired)), "{failures}");
    assert_eq!(group.lock_log().submission_counts[..4], [1; 4]);
}

#[tokio::test(start_paused = true)]
async fn history_is_pruned_only_if_every_member_lacks_it() {
    let (group, message) = start_with_message(&[PRUNED; 3]);
    let client = group.create_client(ClientConfig::default());
    assert_eq!(client.read_messages(0, 1).await.unwrap()[0].message, message);
    assert_eq!(client.subscribe(0).receive_messages().await.unwrap()[0].message, message);

    group.lock_log().behaviors[2..].fill(UNAVAILABLE);
    assert!(matches!(client.read_messages(0, 1).await, Err(ClientError::Unavailable(_))));

    group.lock_log().behaviors.fill(PRUNED);
    for error in [
        client.read_messages(0, 1).await.unwrap_err(),
        client.lookup_message(message.get_id(), None).await.unwrap_err(),
        client.subscribe(0).receive_messages().await.unwrap_err(),
        submit_to_first_replica(&client).await.result.unwrap_err(),
    ] {
        assert!(matches!(error, ClientError::Pruned(_)), "{error}");
    }
}

#[tokio::test(start_paused = true)]
async fn message_whose_receipt_was_lost_is_never_called_invalid_or_busy() {
    for code in [ErrorCode::Invalid, ErrorCode::Busy] {
        let refusal = Behavior::Refuse(code);
        let group = MockGroup::start(&[Behavior::SaveAndDisconnect, refusal, refusal, refusal]);
        let client = group.create_client(ClientConfig::default());
        let end_refusals = async {
            while group.lock_log().submission_counts[1..].iter().sum::<usize>() < 5 {
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
            group.lock_log().behaviors.fill(Behavior::Honest);
            std::future::pending().await
        };
        let outcome = tokio::select! {
            outcome = submit_to_first_replica(&client) => outcome,
            outcome = end_refusals => outcome,
        };
        assert_saved_once(&group, &outcome);
    }
}

#[tokio::test(start_paused = true)]
async fn member_that_missed_an_epoch_does_not_confirm_the_old_one() {
    let (group, message) = start_with_replaced_member(Behavior::HideLog, UNAVAILABLE);
    group.lock_log().stale_replicas = vec![1];
    group.lock_log().epoch_delays[2] = Duration::from_secs(1);
    let lookup = group.create_client(ClientConfig::default()).lookup_message(message.get_id(), None).await;
    assert!(matches!(lookup, Ok(Lookup::Saved(_))), "{lookup:?}");
}

#[tokio::test(start_paused = true)]
async fn clock_that_is_behind_does_not_skip_the_epoch_check() {
    let group = MockGroup::start(&[]);
    group.lock_log().timestamp_offset_ms = 1 << 50;
    group.lock_log().append_block(1, &[]);
    let client = group.create_client(ClientConfig::default());
    client.read_messages(0, 1).await.unwrap();
    group.lock_log().replace_last_member();
    client.wait_for_result(0).await.unwrap();
    assert_eq!(client.get_epochs().get_newest().epoch.number, 1);
}

#[tokio::test(start_paused = true)]
async fn history_that_one_member_serves_without_sufficient_proof_is_not_pruned() {
    let (group, _) = start_with_message(&[Behavior::ForgeFirstBlock, PRUNED, PRUNED, PRUNED]);
    group.lock_log().replace_keys();
    let client = group.create_client(ClientConfig::default());
    client.refresh_epochs().await.unwrap();
    for error in [
        client.read_messages(0, 1).await.unwrap_err(),
        client.subscribe(0).receive_messages().await.unwrap_err(),
    ] {
        assert!(matches!(error, ClientError::Unavailable(_)), "{error}");
        assert!(error.to_string().contains("replica 0"), "{error}");
    }
}

/// On a slow link, every member opens the stream and then times out before its first page.
#[tokio::test(start_paused = true)]
async fn subscription_continues_after_a_first_round_of_open_streams_without_a_page() {
    let (group, expected) = start_with_message(&[Behavior::Stall; 4]);
    let mut subscription = group.create_client(ClientConfig::default()).subscribe(0);
    let has_every_member_failed = |outage: Option<&ClientError>| matches!(outage, Some(ClientError::Unavailable(failures)) if failures.iter().len() == 4);
    while !has_every_member_failed(subscription.get_outage()) {
        let result = tokio::time::timeout(Duration::from_millis(100), subscription.receive_messages()).await;
        assert!(result.is_err(), "{result:?}");
    }
    group.lock_log().behaviors.fill(Behavior::Honest);
    assert_eq!(subscription.receive_messages().await.unwrap()[0].message, expected);
}

#[tokio::test(start_paused = true)]
async fn subscription_retries_an_archive_that_timed_out() {
    let (group, expected) = start_with_message(&[Behavior::Stall, PRUNED, PRUNED, PRUNED]);
    let mut subscription = group.create_client(ClientConfig::default()).subscribe(0);
    while group.lock_log().subscription_limits.len() <= 4 {
        let result = tokio::time::timeout(Duration::from_millis(10), subscription.receive_messages()).await;
        if let Ok(messages) = result {
            return assert_eq!(messages.unwrap()[0].message, expected);
        }
        if subscription.get_outage().is_some() {
            group.lock_log().behaviors[0] = Behavior::Honest;
        }
    }
    assert_eq!(subscription.receive_messages().await.unwrap()[0].message, expected);
}

#[tokio::test(start_paused = true)]
async fn history_is_unavailable_while_the_archive_times_out() {
    let (group, _) = start_with_message(&[Behavior::Stall, PRUNED, PRUNED, PRUNED]);
    group.lock_log().page_transfer_time = Duration::from_secs(3600);
    let client = group.create_client(ClientConfig::default());
    let mut subscription = client.subscribe(0);
    let results = tokio::join!(client.read_messages(0, 1), subscription.receive_messages());
    assert!(
        matches!(results, (Err(ClientError::Unavailable(_)), Err(ClientError::Unavailable(_)))),
        "{results:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn resubmission_gets_the_receipt_of_the_only_archive() {
    let group = MockGroup::start(&[PRUNED; 3]);
    for _ in 0..REPETITION_COUNT {
        let outcome = submit_to_first_replica(&group.create_client(ClientConfig::default())).await;
        assert_eq!(outcome.result.unwrap().replica.to_index(), 3);
    }
}

#[tokio::test(start_paused = true)]
async fn resubmission_is_not_pruned_when_the_stream_to_the_archive_is_lost() {
    let group = MockGroup::start(&[PRUNED, PRUNED, PRUNED, Behavior::SaveAndDisconnect]);
    let config = ClientConfig { submit_timeout: Duration::from_secs(3), ..Default::default() };
    let result = submit_to_first_replica(&group.create_client(config)).await.result;
    assert!(matches!(result, Err(ClientError::OutcomeUnknown { .. })), "{result:?}");
}

#[tokio::test(start_paused = true)]
async fn resubmission_waits_for_the_archive_without_repeating_refused_uploads() {
    let group = MockGroup::start(&[PRUNED, PRUNED, PRUNED, Behavior::Stall]);
    let config = ClientConfig { submit_timeout: Duration::from_secs(4), ..Default::default() };
    let outcome = submit_to_first_replica(&group.create_client(config)).await;
    assert!(matches!(outcome.result, Err(ClientError::OutcomeUnknown { .. })), "{outcome:?}");
    assert!(outcome.attempt_count <= 4, "attempt_count is {} for 4 members", outcome.attempt_count);
}

#[tokio::test(start_paused = true)]
async fn large_message_is_uploaded_once_per_second_during_an_outage() {
    let group = MockGroup::start(&[Behavior::Refuse(ErrorCode::Unavailable); 4]);
    let client =
        group.create_client(ClientConfig { submit_timeout: Duration::from_secs(4), ..Default::default() });
    let message = client.create_message(&vec![0; 300_000]).unwrap();
    let (sender, receiver) = tokio::sync::oneshot::channel();
    client.submit_with_callback(message, Default::default(), |outcome| sender.send(outcome).unwrap());
    let outcome = receiver.await.unwrap();
    assert!(matches!(outcome.result, Err(ClientError::OutcomeUnknown { .. })), "{:?}", outcome.result);
    assert!(outcome.attempt_count <= 6, "attempt_count is {} in 4 s", outcome.attempt_count);
}

/// Replica 0 is the only archive, and fails every call.
async fn check_history_is_not_pruned(group: &MockGroup, message: &Message) {
    let client =
        group.create_client(ClientConfig { submit_timeout: Duration::from_secs(3), ..Default::default() });
    let mut subscription = client.subscribe(0);
    let (read, lookup, poll, outcome) = tokio::join!(
        client.read_messages(0, 1),
        client.lookup_message(message.get_id(), None),
        tokio::time::timeout(Duration::from_secs(3), subscription.receive_messages()),
        submit_to_first_replica(&client),
    );
    assert!(matches!(read, Err(ClientError::Unavailable(_))), "{read:?}");
    assert!(matches!(lookup, Err(ClientError::Unavailable(_))), "{lookup:?}");
    assert!(poll.is_err(), "{poll:?}");
    assert!(matches!(outcome.result, Err(ClientError::OutcomeUnknown { .. })), "{outcome:?}");
}

#[tokio::test(start_paused = true)]
async fn history_is_not_pruned_while_the_archive_refuses_connections() {
    let (mut group, message) = start_with_message(&[Behavior::Honest, PRUNED, PRUNED, PRUNED]);
    group.api_addresses.first_entry().unwrap().insert(create_refusing_address());
    check_history_is_not_pruned(&group, &message).await;
}

#[tokio::test(start_paused = true)]
async fn history_is_not_pruned_while_the_archive_is_busy_or_unavailable() {
    for code in [ErrorCode::Busy, ErrorCode::Unavailable] {
        let (group, message) = start_with_message(&[Behavior::Refuse(code), PRUNED, PRUNED, PRUNED]);
        check_history_is_not_pruned(&group, &message).await;
    }
}

#[tokio::test(start_paused = true)]
async fn read_retries_a_busy_archive() {
    let (group, expected) = start_with_message(&[Behavior::Refuse(ErrorCode::Busy), PRUNED, PRUNED, PRUNED]);
    let client =
        group.create_client(ClientConfig { request_timeout: Duration::from_secs(60), ..Default::default() });
    let end_overload = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        group.lock_log().behaviors[0] = Behavior::Honest;
    };
    assert_eq!(tokio::join!(client.read_messages(0, 1), end_overload).0.unwrap()[0].message, expected);
}

/// A keep-alive timeout also ends a call without an error code.
#[tokio::test(start_paused = true)]
async fn subscription_retries_an_archive_whose_call_ends_without_an_error_code() {
    let (group, expected) = start_with_message(&[Behavior::MalformedStatus, PRUNED, PRUNED, PRUNED]);
    let mut subscription = group.create_client(ClientConfig::default()).subscribe(0);
    while group.lock_log().subscription_limits.len() <= 4 {
        let poll = tokio::time::timeout(Duration::from_millis(10), subscription.receive_messages()).await;
        assert!(poll.is_err(), "{poll:?}");
    }
    group.lock_log().behaviors[0] = Behavior::Honest;
    assert_eq!(subscription.receive_messages().await.unwrap()[0].message, expected);
}

#[tokio::test(start_paused = true)]
async fn client_whose_key_is_denied_after_a_receipt_gets_forbidden() {
    let group = MockGroup::start(&[]);
    let client = group.create_client(ClientConfig::default());
    submit_to_first_replica(&client).await.result.unwrap();
    group.lock_log().behaviors.fill(Behavior::Refuse(ErrorCode::Forbidden));
    for _ in 0..2 {
        let result = submit_to_first_replica(&client).await.result;
        assert!(matches!(result, Err(ClientError::Forbidden(_))), "{result:?}");
    }
    group.lock_log().behaviors.fill(Behavior::Honest);
    submit_to_first_replica(&client).await.result.unwrap();
}

#[tokio::test(start_paused = true)]
async fn message_whose_receipt_was_lost_is_never_called_forbidden() {
    let refusal = Behavior::Refuse(ErrorCode::Forbidden);
    let group = MockGroup::start(&[Behavior::SaveAndDisconnect, refusal, refusal, refusal]);
    let config = ClientConfig { submit_timeout: Duration::from_secs(2), ..Default::default() };
    let result = submit_to_first_replica(&group.create_client(config)).await.result;
    assert!(matches!(result, Err(ClientError::OutcomeUnknown { .. })), "{result:?}");
}

#[tokio::test(start_paused = true)]
async fn network_without_the_members_keys_establishes_no_answer() {
    let group = MockGroup::start(&[]);
    group.lock_log().is_impersonated = true;
    let client = group.create_client(ClientConfig::default());
    let message = client.create_message(b"payload").unwrap();
    let mut errors = vec![
        client.query_service("key", None).await.unwrap_err(),
        client.lookup_message(message.get_id(), None).await.unwrap_err(),
        client.read_messages(0, 1).await.unwrap_err(),
        client.get_block(1).await.unwrap_err(),
        client.confirm_epochs().await.unwrap_err(),
    ];
    group.lock_log().behaviors.fill(Behavior::Refuse(ErrorCode::Pruned));
    errors.push(client.wait_for_result(0).await.unwrap_err());
    group.lock_log().behaviors.fill(Behavior::Refuse(ErrorCode::Expired));
    errors.push(client.submit_message(message, Default::default()).await.unwrap_err());
    for error in errors {
        let is_undecided = matches!(error, ClientError::Unavailable(_) | ClientError::OutcomeUnknown { .. });
        assert!(is_undecided && error.to_string().contains("needs a signature"), "{error}");
    }
}
