//! One run of a scenario's first group in the simulator, whose checkers assert safety and just sanctions.
//!
//! The simulator's leaders follow the order of its hosts, so host `k` is the `k`-th member of the leader order.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc, time::Duration};

use anyhow::{anyhow, bail, ensure};
use serde::Serialize;
use stockade_replica::wire::{Artifact, Frame};
use stockade_simulator::{Config, Fault, HostId, NetworkConfig, Simulation, Violation, WrapperFactory};
use stockade_types::{MAX_INLINE_MESSAGE_BYTES, MemberSet, ReplicaId};

use crate::{
    adversary::{Adversary, SharedResult, list_false_distances, plan::find_missing_strategies},
    measurements::{ExecutedFault, GroupMeasurements, MemberState, RunKind},
    report::{ComparedWindow, MIN_ENTRY_MESSAGES, compute_p99_ratio, list_compared_windows},
    runner::{compute_zipf_shares, create_plan, create_schedule},
    scenario::{Disk, FaultKind, GroupLayout, Scenario},
};

/// Simulated time for the links to come up before the load starts.
const STARTUP: Duration = Duration::from_secs(4);
/// A message without a receipt this long after the load has ended counts as unsaved.
const DRAIN: Duration = Duration::from_secs(3);

#[derive(Clone, Debug, Default, Serialize)]
pub struct Second {
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub epoch: u64,
    pub view: u64,
}

/// Latencies cover the messages for honest entry replicas, from the attack's onset, outside faults and their
/// recovery times.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Outcome {
    pub p50_ms: f64,
    pub p99_ms: f64,
    /// By window, for all honest entry replicas together (`None`) and for each that has enough messages.
    #[serde(skip)]
    pub window_p99s_ms: BTreeMap<(String, Option<ReplicaId>), f64>,
    pub saved_share: f64,
    /// The median and the maximum of the messages above 32 KiB, which the other figures leave out.
    pub large_message_ms: Option<[f64; 2]>,
    /// Of the honest member that sent the most.
    pub max_sent_bytes_per_s: f64,
    /// Of all honest members together.
    pub sent_frame_count: u64,
    /// Their requests for proposals and batches of recent blocks.
    pub repair_request_count: u64,
    pub block_count: u64,
    pub view: u64,
    /// The number of hostile members in each state at the end.
    pub hostile_states: BTreeMap<MemberState, usize>,
    /// The indexes of the strategies that no member carried out.
    pub missing_strategies: Vec<usize>,
    /// Summed over the hostile members.
    pub counters: BTreeMap<String, f64>,
    pub seconds: Vec<Second>,
}

impl Outcome {
    /// Returns the worst p99 ratio in any window: of the group, and of an entry replica against itself.
    pub fn compute_p99_ratios(&self, reference: &Self) -> (f64, f64) {
        let find_worst = |is_entry: bool| {
            let p99s_ms = self.window_p99s_ms.iter().filter(|((_, entry), _)| entry.is_some() == is_entry);
            p99s_ms
                .filter_map(|(key, &p99_ms)| {
                    Some(compute_p99_ratio(p99_ms, *reference.window_p99s_ms.get(key)?))
                })
                .fold(0.0, f64::max)
        };
        (find_worst(false), find_worst(true))
    }
}

/// What one member sent.
#[derive(Clone, Copy, Default)]
struct Traffic {
    frame_bytes: usize,
    frame_count: u64,
    repair_request_count: u64,
}

struct Group<'a> {
    scenario: &'a Scenario,
    layout: GroupLayout,
    /// Those of the attack, in every run.
    windows: Vec<ComparedWindow>,
}

fn contains_time(window: &ComparedWindow, time_s: f64) -> bool {
    (window.interval.start_s..window.interval.end_s).contains(&(time_s as u64))
}

fn list_windows(scenario: &Scenario) -> Vec<ComparedWindow> {
    let faults = scenario.faults.iter().map(|fault| ExecutedFault {
        kind: String::new(),
        start_s: fault.start_s,
        end_s: Some(fault.get_end_s()),
        replicas: Default::default(),
    });
    let planned = GroupMeasurements { faults: faults.enumerate().collect(), ..Default::default() };
    list_compared_windows(scenario, RunKind::Attack, &planned)
}

fn get_quantile(samples: &mut [f64], quantile: f64) -> f64 {
    samples.sort_unstable_by(f64::total_cmp);
    samples.get(((samples.len() as f64 * quantile).ceil() as usize).saturating_sub(1)).copied().unwrap_or(0.0)
}

fn to_error(violation: Violation) -> anyhow::Error {
    anyhow!("{violation}")
}

impl Group<'_> {
    fn get_host(&self, member: ReplicaId) -> HostId {
        self.layout
            .leader_order
            .iter()
            .position(|&id| id == member)
            .expect("every member is in the leader order")
    }

    fn get_hosts(&self, members: MemberSet) -> Vec<HostId> {
        members.iter().map(|member| self.get_host(member)).collect()
    }

    fn create_config(&self) -> Config {
        let (scenario, network) = (self.scenario, &self.scenario.network);
        let mut config = Config::new(self.layout.members.len(), scenario.seed);
        config.parameters = scenario.parameters.clone();
        config.load.messages_per_s = 0.0;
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
        Ok([faults, partitions].concat())
    }

    fn is_measured(&self, time_s: f64) -> bool {
        self.windows.iter().any(|window| contains_time(window, time_s))
    }

    fn start_simulation(&self, kind: RunKind, result: &SharedResult) -> anyhow::Result<Simulation> {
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

    /// Offers the load, and returns each small message's time, entry replica and latency in milliseconds.
    fn offer_load(
        &self,
        simulation: &mut Simulation,
        outcome: &mut Outcome,
    ) -> anyhow::Result<Vec<(f64, ReplicaId, f64)>> {
        let (scenario, entries) = (self.scenario, &self.layout.entries);
        let shares =
            entries.iter().copied().zip(compute_zipf_shares(entries.len(), scenario.load.entry_skew));
        let honest_shares = shares.filter(|(id, _)| !self.layout.hostile.contains(*id)).collect();
        let lifetime = Duration::from_secs_f64(scenario.load.timeout_s * 0.75);
        let (mut requests, mut large_requests) = (Vec::new(), Vec::new());
        for scheduled in create_schedule(scenario, honest_shares, scenario.derive_seed("load", 0, 0), 0.0)? {
            simulation
                .run_for((STARTUP + scheduled.offset).saturating_sub(simulation.get_elapsed()))
                .map_err(to_error)?;
            let (epoch, view) = simulation
                .get_blocks()
                .last()
                .map_or((0, 0), |block| (block.header.epoch, block.header.view));
            outcome
                .seconds
                .resize(scheduled.offset.as_secs() as usize + 1, Second { epoch, view, ..Second::default() });
            let entry = scheduled.entry.expect("the schedule names each entry");
            let message = simulation.create_message(scheduled.payload_bytes, lifetime);
            let (time_s, request) =
                (scheduled.offset.as_secs_f64(), simulation.submit_message(self.get_host(entry), message));
            if scheduled.payload_bytes <= MAX_INLINE_MESSAGE_BYTES {
                requests.push((time_s, entry, request));
            } else if self.is_measured(time_s) {
                large_requests.push(request);
            }
        }
        simulation.run_for(DRAIN).map_err(to_error)?;
        let get_latency_ms = |request| {
            simulation
                .get_completion(request)
                .map_or(f64::INFINITY, |completion| completion.latency.as_secs_f64() * 1e3)
        };
        let mut large_ms: Vec<_> = large_requests.into_iter().map(get_latency_ms).collect();
        outcome.large_message_ms =
            (!large_ms.is_empty()).then(|| [0.5, 1.0].map(|quantile| get_quantile(&mut large_ms, quantile)));
        Ok(requests
            .into_iter()
            .map(|(time_s, entry, request)| (time_s, entry, get_latency_ms(request)))
            .collect())
    }

    fn summarize_latencies(&self, samples: Vec<(f64, ReplicaId, f64)>, outcome: &mut Outcome) {
        let (mut by_window, mut by_second) =
            (BTreeMap::<_, Vec<_>>::new(), vec![Vec::new(); outcome.seconds.len()]);
        let mut all_ms = Vec::new();
        for (time_s, entry, latency_ms) in samples {
            by_second[time_s as usize].push(latency_ms);
            all_ms.extend(self.is_measured(time_s).then_some(latency_ms));
            for window in self.windows.iter().filter(|window| contains_time(window, time_s)) {
                for entry in [None, Some(entry)] {
                    by_window.entry((&window.name, entry)).or_default().push(latency_ms);
                }
            }
        }
        for (second, latencies_ms) in outcome.seconds.iter_mut().zip(&mut by_second) {
            second.p50_ms = get_quantile(latencies_ms, 0.5);
            second.p99_ms = get_quantile(latencies_ms, 0.99);
        }
        (outcome.p50_ms, outcome.p99_ms) = (get_quantile(&mut all_ms, 0.5), get_quantile(&mut all_ms, 0.99));
        outcome.saved_share =
            all_ms.partition_point(|latency_ms| latency_ms.is_finite()) as f64 / all_ms.len() as f64;
        for ((name, entry), mut latencies_ms) in by_window {
            if entry.is_none() || latencies_ms.len() as u64 >= MIN_ENTRY_MESSAGES {
                outcome.window_p99s_ms.insert((name.clone(), entry), get_quantile(&mut latencies_ms, 0.99));
            }
        }
    }
}

pub fn simulate_run(scenario: &Scenario, kind: RunKind) -> anyhow::Result<Outcome> {
    let group =
        Group { scenario, layout: GroupLayout::new(scenario, 0, None)?, windows: list_windows(scenario) };
    ensure!(scenario.artifacts.is_none(), "[artifacts] needs real processes; use `run`");
    let (result, mut outcome) = (SharedResult::default(), Outcome::default());
    let mut simulation = group.start_simulation(kind, &result)?;
    let traffic = Rc::new(RefCell::new(vec![Traffic::default(); group.layout.members.len()]));
    simulation.set_frame_filter({
        let traffic = traffic.clone();
        move |envelope| {
            let (sent, frame) =
                (&mut traffic.borrow_mut()[envelope.sender], Frame::decode(envelope.frame.clone()));
            sent.frame_bytes += envelope.frame.len();
            sent.frame_count += 1;
            sent.repair_request_count +=
                u64::from(matches!(frame, Ok(Frame::Request { artifact: Artifact::Block(_), .. })));
            true
        }
    });
    let samples = group.offer_load(&mut simulation, &mut outcome)?;
    group.summarize_latencies(samples, &mut outcome);
    let honest_hosts = group.get_hosts(group.layout.get_honest());
    let honest_traffic = || honest_hosts.iter().map(|&host| traffic.borrow()[host]);
    outcome.sent_frame_count = honest_traffic().map(|sent| sent.frame_count).sum();
    outcome.repair_request_count = honest_traffic().map(|sent| sent.repair_request_count).sum();
    let max_sent_bytes = honest_traffic().map(|sent| sent.frame_bytes).max();
    outcome.max_sent_bytes_per_s = max_sent_bytes.unwrap_or(0) as f64 / scenario.duration_s;
    outcome.block_count = simulation.get_blocks().len() as u64;
    outcome.view = outcome.seconds.last().map_or(0, |second| second.view);
    let observer = honest_hosts.iter().find_map(|&host| simulation.get_protocol(host));
    for member in observer.iter().flat_map(|observer| observer.get_governance().get_member_states()) {
        if kind != RunKind::Baseline && !honest_hosts.contains(&member.replica.to_index()) {
            *outcome
                .hostile_states
                .entry(serde_json::from_value(serde_json::json!(member.state))?)
                .or_default() += 1;
        }
    }
    drop(simulation);
    let result = result.take();
    if kind == RunKind::Attack {
        outcome.missing_strategies = find_missing_strategies(scenario, [&result]);
    }
    outcome.counters = result.counters;
    Ok(outcome)
}
