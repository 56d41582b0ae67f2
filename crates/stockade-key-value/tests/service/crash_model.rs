//! Each kind of service passes the crashes and the loss of disks that leave no member with a proof.
//!
//! The model is the counter: the result at an index is that index plus 1. The invariants:
//! - No member serves another result with a proof.
//! - Each result is readable at the end. It may need a reset of `f + 1` services, but only if members have asked for one.
//! - A service that recomputes another result ends as `diverged`, and the others do not.

use std::fs;

use serde_json::Value;

use crate::{
    counter::CounterGroup,
    harness::{decode_result, wait_until},
    retention::recover_group,
};

#[derive(Clone, Copy, PartialEq)]
enum ServiceKind {
    RepeatsBlocks,
    RestoresEarlierHeight,
    OnlyAdvances,
}

impl CounterGroup {
    pub fn has_missed_results(&self, replica: usize) -> bool {
        self.group.get_status(replica)["missed_result_heights"]
            .as_array()
            .is_some_and(|ranges| !ranges.is_empty())
    }

    /// Waits until every service has applied a block above the current height of replica 0.
    pub fn wait_for_services(&self) {
        let mut height = None;
        wait_until("the services have applied a new block", || {
            height = height.or(self.group.get_status(0)["height"].as_u64());
            (0..4).map(|replica| self.group.get_status(replica)).all(|status| {
                height.is_some()
                    && status["service_state"] == "current"
                    && status["service_applied_height"].as_u64() > height
            })
        });
    }

    fn restart_with_snapshot_interval(&mut self, interval_blocks: u64) {
        self.nodes = Default::default();
        self.group
            .configs
            .iter_mut()
            .for_each(|config| config.snapshots.interval_blocks = Some(interval_blocks));
        (0..4).for_each(|replica| self.start_node(replica));
    }

    /// Only the disk of replica 0 survives, without the proofs of more blocks than any service repeats.
    fn lose_disks_and_recent_proofs(&mut self) {
        self.restart_with_snapshot_interval(1 << 20);
        wait_until("replica 0 has stored a certificate", || {
            !self.list_result_files(0, "certificates").is_empty()
        });
        self.nodes = Default::default();
        let path = self.list_result_files(0, "certificates").remove(0);
        let certificates = fs::read(&path).unwrap();
        (0..4).for_each(|replica| self.start_node(replica));
        (0..70).for_each(|_| _ = self.save_with_result(0..1));
        self.wait_for_services();

        self.services.iter().for_each(|service| service.lock_state().is_down = true);
        let height = self.services.iter().map(|service| service.lock_state().height).max();
        wait_until("the survivor has each applied block", || {
            self.group.get_status(0)["height"].as_u64() > height
        });
        self.nodes = Default::default();
        // A kept root also proves a result, once the members have ordered their digests of it.
        for extension in ["certificates", "roots"] {
            self.list_result_files(0, extension).iter().for_each(|path| fs::remove_file(path).unwrap());
        }
        fs::write(path, certificates).unwrap();
        recover_group(&self.group, 1, |_| {});
        let inspection = stockade_results::inspect_results(&self.group.configs[3].data_directory).unwrap();
        assert_eq!(inspection.indexes.stored, (0..=0).into(), "the recovery has restored a recent result");
        self.services.iter().for_each(|service| service.lock_state().is_down = false);
        (0..4).for_each(|replica| self.start_node(replica));
        self.wait_for_services();
    }

    fn lose_every_response(&self) {
        self.services.iter().for_each(|service| service.lock_state().loses_response = true);
        self.group.save_message(0, "add");
        self.wait_for_services();
    }

    fn check_no_wrong_result(&self, end_index: u64) {
        for (replica, index) in (0..4).flat_map(|replica| (0..end_index).map(move |index| (replica, index))) {
            let (status, reply) = self.group.get(replica, &format!("/v1/results/{index}"));
            if status == 200 {
                assert_eq!(decode_result(&reply), (index + 1).to_string(), "replica={replica}");
            }
        }
    }
}

fn check_crashes(kind: ServiceKind, has_snapshot: bool) {
    let mut counters = CounterGroup::start(|config| {
        config.snapshots.interval_blocks = Some(if has_snapshot { 32 } else { 1 << 20 })
    });
    for service in &counters.services {
        let mut state = service.lock_state();
        state.is_repeatable = kind == ServiceKind::RepeatsBlocks;
        state.refuses_earlier_height = kind != ServiceKind::RestoresEarlierHeight;
    }
    counters.save_with_result(0..4);
    if has_snapshot {
        counters.wait_for_snapshots_above_results(0..4);
    }
    counters.lose_disks_and_recent_proofs();
    (0..2).for_each(|_| counters.lose_every_response());
    counters.restart_with_snapshot_interval(32);
    let end_index = counters.save_with_result(0..4).as_u64().unwrap() + 1;
    (0..2).for_each(|_| counters.wait_for_snapshots_above_results(0..4));

    let needs_reset = kind != ServiceKind::RestoresEarlierHeight || !has_snapshot;
    assert_eq!(counters.has_missed_results(3), needs_reset);
    if needs_reset {
        // After a snapshot, the wrong rule recomputes the missed results before it reaches a stored one.
        counters.reset_service(3, 9);
        counters.wait_for_state(3, "diverged");
        (1..3).for_each(|replica| counters.reset_service(replica, 0));
    }
    wait_until("the pins are released", || (0..3).all(|replica| !counters.has_missed_results(replica)));
    for replica in 0..3 {
        for index in 0..end_index {
            counters.wait_for_held_result(replica, &Value::from(index));
            assert_eq!(counters.group.wait_for_result(replica, &index.into()), (index + 1).to_string());
        }
        counters.wait_for_state(replica, "current");
    }
    if needs_reset {
        counters.wait_for_finding(
            3,
            if has_snapshot { "/contradiction/first_height" } else { "/mismatch_height" },
        );
    }
    counters.check_no_wrong_result(end_index);
}

#[test]
fn service_that_repeats_blocks_loses_no_result_before_the_first_snapshot() {
    check_crashes(ServiceKind::RepeatsBlocks, false);
}

#[test]
fn service_that_repeats_blocks_loses_no_result_after_a_snapshot() {
    check_crashes(ServiceKind::RepeatsBlocks, true);
}

#[test]
fn service_that_restores_an_earlier_height_loses_no_result_before_the_first_snapshot() {
    check_crashes(ServiceKind::RestoresEarlierHeight, false);
}

#[test]
fn service_that_restores_an_earlier_height_loses_no_result_after_a_snapshot() {
    check_crashes(ServiceKind::RestoresEarlierHeight, true);
}

#[test]
fn service_that_only_advances_loses_no_result_before_the_first_snapshot() {
    check_crashes(ServiceKind::OnlyAdvances, false);
}

#[test]
fn service_that_only_advances_loses_no_result_after_a_snapshot() {
    check_crashes(ServiceKind::OnlyAdvances, true);
}
