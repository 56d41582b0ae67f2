//! Timed faults. They apply to every group and in every run.

use anyhow::ensure;
use serde::{Deserialize, Serialize};

use super::{MAX_DURATION_S, Scenario, Selection};
use crate::range_check::check_range;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fault {
    pub start_s: f64,
    /// Time until the fault is undone. If absent, it never is.
    pub duration_s: Option<f64>,
    /// Resolved at `start_s`, so `leader` is the leader of that moment.
    pub targets: Selection,
    /// Asserts the ratios during the fault, instead of only after the recovery time.
    #[serde(default)]
    pub tolerated: bool,
    #[serde(flatten)]
    pub kind: FaultKind,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case", deny_unknown_fields)]
pub enum FaultKind {
    /// SIGKILL, then a restart.
    Kill {
        #[serde(default)]
        disk: Disk,
    },
    /// SIGTERM, then a restart.
    Restart {
        #[serde(default)]
        disk: Disk,
    },
    /// SIGSTOP, so that connections go silent without closing, then SIGKILL and a restart. The page cache
    /// survives, so writes that were not synced are not lost.
    PowerLoss {
        #[serde(default)]
        disk: Disk,
    },
    /// SIGSTOP, then SIGCONT.
    Pause {},
    /// Stops one target at a time with SIGTERM for `duration_s`, and waits until it is ready again.
    RollingRestart {
        /// Runs `stockade drain` before each stop.
        #[serde(default)]
        drain: bool,
    },
    /// Stops one target at a time, evenly spread over `duration_s`, and starts it at once with the current binary.
    Upgrade {
        /// Stops with SIGKILL instead of SIGTERM.
        #[serde(default)]
        kill: bool,
    },
    /// Cuts the links between the targets and `from`, which defaults to all other members.
    Partition {
        from: Option<Selection>,
        #[serde(default)]
        direction: Direction,
        /// Makes the partition intermittent: it is in force for the first half of each period.
        period_s: Option<f64>,
    },
    /// Adds `delay_ms` to each packet between the targets and the other members.
    Delay {
        delay_ms: f64,
        #[serde(default)]
        direction: Direction,
    },
    /// Steps the targets' wall clocks. The targets are resolved as of view 0.
    ClockOffset { offset_s: f64 },
    /// Has the other members approve the removal of the targets and, after `duration_s`, their reinstatement.
    RemoveMember {},
    /// Kills the targets. After `duration_s` the other members approve a new key for each, which starts with an
    /// empty disk.
    ReplaceMember {},
    /// Marks an interval in which something other than the runner disturbs the targets.
    External {},
}

/// What a replica finds when it restarts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Disk {
    #[default]
    Intact,
    /// A copy that is taken at `start_s`. The replica then runs for `duration_s` before it is stopped.
    Stale,
    Empty,
    /// One bit of written data is inverted in each file.
    BitFlip,
}

/// Seen from the targets.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Direction {
    #[default]
    Both,
    Inbound,
    Outbound,
}

impl Direction {
    pub fn includes_inbound(self) -> bool {
        self != Self::Outbound
    }

    pub fn includes_outbound(self) -> bool {
        self != Self::Inbound
    }
}

impl Fault {
    /// Returns the value of `kind`.
    pub fn get_kind_name(&self) -> String {
        serde_json::json!(self.kind)["kind"].as_str().expect("the tag is a string").into()
    }

    /// Returns the kind with its settings, such as `kill (disk stale)`.
    pub fn get_description(&self) -> String {
        let document = serde_json::json!(self.kind);
        let fields = document.as_object().into_iter().flatten();
        let settings: Vec<_> = fields
            .filter(|(key, value)| {
                *key != "kind"
                    && !value.is_null()
                    && *value != "both"
                    && *value != "intact"
                    && *value != false
            })
            .map(|(key, value)| format!("{key} {value}").replace('"', ""))
            .collect();
        match settings.is_empty() {
            true => self.get_kind_name(),
            false => format!("{} ({})", self.get_kind_name(), settings.join(", ")),
        }
    }

    /// Returns the planned end, which is the start if the fault is never undone.
    pub fn get_end_s(&self) -> f64 {
        let period_count = if self.get_disk() == Disk::Stale { 2.0 } else { 1.0 };
        self.start_s + period_count * self.duration_s.unwrap_or(0.0)
    }

    pub fn get_disk(&self) -> Disk {
        match self.kind {
            FaultKind::Kill { disk } | FaultKind::Restart { disk } | FaultKind::PowerLoss { disk } => disk,
            _ => Disk::Intact,
        }
    }

    pub(super) fn validate(&self, scenario: &Scenario) -> anyhow::Result<()> {
        let kind = self.get_description();
        check_range("duration_s", self.duration_s.unwrap_or(0.0), 0.0, MAX_DURATION_S)?;
        let (end_s, duration_s) = (self.get_end_s(), scenario.duration_s);
        ensure!(
            end_s <= duration_s,
            "{kind} ends at {end_s} s, after the scenario's duration_s {duration_s}"
        );
        self.targets.validate(scenario)?;
        let needs_duration = self.get_disk() != Disk::Intact
            || matches!(
                self.kind,
                FaultKind::Restart { .. }
                    | FaultKind::ReplaceMember {}
                    | FaultKind::RollingRestart { .. }
                    | FaultKind::Upgrade { .. }
                    | FaultKind::External {}
            );
        ensure!(self.duration_s.is_some() || !needs_duration, "{kind} needs duration_s");
        let needs_emulator = matches!(self.kind, FaultKind::Partition { .. } | FaultKind::Delay { .. });
        ensure!(
            scenario.network.emulated || !needs_emulator,
            "{kind} needs the emulator, but network.emulated is false; kind \"external\" marks a fault that other tools apply"
        );
        match &self.kind {
            FaultKind::Partition { from, period_s, .. } => {
                ensure!(period_s.is_none() || self.duration_s.is_some(), "{kind} needs duration_s");
                check_range("period_s", period_s.unwrap_or(1.0), 0.01, MAX_DURATION_S)?;
                from.iter().try_for_each(|selection| selection.validate(scenario))
            }
            &FaultKind::Delay { delay_ms, .. } => check_range("delay_ms", delay_ms, 0.0, 60_000.0),
            &FaultKind::ClockOffset { offset_s } => check_range("offset_s", offset_s, -1e9, 1e9),
            FaultKind::Upgrade { .. } => {
                ensure!(
                    scenario.hostile.is_none() && !scenario.has_service(),
                    "{kind} excludes [hostile], [artifacts] and [results], whose members run the testbed's own binary"
                );
                Ok(())
            }
            _ => Ok(()),
        }
    }
}
