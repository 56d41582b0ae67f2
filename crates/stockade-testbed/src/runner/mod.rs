//! Carries out one run of a scenario on one host: starts its replicas, offers their load, applies the faults,
//! measures from outside, and audits the logs.
//!
//! Invariant: however a run ends, its processes end with it. Its data is deleted unless the runner itself is killed.

mod accounting;
mod audit;
mod disk;
mod faults;
mod group;
mod hardware;
mod history;
mod hostile;
mod lifecycle;
mod load;
mod load_recorder;
mod machine;
mod members;
mod message_log;
mod monitor;
mod network;
mod options;
mod placement;
mod process;
mod records;
mod resume;
mod retention;
mod run;
mod run_clock;
mod sample;
mod tasks;
mod timed_message;
mod timeline;
mod upgrade;

use std::sync::Arc;

use anyhow::Context;

use crate::{
    clock::get_unix_ms,
    measurements::{HostMeasurements, MEASUREMENTS_FORMAT_VERSION, RunKind},
    scenario::Scenario,
};
pub(crate) use accounting::{compute_failover_delay_s, compute_link_delay};
pub use disk::list_files;
use group::Group;
pub(crate) use hostile::create_plan;
pub(crate) use load::{compute_zipf_shares, create_schedule};
use network::EmulatedNetwork;
pub use options::{FleetOptions, RunOptions};
use run::Run;
pub use run::get_fleet_end_s;
use run_clock::Timeline;
use tasks::{POLL_INTERVAL, join_tasks, lock};

/// Equal time bins of a run: `FLEET_BIN_COUNT` over all hosts, whose measurements must stay small enough to collect,
/// and within the two limits for each.
const MIN_BIN_COUNT: u64 = 10;
const MAX_BIN_COUNT: u64 = 300;
const FLEET_BIN_COUNT: u64 = 4_000;

/// Ends the processes and deletes the data, also if tasks still hold the groups.
struct Cleanup {
    run: Arc<Run>,
    groups: Vec<Arc<Group>>,
}

impl Drop for Cleanup {
    fn drop(&mut self) {
        self.groups.iter().flat_map(|group| group.replicas.values()).for_each(|replica| replica.shut_down());
        if let Some(Err(error)) = self.groups.iter().map(|group| group.copy_logs()).find(Result::is_err) {
            eprintln!("cannot copy the replicas' logs: {error:#}");
        }
        self.run.network.iter().for_each(EmulatedNetwork::shut_down);
        self.run.directory.remove();
    }
}

/// Runs `action` on all groups concurrently, and returns the first error.
async fn run_on_groups<F>(groups: &[Arc<Group>], action: impl Fn(Arc<Group>) -> F) -> anyhow::Result<()>
where
    F: Future<Output = anyhow::Result<()>> + Send + 'static,
{
    join_tasks(groups.iter().map(|group| action(group.clone())).collect()).await
}

pub async fn execute_run(
    scenario: &Scenario,
    kind: RunKind,
    options: &RunOptions,
) -> anyhow::Result<HostMeasurements> {
    let fleet = options.fleet.as_ref();
    let host_count = fleet.map_or(1, |fleet| fleet.inventory.hosts.len() as u64);
    let (placements, _ports) = placement::assign_hosts(scenario, options)?;
    let run = Arc::new(Run {
        scenario: scenario.clone(),
        kind,
        options: options.clone(),
        bin_edges_s: scenario
            .get_bin_edges_s((FLEET_BIN_COUNT / host_count).clamp(MIN_BIN_COUNT, MAX_BIN_COUNT)),
        network: (fleet.is_none() && scenario.network.emulated)
            .then(|| EmulatedNetwork::start(scenario, options, &placements))
            .transpose()?,
        directory: disk::WorkDirectory::create(scenario, options)?,
        is_resumed: fleet.is_some_and(|fleet| fleet.start_unix_ms < get_unix_ms()),
    });
    let mut cleanup = Cleanup { run: run.clone(), groups: Vec::new() };
    eprintln!("{kind}: starting replicas in {}", run.directory.path.display());
    for placement in placements {
        let context = format!("cannot set up group {}", placement.index);
        cleanup.groups.push(Arc::new(Group::create(run.clone(), placement).context(context)?));
    }
    let groups = &cleanup.groups;

    let timeline = start_groups(&run, groups).await?;
    let mut monitor = monitor::Monitor::new(run.clone(), groups.clone(), timeline);
    let activity = run_on_groups(groups, |group| async move {
        let faults = faults::apply_faults(group.clone(), timeline);
        tokio::try_join!(
            load::offer_load(group.clone(), timeline),
            faults,
            hostile::apply_silence(&group, timeline)
        )?;
        audit::audit_group(group, timeline).await
    });
    tokio::select! {
        result = activity => result?,
        result = monitor.sample_forever() => result?,
    }
    if fleet.is_some() {
        // Other hosts need this one's votes until they have finished their audits.
        timeline.sleep_until(get_fleet_end_s(scenario)).await;
    }
    let mut machine = monitor.finish().await?;
    run_on_groups(groups, |group| async move { group.finish(timeline).await }).await?;
    groups.iter().for_each(|group| machine.generator_lag.add_histogram(&lock(&group.load).generator_lag));
    Ok(HostMeasurements {
        format_version: MEASUREMENTS_FORMAT_VERSION,
        scenario_digest: scenario.compute_digest(),
        host: fleet.map_or("local".into(), |fleet| fleet.host.clone()),
        run: kind,
        start_unix_ms: timeline.start_unix_ms,
        bin_edges_s: run.bin_edges_s.clone(),
        machine,
        groups: groups.iter().map(|group| (group.placement.index, group.copy_measurements())).collect(),
    })
}

/// Starts all processes and chooses when the load starts.
async fn start_groups(run: &Run, groups: &[Arc<Group>]) -> anyhow::Result<Timeline> {
    let scenario = &run.scenario;
    if scenario.load.preload_bytes > 0 {
        run_on_groups(groups, load::preload_history).await?;
    }
    let choose_start_ms = |delay_ms: u64| {
        let earliest_ms = get_unix_ms() + delay_ms;
        run.network.as_ref().map_or(earliest_ms, |network| network.round_up_to_second(earliest_ms))
    };
    // An adversary gets the start time when its process starts, before anybody knows when the group is ready.
    let fixed_start_ms = (run.options.fleet.as_ref().map(|fleet| fleet.start_unix_ms)).or_else(|| {
        hostile::needs_adversary(run).then(|| choose_start_ms((scenario.startup_s * 1000.0) as u64))
    });
    for group in groups {
        hostile::start_hostile_members(group, fixed_start_ms)?;
        group.iter_honest_replicas().try_for_each(|replica| replica.start())?;
    }
    let Some(start_unix_ms) = fixed_start_ms else {
        run_on_groups(groups, |group| async move {
            group.wait_until_all_ready(group.run.scenario.settle_s).await
        })
        .await?;
        return Ok(Timeline::new(choose_start_ms(500)));
    };
    let timeline = Timeline::new(start_unix_ms);
    if !run.is_resumed {
        run_on_groups(groups, |group| async move {
            if let Err(error) = group.wait_until_all_ready(-timeline.get_time_s()).await {
                lock(&group.measurements).invalid_causes.push(format!("at the start of the load: {error:#}"));
            }
            Ok(())
        })
        .await?;
    }
    Ok(timeline)
}
