//! The run's emulator, and the rules that the faults in force have set on it.

use std::{collections::BTreeMap, sync::Mutex};

use anyhow::Context;

use super::{RunOptions, lock, placement::GroupPlacement};
use crate::{
    clock::get_unix_ms,
    emulator::{EmulatorConfig, EmulatorProcess, EmulatorSecond, Endpoint, LinkRule},
    scenario::Scenario,
};

const ENDPOINTS_PER_THREAD: usize = 5;
const CORES_PER_THREAD: usize = 4;

pub(super) struct EmulatedNetwork {
    pub origin_unix_ms: u64,
    process: Mutex<Option<EmulatorProcess>>,
    /// By group and fault index.
    rules: Mutex<BTreeMap<(usize, usize), Vec<LinkRule>>>,
}

impl EmulatedNetwork {
    pub fn start(
        scenario: &Scenario,
        options: &RunOptions,
        groups: &[GroupPlacement],
    ) -> anyhow::Result<Self> {
        let members = groups.iter().flat_map(|group| group.members.iter().enumerate());
        let endpoints: Vec<_> = members
            .filter_map(|(index, member)| {
                Some(Endpoint {
                    listen_port: member.listen_address?.port(),
                    advertised_port: member.advertised_port,
                    region: index % scenario.network.regions.len(),
                })
            })
            .collect();
        let max_thread_count = std::thread::available_parallelism()?.get().div_ceil(CORES_PER_THREAD);
        let config = EmulatorConfig {
            seed: scenario.seed,
            thread_count: endpoints.len().div_ceil(ENDPOINTS_PER_THREAD).min(max_thread_count),
            origin_unix_ms: get_unix_ms(),
            network: scenario.network.clone(),
            endpoints,
        };
        let process = Mutex::new(Some(EmulatorProcess::start(&options.testbed_binary, &config)?));
        Ok(Self { origin_unix_ms: config.origin_unix_ms, process, rules: Mutex::default() })
    }

    /// Returns the first time from `unix_ms` on at which one of the emulator's seconds starts.
    pub fn round_up_to_second(&self, unix_ms: u64) -> u64 {
        self.origin_unix_ms + (unix_ms - self.origin_unix_ms).next_multiple_of(1000)
    }

    pub fn set_fault_rules(
        &self,
        group: usize,
        fault: usize,
        fault_rules: Vec<LinkRule>,
    ) -> anyhow::Result<()> {
        let mut rules = lock(&self.rules);
        rules.insert((group, fault), fault_rules);
        let all_rules: Vec<_> = rules.values().flatten().cloned().collect();
        lock(&self.process).as_mut().context("the emulator was shut down")?.set_rules(&all_rules)
    }

    pub fn take_seconds(&self) -> anyhow::Result<Vec<EmulatorSecond>> {
        lock(&self.process).as_mut().context("the emulator was shut down")?.take_seconds()
    }

    pub fn shut_down(&self) {
        *lock(&self.process) = None;
    }
}
