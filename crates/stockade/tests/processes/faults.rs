//! Kills, pauses and restarts under load.

use std::{
    collections::BTreeSet,
    sync::{Arc, Mutex},
};

use nix::sys::signal::Signal;
use stockade_client::{Client, ClientConfig, load::start_load};

use crate::harness::{Group, LIGHT_LOAD, REPLICA_COUNT, create_request, wait_until};

#[test]
fn receipts_survive_kills_pauses_and_a_restart_of_the_whole_group() {
    let mut group = Group::start("");
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _context = runtime.enter();
    let epochs = group.read_epochs();
    let schedule = LIGHT_LOAD.into_schedule(epochs.get_newest().members);
    let receipts = Arc::new(Mutex::new(Vec::new()));
    let run = start_load(&Client::new(epochs, ClientConfig::default()), schedule, {
        let receipts = receipts.clone();
        move |message| receipts.lock().unwrap().extend(message.outcome.result.clone())
    });
    let wait_for_progress = |description| {
        let offered_count = run.get_total().offered_count;
        wait_until(description, || {
            receipts.lock().unwrap().iter().any(|saved| saved.index > offered_count + 20)
        });
    };
    let get_leader = |group: &Group| group.get(0, "/v1/status").1["leader"].as_u64().unwrap() as usize;
    wait_for_progress("messages are saved");

    let leader = get_leader(&group);
    group.stop_replica(leader, Signal::SIGKILL);
    wait_for_progress("messages are saved without the leader");
    group.start_replica(leader);
    group.wait_until_ready();

    // The restarted replica is now part of every quorum.
    let paused =
        Some(get_leader(&group)).filter(|&next| next != leader).unwrap_or((leader + 1) % REPLICA_COUNT);
    group.signal_replica(paused, Signal::SIGSTOP);
    wait_for_progress("messages are saved while a replica is paused");
    group.signal_replica(paused, Signal::SIGCONT);

    (0..REPLICA_COUNT).for_each(|replica| group.signal_replica(replica, Signal::SIGKILL));
    (0..REPLICA_COUNT).for_each(|replica| _ = group.stop_replica(replica, Signal::SIGKILL));
    group.start_all();
    wait_for_progress("messages are saved after the restart");

    run.stop_offering();
    let report = runtime.block_on(run.wait_until_finished());
    assert_eq!(report.failed_count, 0, "{report:?}");
    let receipts = receipts.lock().unwrap();
    let log = group.read_common_log(receipts.iter().map(|saved| saved.index as usize + 1).max().unwrap());
    for saved in receipts.iter() {
        let entry = &log[saved.index as usize];
        assert!(
            entry["message_id"] == saved.message_id.to_string() && entry["height"] == saved.height,
            "{saved:?}"
        );
    }
    let distinct_ids: BTreeSet<_> = log.iter().map(|entry| entry["message_id"].as_str()).collect();
    assert_eq!(distinct_ids.len(), log.len());
}

#[test]
fn replica_with_an_empty_disk_catches_up_and_votes_again() {
    let mut group = Group::start("");
    let first = group.save_message(3, &create_request(b"first"));
    assert!(group.stop_replica(3, Signal::SIGTERM));
    std::fs::remove_dir_all(group.get_path().join("replica-3/data")).unwrap();
    group.start_replica(3);
    group.wait_until_ready();
    assert!(group.get(3, "/v1/status").1["epoch"].as_u64().unwrap() > 0);

    let second = group.save_message(3, &create_request(b"second"));
    let log = group.read_common_log(2);
    assert_eq!([&log[0]["message_id"], &log[1]["message_id"]], [&first["message_id"], &second["message_id"]]);

    let path = group.get_path();
    std::fs::write(path.join("receipt.json"), second.to_string()).unwrap();
    std::fs::write(path.join("epochs.json"), group.get(0, "/v1/epochs").1.to_string()).unwrap();
    crate::harness::assert_command_fails(path, "verify --group group.toml receipt.json", "group update");
    crate::harness::run_command(path, "verify --group group.toml receipt.json --epochs epochs.json");
    crate::harness::run_command(path, "group update --group group.toml");
    crate::harness::run_command(path, "verify --group group.toml receipt.json");
}
