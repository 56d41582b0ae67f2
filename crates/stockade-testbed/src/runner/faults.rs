//! Applies the scenario's faults to one group, each on its own task, and records when they took place.

use std::{
    fs,
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use nix::sys::signal::Signal;
use stockade_types::MemberSet;

use super::{
    Timeline, disk, group::Group, hostile, join_tasks, lock, members, process::ReplicaProcess, upgrade,
};
use crate::{
    emulator::LinkRule,
    measurements::{ExecutedFault, Promise},
    scenario::{Direction, Disk, Fault, FaultKind},
};

fn get_clock_path(replica: &ReplicaProcess) -> PathBuf {
    replica.directory.join("clock-offset")
}

/// Replaces the file atomically, since the replica's preloaded library may read it at any time.
fn write_clock_offset(replica: &ReplicaProcess, offset_s: f64) -> std::io::Result<()> {
    let temporary_path = replica.directory.join("clock-offset.new");
    fs::write(&temporary_path, format!("{offset_s:+}\n"))?;
    fs::rename(temporary_path, get_clock_path(replica))
}

/// Checks the faults' selectors, and preloads libfaketime into the replicas whose clocks will be stepped.
pub(super) fn prepare_faults(group: &Group) -> anyhow::Result<()> {
    for (index, fault) in group.run.scenario.faults.iter().enumerate() {
        let targets = group.placement.layout.select_initially(&fault.targets)?;
        ensure!(
            !targets.is_empty() || group.run.options.fleet.is_some(),
            "faults.{index}.targets selects no member"
        );
        if !matches!(fault.kind, FaultKind::ClockOffset { .. }) {
            continue;
        }
        let library = PathBuf::from(format!(
            "/usr/lib/{}-linux-gnu/faketime/libfaketimeMT.so.1",
            std::env::consts::ARCH
        ));
        ensure!(
            library.exists(),
            "faults.{index} (clock_offset) needs {}, from the package libfaketime",
            library.display()
        );
        for replica in targets.iter().filter_map(|id| group.replicas.get(&id)) {
            write_clock_offset(replica, 0.0)?;
            replica.preload_library(
                &library,
                vec![
                    ("FAKETIME_TIMESTAMP_FILE", get_clock_path(replica).into()),
                    ("FAKETIME_CACHE_DURATION", "1".into()),
                    ("FAKETIME_DONT_FAKE_MONOTONIC", "1".into()),
                    ("NO_FAKE_STAT", "1".into()),
                ],
            );
        }
    }
    Ok(())
}

/// Returns once every fault has been applied and, if it has a duration, undone.
pub(super) async fn apply_faults(group: Arc<Group>, timeline: Timeline) -> anyhow::Result<()> {
    let faults = group.run.scenario.faults.iter().enumerate();
    let is_ahead = |fault: &Fault| !group.run.is_resumed || fault.start_s >= timeline.get_time_s();
    let tasks = faults.filter(|(_, fault)| is_ahead(fault)).map(|(index, fault)| {
        let (group, fault) = (group.clone(), fault.clone());
        async move {
            timeline.sleep_until(fault.start_s).await;
            let context = format!("faults.{index} ({})", fault.get_description());
            ActiveFault::new(group, fault, index, timeline)?.execute_fault().await.context(context)
        }
    });
    join_tasks(tasks.collect()).await
}

#[derive(Clone)]
struct ActiveFault {
    group: Arc<Group>,
    fault: Fault,
    index: usize,
    timeline: Timeline,
    targets: MemberSet,
}

impl ActiveFault {
    fn new(group: Arc<Group>, fault: Fault, index: usize, timeline: Timeline) -> anyhow::Result<Self> {
        let layout = &group.placement.layout;
        let targets = match fault.kind {
            FaultKind::ClockOffset { .. } => layout.select_initially(&fault.targets)?,
            _ => layout.select_members(&fault.targets, lock(&group.leader).1)?,
        };
        Ok(Self { group, fault, index, timeline, targets })
    }

    fn iter_local_targets(&self) -> impl Iterator<Item = &Arc<ReplicaProcess>> {
        let replicas = self.group.replicas.values();
        replicas.filter(|replica| self.targets.contains(replica.id) && hostile::may_run(&self.group, replica))
    }

    /// Waits for the fault's planned end. Returns false at once if it has none.
    async fn wait_for_end(&self) -> bool {
        self.timeline.sleep_until(self.fault.get_end_s()).await;
        self.fault.duration_s.is_some()
    }

    async fn execute_fault(self) -> anyhow::Result<()> {
        let (start_s, replicas) = (self.timeline.get_time_s(), self.targets.iter().collect());
        eprintln!(
            "{}: group {}: {} of {:?}",
            self.group.run.kind,
            self.group.placement.index,
            self.fault.get_description(),
            self.targets
        );
        let mut executed = ExecutedFault { kind: self.fault.get_kind_name(), start_s, end_s: None, replicas };
        let record_fault = |executed: &ExecutedFault| {
            lock(&self.group.measurements).faults.insert(self.index, executed.clone())
        };
        record_fault(&executed);
        match self.fault.kind.clone() {
            FaultKind::Partition { from, direction, period_s } => {
                let layout = &self.group.placement.layout;
                let others = from.map_or(Ok(layout.members), |from| {
                    layout.select_members(&from, lock(&self.group.leader).1)
                })?;
                self.apply_rule(
                    LinkRule { is_blocked: true, ..LinkRule::default() },
                    others,
                    direction,
                    period_s,
                )
                .await?;
            }
            FaultKind::Delay { delay_ms, direction } => {
                let rule = LinkRule { added_delay_ms: delay_ms, ..LinkRule::default() };
                self.apply_rule(rule, self.group.placement.layout.members, direction, None).await?;
            }
            FaultKind::RollingRestart { drain } => self.restart_in_turn(drain).await?,
            FaultKind::Upgrade { kill } => self.upgrade_in_turn(kill).await?,
            FaultKind::RemoveMember {} => {
                for replica in self.iter_local_targets() {
                    members::remove_member(&self.group, replica).await;
                }
                if self.wait_for_end().await {
                    for replica in self.iter_local_targets() {
                        members::reinstate_member(&self.group, replica).await;
                    }
                }
            }
            FaultKind::External {} => drop(self.wait_for_end().await),
            _ => {
                join_tasks(
                    self.iter_local_targets()
                        .map(|replica| self.clone().disturb_replica(replica.clone()))
                        .collect(),
                )
                .await?
            }
        }
        executed.end_s =
            self.fault.duration_s.map(|_| self.timeline.get_time_s().max(self.fault.get_end_s()));
        record_fault(&executed);
        Ok(())
    }

    async fn apply_rule(
        &self,
        rule: LinkRule,
        others: MemberSet,
        direction: Direction,
        period_s: Option<f64>,
    ) -> anyhow::Result<()> {
        let placement = &self.group.placement;
        let to_endpoints =
            |members: MemberSet| members.iter().map(|id| placement.first_endpoint + id.to_index()).collect();
        let others = others - self.targets;
        let pairs = [
            (direction.includes_outbound(), self.targets, others),
            (direction.includes_inbound(), others, self.targets),
        ];
        let rules: Vec<_> = (pairs.into_iter().filter(|&(is_included, ..)| is_included))
            .map(|(_, sources, destinations)| LinkRule {
                sources: to_endpoints(sources),
                destinations: to_endpoints(destinations),
                ..rule
            })
            .collect();
        let network = self.group.run.network.as_ref().context("the run has no emulator")?;
        let set_rules = |is_in_force: bool| {
            network.set_fault_rules(
                placement.index,
                self.index,
                if is_in_force { rules.clone() } else { Vec::new() },
            )
        };
        set_rules(true)?;
        if let Some(period_s) = period_s {
            let toggles = (1..).map(|count: u32| {
                (self.fault.start_s + f64::from(count) * period_s / 2.0, count.is_multiple_of(2))
            });
            for (time_s, is_in_force) in toggles.take_while(|&(time_s, _)| time_s < self.fault.get_end_s()) {
                self.timeline.sleep_until(time_s).await;
                set_rules(is_in_force)?;
            }
        }
        if self.wait_for_end().await { set_rules(false) } else { Ok(()) }
    }

    async fn stop_replica(&self, replica: &ReplicaProcess, signal: Signal) -> anyhow::Result<()> {
        if !replica.stop(signal).await? {
            self.group.record_violation(
                Promise::Expectation,
                format!("replica {} did not stop on {signal}", replica.id),
            );
        }
        Ok(())
    }

    /// On a fleet, hosts cannot wait for each other, so each member has a turn of twice `duration_s`.
    async fn restart_in_turn(&self, drain: bool) -> anyhow::Result<()> {
        let (group, downtime_s) = (&self.group, self.fault.duration_s.unwrap_or(0.0));
        for replica in self.iter_local_targets() {
            if group.run.options.fleet.is_some() {
                let turn = self.targets.iter().take_while(|&id| id != replica.id).count();
                self.timeline.sleep_until(self.fault.start_s + 2.0 * downtime_s * turn as f64).await;
            }
            if drain && !group.hostile.contains(replica.id) {
                members::drain_member(group, replica).await;
            }
            self.stop_replica(replica, Signal::SIGTERM).await?;
            tokio::time::sleep(Duration::from_secs_f64(downtime_s)).await;
            replica.start()?;
            let deadline = Instant::now() + Duration::from_secs_f64(group.run.scenario.settle_s);
            if !group.hostile.contains(replica.id)
                && let Err(error) = group.wait_until_ready(replica, 0, deadline).await
            {
                group.record_violation(Promise::Expectation, format!("rolling restart: {error:#}"));
                break;
            }
        }
        Ok(())
    }

    /// The turns do not wait for readiness, since an upgraded replica may have no quorum until later turns.
    async fn upgrade_in_turn(&self, kill: bool) -> anyhow::Result<()> {
        let turn_s = self.fault.duration_s.unwrap_or(0.0) / self.targets.len() as f64;
        for replica in self.iter_local_targets() {
            let turn = self.targets.iter().take_while(|&id| id != replica.id).count();
            self.timeline.sleep_until(self.fault.start_s + turn_s * turn as f64).await;
            self.stop_replica(replica, if kill { Signal::SIGKILL } else { Signal::SIGTERM }).await?;
            upgrade::install_binary(&self.group.run.options.stockade_binary, replica)?;
            replica.start()?;
        }
        Ok(())
    }

    /// Applies a fault that concerns each target by itself.
    async fn disturb_replica(self, replica: Arc<ReplicaProcess>) -> anyhow::Result<()> {
        let (data_directory, backup_directory) =
            (replica.get_data_directory(), replica.directory.join("backup"));
        if self.fault.get_disk() == Disk::Stale {
            replica.send_signal(Signal::SIGSTOP)?;
            let (source, destination) = (data_directory.clone(), backup_directory.clone());
            tokio::task::spawn_blocking(move || disk::copy_directory(&source, &destination)).await??;
            replica.send_signal(Signal::SIGCONT)?;
            self.timeline.sleep_until(self.fault.start_s + self.fault.duration_s.unwrap_or(0.0)).await;
        }
        match self.fault.kind {
            FaultKind::ClockOffset { offset_s } => write_clock_offset(&replica, offset_s)?,
            FaultKind::Pause {} | FaultKind::PowerLoss { .. } => replica.send_signal(Signal::SIGSTOP)?,
            FaultKind::Restart { .. } => self.stop_replica(&replica, Signal::SIGTERM).await?,
            _ => self.stop_replica(&replica, Signal::SIGKILL).await?,
        }
        if !self.wait_for_end().await {
            return Ok(());
        }
        match self.fault.kind {
            FaultKind::ClockOffset { .. } => return Ok(write_clock_offset(&replica, 0.0)?),
            FaultKind::Pause {} => return replica.send_signal(Signal::SIGCONT),
            FaultKind::ReplaceMember {} => {
                return members::replace_member(&self.group, &replica, self.index).await;
            }
            _ => self.stop_replica(&replica, Signal::SIGKILL).await?,
        }
        let (damage, seed) = (
            self.fault.get_disk(),
            self.group.run.scenario.derive_seed("bit flip", self.index, replica.id.to_index()),
        );
        let damage_disk = move || match damage {
            Disk::Intact => Ok(()),
            Disk::Empty => Ok(disk::empty_directory(&data_directory)?),
            Disk::BitFlip => disk::flip_bits(&data_directory, seed),
            Disk::Stale => Ok(fs::remove_dir_all(&data_directory)
                .and_then(|()| fs::rename(backup_directory, data_directory))?),
        };
        tokio::task::spawn_blocking(damage_disk).await??;
        replica.start()
    }
}
