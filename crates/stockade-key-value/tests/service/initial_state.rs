//! The copy of a service's state before the log's first message.

use std::{
    io::{self, Read},
    ops::Range,
    sync::Arc,
    time::{Duration, Instant},
};

use stockade_node::{Application, BlockOutcome, ServiceBlock, ServiceError};

use crate::{
    counter::{Counter, CounterGroup},
    harness::wait_until,
};

/// A counter whose snapshot starts only once its total reaches the second field, or after 30 s.
#[derive(Clone)]
struct SlowCounter(Arc<Counter>, u64);

/// An empty prefix of the snapshot.
impl Read for SlowCounter {
    fn read(&mut self, _: &mut [u8]) -> io::Result<usize> {
        let deadline = Instant::now() + Duration::from_secs(30);
        while self.0.lock_state().total < self.1 && Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(20));
        }
        Ok(0)
    }
}

impl Application for SlowCounter {
    fn get_applied_height(&self) -> Result<u64, ServiceError> {
        self.0.get_applied_height()
    }

    fn execute_block(&self, block: &ServiceBlock) -> Result<BlockOutcome, ServiceError> {
        self.0.execute_block(block)
    }

    fn create_snapshot(&self, height: u64) -> Result<Box<dyn Read + Send>, ServiceError> {
        Ok(Box::new(self.clone().chain(self.0.create_snapshot(height)?)))
    }

    fn restore_snapshot(&self, height: u64, size: u64, snapshot: &mut dyn Read) -> Result<(), ServiceError> {
        self.0.restore_snapshot(height, size, snapshot)
    }
}

/// The snapshots of `slow_replicas` wait for `min_total` messages.
fn start_group(slow_replicas: Range<usize>, min_total: u64) -> CounterGroup {
    let mut counters = CounterGroup::create(|_| {});
    (0..slow_replicas.start).for_each(|replica| counters.start_node(replica));
    for replica in slow_replicas {
        let service = SlowCounter(counters.services[replica].clone(), min_total);
        counters.nodes[replica] = Some(counters.group.start_node(replica, Arc::new(service)));
    }
    counters.wait_for_state(3, "current");
    counters
}

fn has_initial_state(counters: &CounterGroup) -> bool {
    let directory = counters.group.configs[3].data_directory.join("initial-state");
    let mut entries = directory.read_dir().into_iter().flatten();
    entries.any(|entry| entry.unwrap().path().extension() == Some("manifest".as_ref()))
}

#[test]
fn keeps_an_initial_state_whose_first_chunk_is_late() {
    let counters = start_group(3..4, 1);
    counters.save_with_result(0..4);
    wait_until("the service has the message", || counters.services[3].lock_state().total > 0);
    wait_until("the replica has stored the initial state", || has_initial_state(&counters));
}

#[test]
fn missed_result_is_recomputed_from_an_initial_state_that_was_still_being_written() {
    let counters = start_group(0..4, 1);
    counters.services.iter().for_each(|service| service.lock_state().loses_response = true);
    let index = counters.group.save_message(0, "add")["index"].clone();
    (0..4).for_each(|replica| counters.wait_for_held_result(replica, &index));
    assert_eq!(counters.group.wait_for_result(0, &index), "1");
}

#[test]
fn keeps_an_initial_state_whose_write_a_restart_interrupts() {
    let mut counters = start_group(3..4, 2);
    counters.save_with_result(0..4);
    wait_until("the service has the message", || counters.services[3].lock_state().total > 0);
    counters.start_node(3);
    counters.save_with_result(0..4);
    wait_until("the replica has stored another state", || has_initial_state(&counters));
}

#[test]
fn missed_result_is_recomputed_although_every_replica_stopped_while_it_wrote_its_initial_state() {
    let mut counters = start_group(0..4, 2);
    counters.save_with_result(0..4);
    wait_until("every service has the message", || {
        counters.services.iter().all(|service| service.lock_state().total > 0)
    });
    (0..4).for_each(|replica| counters.start_node(replica));
    (0..4).for_each(|replica| _ = counters.wait_for_state(replica, "current"));
    counters.services.iter().for_each(|service| service.lock_state().loses_response = true);
    let index = counters.group.save_message(0, "add")["index"].clone();
    (0..4).for_each(|replica| counters.wait_for_held_result(replica, &index));
    assert_eq!(counters.group.wait_for_result(0, &index), "2");
}
