//! The copy of a service's state before the log's first message.

use std::{
    io::{self, Read},
    sync::Arc,
    time::{Duration, Instant},
};

use stockade_node::{Application, BlockOutcome, ServiceBlock, ServiceError};

use crate::{
    counter::{Counter, CounterGroup},
    harness::wait_until,
};

/// A counter whose snapshot starts only after its first message, or after 30 s.
#[derive(Clone)]
struct SlowCounter(Arc<Counter>);

/// An empty prefix of the snapshot.
impl Read for SlowCounter {
    fn read(&mut self, _: &mut [u8]) -> io::Result<usize> {
        let deadline = Instant::now() + Duration::from_secs(30);
        while self.0.lock_state().total == 0 && Instant::now() < deadline {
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

#[test]
#[should_panic(expected = "the replica has discarded the initial state")]
fn keeps_an_initial_state_whose_first_chunk_is_late() {
    let mut counters = CounterGroup::create(|_| {});
    (0..3).for_each(|replica| counters.start_node(replica));
    let service = SlowCounter(counters.services[3].clone());
    counters.nodes[3] = Some(counters.group.start_node(3, Arc::new(service)));
    counters.wait_for_state(3, "current");
    counters.save_with_result(0..4);
    wait_until("the service has the message", || counters.services[3].lock_state().total > 0);
    let directory = counters.group.configs[3].data_directory.join("initial-state");
    let file_count = directory.read_dir().map_or(0, Iterator::count);
    assert!(file_count > 0, "the replica has discarded the initial state");
}
