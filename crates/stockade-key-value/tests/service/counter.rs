//! A counter service whose rule, state and availability a test controls, and a group of four of them.

use std::{
    io::{Cursor, Read},
    sync::{Arc, Mutex, MutexGuard},
};

use serde_json::Value;
use stockade_node::{Application, BlockOutcome, Bytes, NodeConfig, ServiceBlock, ServiceError};

use crate::harness::{Group, Node, wait_until};

#[derive(Default)]
pub struct CounterState {
    pub height: u64,
    pub total: u64,
    /// The rule: each result is the total plus this.
    pub offset: u64,
    /// Each result is padded with spaces to this size.
    pub result_bytes: usize,
    pub omits_results: bool,
    /// The service keeps its newest results, and returns them again.
    pub is_repeatable: bool,
    /// It states this number of repeatable blocks, and fails to repeat any.
    pub false_repeatable_count: u64,
    pub last_results: Vec<Bytes>,
    /// The next block with messages is applied, and its call fails.
    pub loses_response: bool,
    /// The lost response also sets `is_down`.
    pub stops_after_lost_response: bool,
    pub runtime_version: Option<&'static str>,
    pub is_down: bool,
    pub refuses_snapshots: bool,
    /// It restores no snapshot below its height.
    pub refuses_earlier_height: bool,
    pub refused_snapshot_count: usize,
    pub restored_height: Option<u64>,
    pub attachment_count: usize,
}

impl CounterState {
    fn check_snapshot_call(&mut self) -> Result<(), ServiceError> {
        self.refused_snapshot_count += usize::from(self.refuses_snapshots);
        if self.refuses_snapshots { Err("the snapshot call is refused".into()) } else { Ok(()) }
    }
}

/// Each message adds 1 to the total, which is its result. It states no digest of its state.
#[derive(Default)]
pub struct Counter(Mutex<CounterState>);

impl Counter {
    pub fn lock_state(&self) -> MutexGuard<'_, CounterState> {
        self.0.lock().unwrap()
    }
}

impl Application for Counter {
    fn get_applied_height(&self) -> Result<u64, ServiceError> {
        let mut state = self.lock_state();
        state.attachment_count += 1;
        if state.is_down { Err("the service is stopped".into()) } else { Ok(state.height) }
    }

    fn execute_block(&self, block: &ServiceBlock) -> Result<BlockOutcome, ServiceError> {
        let mut state = self.lock_state();
        let is_repeated = state.is_repeatable && state.height == block.height;
        if state.is_down || !(is_repeated || state.height + 1 == block.height) {
            return Err(format!("height {} does not follow {}", block.height, state.height).into());
        }
        if !is_repeated {
            let results = block.messages.iter().map(|_| {
                state.total += 1;
                let mut result = (state.total + state.offset).to_string().into_bytes();
                result.resize(result.len().max(state.result_bytes), b' ');
                result.into()
            });
            (state.last_results, state.height) = (results.collect(), block.height);
        }
        if !block.messages.is_empty() && std::mem::take(&mut state.loses_response) {
            state.is_down = state.stops_after_lost_response;
            return Err("the connection has closed".into());
        }
        let results = if state.omits_results { Vec::new() } else { state.last_results.clone() };
        Ok(BlockOutcome { results, ..BlockOutcome::default() })
    }

    fn count_repeatable_blocks(&self) -> u64 {
        let state = self.lock_state();
        state.false_repeatable_count.max(state.is_repeatable.into())
    }

    fn get_runtime_version(&self) -> Option<String> {
        self.lock_state().runtime_version.map(String::from)
    }

    fn create_snapshot(&self, _height: u64) -> Result<Box<dyn Read + Send>, ServiceError> {
        let mut state = self.lock_state();
        state.check_snapshot_call()?;
        Ok(Box::new(Cursor::new(state.total.to_le_bytes())))
    }

    fn restore_snapshot(&self, height: u64, _: u64, mut snapshot: &mut dyn Read) -> Result<(), ServiceError> {
        let mut state = self.lock_state();
        state.check_snapshot_call()?;
        if state.refuses_earlier_height && height < state.height {
            return Err(format!("height {height} is below {}", state.height).into());
        }
        (state.total, state.height) = (borsh::from_reader(&mut snapshot)?, height);
        state.restored_height = Some(height);
        Ok(())
    }
}

pub struct CounterGroup {
    pub nodes: [Option<Node>; 4],
    pub services: [Arc<Counter>; 4],
    pub group: Group,
}

impl CounterGroup {
    /// Starts no node.
    pub fn create(configure: impl Fn(&mut NodeConfig)) -> Self {
        let (nodes, services) = Default::default();
        Self { nodes, services, group: Group::create(4, configure) }
    }

    pub fn start(configure: impl Fn(&mut NodeConfig)) -> Self {
        let mut counters = Self::create(configure);
        (0..4).for_each(|replica| counters.start_node(replica));
        counters
    }

    /// Stops the running node first. The service keeps its state.
    pub fn start_node(&mut self, replica: usize) {
        self.nodes[replica] = None;
        self.nodes[replica] = Some(self.group.start_node(replica, self.services[replica].clone()));
    }

    /// Behaves like a restart of the service with an empty database, under the rule `offset`.
    pub fn reset_service(&self, replica: usize, offset: u64) {
        *self.services[replica].lock_state() = CounterState { offset, ..CounterState::default() };
    }

    #[track_caller]
    pub fn wait_for_state(&self, replica: usize, expected: &str) -> Value {
        let mut status = Value::Null;
        wait_until(&format!("the service of replica {replica} is {expected}"), || {
            status = self.group.get_status(replica);
            status["service_state"] == expected
        });
        status
    }
}
