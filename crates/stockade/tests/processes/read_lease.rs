//! Reads with and without a quorum.

use nix::sys::signal::Signal;
use stockade_client::{Client, ClientConfig, ClientError, Lookup};
use stockade_types::{Digest, READ_LEASE_DURATION};

use crate::harness::{Group, create_request, run_command, wait_until};

fn assert_read_is_refused(group: &Group, replica: usize) {
    let (status, reply) = group.get(replica, "/v1/messages");
    assert_eq!(status, 503, "{reply}");
    assert!(reply["error"]["message"].as_str().unwrap().contains("allow_stale"), "{reply}");
}

#[test]
fn reads_need_a_quorum_or_allow_stale() {
    let mut group = Group::start("");
    let saved = group.save_message(0, &create_request(b"saved"));
    group.read_common_log(1);
    group.stop_replica(3, Signal::SIGKILL);
    std::thread::sleep(READ_LEASE_DURATION);
    (0..3).for_each(|replica| assert_eq!(group.get(replica, "/v1/messages").1["next_index"], 1));

    group.stop_replica(2, Signal::SIGKILL);
    std::thread::sleep(READ_LEASE_DURATION);
    (0..2).for_each(|replica| assert_read_is_refused(&group, replica));
    assert_eq!(group.get(0, "/v1/messages?allow_stale=true").1["next_index"], 1);
    let output = run_command(group.get_path(), "subscribe --group group.toml --count 1 --allow-stale");
    assert!(output.contains("saved"), "{output}");
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let error =
            Client::new(group.read_epochs(), ClientConfig::default()).read_messages(0, 0).await.unwrap_err();
        assert!(
            matches!(error, ClientError::Unavailable(_)) && error.to_string().contains("allow_stale"),
            "{error}"
        );
        let client =
            Client::new(group.read_epochs(), ClientConfig { allow_stale: true, ..Default::default() });
        assert_eq!(client.read_messages(0, 0).await.unwrap()[0].message.get_payload(), "saved");
        assert_eq!(client.read_messages(1, 0).await.unwrap(), []);
        let message_id = saved["message_id"].as_str().unwrap().parse().unwrap();
        assert!(matches!(client.lookup_message(message_id, None).await.unwrap(), Lookup::Saved(_)));
        assert_eq!(client.lookup_message(Digest::ZERO, None).await.unwrap(), Lookup::Unknown);
        assert!(client.get_block(1).await.unwrap().is_some());
    });

    group.start_replica(2);
    wait_until("replica 0 serves reads again", || group.get(0, "/v1/messages").0 == 200);
}

/// The statuses that the others sent before they stopped wait in the socket of the paused replica.
#[test]
fn queued_statuses_give_a_resumed_replica_no_lease() {
    let mut group = Group::start("");
    group.save_message(3, &create_request(b"saved"));
    group.signal_replica(3, Signal::SIGSTOP);
    group.save_message(0, &create_request(b"during the pause"));
    (0..3).for_each(|replica| _ = group.stop_replica(replica, Signal::SIGKILL));
    std::thread::sleep(READ_LEASE_DURATION);
    group.signal_replica(3, Signal::SIGCONT);
    (0..2).for_each(|_| assert_read_is_refused(&group, 3));
}
