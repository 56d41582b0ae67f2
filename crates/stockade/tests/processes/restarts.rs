//! Kills of one, `f + 1` and all members while they send statements under a reservation.

use nix::sys::signal::Signal;
use stockade_client::{Client, ClientConfig, load::start_load};

use crate::harness::{Group, LIGHT_LOAD, REPLICA_COUNT, wait_until};

#[test]
fn members_that_are_killed_under_load_continue_without_a_rejoin_or_a_proof() {
    let mut group = Group::start("");
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _context = runtime.enter();
    let epochs = group.read_epochs();
    let schedule = LIGHT_LOAD.into_schedule(epochs.get_newest().members);
    let run = start_load(&Client::new(epochs, ClientConfig::default()), schedule, |_| {});
    for killed_count in [1, 2, REPLICA_COUNT] {
        let offered_count = run.get_total().offered_count;
        wait_until("new messages are saved", || run.get_total().saved_count > offered_count + 20);
        let leader = group.get(0, "/v1/status").1["leader"].as_u64().unwrap() as usize;
        let replicas = || (1..=killed_count).map(|offset| (leader + offset) % REPLICA_COUNT);
        replicas().for_each(|replica| group.signal_replica(replica, Signal::SIGKILL));
        replicas().for_each(|replica| _ = group.stop_replica(replica, Signal::SIGKILL));
        replicas().for_each(|replica| group.start_replica(replica));
        group.wait_until_ready();
    }
    run.stop_offering();
    let report = runtime.block_on(run.wait_until_finished());
    assert_eq!(report.failed_count, 0, "{report:?}");
    for replica in 0..REPLICA_COUNT {
        let (_, status) = group.get(replica, "/v1/status");
        let has_violator =
            status["peers"].as_array().unwrap().iter().any(|peer| peer["has_violated_protocol"] != false);
        assert!(status["epoch"] == 0 && !has_violator, "{status}");
    }
}
