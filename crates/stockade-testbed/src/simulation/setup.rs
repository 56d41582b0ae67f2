//! Starts a scenario's first group in the simulator.
//!
//! The simulator's leaders follow the order of its hosts, so host `k` is the `k`-th member of the leader order.

use std::{rc::Rc, time::Duration};

use anyhow::{anyhow, bail};
use stockade_simulator::{
    Config, Fault, HostId, NetworkConfig, Simulation, SlowHost, Violation, WrapperFactory,
};
use stockade_types::{MemberSet, ReplicaId};

use crate::{
    adversary::{Adversary, SharedResult, list_false_distances},
    measurements::RunKind,
    runner::create_plan,
    scenario::{Disk, FaultKind, GroupLayout, Scenario},
};

/// Simulated time for the links to come up before the load starts.
pub(super) const STARTUP: Duration = Duration::from_secs(4);

pub(super) struct Group<'a> {
    pub scenario: &'a Scenario,
    pub layout: GroupLayout,
}

pub(super) fn to_error(violation: Violation) -> anyhow::Error {
    anyhow!("{violation}")
}

impl Group<'_> {
    pub fn get_host(&self, member: ReplicaId) -> HostId {
        self.layout
            .leader_order
            .iter()
            .position(|&id| id == member)
            .expect("every member is in the leader order")
    }

    pub fn get_hosts(&self, members: MemberSet) -> Vec<HostId> {
        members.iter().map(|member| self.get_host(member)).collect()
    }

    fn create_config(&self) -> Config {
        let (scenario, network) = (self.scenario, &self.scenario.network);
        let mut config = Config::new(self.layout.members.len(), scenario.seed);
        config.has_small_hosts = !scenario.simulated_hosts.is_empty();
        config.parameters = scenario.parameters.clone();
        config.load.messages_per_s = 0.0;
        let (sync_latency, delay) =
            (config.disk.sync_latency, Duration::from_secs_f64(scenario.sync_delay_ms / 1e3));
        config.disk.sync_latency = *sync_latency.start() + delay..=*sync_latency.end() + delay;
        config.network = NetworkConfig {
            jitter: Duration::from_secs_f64((network.jitter_ms + network.reordering_ms) / 1e3),
            loss_probability: (network.loss_percent / 100.0).min(0.99),
            uplink_bytes_per_s: Some((network.bandwidth_mbit_per_s * 125_000.0) as u64),
            ..config.network
        };
        config
    }

    fn add_adversaries(&self, config: &mut Config, result: &SharedResult) -> anyhow::Result<()> {
        let start_unix_ms = stockade_simulator::START_UNIX_MS + STARTUP.as_millis() as u64;
        let mut plan = create_plan(self.scenario, &self.layout, start_unix_ms)?;
        let targets = plan.strategies.iter_mut().flat_map(|strategy| &mut strategy.targets);
        targets.chain(&mut plan.colluders).for_each(|id| *id = ReplicaId::from_index(self.get_host(*id)));
        let result = result.clone();
        let wrap_replica: WrapperFactory = Rc::new(move |replica, config| {
            Box::new(
                Adversary::new(replica, config, &plan, result.clone()).expect("the scenario is validated"),
            )
        });
        config
            .wrappers
            .extend(self.get_hosts(self.layout.hostile).into_iter().map(|host| (host, wrap_replica.clone())));
        Ok(())
    }

    /// Returns each fault's time since the start of the load. Targets are resolved as of view 0.
    fn list_faults(&self, kind: RunKind) -> anyhow::Result<Vec<(f64, Fault)>> {
        let mut faults = Vec::new();
        let mut add_faults = |time_s: Option<f64>, members, create_fault: fn(HostId) -> Fault| {
            let hosts = self.get_hosts(members).into_iter();
            faults.extend(hosts.filter_map(|host| Some((time_s?, create_fault(host)))));
        };
        for range_s in self.scenario.get_silent_ranges_s(kind) {
            let start_s = if range_s.start == 0.0 { -STARTUP.as_secs_f64() } else { range_s.start };
            add_faults(Some(start_s), self.layout.hostile, Fault::Pause);
            add_faults(
                Some(range_s.end).filter(|end_s| end_s.is_finite()),
                self.layout.hostile,
                Fault::Resume,
            );
        }
        let mut partitions = Vec::new();
        for fault in &self.scenario.faults {
            let targets = self.layout.select_initially(&fault.targets)?;
            let (start_s, end_s) = (Some(fault.start_s), fault.duration_s.map(|_| fault.get_end_s()));
            match &fault.kind {
                FaultKind::Pause {} => {
                    add_faults(start_s, targets, Fault::Pause);
                    add_faults(end_s, targets, Fault::Resume);
                }
                FaultKind::Kill { disk } | FaultKind::Restart { disk } | FaultKind::PowerLoss { disk }
                    if matches!(disk, Disk::Intact | Disk::Empty) =>
                {
                    add_faults(
                        start_s,
                        targets,
                        if *disk == Disk::Empty { Fault::EraseDisk } else { Fault::Crash },
                    );
                    add_faults(end_s, targets, Fault::Restart);
                }
                FaultKind::Partition { from: None, direction, period_s: None }
                    if direction.includes_inbound() && direction.includes_outbound() =>
                {
                    partitions.push((fault.start_s, Fault::Partition(self.get_hosts(targets))));
                    partitions.extend(end_s.map(|end_s| (end_s, Fault::UnblockPaths)));
                }
                _ => bail!("fault {} needs real processes; use `run`", fault.get_description()),
            }
        }
        for hosts in &self.scenario.simulated_hosts {
            let [min_share, max_share] = hosts.steal_percent.map(|percent| percent / 100.0);
            let cost_factor = f64::from(hosts.link_count) / (self.layout.members.len() - 1) as f64;
            let slow_host = SlowHost { cost_factor, steal_share: min_share..=max_share };
            let start_s = if hosts.start_s == 0.0 { -STARTUP.as_secs_f64() } else { hosts.start_s };
            for host in self.get_hosts(self.layout.select_initially(&hosts.members)?) {
                faults.push((start_s, Fault::SetSlowHost { host, slow_host: slow_host.clone() }));
            }
        }
        Ok([faults, partitions].concat())
    }

    pub fn start_simulation(&self, kind: RunKind, result: &SharedResult) -> anyhow::Result<Simulation> {
        let mut config = self.create_config();
        if kind == RunKind::Attack {
            self.add_adversaries(&mut config, result)?;
        }
        let mut simulation = Simulation::start(config).map_err(to_error)?;
        let (network, order) = (&self.scenario.network, &self.layout.leader_order);
        let get_region = |host: HostId| order[host].to_index() % network.regions.len();
        let distances = match kind {
            RunKind::Attack => list_false_distances(self.scenario, &self.layout)?,
            RunKind::Baseline | RunKind::Control => Vec::new(),
        };
        for (first, second) in
            (0..order.len()).flat_map(|first| (0..first).map(move |second| (first, second)))
        {
            let delay_ms = network.get_delay_ms(get_region(first), get_region(second));
            let added = distances.iter().filter(|distance| distance.covers_link(order[first], order[second]));
            let added_round_trip: Duration = added.map(|distance| distance.round_trip).sum();
            simulation.set_round_trip(
                first,
                second,
                Duration::from_secs_f64(delay_ms / 500.0) + added_round_trip,
            );
        }
        for (time_s, fault) in self.list_faults(kind)? {
            simulation.schedule_fault(Duration::from_secs_f64(STARTUP.as_secs_f64() + time_s), fault);
        }
        simulation.run_for(STARTUP).map_err(to_error)?;
        Ok(simulation)
    }
}
