//! Wrong results that the samples of the services' states do not show, as after a gap in a member's results.

use std::ops::Range;

use serde_json::Value;
use stockade_replica::{Output, ServiceOutput};
use stockade_results::ResultStore;

use crate::{
    counter::CounterGroup,
    harness::wait_until,
    results::{CONTRADICTION, MISMATCH},
};

impl CounterGroup {
    fn start_node_without_samples(&mut self, replica: usize) {
        let hide_samples = |mut output| {
            if let Output::Service(ServiceOutput::Status(status)) = &mut output {
                (status.diverged_height, status.refuted_height) = (None, None);
            }
            Some(output)
        };
        self.nodes[replica] = None;
        let service = self.services[replica].clone();
        self.nodes[replica] = Some(self.group.start_filtered_node(replica, service, hide_samples));
    }

    /// Stops the replica, and starts it again.
    pub fn withdraw_results(&mut self, replica: usize, first_height: u64) {
        self.nodes[replica] = None;
        let store = ResultStore::open(&self.group.configs[replica].data_directory, 1 << 20).unwrap();
        store.suspend_results(first_height).unwrap();
        drop(store);
        self.start_node(replica);
    }
}

/// The services of `wrong_replicas` are down while a result is proven, and then compute another one. Returns its receipt.
fn add_late_wrong_result(wrong_replicas: Range<usize>) -> (CounterGroup, Value) {
    let mut counters = CounterGroup::create(|_| {});
    (0..4).for_each(|replica| counters.start_node_without_samples(replica));
    counters.save_with_result(0..4);
    counters.services[wrong_replicas.clone()].iter().for_each(|service| service.lock_state().is_down = true);
    let saved = counters.group.save_message(0, "add");
    assert_eq!(counters.group.wait_for_result(0, &saved["index"]), "2");
    for service in &counters.services[wrong_replicas] {
        let mut state = service.lock_state();
        (state.offset, state.is_down) = (9, false);
    }
    (counters, saved)
}

#[test]
fn late_result_that_a_quorum_refutes_is_not_served_and_is_withdrawn_by_a_reset() {
    let (mut counters, saved) = add_late_wrong_result(3..4);
    let index = &saved["index"];
    counters.wait_for_error(3, &format!("at height {}, {CONTRADICTION}", saved["height"]));
    counters.wait_for_finding(3, "/contradiction/refuted_height");
    counters.start_node_without_samples(3);
    let page_path = format!("/v1/messages?from_index={index}&results=true&allow_stale=true");
    wait_until("the replica has attached its service", || {
        let (status, page) = counters.group.get(3, &page_path);
        assert_ne!(status, 200, "{page}");
        counters.group.get_status(3)["service_state"] == "diverged"
    });

    counters.reset_service(3, 0);
    counters.wait_for_state(3, "current");
    assert_eq!(counters.read_error(3, index)["code"], "pruned");
    assert_eq!(counters.group.wait_for_result(3, &counters.save_with_result(0..4)), "3");
}

#[test]
fn late_even_split_gives_no_result_until_one_side_withdraws_its_own() {
    let (mut counters, saved) = add_late_wrong_result(2..4);
    let index = &saved["index"];
    (0..4).for_each(|replica| counters.wait_for_error(replica, CONTRADICTION));
    (2..4).for_each(|replica| counters.reset_service(replica, 0));
    (2..4).for_each(|replica| counters.wait_for_error(replica, MISMATCH));
    (0..4)
        .for_each(|replica| assert_eq!(counters.group.get(replica, &format!("/v1/results/{index}")).0, 503));

    (2..4).for_each(|replica| counters.withdraw_results(replica, saved["height"].as_u64().unwrap()));
    (0..4).for_each(|replica| _ = counters.wait_for_state(replica, "current"));
    (0..2).for_each(|replica| assert_eq!(counters.group.wait_for_result(replica, index), "2"));
    assert_eq!(counters.group.wait_for_result(3, &counters.save_with_result(0..4)), "3");
}

#[test]
fn right_results_above_a_withdrawn_one_do_not_make_the_service_diverge_again() {
    let mut counters = CounterGroup::create(|config| config.snapshots.interval_blocks = Some(32));
    (0..4).for_each(|replica| counters.start_node(replica));
    counters.save_with_result(0..4);
    counters.services[3].lock_state().offset = 9;
    let wrong = counters.group.save_message(0, "add");
    wait_until("the wrong result is computed", || counters.services[3].lock_state().total == 2);
    counters.services[3].lock_state().offset = 0;
    counters.save_with_result(0..3);
    counters.wait_for_finding(3, "/contradiction/refuted_height");
    counters.wait_for_snapshots_above_results(0..3);
    counters.reset_service(3, 0);
    counters.wait_for_state(3, "current");
    assert_eq!(counters.read_error(3, &wrong["index"])["code"], "pruned");
    counters.start_node(3);
    counters.wait_for_state(3, "current");
    counters.check_current_after_samples();
}
