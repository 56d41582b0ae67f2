//! Derives a configuration and a fault schedule from a seed.
//!
//! Invariant: at most `f` members, of every membership that the schedule can reach, are hostile, twinned, destroyed
//! or lose a disk. Faults that end at the heal have no budget: any number of members may crash, pause or be cut off.

use std::{fmt, time::Duration};

use fastrand::Rng;
use stockade_types::{Parameters, ReplicaId, Thresholds};

use crate::{
    Config, FIRST_DISK_FAULT_SEED, Fault, FrameKind, HostId, MembershipChange, RetentionConfig, Simulation,
    SlowHost, Violation, adversaries::STRATEGIES, fault::BENIGN_CLOCK_OFFSET_MS,
};

pub struct Scenario {
    pub config: Config,
    /// What each member within the fault budget does.
    pub faulty_members: Vec<(HostId, &'static str)>,
    /// In order of time.
    pub faults: Vec<(Duration, Fault)>,
    pub heal_time: Duration,
}

#[derive(Clone, Debug)]
pub struct Outcome {
    pub trace_digest: u64,
    pub simulated_time: Duration,
    pub recovery_time: Duration,
    pub block_count: u64,
    pub receipt_count: u64,
    pub max_view: u64,
    pub epoch: u64,
    pub restored_snapshot_count: u64,
    pub whole_symbol_count: u64,
}

fn choose_value<T: Copy>(rng: &mut Rng, values: &[T]) -> T {
    values[rng.usize(..values.len())]
}

fn choose_millis(rng: &mut Rng, values: &[u64]) -> Duration {
    Duration::from_millis(choose_value(rng, values))
}

/// The scenarios from this seed on have full hosts, whose votes pass through the leader.
pub const FIRST_FULL_HOST_SEED: u64 = 2_000_000_000;

/// Draws log-uniformly from 10 ms to 10 s, so that faults fall on both sides of every timeout.
fn draw_fault_duration(rng: &mut Rng) -> Duration {
    Duration::from_millis((10.0 * 1000f64.powf(rng.f64())) as u64)
}

/// Returns the parameters of a new group, mostly with a longer block interval, which makes a seed cheaper.
fn generate_parameters(rng: &mut Rng) -> Parameters {
    let defaults = Parameters::for_new_group();
    Parameters {
        block_interval_ms: choose_value(rng, &[25, defaults.block_interval_ms, 100, 100, 200, 200, 200, 200]),
        lane_window_bytes: choose_value(
            rng,
            &[512 << 10, 2 << 20, defaults.lane_window_bytes, defaults.lane_window_bytes],
        ),
        max_lifetime_ms: choose_value(rng, &[120_000, defaults.max_lifetime_ms]),
        ..defaults
    }
}

fn generate_config(seed: u64, rng: &mut Rng) -> Config {
    let member_count = choose_value(rng, &[4, 4, 4, 4, 4, 4, 4, 4, 4, 5, 5, 6, 7, 7, 7, 8]);
    let mut config = Config::new(if rng.u8(..100) == 0 { rng.usize(9..=15) } else { member_count }, seed);
    config.parameters = generate_parameters(rng);
    let max_round_trip = choose_millis(rng, &[1, 20, 100, 100, 300]);
    config.network.round_trip = max_round_trip / choose_value(rng, &[1, 2, 10])..=max_round_trip;
    config.network.jitter = choose_millis(rng, &[0, 1, 5, 30]);
    config.network.loss_probability = choose_value(rng, &[0.0, 0.0, 0.01, 0.05]);
    config.network.uplink_bytes_per_s = choose_value(rng, &[None, None, Some(37_500_000)]);
    config.disk.sync_latency = Duration::from_micros(100)..=choose_millis(rng, &[1, 1, 10, 40]);
    config.disk.stall_probability = choose_value(rng, &[0.0, 0.01]);
    config.disk.stall = Duration::from_millis(300);
    config.load.messages_per_s = choose_value(rng, &[0.5, 3.0, 3.0, 10.0, 10.0, 30.0]);
    config.load.payload_bytes = choose_value(rng, &[0, 256, 256, 3000]);
    config.load.zipf_exponent = choose_value(rng, &[0.0, 1.0, 3.0]);
    config.load.large_probability = choose_value(rng, &[0.0, 0.0, 0.0, 0.3]) / config.load.messages_per_s;
    config.load.duplicate_probability = 0.1;
    config.load.short_lifetime_probability = 0.05;
    config.load.has_mixed_lifetimes = !seed.is_multiple_of(4);
    config.tick = Duration::from_micros(choose_value(rng, &[500, 2500, 2500, 10_000]));
    config
}

impl Scenario {
    pub fn generate(seed: u64) -> Self {
        // Offset, so that the schedule and the simulation draw different numbers.
        let rng = &mut Rng::with_seed(seed).fork();
        let config = generate_config(seed, rng);
        let heal_time = choose_millis(rng, &[4000, 8000, 8000, 12_000, 12_000, 20_000, 40_000]);
        let mut scenario = Self { config, faulty_members: Vec::new(), faults: Vec::new(), heal_time };
        scenario.add_faulty_members(rng);
        let has_disk_faults = (FIRST_DISK_FAULT_SEED..FIRST_FULL_HOST_SEED).contains(&seed);
        if rng.u8(..6) == 0 || has_disk_faults {
            scenario.add_retention(rng);
        }
        if rng.u8(..3) == 0 {
            scenario.add_membership_changes(rng);
        }
        if rng.bool() {
            scenario.add_clock_offsets(rng);
        }
        // Each seed enables a random subset of the kinds, which reaches deeper states than mixing all of them.
        let kinds: Vec<u8> = (0..rng.usize(1..=4)).map(|_| rng.u8(..15)).collect();
        for _ in 0..rng.usize(..=2 + heal_time.as_secs() as usize / 2) {
            scenario.add_transient_fault(choose_value(rng, &kinds), rng);
        }
        if rng.u8(..12) == 0 {
            scenario.add_overload(rng);
        }
        if rng.u8(..100) == 0 {
            scenario.add_long_partition(rng);
        }
        if has_disk_faults {
            scenario.add_disk_faults(rng);
        }
        if seed >= FIRST_FULL_HOST_SEED {
            scenario.add_full_hosts(rng);
        }
        scenario.faults.retain(|(time, _)| *time < scenario.heal_time);
        scenario.faults.sort_by_key(|(time, _)| *time);
        scenario
    }

    /// Applies the schedule, heals, and checks recovery.
    pub fn run_to_recovery(self) -> Result<Outcome, Violation> {
        let mut simulation = Simulation::start(self.config)?;
        self.faults.into_iter().for_each(|(time, fault)| simulation.schedule_fault(time, fault));
        simulation.run_for(self.heal_time)?;
        let recovery_time = simulation.verify_recovery()?;
        let blocks = simulation.get_blocks();
        Ok(Outcome {
            trace_digest: simulation.get_trace_digest(),
            simulated_time: simulation.get_elapsed(),
            recovery_time,
            block_count: blocks.len() as u64,
            receipt_count: simulation.get_completion_count() as u64,
            max_view: blocks.iter().map(|block| block.header.view).max().unwrap_or(0),
            epoch: simulation.get_epochs().get_newest().epoch.number,
            restored_snapshot_count: simulation.get_restored_snapshot_count(),
            whole_symbol_count: simulation.hosts.iter().map(|host| host.counters.whole_symbol_count).sum(),
        })
    }

    pub(crate) fn draw_time(&self, rng: &mut Rng) -> Duration {
        Duration::from_millis(rng.u64(..self.heal_time.as_millis() as u64))
    }

    fn add_interval(&mut self, start: Duration, duration: Duration, fault: Fault, undo: Fault) {
        self.faults.extend([(start, fault), (start + duration, undo)]);
    }

    fn add_faulty_members(&mut self, rng: &mut Rng) {
        let member_count = self.config.member_count;
        let max_faulty = Thresholds::from_member_count(member_count).max_faulty;
        let mut hosts: Vec<_> = (0..member_count).collect();
        // Otherwise the faulty members are the first leaders.
        if rng.bool() {
            rng.shuffle(&mut hosts);
        }
        let coalition_strategy = (rng.u8(..4) == 0).then(|| choose_value(rng, STRATEGIES));
        for &host in &hosts[..if rng.u8(..4) == 0 { rng.usize(..max_faulty) } else { max_faulty }] {
            let (time, downtime) = (self.draw_time(rng), draw_fault_duration(rng));
            let behavior = match if coalition_strategy.is_some() { u8::MAX } else { rng.u8(..10) } {
                0 => {
                    self.faults.push((time, Fault::Destroy(host)));
                    "destroyed"
                }
                1 | 2 => {
                    let fault = if rng.u8(..3) == 0 {
                        Fault::EraseSigningState(host)
                    } else {
                        Fault::EraseDisk(host)
                    };
                    self.add_interval(time, downtime, fault, Fault::Restart(host));
                    if rng.bool() {
                        self.add_interval(
                            self.draw_time(rng),
                            downtime,
                            Fault::EraseDisk(host),
                            Fault::Restart(host),
                        );
                    }
                    "empty disk"
                }
                3 => {
                    self.faults.push((time.mul_f64(rng.f64()), Fault::BackUpDisk(host)));
                    let fault = Fault::RestoreDisk { host, is_exposed: false };
                    self.add_interval(time, downtime, fault, Fault::Restart(host));
                    "stale disk"
                }
                4 | 5 => {
                    self.config.twins.push(host);
                    for _ in 0..rng.u64(..=self.heal_time.as_secs()) {
                        let second_peers =
                            (0..member_count).filter(|_| rng.bool()).map(ReplicaId::from_index).collect();
                        self.faults.push((self.draw_time(rng), Fault::SplitTwins { host, second_peers }));
                    }
                    "twins"
                }
                _ => {
                    let (name, create_strategy) =
                        coalition_strategy.unwrap_or_else(|| choose_value(rng, STRATEGIES));
                    self.config.adversaries.insert(host, std::rc::Rc::new(create_strategy));
                    name
                }
            };
            self.faulty_members.push((host, behavior));
        }
    }

    /// Adds up to three operator changes, of which at most one changes the number of members.
    fn add_membership_changes(&mut self, rng: &mut Rng) {
        let member_count = self.config.member_count;
        let mut max_faulty = Thresholds::from_member_count(member_count).max_faulty;
        for change_index in 0..choose_value(rng, &[1, 1, 2, 3]) {
            // The minimum of two draws favors the first members, which are often the faulty ones.
            let replica = ReplicaId::from_index(rng.usize(..member_count).min(rng.usize(..member_count)));
            let is_faulty = self.faulty_members.iter().any(|&(host, _)| host == replica.to_index());
            let is_removable = member_count > 4
                && (is_faulty
                    || Thresholds::from_member_count(member_count - 1).max_faulty
                        >= self.faulty_members.len());
            // The member does not vote between the change and its rejoin, which the others must order without it.
            let can_rejoin = is_faulty || self.faulty_members.len() < max_faulty;
            let change = match rng.u8(..7) {
                0 | 1 if change_index == 0 && is_removable => MembershipChange::Remove(vec![replica]),
                0 | 1 if change_index == 0 => MembershipChange::Add(ReplicaId::from_index(member_count)),
                2 => MembershipChange::Replace(replica),
                3 => MembershipChange::Rekey(replica),
                4 if can_rejoin => MembershipChange::Reinstate(replica),
                _ => MembershipChange::SetParameters(generate_parameters(rng)),
            };
            if matches!(change, MembershipChange::Remove(_)) && !is_faulty {
                max_faulty = Thresholds::from_member_count(member_count - 1).max_faulty;
            }
            self.faults.push((self.draw_time(rng), Fault::ChangeMembership(change)));
        }
    }

    /// Enables snapshots, and makes the run long enough for pruning. Blocks with live messages are never pruned.
    fn add_retention(&mut self, rng: &mut Rng) {
        self.config.parameters.max_lifetime_ms = 10_000;
        self.config.retention = Some(RetentionConfig {
            snapshot_interval_blocks: choose_value(rng, &[8, 16, 32]),
            duration: choose_millis(rng, &[1000, 10_000, 20_000]),
            service_bytes: choose_value(rng, &[0, 0, 0, 600_000]),
        });
        let warmup = Duration::from_secs(15);
        self.faults.iter_mut().for_each(|(time, _)| *time += warmup);
        self.heal_time += warmup;
        if rng.bool() {
            let host = rng.usize(..self.config.member_count);
            self.add_interval(
                Duration::from_secs(1),
                self.heal_time,
                Fault::Crash(host),
                Fault::Restart(host),
            );
        }
    }

    /// Lowers the capacity, and submits more than a lane's window at once.
    fn add_overload(&mut self, rng: &mut Rng) {
        self.config.parameters.capacity_bytes_per_s = 1_000_000;
        self.config.parameters.lane_window_bytes = 512 << 10;
        self.config.load.large_probability = 0.0;
        for _ in 0..3 {
            let (message_count, payload_bytes) =
                choose_value(rng, &[(2500, 0), (50, 30_000), (2, 1_000_000)]);
            let entry = rng.usize(..self.config.member_count);
            self.faults
                .push((self.draw_time(rng), Fault::SubmitBurst { entry, message_count, payload_bytes }));
        }
    }

    /// Adds five minutes of partition before the heal, so that every backoff reaches its maximum.
    fn add_long_partition(&mut self, rng: &mut Rng) {
        let side = (0..self.config.member_count).filter(|_| rng.bool()).collect();
        self.faults.retain(|(time, _)| *time < self.heal_time);
        self.faults.push((self.heal_time, Fault::Partition(side)));
        self.heal_time += Duration::from_secs(300);
        self.config.load.messages_per_s = self.config.load.messages_per_s.min(3.0);
        self.config.load.large_probability = 0.0;
    }

    /// Makes one, some or all hosts full, from the start or later. They stay full after the heal.
    fn add_full_hosts(&mut self, rng: &mut Rng) {
        self.config.has_small_hosts = true;
        let (first_host, share) =
            (rng.usize(..self.config.member_count), choose_value(rng, &[0.0, 0.4, 1.0]));
        for host in 0..self.config.member_count {
            if host == first_host || rng.f64() < share {
                let slow_host = SlowHost { cost_factor: 0.1, steal_share: 0.6..=0.9 };
                let time = self.draw_time(rng) * u32::from(rng.u8(..3) == 0);
                self.faults.push((time, Fault::SetSlowHost { host, slow_host }));
            }
        }
        // Only a host with a standing queue gets whole bodies.
        let start = self.draw_time(rng) / 4;
        let [fault, undo] = [rng.f64() * 30.0, 0.1].map(|cost_factor| Fault::SetSlowHost {
            host: first_host,
            slow_host: SlowHost { cost_factor, steal_share: 0.6..=0.9 },
        });
        self.add_interval(start, (self.heal_time - start) * 9 / 10, fault, undo);
        // A short queue makes the others use the collector too.
        for host in (0..self.config.member_count).filter(|&host| host != first_host && rng.f64() < share) {
            let [fault, undo] = [40.0, 0.1].map(|cost_factor| Fault::SetSlowHost {
                host,
                slow_host: SlowHost { cost_factor, steal_share: 0.6..=0.9 },
            });
            self.add_interval(start, self.heal_time / 4, fault, undo);
        }
    }

    fn add_clock_offsets(&mut self, rng: &mut Rng) {
        for host in 0..self.config.member_count {
            let offset_ms = rng.i64(-BENIGN_CLOCK_OFFSET_MS..=BENIGN_CLOCK_OFFSET_MS);
            self.faults.push((Duration::ZERO, Fault::SetClockOffset { host, offset_ms }));
        }
        if rng.u8(..3) == 0 {
            let (host, offset_ms) = (rng.usize(..self.config.member_count), rng.i64(-120_000..=120_000));
            self.faults.push((self.draw_time(rng), Fault::SetClockOffset { host, offset_ms }));
        }
    }

    fn add_transient_fault(&mut self, kind: u8, rng: &mut Rng) {
        let all_hosts: Vec<_> = (0..self.config.member_count + self.config.twins.len()).collect();
        let (time, duration) = (self.draw_time(rng), draw_fault_duration(rng));
        // The minimum of two draws favors the first leaders.
        let host = choose_value(rng, &all_hosts).min(choose_value(rng, &all_hosts));
        let mut draw_subset = || -> Vec<_> { all_hosts.iter().copied().filter(|_| rng.bool()).collect() };
        let (side, other_side) = (draw_subset(), draw_subset());
        match kind {
            0 | 1 => self.add_interval(time, duration, Fault::Crash(host), Fault::Restart(host)),
            2 => self.add_interval(time, duration, Fault::Pause(host), Fault::Resume(host)),
            3 => {
                for host in if rng.bool() { all_hosts } else { side } {
                    self.add_interval(
                        time,
                        draw_fault_duration(rng) / 4,
                        Fault::Crash(host),
                        Fault::Restart(host),
                    );
                }
            }
            4 => self.add_interval(time, duration, Fault::Partition(side), Fault::UnblockPaths),
            5 => self.add_interval(time, duration, Fault::Partition(vec![host]), Fault::UnblockPaths),
            6 => {
                let fault = Fault::BlockPaths { senders: side, receivers: other_side };
                self.add_interval(time, duration, fault, Fault::UnblockPaths);
            }
            7 => {
                for cycle in 0..rng.u32(2..10) {
                    let start = time + duration / 2 * cycle;
                    self.add_interval(
                        start,
                        duration / 4,
                        Fault::Partition(side.clone()),
                        Fault::UnblockPaths,
                    );
                }
            }
            8 => {
                let fault = Fault::Degrade {
                    loss_probability: rng.f64() * 0.5,
                    jitter: draw_fault_duration(rng) / 4,
                };
                let network = &self.config.network;
                let undo =
                    Fault::Degrade { loss_probability: network.loss_probability, jitter: network.jitter };
                self.add_interval(time, duration, fault, undo);
            }
            9 => self.faults.extend(side.into_iter().map(|peer| (time, Fault::ResetLink { host, peer }))),
            10 | 11 => {
                let fault = Fault::DropFrames { kind: choose_value(rng, &FrameKind::ALL), receivers: side };
                self.add_interval(time, duration, fault, Fault::UnblockPaths);
            }
            12 | 13 => {
                // Only `host` learns that the next blocks are final, and then it leaves the others to a view change.
                let receivers = all_hosts.into_iter().filter(|&other| other != host).collect();
                let delay = self.config.network.round_trip.end().mul_f64(2.0 * rng.f64())
                    + Duration::from_millis(rng.u64(..300));
                self.add_interval(
                    time,
                    delay,
                    Fault::DropFrames { kind: FrameKind::Commit, receivers },
                    Fault::Pause(host),
                );
                let isolation = delay + Duration::from_millis(rng.u64(..1500));
                self.add_interval(time + isolation, duration, Fault::UnblockPaths, Fault::Resume(host));
            }
            _ => {
                let [fault, undo] = [true, false].map(|is_low| Fault::SetSpaceLow { host, is_low });
                self.add_interval(time, duration, fault, undo);
                self.add_interval(time, duration, Fault::ReportDamage(host), Fault::ReportDamage(host));
                for host in side {
                    let [fault, undo] =
                        [true, false].map(|is_draining| Fault::SetDraining { host, is_draining });
                    self.add_interval(time, duration, fault, undo);
                }
            }
        }
    }
}

impl fmt::Display for Scenario {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Config { seed, member_count, parameters, network, disk, load, retention, archives, tick, .. } =
            &self.config;
        writeln!(
            formatter,
            "seed {seed}: {member_count} members, faulty {:?}, tick {tick:?}",
            self.faulty_members
        )?;
        writeln!(
            formatter,
            "{parameters:?}\n{network:?}\n{disk:?}\n{load:?}\n{retention:?}, archives {archives:?}"
        )?;
        self.faults
            .iter()
            .try_for_each(|(time, fault)| writeln!(formatter, "{:7.3}s {fault:?}", time.as_secs_f64()))?;
        write!(formatter, "{:7.3}s Heal", self.heal_time.as_secs_f64())
    }
}
