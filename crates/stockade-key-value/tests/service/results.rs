//! Stored results, under changed rules, lost responses, restores and pruning.

use std::{fs, ops::Range, os::unix::fs::MetadataExt, path::PathBuf};

use serde_json::Value;
use stockade_node::{MAX_RESULT_BYTES, NodeConfig};
use stockade_replica::{Output, ServiceOutput};
use stockade_types::ResultRequest;

use crate::{
    counter::CounterGroup,
    harness::{enable_retention, retry_until_answered, wait_until},
};

impl CounterGroup {
    /// Returns the index of a new message, once `replicas` have its result.
    pub fn save_with_result(&self, replicas: Range<usize>) -> Value {
        let index = self.group.save_message(replicas.start, "add")["index"].clone();
        replicas.for_each(|replica| _ = self.group.wait_for_result(replica, &index));
        index
    }

    /// Saves messages until several samples are compared.
    #[track_caller]
    pub fn check_current_after_samples(&self) {
        let get_timestamp_ms = || self.group.get_status(3)["block_timestamp_ms"].as_u64().unwrap();
        let end_timestamp_ms = get_timestamp_ms() + 3_000;
        wait_until("several samples are compared", || {
            self.save_with_result(0..4);
            get_timestamp_ms() > end_timestamp_ms
        });
        (0..4).for_each(|replica| assert_eq!(self.group.get_status(replica)["service_state"], "current"));
    }

    pub fn read_error(&self, replica: usize, index: &Value) -> Value {
        retry_until_answered(|| self.group.get(replica, &format!("/v1/results/{index}"))).1["error"].clone()
    }

    /// `pointer` selects a height in the stored findings.
    #[track_caller]
    pub fn wait_for_finding(&self, replica: usize, pointer: &str) {
        let path = self.group.configs[replica].data_directory.join("service-findings.json");
        wait_until(&format!("replica {replica} has stored {pointer}"), || {
            let findings: Option<Value> =
                fs::read(&path).ok().map(|text| serde_json::from_slice(&text).unwrap());
            findings.is_some_and(|findings| findings.pointer(pointer).is_some_and(Value::is_u64))
        });
    }

    #[track_caller]
    pub fn wait_for_error(&self, replica: usize, expected: &str) {
        wait_until(&format!("the service error of replica {replica} has {expected:?}"), || {
            let status = self.group.get_status(replica);
            status["service_state"] == "diverged"
                && status["service_error"].as_str().is_some_and(|error| error.contains(expected))
        });
    }
}

pub const MISMATCH: &str = "differ from the stored ones";
pub const CONTRADICTION: &str = "f + 1 members had another state digest or other results";

#[test]
fn replay_under_another_rule_is_diverged_although_all_members_replay_alike() {
    let mut counters = CounterGroup::start(|_| {});
    let index = counters.save_with_result(0..4);
    (0..4).for_each(|replica| counters.reset_service(replica, 9));
    for restarts_replicas in [false, true] {
        for replica in (0..4).filter(|_| restarts_replicas) {
            counters.start_node(replica);
        }
        for replica in 0..4 {
            counters.wait_for_error(replica, MISMATCH);
            assert_eq!(counters.group.wait_for_result(replica, &index), "1");
            assert_eq!(counters.group.post_query(replica, "", 0).0, 503);
        }
    }
    (0..4).for_each(|replica| counters.reset_service(replica, 0));
    assert_eq!(counters.group.wait_for_result(3, &counters.save_with_result(0..4)), "2");
}

#[test]
fn rule_may_change_above_a_certified_snapshot() {
    let counters = CounterGroup::start(|config| config.snapshots.interval_blocks = Some(32));
    let index = counters.save_with_result(0..4);
    let height = counters.group.get_status(0)["height"].as_u64();
    // The group is idle, so no later block has a message.
    wait_until("each snapshot includes the message", || {
        (0..4).all(|replica| counters.group.get_status(replica)["snapshot_heights"][0].as_u64() > height)
    });
    (0..4).for_each(|replica| counters.reset_service(replica, 9));
    let later_index = counters.save_with_result(0..4);
    assert_eq!([&index, &later_index].map(|index| counters.group.wait_for_result(3, index)), ["1", "11"]);
}

#[test]
fn results_that_a_quorum_refutes_are_never_served_again_or_replaced() {
    let mut counters = CounterGroup::start(|_| {});
    let earlier_index = counters.save_with_result(0..4);
    counters.nodes[3] = None;
    counters.services[3].lock_state().offset = 9;
    let index = counters.save_with_result(0..3);
    counters.start_node(3);
    counters.wait_for_error(3, CONTRADICTION);
    counters.wait_for_finding(3, "/refuted_height");
    // The state was never wrong, but that makes the results no better.
    counters.services[3].lock_state().offset = 0;
    counters.start_node(3);
    counters.wait_for_error(3, CONTRADICTION);
    assert_eq!(counters.group.get(3, &format!("/v1/results/{index}")).0, 503);

    counters.reset_service(3, 0);
    counters.wait_for_state(3, "current");
    let error = counters.read_error(3, &index);
    assert!(error["code"] == "pruned" && error["message"].as_str().unwrap().contains("withdrawn"), "{error}");
    assert_eq!(counters.group.wait_for_result(3, &earlier_index), "1");
    assert_eq!(counters.group.wait_for_result(3, &counters.save_with_result(0..4)), "3");
}

#[test]
fn even_split_of_the_results_is_diverged_and_withdraws_none() {
    let mut counters = CounterGroup::start(|_| {});
    let earlier_index = counters.save_with_result(0..4);
    counters.services[2..].iter().for_each(|service| service.lock_state().offset = 9);
    let saved = counters.group.save_message(0, "add");
    (0..4).for_each(|replica| counters.wait_for_error(replica, CONTRADICTION));
    (0..4).for_each(|replica| counters.wait_for_finding(replica, "/contradiction/first_height"));
    // Until these two are reset, they are `f + 1` members that contradict the others.
    (2..4).for_each(|replica| counters.reset_service(replica, 0));
    (2..4).for_each(|replica| counters.wait_for_error(replica, MISMATCH));
    (0..2).for_each(|replica| counters.reset_service(replica, 0));
    for replica in 0..4 {
        assert_eq!(counters.group.wait_for_result(replica, &earlier_index), "1");
        assert_eq!(counters.group.get(replica, &format!("/v1/results/{}", saved["index"])).0, 503);
        let files = counters.group.configs[replica].data_directory.join("results").read_dir().unwrap();
        assert!(
            files
                .map(|file| file.unwrap().path())
                .all(|path| !path.to_str().unwrap().ends_with(".withdrawn"))
        );
    }
    (2..4).for_each(|replica| counters.withdraw_results(replica, saved["height"].as_u64().unwrap()));
    (0..2).for_each(|replica| assert_eq!(counters.group.wait_for_result(replica, &saved["index"]), "2"));
}

#[test]
fn mismatch_after_a_reset_names_the_first_wrong_result_below_the_restored_snapshot() {
    let counters = CounterGroup::start(|config| config.snapshots.interval_blocks = Some(32));
    counters.save_with_result(0..4);
    counters.services[..2].iter().for_each(|service| service.lock_state().is_down = true);
    counters.services[2..].iter().for_each(|service| service.lock_state().offset = 9);
    let wrong_height = counters.group.save_message(2, "add")["height"].as_u64();
    wait_until("a certified snapshot includes the wrong result", || {
        counters.group.get_status(2)["certified_snapshot_height"].as_u64() > wrong_height
    });
    counters.services[2].lock_state().refuses_snapshots = true;
    counters.save_with_result(2..4);
    counters.reset_service(2, 0);
    counters.wait_for_error(2, MISMATCH);
    let error = counters.group.get_status(2)["service_error"].to_string();
    assert!(
        error.contains(&format!("at height {} differ", wrong_height.unwrap())),
        "the error names a height above the first wrong result: {error}"
    );
}

/// The states are equal, so all four members sign snapshots before they compare their results. Returns the height of the first
/// wrong result, and the error of a wrong service after its reset. `add_blocks` gets the index of that result.
fn reset_after_an_even_split(
    configure: fn(&mut NodeConfig),
    add_blocks: fn(&CounterGroup, u64),
) -> (u64, String) {
    let mut counters = CounterGroup::create(configure);
    for replica in 0..4 {
        let hide_divergence = |mut output| {
            if let Output::Service(ServiceOutput::Status(status)) = &mut output {
                status.diverged_height = None;
            }
            let has_roots = matches!(
                output,
                Output::Service(ServiceOutput::ResultResponse {
                    request: ResultRequest::StoredRoots { .. },
                    ..
                })
            );
            (!has_roots).then_some(output)
        };
        let service = counters.services[replica].clone();
        counters.nodes[replica] = Some(counters.group.start_filtered_node(replica, service, hide_divergence));
    }
    counters.save_with_result(0..4);
    counters.wait_for_snapshots_above_results(0..4);
    counters.services[2..].iter().for_each(|service| service.lock_state().offset = 9);
    let wrong = counters.group.save_message(2, "add");
    add_blocks(&counters, wrong["index"].as_u64().unwrap());
    counters.services[2].lock_state().refuses_snapshots = true;
    counters.save_with_result(0..4);
    counters.start_node(2);
    counters.wait_for_error(2, CONTRADICTION);
    counters.reset_service(2, 0);
    counters.wait_for_error(2, MISMATCH);
    (wrong["height"].as_u64().unwrap(), counters.group.get_status(2)["service_error"].to_string())
}

#[test]
fn reset_after_an_even_split_compares_the_results_below_a_snapshot_that_a_quorum_signed() {
    let (wrong_height, error) = reset_after_an_even_split(
        |config| config.snapshots.interval_blocks = Some(32),
        |counters, _| counters.wait_for_snapshots_above_results(0..4),
    );
    assert!(
        error.contains(&format!("at height {wrong_height} differ")),
        "wrong_height={wrong_height}: {error}"
    );
    assert!(!error.contains("withdraw from height"), "{error}");
}

#[test]
fn mismatch_names_the_first_result_without_a_quorum_if_the_log_is_pruned() {
    let (wrong_height, error) = reset_after_an_even_split(enable_retention, |counters, index| {
        counters.group.write_until_pruned(2..3, index)
    });
    let named_height = error
        .split("withdraw from height ")
        .nth(1)
        .and_then(|rest| rest.split(':').next()?.parse::<u64>().ok());
    assert!(
        named_height.is_some_and(|height| height <= wrong_height),
        "wrong_height={wrong_height}: {error}"
    );
}

#[test]
fn member_with_an_empty_disk_is_diverged_if_its_replay_has_other_results() {
    let mut counters = CounterGroup::start(|_| {});
    counters.save_with_result(0..4);
    let height = counters.group.get_status(0)["height"].as_u64().unwrap();
    wait_until("the shortest window has passed", || {
        counters.group.save_message(0, "add")["height"].as_u64() > Some(height + 64)
    });
    counters.nodes[3] = None;
    fs::remove_dir_all(&counters.group.configs[3].data_directory).unwrap();
    counters.reset_service(3, 9);
    counters.start_node(3);
    counters.wait_for_error(3, CONTRADICTION);
}

#[test]
fn lost_response_is_repeated_or_else_fetched_from_the_peers() {
    let counters = CounterGroup::start(|_| {});
    counters.save_with_result(0..4);
    for (replica, service) in counters.services.iter().enumerate() {
        let mut state = service.lock_state();
        (state.loses_response, state.is_repeatable) = (true, replica < 3);
    }
    let index = counters.save_with_result(0..3);
    assert_eq!(counters.group.wait_for_result(0, &index), "2");
    counters.wait_for_held_result(3, &index);
    assert_eq!(counters.group.wait_for_result(3, &index), "2");
    assert_eq!(counters.services[3].lock_state().restored_height, None, "the peers had the result");

    // The gap in its chain does not make replica 3 diverge.
    counters.check_current_after_samples();
}

#[test]
fn result_survives_a_lost_response_at_every_member_of_a_service_that_cannot_repeat_blocks() {
    let counters = CounterGroup::start(|_| {});
    counters.services.iter().for_each(|service| service.lock_state().loses_response = true);
    let index = &counters.group.save_message(0, "add")["index"];
    assert!((0..4).any(|replica| counters.read_error(replica, index).is_null()), "no member has the result");
    (0..4).for_each(|replica| assert_eq!(counters.group.wait_for_result(replica, index), "1"));
}

#[test]
fn response_that_every_member_lost_is_recomputed_from_the_newest_snapshot() {
    let counters = CounterGroup::start(|config| config.snapshots.interval_blocks = Some(32));
    counters.save_with_result(0..4);
    counters.wait_for_snapshots_above_results(0..4);
    counters.services.iter().for_each(|service| service.lock_state().loses_response = true);
    assert_eq!(counters.group.wait_for_result(3, &counters.save_with_result(0..4)), "2");
    let restored_heights = counters.services.each_ref().map(|service| service.lock_state().restored_height);
    assert!(restored_heights.iter().flatten().all(|&height| height > 0), "{restored_heights:?}");
    counters.check_current_after_samples();
}

/// Every member loses the response to the next message. Replica 3 cannot recompute it, and the other services are down.
fn check_read_before_recomputation(counters: &CounterGroup, expected_result: &str) {
    for (replica, service) in counters.services.iter().enumerate() {
        let mut state = service.lock_state();
        (state.loses_response, state.stops_after_lost_response) = (true, replica < 3);
        state.refuses_snapshots = replica == 3;
    }
    let index = &counters.group.save_message(3, "add")["index"];
    let height = counters.group.get_status(3)["height"].as_u64();
    wait_until("the service of replica 3 has passed the message without its result", || {
        let status = counters.group.get_status(3);
        status["service_state"] == "current" && status["service_applied_height"].as_u64() > height
    });
    let (status, reply) = counters.group.get(3, &format!("/v1/results/{index}"));
    let error_code = reply["error"]["code"].as_str();
    assert_eq!(
        (status, error_code),
        (503, Some("unavailable")),
        "the read preceded the recomputation: {reply}"
    );

    counters.services.iter().for_each(|service| service.lock_state().is_down = false);
    assert_eq!(counters.group.wait_for_result(3, index), expected_result);
}

#[test]
fn result_that_other_members_have_yet_to_recompute_is_unavailable() {
    let counters = CounterGroup::start(|_| {});
    let index = counters.save_with_result(0..4);
    (0..4).for_each(|replica| counters.wait_for_held_result(replica, &index));
    check_read_before_recomputation(&counters, "2");
}

#[test]
fn first_result_that_other_members_have_yet_to_recompute_is_unavailable() {
    let counters = CounterGroup::start(|_| {});
    (0..4).for_each(|replica| _ = counters.wait_for_state(replica, "current"));
    check_read_before_recomputation(&counters, "1");
}

#[test]
fn response_that_every_member_lost_is_pruned_until_f_plus_one_new_disks_replay_its_block() {
    let mut counters = CounterGroup::start(|_| {});
    counters.save_with_result(0..4);
    for service in &counters.services {
        let mut state = service.lock_state();
        (state.loses_response, state.refuses_snapshots) = (true, true);
    }
    let index = &counters.group.save_message(0, "add")["index"];
    (0..4).for_each(|replica| assert_eq!(counters.read_error(replica, index)["code"], "pruned"));
    assert_eq!(counters.group.wait_for_result(3, &counters.save_with_result(0..4)), "3");

    for replica in 0..2 {
        counters.nodes[replica] = None;
        fs::remove_dir_all(&counters.group.configs[replica].data_directory).unwrap();
        counters.reset_service(replica, 0);
        counters.start_node(replica);
        wait_until("the replica is ready", || counters.group.get(replica, "/readyz").0 == 200);
    }
    for replica in 0..4 {
        counters.wait_for_held_result(replica, index);
        assert_eq!(counters.group.wait_for_result(replica, index), "2");
    }
    counters.check_current_after_samples();
}

#[test]
fn result_survives_a_lost_response_at_every_member_of_a_service_that_refuses_an_earlier_height() {
    let mut counters = CounterGroup::start(|config| {
        enable_retention(config);
        config.snapshots.retention_s = (config.replica.to_index() < 3).then_some(0);
    });
    counters.group.write_until_pruned(0..3, 0);
    counters.save_with_result(3..4);
    counters.wait_for_services();
    for service in &counters.services {
        let mut state = service.lock_state();
        (state.loses_response, state.refuses_earlier_height) = (true, true);
    }
    let index = &counters.group.save_message(0, "add")["index"];
    (0..4).for_each(|replica| assert_eq!(counters.read_error(replica, index)["code"], "pruned"));

    // Without their pins, the members would prune the block: its message has expired, and two snapshots follow.
    let get_timestamp_ms = || counters.group.get_status(3)["block_timestamp_ms"].as_u64().unwrap();
    let end_timestamp_ms = get_timestamp_ms() + 5_000;
    wait_until("the message has expired", || {
        counters.group.save_message(0, &"x".repeat(10_000));
        get_timestamp_ms() > end_timestamp_ms
    });
    // A start delays pruning for an archive, so the members first get that chance without one.
    (0..3).for_each(|_| counters.wait_for_snapshots_above_results(0..4));
    (0..4).for_each(|replica| counters.start_node(replica));
    (0..2).for_each(|_| counters.wait_for_snapshots_above_results(0..4));
    for replica in 0..4 {
        wait_until("the member names the missed results", || {
            counters.group.get_status(replica).to_string().contains("reset the services of f + 1 members")
        });
    }

    (2..4).for_each(|replica| counters.reset_service(replica, 0));
    wait_until("the archive has the proof", || !counters.has_missed_results(3));
    assert_eq!(counters.group.wait_for_result(3, index), (index.as_u64().unwrap() + 1).to_string());
    counters.group.write_until_pruned(0..3, index.as_u64().unwrap());
    for config in &counters.group.configs {
        wait_until("the pin is released", || !config.data_directory.join("missed-results").exists());
    }
}

#[test]
#[should_panic(expected = "the recovery has forgotten the missed result")]
fn recovery_from_a_backup_alone_keeps_the_missed_results() {
    let mut counters = CounterGroup::start(enable_retention);
    counters.group.write_until_pruned(0..4, 0);
    counters.wait_for_services();
    for service in &counters.services {
        let mut state = service.lock_state();
        (state.loses_response, state.refuses_earlier_height) = (true, true);
    }
    let index = &counters.group.save_message(0, "add")["index"];
    wait_until("the result is missed", || (0..4).all(|replica| counters.has_missed_results(replica)));
    (0..2).for_each(|_| counters.wait_for_snapshots_above_results(0..4));

    counters.nodes = Default::default();
    crate::retention::recover_group(&counters.group, 0, |_| {});
    (0..4).for_each(|replica| counters.reset_service(replica, 0));
    (0..4).for_each(|replica| counters.start_node(replica));
    counters.wait_for_services();
    let is_lost = (0..4).all(|replica| {
        counters.read_error(replica, index)["code"] == "pruned" && !counters.has_missed_results(replica)
    });
    assert!(!is_lost, "the recovery has forgotten the missed result");
}

#[test]
fn missed_results_do_not_fill_the_disk() {
    let counters = CounterGroup::start(|config| {
        enable_retention(config);
        config.max_disk_bytes = Some(32 << 20);
    });
    counters.save_with_result(0..4);
    for service in &counters.services {
        let mut state = service.lock_state();
        (state.loses_response, state.refuses_earlier_height) = (true, true);
    }
    let index = counters.group.save_message(0, "add")["index"].as_u64();
    wait_until("the results are missed", || counters.has_missed_results(0));
    counters.services.iter().for_each(|service| service.lock_state().result_bytes = MAX_RESULT_BYTES);
    wait_until("the pin is released", || {
        counters.group.save_message(0, &"x".repeat(30_000));
        !counters.has_missed_results(0)
    });
    assert!(counters.group.get_status(0)["first_index"].as_u64() > index.map(|index| index - 1));
}

#[test]
fn service_without_results_keeps_no_blocks_after_a_lost_response() {
    let counters = CounterGroup::create(enable_retention);
    for service in &counters.services {
        let mut state = service.lock_state();
        (state.loses_response, state.refuses_earlier_height, state.omits_results) = (true, true, true);
    }
    let _nodes =
        [0, 1, 2, 3].map(|replica| counters.group.start_node(replica, counters.services[replica].clone()));
    counters.group.write_until_pruned(0..4, 0);
}

#[test]
fn large_results_are_all_kept_and_count_toward_the_disk() {
    let counters = CounterGroup::start(|_| {});
    counters.services.iter().for_each(|service| service.lock_state().result_bytes = MAX_RESULT_BYTES);
    let first_index = counters.save_with_result(0..1);
    (0..300).for_each(|_| _ = counters.save_with_result(0..1));
    assert_eq!(counters.group.wait_for_result(0, &first_index).len(), MAX_RESULT_BYTES);
    let get_used_bytes = || counters.group.get_status(0)["disk_used_bytes"].as_u64().unwrap();
    wait_until("the results are counted", || get_used_bytes() > 300 * MAX_RESULT_BYTES as u64);
}

#[test]
fn results_are_pruned_with_their_blocks() {
    let counters = CounterGroup::start(enable_retention);
    counters.services.iter().for_each(|service| service.lock_state().result_bytes = MAX_RESULT_BYTES);
    (0..100).for_each(|_| _ = counters.group.save_message(0, "add"));
    let index = counters.save_with_result(0..1);
    counters.group.write_until_pruned(0..4, index.as_u64().unwrap());
    assert_eq!(counters.read_error(0, &index)["code"], "pruned");
    let directory = counters.group.configs[0].data_directory.join("results");
    let first_index = counters.group.get_status(0)["first_index"].as_u64().unwrap();
    let message_count = counters.group.get_status(0)["message_count"].as_u64().unwrap();
    // A segment of 1 MiB has 16 results.
    let max_segment_count = (message_count - first_index) as usize / 16 + 2;
    wait_until("the expired segments are deleted", || {
        let paths = directory.read_dir().unwrap().map(|file| file.unwrap().path());
        let kept_extensions = ["certificates", "roots", "statements", "height"];
        let is_prunable =
            |path: &PathBuf| kept_extensions.iter().all(|&kept| path.extension().unwrap() != kept);
        paths.filter(is_prunable).count() <= max_segment_count
    });
    for index in first_index..message_count {
        let (status, reply) = counters.group.get(0, &format!("/v1/results/{index}"));
        let is_retained = counters.group.get_status(0)["first_index"].as_u64() <= Some(index);
        assert!(status == 200 || !is_retained, "{reply}");
    }
}

#[test]
fn only_archive_proves_a_result_that_the_others_pruned_while_its_service_was_down() {
    let counters = CounterGroup::start(|config| {
        enable_retention(config);
        config.snapshots.retention_s = (config.replica.to_index() < 3).then_some(0);
    });
    counters.save_with_result(0..4);
    counters.services[3].lock_state().is_down = true;
    let index = counters.save_with_result(0..3);
    counters.group.write_until_pruned(0..3, index.as_u64().unwrap());
    // The peers claim a pruned result until their next statement, which precedes the expiry of a new message.
    counters.group.write_until_pruned(0..3, counters.save_with_result(0..3).as_u64().unwrap());
    counters.services[3].lock_state().is_down = false;
    counters.wait_for_state(3, "current");
    let reply =
        retry_until_answered(|| counters.group.get(3, &format!("/v1/results/{index}?allow_stale=true"))).1;
    assert_eq!(reply["result"], "Mg==", "{reply}");
    assert!(reply["result_proof"].is_string(), "the archive has no proof");
}

#[test]
fn results_of_many_times_the_disk_limit_are_pruned_before_the_log_fills_a_segment() {
    const MAX_DISK_BYTES: u64 = 32 << 20;
    let counters = CounterGroup::start(|config| {
        enable_retention(config);
        (config.max_disk_bytes, config.snapshots.segment_bytes) = (Some(MAX_DISK_BYTES), None);
    });
    counters.services.iter().for_each(|service| service.lock_state().result_bytes = MAX_RESULT_BYTES);
    for _ in 0..2 * MAX_DISK_BYTES / MAX_RESULT_BYTES as u64 {
        counters.group.save_message(0, "add");
    }
    let files = counters.group.configs[0].data_directory.join("results").read_dir().unwrap();
    let size_bytes: u64 = files.filter_map(|file| Some(file.ok()?.metadata().ok()?.blocks() * 512)).sum();
    assert!(size_bytes < MAX_DISK_BYTES, "the results have {size_bytes} bytes");
}

#[test]
fn service_without_results_stores_nothing_and_can_gain_them_one_member_at_a_time() {
    let counters = CounterGroup::start(|_| {});
    counters.services.iter().for_each(|service| service.lock_state().omits_results = true);
    for replica in 0..4 {
        let index = &counters.group.save_message(0, "add")["index"];
        for other in replica..4 {
            // From then on, `f + 1` members prove the result.
            if replica >= 2 {
                counters.wait_for_held_result(other, index);
                assert_eq!(counters.group.wait_for_result(other, index), (replica + 1).to_string());
            } else {
                assert_eq!(counters.read_error(other, index)["code"], "not_found");
                assert!(!counters.group.configs[other].data_directory.join("results").exists());
            }
        }
        counters.services[replica].lock_state().omits_results = false;
    }
    counters.check_current_after_samples();
}

#[test]
fn member_whose_service_omits_the_results_of_the_others_does_not_deny_them() {
    let counters = CounterGroup::start(|_| {});
    let first_index = counters.save_with_result(0..4);
    counters.services[3].lock_state().omits_results = true;
    // It has the claims of the others once it has fetched a result.
    counters.wait_for_held_result(3, &counters.save_with_result(0..3));
    for total in first_index.as_u64().unwrap() + 3..8 {
        let index = counters.save_with_result(0..3);
        assert_eq!(counters.group.wait_for_result(3, &index), total.to_string());
    }
}

#[test]
fn unwritable_results_stop_the_service_and_are_not_lost() {
    let counters = CounterGroup::start(|_| {});
    counters.wait_for_state(3, "current");
    let directory = counters.group.configs[3].data_directory.join("results");
    fs::write(&directory, "a file in place of the directory").unwrap();
    let index = counters.save_with_result(0..3);
    let status = counters.wait_for_state(3, "failing");
    assert!(status["service_error"].as_str().unwrap().contains("results cannot be stored"), "{status}");
    fs::remove_file(&directory).unwrap();
    assert_eq!(counters.group.wait_for_result(3, &index), "1");
    counters.wait_for_state(3, "current");
}

#[test]
fn service_with_another_runtime_is_diverged_until_it_has_that_of_the_group() {
    let mut counters = CounterGroup::start(|_| {});
    counters.save_with_result(0..4);
    for (replica, version) in [(0, "1.0"), (1, "1.0"), (3, "1.1")] {
        counters.services[replica].lock_state().runtime_version = Some(version);
        counters.start_node(replica);
    }
    counters.wait_for_error(3, "a runtime other than 1.1");
    counters.services[3].lock_state().runtime_version = Some("1.0");
    counters.start_node(3);
    counters.save_with_result(0..4);
}

#[test]
fn group_saves_and_proves_results_at_each_step_of_a_rolling_upgrade_of_the_runtime() {
    let mut counters = CounterGroup::create(|_| {});
    let set_runtime = |counters: &mut CounterGroup, replica: usize, version| {
        counters.services[replica].lock_state().runtime_version = Some(version);
        counters.start_node(replica);
    };
    (0..4).for_each(|replica| set_runtime(&mut counters, replica, "1.0"));
    counters.save_with_result(0..4);
    counters.check_current_after_samples();
    for (upgraded, diverged, running) in [(0, 0, 1..4), (1, 1, 2..4), (2, 3, 0..3)] {
        set_runtime(&mut counters, upgraded, "1.1");
        counters.wait_for_error(diverged, "a runtime other than");
        running.clone().for_each(|replica| _ = counters.wait_for_state(replica, "current"));
        counters.save_with_result(running);
    }
    set_runtime(&mut counters, 3, "1.1");
    counters.wait_for_state(3, "current");
    counters.check_current_after_samples();
}
