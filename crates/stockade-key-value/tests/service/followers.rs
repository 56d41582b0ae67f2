//! The results and the service of a follower.

use std::{net::SocketAddr, sync::Arc, thread};

use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::Value;
use stockade_node::{Application, FollowerConfig, FollowerSettings, ServiceHandle, run_follower};
use stockade_storage::{StorageConfig, copy_log, open_copy};
use stockade_types::{GroupFile, PublicKey, ResultProof};

use crate::{
    counter::{Counter, CounterGroup, CounterState},
    harness::{Group, Node, decode_result, enable_retention, retry_until_answered, wait_until},
};

const FOLLOWER: usize = 8;

impl Group {
    fn start_follower(&self, application: Arc<dyn Application>) -> Node {
        self.start_follower_with_settings(application, FollowerSettings::default())
    }

    fn start_follower_with_settings(
        &self,
        application: Arc<dyn Application>,
        settings: FollowerSettings,
    ) -> Node {
        let config = FollowerConfig {
            group_file: self.configs[0].group_file.clone(),
            data_directory: self.get_path().join("follower"),
            api_listen_address: SocketAddr::from(([127, 0, 0, 1], self.base_port + FOLLOWER as u16)),
            upstreams: Vec::new(),
            upstream_tls: None,
            settings,
        };
        let handle = ServiceHandle::default();
        let service = Some((application, handle.clone()));
        Node { handle, thread: Some(thread::spawn(move || run_follower(&config, service))) }
    }

    /// Returns the follower's result at `index`, after verifying its proof.
    #[track_caller]
    fn read_proven_result(&self, index: &Value) -> String {
        let (_, reply) = retry_until_answered(|| self.get(FOLLOWER, &format!("/v1/results/{index}")));
        let (result, encoding) =
            (decode_result(&reply), BASE64_STANDARD.decode(reply["result_proof"].as_str().unwrap()));
        let proof: ResultProof = borsh::from_slice(&encoding.unwrap()).unwrap();
        proof
            .verify(&GroupFile::read_from(&self.configs[0].group_file).unwrap().epochs, result.as_bytes())
            .unwrap();
        result
    }
}

#[test]
fn service_of_a_late_follower_restores_a_snapshot_and_restores_another_after_a_reset() {
    let counters = CounterGroup::start(enable_retention);
    let group = &counters.group;
    group.write_until_pruned(0..4, 0);
    let mut restored_height = None;
    for _ in 0..2 {
        let service = Arc::<Counter>::default();
        let _follower = group.start_follower(service.clone());
        wait_until("the follower is ready", || group.get(FOLLOWER, "/readyz").0 == 200);
        let index = counters.save_with_result(0..4);
        assert_eq!(group.read_proven_result(&index), (index.as_u64().unwrap() + 1).to_string());
        wait_until("the service has the message", || service.lock_state().total > index.as_u64().unwrap());
        assert!(service.lock_state().restored_height >= restored_height.max(Some(1)));
        restored_height = service.lock_state().restored_height;
    }
}

#[test]
fn follower_whose_service_gives_no_results_serves_those_of_the_members() {
    let (counters, service) = (CounterGroup::start(|_| {}), Arc::<Counter>::default());
    service.lock_state().omits_results = true;
    let _follower = counters.group.start_follower(service.clone());
    wait_until("the follower is ready", || counters.group.get(FOLLOWER, "/readyz").0 == 200);
    let index = counters.save_with_result(0..4);
    wait_until("the service has the message", || service.lock_state().total == 1);
    assert_eq!(counters.group.read_proven_result(&index), "1");
}

#[test]
fn follower_serves_no_result_of_its_own_diverged_service() {
    let counters = CounterGroup::start(|_| {});
    let (group, service) = (&counters.group, Arc::<Counter>::default());
    service.lock_state().offset = 9;
    let _follower = group.start_follower(service.clone());
    wait_until("the follower is ready", || group.get(FOLLOWER, "/readyz").0 == 200);
    let index = counters.save_with_result(0..4);
    wait_until("the follower has found the divergence", || {
        let (_, page) = group.get(FOLLOWER, &format!("/v1/messages?from_index={index}&results=true"));
        assert!(page["messages"].is_null() || decode_result(&page["messages"][0]) == "1", "{page}");
        group.get_status(FOLLOWER)["service_state"] == "diverged"
    });
    assert_eq!(group.get(FOLLOWER, "/readyz").1["error"]["cause"], "service_unavailable");
    assert_eq!(group.post_query(FOLLOWER, "total", 0).0, 503);

    *service.lock_state() = Default::default();
    wait_until("the reset service is current", || {
        counters.save_with_result(0..4);
        group.get(FOLLOWER, "/readyz").0 == 200
    });
    let index = counters.save_with_result(0..4);
    assert_eq!(group.read_proven_result(&index), (index.as_u64().unwrap() + 1).to_string());
}

#[test]
fn service_of_a_follower_gets_only_blocks_that_survive_a_kill() {
    let counters = CounterGroup::start(|_| {});
    let (group, service) = (&counters.group, Arc::<Counter>::default());
    let _follower = group.start_follower(service.clone());
    for _ in 0..5 {
        let height = group.save_message(0, "add")["height"].as_u64().unwrap();
        wait_until("the service has the message", || service.lock_state().height >= height);
        // A copy ends at the last sync, like a start after a kill.
        let (directory, group_id) = (tempfile::tempdir().unwrap(), group.configs[0].group_id);
        let target = StorageConfig::new(directory.path(), group_id, PublicKey([0; 32]));
        copy_log(&group.get_path().join("follower"), &target).unwrap();
        assert!(open_copy(directory.path(), group_id).unwrap().reader.get_final_height() >= height);
    }
}

#[test]
fn service_without_results_replays_blocks_whose_results_its_follower_has_copied() {
    let counters = CounterGroup::start(|_| {});
    let (group, service) = (&counters.group, Arc::<Counter>::default());
    service.lock_state().omits_results = true;
    let _follower = group.start_follower(service.clone());
    let index = counters.save_with_result(0..4);
    counters.wait_for_held_result(FOLLOWER, &index);
    *service.lock_state() = CounterState { omits_results: true, ..Default::default() };
    counters.save_with_result(0..4);
    wait_until("the service has replayed the log", || service.lock_state().total == 2);
    counters.wait_for_state(FOLLOWER, "current");
    assert_eq!(group.read_proven_result(&index), "1");
}

/// Returns a group that offers no snapshot, and a follower that has pruned the first message, with its service.
fn prune_follower_without_snapshot(refuses_snapshots: bool) -> (CounterGroup, Node, Arc<Counter>) {
    let (counters, service) = (CounterGroup::start(|_| {}), Arc::<Counter>::default());
    service.lock_state().refuses_snapshots = refuses_snapshots;
    let settings =
        FollowerSettings::from_toml("[snapshots]\nretention_s = 0\nsegment_bytes = 1048576").unwrap();
    let follower = counters.group.start_follower_with_settings(service.clone(), settings);
    wait_until("the follower has pruned", || {
        counters.group.save_message(0, &"x".repeat(10_000));
        counters.group.get(FOLLOWER, "/v1/status").1["first_index"].as_u64() > Some(0)
    });
    (counters, follower, service)
}

#[test]
fn pruning_follower_fetches_the_blocks_again_for_a_service_without_a_snapshot() {
    let (counters, _follower, service) = prune_follower_without_snapshot(true);
    let empty_state = CounterState { refuses_snapshots: true, ..Default::default() };
    let total = std::mem::replace(&mut *service.lock_state(), empty_state).total;
    wait_until("the service has replayed the log", || {
        service.lock_state().total > total || {
            counters.group.save_message(0, "later");
            false
        }
    });
    assert_eq!(service.lock_state().restored_height, None);
}

/// The members offer no snapshot, and are stopped, so only the follower's disk can rebuild the state.
#[test]
fn follower_prunes_only_below_a_snapshot_of_its_service() {
    let (mut counters, follower, service) = prune_follower_without_snapshot(false);
    service.lock_state().refuses_snapshots = true;
    // The next checkpoint, within 512 blocks, would allow pruning above the follower's snapshot.
    let get_height = || counters.group.get_status(FOLLOWER)["height"].as_u64().unwrap();
    let end_height = get_height().next_multiple_of(512) + 100;
    while get_height() < end_height {
        counters.group.save_message(0, &"x".repeat(10_000));
    }
    let last_index = counters.group.save_message(0, "add")["index"].as_u64();
    wait_until("the service has the messages", || Some(service.lock_state().total) > last_index);
    drop(follower);
    counters.nodes = Default::default();
    let (total, service) = (service.lock_state().total, Arc::<Counter>::default());
    let _follower = counters.group.start_follower(service.clone());
    wait_until("the service has its state again", || service.lock_state().total == total);
    assert!(service.lock_state().restored_height.is_some());
}

#[test]
fn diverged_follower_keeps_pruning() {
    let (counters, _follower, service) = prune_follower_without_snapshot(false);
    service.lock_state().offset = 9;
    check_pruning_of_diverged_follower(&counters);
}

#[test]
fn follower_whose_replay_differs_from_its_stored_results_keeps_pruning() {
    let (counters, service) = (CounterGroup::start(|_| {}), Arc::<Counter>::default());
    let settings =
        FollowerSettings::from_toml("[snapshots]\nretention_s = 0\nsegment_bytes = 1048576").unwrap();
    service.lock_state().refuses_snapshots = true;
    let _follower = counters.group.start_follower_with_settings(service.clone(), settings);
    counters.wait_for_held_result(FOLLOWER, &counters.save_with_result(0..4));
    *service.lock_state() = CounterState { offset: 9, refuses_snapshots: true, ..Default::default() };
    check_pruning_of_diverged_follower(&counters);
}

fn check_pruning_of_diverged_follower(counters: &CounterGroup) {
    let get_status = || counters.group.get_status(FOLLOWER);
    wait_until("the follower has found the divergence", || {
        counters.group.save_message(0, "add");
        get_status()["service_state"] == "diverged"
    });
    // Its last snapshot is at or below this height, and pruning ends at a checkpoint, one per 512 blocks.
    let diverged_height = get_status()["height"].as_u64().unwrap();
    while get_status()["height"].as_u64().unwrap() < (diverged_height + 200).next_multiple_of(512) {
        counters.group.save_message(0, &"x".repeat(10_000));
    }
    wait_until("the follower has pruned above its last snapshot", || {
        counters.group.save_message(0, &"x".repeat(10_000));
        get_status()["first_height"].as_u64() > Some(diverged_height + 1)
    });
}

/// Returns a follower whose service gives no results, and which has just copied the first result of its group.
fn start_copying_follower() -> (CounterGroup, Node) {
    let (counters, service) = (CounterGroup::start(|_| {}), Arc::<Counter>::default());
    service.lock_state().omits_results = true;
    let follower = counters.group.start_follower(service);
    counters.wait_for_held_result(FOLLOWER, &counters.save_with_result(0..4));
    (counters, follower)
}

/// Returns a group whose services 0 and 1 are down, the index of a wrong result of the two others, and the service of
/// a stopped follower that has copied it.
fn copy_wrong_result() -> (CounterGroup, Value, Arc<Counter>) {
    let (counters, service) = (CounterGroup::start(|_| {}), Arc::<Counter>::default());
    service.lock_state().omits_results = true;
    let _follower = counters.group.start_follower(service.clone());
    counters.save_with_result(0..4);
    counters.services[0..2].iter().for_each(|service| service.lock_state().is_down = true);
    counters.services[2..4].iter().for_each(|service| service.lock_state().offset = 9);
    let index = counters.group.save_message(2, "add")["index"].clone();
    counters.wait_for_held_result(FOLLOWER, &index);
    assert_eq!(counters.group.read_proven_result(&index), "11");
    (counters, index, service)
}

#[test]
fn restarted_follower_serves_no_copied_result_that_the_members_contradict() {
    let (counters, index, service) = copy_wrong_result();
    counters.services[0..2].iter().for_each(|service| service.lock_state().is_down = false);
    (0..2).for_each(|replica| counters.wait_for_finding(replica, "/contradiction/first_height"));
    let _follower = counters.group.start_follower(service);
    wait_until("the follower has suspended the result", || {
        let (status, reply) = counters.group.get(FOLLOWER, &format!("/v1/results/{index}"));
        assert_ne!(status, 200, "{reply}");
        reply.to_string().contains("suspended")
    });
}

#[test]
fn restarted_follower_serves_a_result_without_a_quorum_if_no_member_answers() {
    let (mut counters, index, service) = copy_wrong_result();
    counters.nodes = Default::default();
    let _follower = counters.group.start_follower(service);
    let path = format!("/v1/results/{index}?allow_stale=true");
    assert_eq!(decode_result(&retry_until_answered(|| counters.group.get(FOLLOWER, &path)).1), "11");
}

#[test]
fn follower_copies_the_newest_results_before_it_stops() {
    let (counters, follower) = start_copying_follower();
    let index = counters.save_with_result(0..4).as_u64().unwrap();
    wait_until("the follower has the message", || {
        counters.group.get_status(FOLLOWER)["message_count"].as_u64() > Some(index)
    });
    drop(follower);
    let inspection = stockade_results::inspect_results(&counters.group.get_path().join("follower")).unwrap();
    assert!(inspection.indexes.proven.contains_height(index));
}

/// The service's height does not show which blocks it has applied.
#[test]
fn new_follower_refuses_a_service_state_that_may_include_abandoned_blocks() {
    let group = Group::create(4, |_| {});
    let start_members =
        || Vec::from_iter((0..4).map(|replica| group.start_node(replica, Arc::<Counter>::default())));
    let members = start_members();
    group.save_message(0, "kept");
    drop(members);
    crate::retention::recover_group(&group, 4, |_| {});
    let _members = start_members();
    let height = group.save_message(0, "later")["height"].as_u64().unwrap();
    let service = Arc::<Counter>::default();
    *service.lock_state() = CounterState { height, omits_results: true, ..CounterState::default() };
    let follower = group.start_follower(service.clone());
    let wait_for_state = |expected: &str| {
        wait_until(expected, || group.get_status(FOLLOWER)["service_state"] == expected);
    };
    wait_for_state("foreign");
    drop(follower);
    let follower = group.start_follower(service.clone());
    wait_for_state("foreign");
    assert_eq!((group.post_query(FOLLOWER, "", 0).0, service.lock_state().height), (503, height));

    service.lock_state().height = 0;
    wait_until("the reset service has passed the recovery", || service.lock_state().height > height);
    drop(follower);
    let _follower = group.start_follower(service);
    wait_for_state("current");
}
