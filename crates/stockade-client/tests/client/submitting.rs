use std::{
    sync::{Arc, mpsc},
    time::{Duration, Instant},
};

use stockade_client::{
    Client, ClientConfig, ClientError, ErrorCode, FailureKind, SubmitOptions, SubmitOutcome,
    load::{ConstantLoad, LinkDelays, ScheduledMessage, start_load, start_located_load},
};
use stockade_types::{ReplicaId, testing::TestGroup};
use tokio::io::AsyncWriteExt;

use crate::mock::{Behavior, FIRST_REPLICA, MockGroup};

pub async fn submit_to_first_replica(client: &Client) -> SubmitOutcome {
    let (sender, receiver) = tokio::sync::oneshot::channel();
    let options = SubmitOptions { entry: Some(FIRST_REPLICA), duplicate_count: 0 };
    client.submit_with_callback(client.create_message(b"payload").unwrap(), options, |outcome| {
        sender.send(outcome).unwrap()
    });
    receiver.await.unwrap()
}

/// Checks that the outcome has a valid receipt for the only index that the log gives the message.
pub fn assert_saved_once(group: &MockGroup, outcome: &SubmitOutcome) {
    let (saved, log) = (outcome.result.as_ref().unwrap(), group.lock_log());
    let copies = (0..).zip(log.list_messages()).filter(|(_, message)| *message == outcome.message);
    assert_eq!(copies.map(|(index, _)| index).collect::<Vec<u64>>(), [saved.index]);
    let receipt = saved.to_receipt();
    receipt.verify(&log.signers.epochs).unwrap();
    assert_eq!(
        (receipt.inclusion.message_id, receipt.inclusion.index),
        (outcome.message.get_id(), saved.index)
    );
}

#[tokio::test(start_paused = true)]
async fn forged_receipts_are_rejected_and_another_replica_answers() {
    for behavior in [Behavior::WrongIndex, Behavior::SkippedDuplicate, Behavior::UnorderedFork] {
        let group = MockGroup::start(&[behavior]);
        let outcome = submit_to_first_replica(&group.create_client(ClientConfig::default())).await;
        assert_saved_once(&group, &outcome);
        assert_eq!(outcome.refusals, [(FIRST_REPLICA, ErrorCode::Unspecified)], "{behavior:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn false_refusal_of_a_saved_message_yields_its_only_receipt() {
    for code in [ErrorCode::Expired, ErrorCode::Busy, ErrorCode::Invalid, ErrorCode::OutcomeUnknown] {
        let group = MockGroup::start(&[Behavior::SaveAndRefuse(code)]);
        let outcome = submit_to_first_replica(&group.create_client(ClientConfig::default())).await;
        assert_saved_once(&group, &outcome);
        assert_eq!(outcome.refusals, [(FIRST_REPLICA, code)]);
    }
}

#[tokio::test(start_paused = true)]
async fn refusal_is_final_after_one_honest_member_confirms_it() {
    for code in [ErrorCode::Expired, ErrorCode::Invalid] {
        let group = MockGroup::start(&[Behavior::Refuse(code); 4]);
        let outcome = submit_to_first_replica(&group.create_client(ClientConfig::default())).await;
        assert_eq!(outcome.refusals.len(), 2);
        assert!(outcome.result.unwrap_err().to_string().starts_with(code.get_name()));
    }
}

#[tokio::test(start_paused = true)]
async fn expiry_counts_from_a_block_time_that_is_ahead_of_the_clock() {
    let group = MockGroup::start(&[]);
    let [client, refused_client] = [(); 2].map(|()| group.create_client(ClientConfig::default()));
    let block_time_ms = client.choose_expiry_ms() + 365 * 86_400_000;
    group.lock_log().timestamp_offset_ms = block_time_ms - 1_000;
    assert_saved_once(&group, &submit_to_first_replica(&client).await);
    assert_eq!(client.choose_expiry_ms(), block_time_ms + 30_000);

    group.lock_log().behaviors.fill(Behavior::RefuseSubmissions(ErrorCode::Expired));
    let options = SubmitOptions { entry: Some(FIRST_REPLICA), duplicate_count: 0 };
    let message = refused_client.create_message(b"refused").unwrap();
    let result = refused_client.submit_message(message, options).await;
    assert!(matches!(result, Err(ClientError::Expired { .. })), "{result:?}");
    assert_eq!(refused_client.choose_expiry_ms(), block_time_ms + 30_000);
}

#[tokio::test(start_paused = true)]
async fn false_expiry_of_one_member_does_not_move_later_expiries() {
    let group = MockGroup::start(&[Behavior::Refuse(ErrorCode::Expired)]);
    let client = group.create_client(ClientConfig::default());
    let expires_at_ms = submit_to_first_replica(&client).await.message.get_expiry_ms();
    assert!(client.choose_expiry_ms() < expires_at_ms + 30_000);
}

#[tokio::test(start_paused = true)]
async fn unconfirmed_expiry_ends_as_outcome_unknown() {
    let unavailable = Behavior::Refuse(ErrorCode::Unavailable);
    let group =
        MockGroup::start(&[Behavior::Refuse(ErrorCode::Expired), unavailable, unavailable, Behavior::Stall]);
    let client = group
        .create_client(ClientConfig { submit_timeout: Duration::from_millis(500), ..Default::default() });
    assert!(matches!(submit_to_first_replica(&client).await.result, Err(ClientError::OutcomeUnknown { .. })));
}

#[tokio::test(start_paused = true)]
async fn waiting_client_is_saved_once_the_overload_ends() {
    let group = MockGroup::start(&[Behavior::Refuse(ErrorCode::Busy); 4]);
    let client = group.create_client(ClientConfig { retries_busy: true, ..Default::default() });
    let end_overload = async {
        while group.lock_log().submission_counts.iter().sum::<usize>() < 8 {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        group.lock_log().behaviors.fill(Behavior::Honest);
    };
    assert_saved_once(&group, &tokio::join!(submit_to_first_replica(&client), end_overload).0);
}

#[tokio::test(start_paused = true)]
async fn replica_that_serves_and_then_stalls_is_hedged_and_avoided() {
    let group = MockGroup::start(&[]);
    // Without it, connection setup and scheduling delays are the typical latency, and every hedge is unusually fast.
    group.lock_log().commit_latency = Duration::from_millis(200);
    let client = group.create_client(ClientConfig::default());
    assert_eq!(submit_to_first_replica(&client).await.first_entry, Some(FIRST_REPLICA));
    group.lock_log().behaviors[0] = Behavior::Stall;
    let mut stalled_count = 0;
    // A hedge that is answered unusually fast counts as a late receipt, not as a stall.
    loop {
        let outcome = submit_to_first_replica(&client).await;
        assert_saved_once(&group, &outcome);
        if outcome.first_entry != Some(FIRST_REPLICA) {
            break;
        }
        stalled_count += 1;
        assert!(outcome.attempt_count > 1, "a stalled message was saved without a hedge");
        assert!(stalled_count < 20, "the stalling replica is still chosen first");
    }
    assert!(stalled_count > 0);
}

#[tokio::test(start_paused = true)]
async fn receipt_of_a_later_epoch_makes_the_client_fetch_that_epoch() {
    let group = MockGroup::start(&[]);
    let client = group.create_client(ClientConfig::default());
    group.lock_log().replace_keys();
    assert_saved_once(&group, &submit_to_first_replica(&client).await);
    assert_eq!(client.get_epochs().get_newest().epoch.number, 1);
}

/// The error comes from a real socket, so the clock is not paused.
#[tokio::test]
async fn unreachable_group_fails_with_the_cause() {
    // Bound sockets that do not listen refuse connections and keep their ports from other tests.
    let sockets = [(); 4].map(|()| tokio::net::TcpSocket::new_v4().unwrap());
    let api_addresses = sockets.iter().enumerate().map(|(index, socket)| {
        socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        (ReplicaId::from_index(index), socket.local_addr().unwrap().to_string())
    });
    let config = ClientConfig { api_addresses: api_addresses.collect(), ..Default::default() };
    let client = Client::new(TestGroup::new(4).epochs, config);
    let mut subscription = client.subscribe(0);
    while subscription.get_outage().is_none() {
        tokio::time::timeout(Duration::from_millis(10), subscription.receive_messages()).await.unwrap_err();
    }
    for error in [
        submit_to_first_replica(&client).await.result.unwrap_err(),
        client.read_messages(0, 1).await.unwrap_err(),
        subscription.get_outage().unwrap().clone(),
    ] {
        assert!(
            matches!(&error, ClientError::Unavailable(failures) if failures.to_string().contains("refused")),
            "{error}"
        );
    }
}

/// The load generator has threads of its own, so the clock is not paused.
#[tokio::test]
async fn load_reports_every_scheduled_message_once() {
    let duration = Duration::from_millis(100);
    let load =
        ConstantLoad { rate_per_s: 1000.0, duration, payload_bytes: 64, zipf_exponent: Some(1.0), seed: 1 };
    let members = TestGroup::new(4).membership.members;
    let create_schedule =
        || load.into_schedule(members).map(|next| ScheduledMessage { duplicate_count: 1, ..next });

    let (group, (sender, outcomes)) = (MockGroup::start(&[Behavior::Stall]), mpsc::channel());
    let client = group.create_client(ClientConfig::default());
    let run = start_load(&client, create_schedule(), move |outcome| sender.send(outcome.clone()).unwrap());
    let report = run.wait_until_finished().await;
    assert_eq!((report.offered_count, report.saved_count, report.pending_count), (100, 100, 0));
    let mut sequences = Vec::new();
    for outcome in outcomes.try_iter() {
        assert_saved_once(&group, &outcome.outcome);
        sequences.push(outcome.sequence);
    }
    sequences.sort_unstable();
    assert_eq!(sequences, (0..100).collect::<Vec<_>>());

    group.lock_log().behaviors.fill(Behavior::Refuse(ErrorCode::Busy));
    let report = start_load(&group.create_client(ClientConfig::default()), create_schedule(), |_| {})
        .wait_until_finished()
        .await;
    assert_eq!((report.busy_count, report.saved_count, report.p50_ms), (100, 0, f64::INFINITY));
}

const SEND_DELAY: Duration = Duration::from_millis(300);
const RETURN_DELAY: Duration = Duration::from_millis(500);

/// Submits one message at the first replica, and returns its outcome, its latency, and the time until another replica had it.
async fn submit_located_message(group: &MockGroup) -> (SubmitOutcome, Duration, Option<Duration>) {
    let delays: LinkDelays =
        Arc::new(|sender, _| if sender == FIRST_REPLICA { SEND_DELAY } else { RETURN_DELAY });
    let entry = Some(FIRST_REPLICA);
    let schedule = [ScheduledMessage { offset: Duration::ZERO, entry, payload_bytes: 8, duplicate_count: 0 }];
    let (client, (sender, outcomes)) = (group.create_client(ClientConfig::default()), mpsc::channel());
    let (started_at, mut arrival_time) = (Instant::now(), None);
    let run = start_located_load(&client, schedule, Some(delays), move |batch| {
        sender.send(batch[0].clone()).unwrap()
    });
    while !run.is_finished() {
        tokio::time::sleep(Duration::from_millis(5)).await;
        if group.lock_log().submission_counts[1..].iter().any(|&count| count > 0) {
            arrival_time.get_or_insert(started_at.elapsed());
        }
    }
    let message = outcomes.recv().unwrap();
    (message.outcome, message.latency, arrival_time)
}

/// The clock is not paused, so only lower bounds are asserted.
#[tokio::test]
async fn located_load_delays_each_remote_attempt_and_its_result() {
    let busy = Behavior::RefuseSubmissions(ErrorCode::Busy);
    for (behaviors, is_saved) in [(&[busy][..], true), (&[busy; 4], false)] {
        let (outcome, latency, arrival_time) = submit_located_message(&MockGroup::start(behaviors)).await;
        assert_eq!(outcome.result.is_ok(), is_saved, "{outcome:?}");
        assert!(arrival_time >= Some(SEND_DELAY), "arrival_time={arrival_time:?}");
        assert!(latency >= SEND_DELAY + RETURN_DELAY, "latency={latency:?}");
    }
}

/// The load generator has threads of its own, so the clock is not paused.
#[tokio::test]
async fn dense_schedule_is_completed_by_shards() {
    let group = MockGroup::start(&[]);
    let burst =
        ScheduledMessage { offset: Duration::ZERO, entry: None, payload_bytes: 8, duplicate_count: 0 };
    let (sender, threads) = mpsc::channel();
    let report_thread = move |_: &_| sender.send(std::thread::current().id()).unwrap();
    let run = start_load(&group.create_client(ClientConfig::default()), vec![burst; 200], report_thread);
    assert_eq!(run.wait_until_finished().await.saved_count, 200);
    assert_eq!(threads.try_iter().filter(|&thread| thread != std::thread::current().id()).count(), 200);
    assert_eq!((run.take_interval().saved_count, run.take_interval().saved_count), (200, 0));
}

/// The error comes from a real socket, so the clock is not paused.
#[tokio::test]
async fn plaintext_client_is_told_that_the_replica_expects_tls() {
    // A TLS server's fatal alert `decode_error`.
    const ALERT: [u8; 7] = [0x15, 3, 3, 0, 2, 2, 0x32];
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let api_addresses = [(FIRST_REPLICA, listener.local_addr().unwrap().to_string())].into();
    let client = Client::new(TestGroup::new(4).epochs, ClientConfig { api_addresses, ..Default::default() });
    let send_alert = async {
        let (mut socket, _) = listener.accept().await.unwrap();
        socket.write_all(&ALERT).await.unwrap();
        socket
    };
    let error = tokio::join!(client.read_status(FIRST_REPLICA), send_alert).0.unwrap_err();
    assert!(
        matches!(&error, ClientError::Replica(failure) if failure.kind == FailureKind::TlsMismatch),
        "{error}"
    );
}
