//! Gives the replicas slower disks, or separate cores, without changing their binary.

use std::{fs, process::Command};

use anyhow::{Context, ensure};
use nix::{
    sched::{CpuSet, sched_getaffinity},
    unistd::Pid,
};

use super::group::Group;

/// Preloads a library that adds the scenario's `sync_delay_ms` to each sync.
pub(super) fn delay_syncs(group: &Group) -> anyhow::Result<()> {
    let delay_ms = group.run.scenario.sync_delay_ms;
    if delay_ms == 0.0 {
        return Ok(());
    }
    let source = group.directory.join("sync_delay.c");
    let library = source.with_extension("so");
    fs::write(&source, include_str!("sync_delay.c"))?;
    let status = (Command::new("cc").args(["-shared", "-fPIC", "-o"]).args([&library, &source]))
        .arg(format!("-DSYNC_DELAY_NS={}LL", (delay_ms * 1e6) as u64))
        .status()
        .with_context(|| format!("sync_delay_ms {delay_ms} needs a C compiler named cc"))?;
    ensure!(status.success(), "cc ended with {status} on {}", source.display());
    group.replicas.values().for_each(|replica| replica.preload_library(&library, Vec::new()));
    Ok(())
}

/// The same members get the separate cores in every run, so that the baseline stays comparable.
pub(super) fn separate_hostile_cores(group: &Group) -> anyhow::Result<()> {
    let Some(hostile_count) = group.run.options.hostile_core_count else { return Ok(()) };
    let (mut honest_cores, mut hostile_cores) = (sched_getaffinity(Pid::from_raw(0))?, CpuSet::new());
    let cores: Vec<_> = (0..CpuSet::count()).filter(|&core| honest_cores.is_set(core) == Ok(true)).collect();
    ensure!(
        hostile_count.get() < cores.len(),
        "--hostile-cores {hostile_count} leaves the other replicas none of the {} cores",
        cores.len()
    );
    for &core in cores.iter().rev().take(hostile_count.get()) {
        honest_cores.unset(core)?;
        hostile_cores.set(core)?;
    }
    for replica in group.replicas.values() {
        let is_hostile = group.placement.layout.hostile.contains(replica.id);
        replica.set_cores(if is_hostile { hostile_cores } else { honest_cores });
    }
    Ok(())
}
