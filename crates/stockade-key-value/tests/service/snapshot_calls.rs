//! When a service is asked to create and to restore snapshots, and what its failures cost.

use crate::{
    counter::{CounterGroup, CounterState},
    harness::wait_until,
};

fn start_counters() -> CounterGroup {
    CounterGroup::start(|config| config.snapshots.interval_blocks = Some(32))
}

/// Returns the height of a certified snapshot of replica 3, and the total.
fn write_until_certified(counters: &CounterGroup) -> (u64, u64) {
    let (mut height, mut index) = (None, 0);
    wait_until("replica 3 has a certified snapshot", || {
        index = counters.group.save_message(0, "add")["index"].as_u64().unwrap();
        height = counters.group.get_status(3)["certified_snapshot_height"].as_u64();
        height.is_some()
    });
    (height.unwrap(), index + 1)
}

#[test]
fn service_without_state_restores_a_certified_snapshot_although_the_log_is_complete() {
    let mut counters = start_counters();
    let (height, total) = write_until_certified(&counters);
    for restarts_replica in [true, false] {
        counters.nodes[3].take_if(|_| restarts_replica);
        *counters.services[3].lock_state() = CounterState::default();
        if restarts_replica {
            counters.start_node(3);
        }
        wait_until("the service has caught up", || counters.services[3].lock_state().total == total);
        let restored_height = counters.services[3].lock_state().restored_height;
        assert!(restored_height >= Some(height), "{restored_height:?}, restarts_replica={restarts_replica}");
    }
}

#[test]
fn service_that_cannot_restore_a_snapshot_replays_the_log() {
    let counters = start_counters();
    let (_, total) = write_until_certified(&counters);
    *counters.services[3].lock_state() = CounterState { refuses_snapshots: true, ..CounterState::default() };
    wait_until("the service has caught up", || counters.services[3].lock_state().total == total);
    counters.wait_for_state(3, "current");
}

#[test]
fn failed_snapshot_does_not_interrupt_the_blocks() {
    let counters = start_counters();
    counters.services[3].lock_state().refuses_snapshots = true;
    wait_until("three snapshots have failed", || {
        counters.group.save_message(0, "add");
        counters.services[3].lock_state().refused_snapshot_count >= 3
    });
    assert_eq!(counters.services[3].lock_state().attachment_count, 1);
}
