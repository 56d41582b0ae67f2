//! Scenario files.
//!
//! Invariant: a loaded scenario has only known keys, and every value, time and selector is valid for every group.

mod expectations;
mod fault;
mod load;
mod overrides;
mod selector;
mod timeline;

use std::path::Path;

use anyhow::{Context, ensure};
use serde::{Deserialize, Deserializer, Serialize, de::Error};
use stockade_types::{
    Digest, MAX_MEMBERS, MAX_TOML_FILE_BYTES, MIN_MEMBERS, Parameters, parse_toml, read_text_file,
};

pub use expectations::{Expectations, Validity};
pub use fault::{Direction, Disk, Fault, FaultKind};
pub use load::{Load, LoadPhase};
pub use selector::{GroupLayout, OneOrMany, Selection};
pub use timeline::Interval;

use crate::{
    adversary::{plan::SILENT_STRATEGY, validate_strategy},
    artifact_service::ArtifactLoad,
    emulator::Network,
    range_check::check_range,
    result_service::ResultLoad,
};

const MAX_DURATION_S: f64 = 86_400.0;
const MAX_GROUPS: usize = 10_000;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Scenario {
    /// Defaults to the file's stem.
    pub name: String,
    pub description: String,
    pub seed: u64,
    pub groups: usize,
    /// Members per group. Groups take the values of a list in turn.
    pub replicas: OneOrMany<usize>,
    pub duration_s: f64,
    /// The start of the load that no figure or comparison includes.
    pub warmup_s: f64,
    /// Multiplies the duration and the times of all phases, strategies, faults and windows.
    pub time_scale: f64,
    /// Time for the processes to start, where the start of the load is fixed in advance.
    pub startup_s: f64,
    /// Time after the load's last reply within which every honest replica must have caught up.
    pub settle_s: f64,
    pub storage: Storage,
    /// Added to every sync of every replica.
    pub sync_delay_ms: f64,
    pub network: Network,
    #[serde(deserialize_with = "deserialize_parameters")]
    pub parameters: Parameters,
    /// Merged into every replica's `config.toml`.
    pub config: toml::Table,
    /// The members that omit `config.snapshots.retention_s`, and so must hold the whole log.
    pub archives: Selection,
    pub load: Load,
    pub artifacts: Option<ArtifactLoad>,
    pub results: Option<ResultLoad>,
    pub hostile: Option<Hostile>,
    pub faults: Vec<Fault>,
    pub windows: Vec<Window>,
    pub expect: Expectations,
    pub validity: Validity,
    pub simulated_clients: SimulatedClients,
    /// Real runs ignore them. A later entry replaces an earlier one for its members.
    pub simulated_hosts: Vec<SimulatedHosts>,
}

impl Default for Scenario {
    fn default() -> Self {
        Self {
            name: String::new(),
            description: String::new(),
            seed: 1,
            groups: 1,
            replicas: OneOrMany(vec![MIN_MEMBERS]),
            duration_s: 60.0,
            warmup_s: 2.0,
            time_scale: 1.0,
            startup_s: 8.0,
            settle_s: 60.0,
            storage: Storage::Disk,
            sync_delay_ms: 0.0,
            network: Network::default(),
            parameters: Parameters::for_new_group(),
            config: toml::Table::new(),
            archives: OneOrMany(Vec::new()),
            load: Load::default(),
            artifacts: None,
            results: None,
            hostile: None,
            faults: Vec::new(),
            windows: Vec::new(),
            expect: Expectations::default(),
            validity: Validity::default(),
            simulated_clients: SimulatedClients::Routing,
            simulated_hosts: Vec::new(),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Storage {
    Disk,
    Tmpfs,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SimulatedClients {
    /// They hedge, and leave an entry replica that is late, slow or busy, as the client libraries do.
    Routing,
    /// They retry at their entry replica every second, which shows what the replicas achieve by themselves.
    Pinned,
}

/// One-core hosts, as [`stockade_simulator::SlowHost`] models them.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SimulatedHosts {
    pub members: Selection,
    #[serde(default)]
    pub start_s: f64,
    /// The links of all replicas on the host. Each is assumed to cost as much as a link of the simulated member.
    pub link_count: u16,
    /// The least and the most of a second.
    pub steal_percent: [f64; 2],
}

impl SimulatedHosts {
    fn validate(&self, scenario: &Scenario) -> anyhow::Result<()> {
        check_range("start_s", self.start_s, 0.0, scenario.duration_s)?;
        check_range("steal_percent.0", self.steal_percent[0], 0.0, 99.0)?;
        check_range("steal_percent.1", self.steal_percent[1], self.steal_percent[0], 99.0)?;
        self.members.validate(scenario)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Hostile {
    #[serde(default = "Selection::get_last_faulty")]
    pub members: Selection,
    /// Puts the hostile members first in the leader order, in all runs. Otherwise the order is that of the ids.
    #[serde(default)]
    pub leads: bool,
    /// False omits the control run, for a scenario whose faults leave no quorum without the hostile members' votes.
    #[serde(default = "get_true")]
    pub has_control: bool,
    /// A stage is the strategies that share a `start_s`. If set, only this one runs, from the first `start_s` on.
    pub stage: Option<usize>,
    pub strategies: Vec<Strategy>,
    /// The strategies before a stage was selected.
    #[serde(skip)]
    all_strategies: Vec<Strategy>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Strategy {
    pub name: String,
    #[serde(default)]
    pub start_s: f64,
    /// If absent, the strategy lasts until the replicas are stopped.
    pub end_s: Option<f64>,
    #[serde(default = "Selection::get_honest")]
    pub targets: Selection,
    #[serde(default = "get_true")]
    pub votes: bool,
    #[serde(default)]
    pub parameters: serde_json::Map<String, serde_json::Value>,
}

/// Omitted keys have the values of a new group.
fn deserialize_parameters<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Parameters, D::Error> {
    let mut table = toml::Table::try_from(Parameters::for_new_group()).map_err(D::Error::custom)?;
    table.extend(toml::Table::deserialize(deserializer)?);
    table.try_into().map_err(D::Error::custom)
}

fn get_true() -> bool {
    true
}

impl Strategy {
    pub fn is_silent(&self) -> bool {
        self.name == SILENT_STRATEGY
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Window {
    pub name: String,
    pub start_s: f64,
    /// Defaults to the end of the load.
    pub end_s: Option<f64>,
    /// Replaces `expect.max_p99_ratio` in this window, and lifts the limits on CPU, bytes and the control.
    pub max_p99_ratio: Option<f64>,
    /// Makes this window the control of the run's other windows. Its own ratios are not asserted.
    #[serde(default)]
    pub is_control: bool,
}

impl Scenario {
    /// Returns whether the members embed a service.
    pub fn has_service(&self) -> bool {
        self.artifacts.is_some() || self.results.is_some()
    }

    /// Reads the file at `path` and applies each `KEY=VALUE` of `overrides`.
    pub fn read_from(path: &Path, overrides: &[String]) -> anyhow::Result<Self> {
        let read_scenario = || Self::from_toml(&read_text_file(path, MAX_TOML_FILE_BYTES)?, overrides);
        let mut scenario = read_scenario().with_context(|| format!("scenario {}", path.display()))?;
        if scenario.name.is_empty() {
            scenario.name = path.file_stem().unwrap_or_default().to_string_lossy().into();
        }
        Ok(scenario)
    }

    pub fn from_toml(text: &str, overrides: &[String]) -> anyhow::Result<Self> {
        // Parsing the text itself gives errors their line numbers.
        let mut scenario: Self = parse_toml(text)?;
        let mut document: toml::Value = parse_toml(text)?;
        for assignment in overrides {
            let mut apply =
                || anyhow::Ok(overrides::assign_value(&mut document, assignment)?.clone().try_into()?);
            scenario = apply().with_context(|| format!("--set {assignment}"))?;
        }
        check_range("time_scale", scenario.time_scale, 0.01, 1000.0)?;
        scenario.scale_times();
        scenario.validate()?;
        if let Some(hostile) = &mut scenario.hostile {
            hostile.all_strategies = hostile.strategies.clone();
            hostile.stage.map_or(Ok(()), |stage| scenario.select_stage(stage))?;
        }
        Ok(scenario)
    }

    /// Identifies the scenario, so that hosts that ran different ones are not merged.
    pub fn compute_digest(&self) -> Digest {
        Digest::of_value("stockade/scenario", &serde_json::to_vec(self).expect("all keys are strings"))
    }

    /// Returns 32 bytes that depend only on the seed, `purpose`, `group` and `index`.
    pub fn derive_seed(&self, purpose: &str, group: usize, index: usize) -> [u8; 32] {
        Digest::of_value("stockade/testbed-seed", &(self.seed, purpose, group, index)).0
    }

    pub fn get_member_count(&self, group: usize) -> usize {
        self.replicas.0[group % self.replicas.0.len()]
    }

    pub fn get_retention_s(&self) -> Option<i64> {
        self.config.get("snapshots")?.get("retention_s")?.as_integer()
    }

    pub fn get_strategies(&self) -> &[Strategy] {
        self.hostile.as_ref().map_or(&[], |hostile| &hostile.strategies)
    }

    /// Returns the distinct values of the strategies' `start_s`, in ascending order.
    pub fn get_stage_starts_s(&self) -> Vec<f64> {
        let strategies = self.hostile.iter().flat_map(|hostile| &hostile.all_strategies);
        let mut starts_s: Vec<_> = strategies.map(|strategy| strategy.start_s).collect();
        starts_s.sort_by(f64::total_cmp);
        starts_s.dedup();
        starts_s
    }

    /// Keeps only the strategies of `stage`. The expected sanction applies only to the last stage.
    pub fn select_stage(&mut self, stage: usize) -> anyhow::Result<()> {
        let starts_s = self.get_stage_starts_s();
        ensure!(
            stage < starts_s.len(),
            "hostile.stage {stage} is not below the stage count {}",
            starts_s.len()
        );
        if let Some(hostile) = &mut self.hostile {
            let selected =
                hostile.all_strategies.iter().filter(|strategy| strategy.start_s == starts_s[stage]);
            hostile.strategies = selected
                .map(|strategy| Strategy { start_s: starts_s[0], end_s: None, ..strategy.clone() })
                .collect();
        }
        self.expect.hostile_state.take_if(|_| stage + 1 < starts_s.len());
        Ok(())
    }

    fn check_times(&self, name: &str, start_s: f64, end_s: Option<f64>) -> anyhow::Result<()> {
        let duration_s = self.duration_s;
        ensure!(
            (0.0..duration_s).contains(&start_s),
            "{name}.start_s {start_s} is not between 0 and duration_s {duration_s}; time_scale shortens a whole scenario"
        );
        check_range(&format!("{name}.end_s"), end_s.unwrap_or(start_s), start_s, MAX_DURATION_S)
    }

    fn validate(&self) -> anyhow::Result<()> {
        check_range("groups", self.groups as f64, 1.0, MAX_GROUPS as f64)?;
        ensure!(!self.replicas.0.is_empty(), "replicas is an empty list");
        for &member_count in &self.replicas.0 {
            check_range("replicas", member_count as f64, MIN_MEMBERS as f64, MAX_MEMBERS as f64)?;
        }
        check_range("duration_s", self.duration_s, 1.0, MAX_DURATION_S)?;
        check_range("warmup_s", self.warmup_s, 0.0, self.duration_s - 1.0)?;
        check_range("startup_s", self.startup_s, 1.0, 3600.0)?;
        check_range("settle_s", self.settle_s, 1.0, 3600.0)?;
        check_range("sync_delay_ms", self.sync_delay_ms, 0.0, 10_000.0)?;
        check_range("expect.recovery_s", self.expect.recovery_s, 0.0, MAX_DURATION_S)?;
        self.network.validate()?;
        self.load.validate()?;
        self.archives.validate(self).context("archives")?;
        ensure!(
            self.archives.0.is_empty() || self.get_retention_s().is_some(),
            "archives needs config.snapshots.retention_s; without it every member keeps the whole log"
        );
        self.artifacts.iter().try_for_each(ArtifactLoad::validate)?;
        self.results.iter().try_for_each(ResultLoad::validate)?;
        for (index, phase) in self.load.phases.iter().enumerate() {
            self.check_times(&format!("load.phases.{index}"), phase.start_s, Some(phase.end_s))?;
        }
        for (index, window) in self.windows.iter().enumerate() {
            self.check_times(&format!("windows.{index}"), window.start_s, window.end_s)?;
            let Interval { start_s, end_s } = self.get_window_interval(window);
            ensure!(start_s < end_s, "windows.{index} ({}) is shorter than a second", window.name);
        }
        let control_count = self.windows.iter().filter(|window| window.is_control).count();
        ensure!(control_count <= 1, "{control_count} windows have is_control; expected at most 1");
        ensure!(self.hostile.is_none() || !self.get_strategies().is_empty(), "hostile.strategies is empty");
        for (index, strategy) in self.get_strategies().iter().enumerate() {
            self.check_times(&format!("hostile.strategies.{index}"), strategy.start_s, strategy.end_s)?;
            if !strategy.is_silent() {
                validate_strategy(&strategy.name, &strategy.parameters)
                    .with_context(|| format!("hostile.strategies.{index}"))?;
            }
        }
        for (index, hosts) in self.simulated_hosts.iter().enumerate() {
            hosts.validate(self).with_context(|| format!("simulated_hosts.{index}"))?;
        }
        for (index, fault) in self.faults.iter().enumerate() {
            self.check_times(&format!("faults.{index}"), fault.start_s, None)?;
            fault.validate(self).with_context(|| format!("faults.{index}"))?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_the_cause_of_each_invalid_scenario() {
        for (text, expected) in [
            ("replica = 4", "unknown field `replica`"),
            ("replicas = 3", "replicas 3 is outside"),
            ("archives = 0", "archives needs config.snapshots.retention_s"),
            ("load.rate = 1", "unknown field `rate`"),
            ("load.rate_per_s = nan", "load.rate_per_s NaN"),
            ("network = { emulated = false, rtt_ms = 5 }", "network.emulated is false"),
            ("network = { regions = ['a', 'b'], rtt_matrix_ms = [[1]] }", "needs 2 rows"),
            ("faults = [{ kind = 'kil', start_s = 1, targets = 1 }]", "unknown variant `kil`"),
            (
                "faults = [{ kind = 'pause', start_s = 1, targets = 1, disk = 'empty' }]",
                "unknown field `disk`",
            ),
            ("faults = [{ kind = 'kill', start_s = 61, targets = 1 }]", "faults.0.start_s 61"),
            ("faults = [{ kind = 'kill', start_s = 1, targets = 'leeder' }]", "leeder"),
        ] {
            let error = format!("{:#}", Scenario::from_toml(text, &[]).unwrap_err());
            assert!(error.contains(expected), "{text}: {error}");
        }
    }

    #[test]
    fn applies_overrides_and_the_time_scale_to_a_file_with_bom_and_crlf() {
        let text = "\u{feff}replicas = 40\r\n[[faults]]\r\nkind = 'pause'\r\nstart_s = 10\r\ntargets = 1\r\n";
        let overrides = [
            "replicas=13",
            "network.loss_percent=1",
            "faults.0.start_s=20",
            "storage=tmpfs",
            "time_scale=0.5",
        ];
        let scenario = Scenario::from_toml(text, &overrides.map(String::from)).unwrap();
        assert_eq!((scenario.get_member_count(0), scenario.network.loss_percent), (13, 1.0));
        assert_eq!(
            (scenario.duration_s, scenario.faults[0].start_s, scenario.storage),
            (30.0, 10.0, Storage::Tmpfs)
        );
        let error = format!("{:#}", Scenario::from_toml(text, &["network.los=1".into()]).unwrap_err());
        assert!(error.contains("--set network.los=1") && error.contains("unknown field `los`"), "{error}");
    }

    #[test]
    fn omitted_parameters_have_the_values_of_a_new_group() {
        for (text, overrides, expected) in [
            ("", vec![], (40, 4 << 20)),
            ("[parameters]\nblock_interval_ms = 20", vec![], (20, 4 << 20)),
            ("", vec!["parameters.block_interval_ms=20".into()], (20, 4 << 20)),
            ("[parameters]\nlane_window_bytes = 2097152", vec![], (40, 2 << 20)),
        ] {
            let parameters = Scenario::from_toml(text, &overrides).unwrap().parameters;
            assert_eq!(
                (parameters.block_interval_ms, parameters.lane_window_bytes),
                expected,
                "text={text:?}, overrides={overrides:?}"
            );
        }
    }
}
