//! Replicas that refuse a message only after they have deferred it for seconds.

use std::time::Duration;

use stockade_client::{ClientConfig, ClientError, ErrorCode};

use crate::{
    mock::{Behavior, MockGroup},
    submitting::{assert_saved_once, submit_to_first_replica},
};

fn start_deferring_group(behaviors: &[Behavior]) -> MockGroup {
    let group = MockGroup::start(behaviors);
    group.lock_log().commit_latency = Duration::from_secs(4);
    group
}

#[tokio::test(start_paused = true)]
async fn message_is_saved_by_the_one_member_that_does_not_refuse_it() {
    for code in [ErrorCode::Busy, ErrorCode::Unavailable] {
        let group = start_deferring_group(&[Behavior::RefuseSubmissions(code); 3]);
        assert_saved_once(
            &group,
            &submit_to_first_replica(&group.create_client(ClientConfig::default())).await,
        );
    }
}

#[tokio::test(start_paused = true)]
async fn message_that_every_member_refuses_ends_as_busy() {
    // The client's choices and pauses are random.
    for _ in 0..100 {
        let group = start_deferring_group(&[Behavior::RefuseSubmissions(ErrorCode::Busy); 4]);
        let outcome = submit_to_first_replica(&group.create_client(ClientConfig::default())).await;
        assert!(matches!(outcome.result, Err(ClientError::Busy { .. })), "{outcome:?}");
    }
}
