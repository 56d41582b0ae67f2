//! Starts the hostile members of a run, silences them, and collects what they achieved.

use std::{ffi::OsString, fs};

use anyhow::Context;
use nix::sys::signal::Signal;
use stockade_types::MemberSet;

use super::{Run, Timeline, group::Group, lock, process::ReplicaProcess};
use crate::{
    adversary::{
        list_false_distances,
        plan::{AdversaryPlan, PlannedStrategy},
    },
    emulator::LinkRule,
    measurements::RunKind,
    scenario::{GroupLayout, Scenario, Strategy},
};

/// The `end_s` of a strategy that has none; later than the end of any run.
const UNLIMITED_END_S: f64 = 1e6;

pub(super) fn needs_adversary(run: &Run) -> bool {
    run.kind == RunKind::Attack && !run.scenario.get_strategies().iter().all(Strategy::is_silent)
}

fn is_always_silent(run: &Run) -> bool {
    run.scenario.get_silent_ranges_s(run.kind).contains(&(0.0..f64::INFINITY))
}

fn iter_hostile_replicas(group: &Group) -> impl Iterator<Item = &ReplicaProcess> {
    group.replicas.values().map(AsRef::as_ref).filter(|replica| group.hostile.contains(replica.id))
}

/// Returns whether a fault may start the process of `replica`.
pub(super) fn may_run(group: &Group, replica: &ReplicaProcess) -> bool {
    !(group.hostile.contains(replica.id) && is_always_silent(&group.run))
}

pub(crate) fn create_plan(
    scenario: &Scenario,
    layout: &GroupLayout,
    start_unix_ms: u64,
) -> anyhow::Result<AdversaryPlan> {
    let strategies =
        scenario.get_strategies().iter().filter(|strategy| !strategy.is_silent()).map(|strategy| {
            let targets = layout.select_initially(&strategy.targets);
            anyhow::Ok(PlannedStrategy {
                name: strategy.name.clone(),
                start_s: strategy.start_s,
                end_s: strategy.end_s.unwrap_or(UNLIMITED_END_S),
                targets: targets
                    .with_context(|| format!("targets of strategy {}", strategy.name))?
                    .iter()
                    .collect(),
                votes: strategy.votes,
                parameters: strategy.parameters.clone(),
            })
        });
    let (colluders, strategies) = (layout.hostile.iter().collect(), strategies.collect::<Result<_, _>>()?);
    Ok(AdversaryPlan { seed: scenario.seed, start_unix_ms, colluders, strategies })
}

/// Has the emulator delay the packets of the members that fake their distance.
fn apply_false_distances(group: &Group) -> anyhow::Result<()> {
    let (scenario, placement) = (&group.run.scenario, &group.placement);
    let to_endpoints =
        |members: MemberSet| members.iter().map(|id| placement.first_endpoint + id.to_index()).collect();
    for (index, distance) in list_false_distances(scenario, &placement.layout)?.into_iter().enumerate() {
        let rules = [(distance.members, distance.targets), (distance.targets, distance.members)].map(
            |(sources, destinations)| LinkRule {
                sources: to_endpoints(sources),
                destinations: to_endpoints(destinations),
                is_blocked: false,
                added_delay_ms: distance.round_trip.as_secs_f64() * 500.0,
            },
        );
        let network = group.run.network.as_ref().context("strategy false_distance needs the emulator")?;
        network.set_fault_rules(placement.index, scenario.faults.len() + index, rules.into())?;
    }
    Ok(())
}

/// A member that is always silent is not started, and one that is only silent at times is an ordinary replica.
pub(super) fn start_hostile_members(group: &Group, start_unix_ms: Option<u64>) -> anyhow::Result<()> {
    if needs_adversary(&group.run) {
        apply_false_distances(group)?;
    }
    for replica in iter_hostile_replicas(group).filter(|replica| may_run(group, replica)) {
        if let Some(start_unix_ms) = start_unix_ms.filter(|_| needs_adversary(&group.run)) {
            let (plan_path, result_path) =
                (replica.directory.join("plan.json"), replica.directory.join("result.json"));
            fs::write(
                &plan_path,
                serde_json::to_vec(&create_plan(
                    &group.run.scenario,
                    &group.placement.layout,
                    start_unix_ms,
                )?)?,
            )?;
            let options =
                [("--config", replica.get_config_path()), ("--plan", plan_path), ("--result", result_path)];
            let options = options.into_iter().flat_map(|(name, path)| [OsString::from(name), path.into()]);
            replica.set_command_line(
                [group.run.options.testbed_binary.clone().into(), "adversary".into()]
                    .into_iter()
                    .chain(options)
                    .collect(),
            );
        }
        replica.start()?;
    }
    Ok(())
}

/// Pauses the hostile members during each timed `silent` strategy, and in the control run during every strategy.
pub(super) async fn apply_silence(group: &Group, timeline: Timeline) -> anyhow::Result<()> {
    let scenario = &group.run.scenario;
    let edges = (scenario.get_silent_ranges_s(group.run.kind).into_iter())
        .flat_map(|range_s| [(range_s.start, Signal::SIGSTOP), (range_s.end, Signal::SIGCONT)]);
    for (edge_s, signal) in edges.filter(|&(edge_s, _)| edge_s <= scenario.duration_s) {
        timeline.sleep_until(edge_s).await;
        iter_hostile_replicas(group).try_for_each(|replica| replica.send_signal(signal))?;
    }
    Ok(())
}

pub(super) async fn collect_results(group: &Group) -> anyhow::Result<()> {
    if !needs_adversary(&group.run) {
        return Ok(());
    }
    iter_hostile_replicas(group).try_for_each(|replica| replica.send_signal(Signal::SIGTERM))?;
    for replica in iter_hostile_replicas(group) {
        replica.stop(Signal::SIGCONT).await?;
        let read_result =
            || anyhow::Ok(serde_json::from_slice(&fs::read(replica.directory.join("result.json"))?)?);
        let mut measurements = lock(&group.measurements);
        match read_result() {
            Ok(result) => measurements.adversaries.push(result),
            Err(error) => {
                measurements.invalid_causes.push(format!("adversary {} left no result: {error}", replica.id))
            }
        }
    }
    Ok(())
}
