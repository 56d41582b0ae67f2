//! Turns a genome into a scenario file, which the simulator and real processes run alike.
//!
//! Invariant: the environment alone determines the baseline and the control, so candidates share those runs.

use std::fmt::Write;

use super::genome::Genome;

/// The first strategies start here.
const ONSET_S: u32 = 4;
const STRATEGY_SLOT_COUNT: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub(super) enum Geography {
    /// Round trips of 100 ms.
    Uniform,
    /// The same with 1% loss.
    Lossy,
    /// A quarter of the group is distant, and the messages have mixed sizes.
    Uneven,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Leaders {
    /// The colluders are first in the leader order.
    Hostile,
    /// They are the first leader and its successors.
    InTurn,
    Honest,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Environment {
    pub geography: Geography,
    leaders: Leaders,
}

pub(super) struct Space {
    pub member_count: usize,
    pub duration_s: u32,
    pub rate_per_s: u32,
    pub geographies: Vec<Geography>,
}

impl Space {
    /// Returns a scenario without strategies.
    pub fn describe_environment(&self, environment: Environment) -> String {
        let uniform =
            "charges_failover = false\nsizes = [{ bytes = 2048, weight = 1 }]\n\n[network]\nrtt_ms = 100";
        let geography = match environment.geography {
            Geography::Uniform => uniform.to_owned(),
            Geography::Lossy => format!("{uniform}\nloss_percent = 1"),
            Geography::Uneven => "sizes = [{ bytes = 800, weight = 90 }, { bytes = 8000, weight = 9 }, \
                { bytes = 30000, weight = 1 }]\n\n[network]\nregions = [\"west\", \"central\", \"east\", \"far\"]\n\
                rtt_matrix_ms = [[2, 20, 35, 260], [20, 2, 25, 250], [35, 25, 2, 230], [260, 250, 230, 2]]\n\n\
                [expect]\nmax_p99_ratio = 100\nmax_control_ratio = 1.2"
                .to_owned(),
        };
        let members = match environment.leaders {
            Leaders::Hostile => "members = \"last:f\"\nleads = true",
            Leaders::InTurn => "members = \"in_turn:f\"",
            Leaders::Honest => "members = \"last:f\"",
        };
        let Self { member_count, duration_s, rate_per_s, .. } = self;
        format!(
            "replicas = {member_count}\nduration_s = {duration_s}\n\n[load]\nrate_per_s = {rate_per_s}\n{geography}\n\n[hostile]\n{members}\n"
        )
    }

    pub fn describe_attack(&self, genome: &mut Genome) -> (Environment, String) {
        genome.set_prefix("environment");
        let environment = Environment {
            geography: genome.read_choice("geography", &self.geographies),
            leaders: genome.read_choice(
                "leaders",
                &[Leaders::Hostile, Leaders::InTurn, Leaders::Honest, Leaders::Hostile],
            ),
        };
        let mut text = self.describe_environment(environment);
        let mut append_strategy = |name: &str, keys: String, parameters: Vec<String>| {
            let parameters = parameters.join(", ");
            let _ = write!(
                text,
                "\n[[hostile.strategies]]\nname = \"{name}\"\n{keys}parameters = {{ {parameters} }}\n"
            );
        };
        // It keeps the colluders together from the onset on, whatever else they do.
        let votes = !genome.read_flag("withholds_votes", 0.3);
        let is_late = genome.read_flag("lies", 0.7);
        let parameters = vec![format!("is_late = {is_late}"), "leader = \"honest\"".into()];
        append_strategy("false_lateness", format!("start_s = {ONSET_S}\nvotes = {votes}\n"), parameters);
        if genome.read_flag("fakes_distance", 0.15) {
            let parameters = vec![
                format!("added_rtt_ms = {:.0}", genome.read_magnitude("added_rtt_ms", 10.0..=600.0)),
                format!("includes_first_leader = {}", genome.read_flag("distant_leader", 0.5)),
            ];
            append_strategy(
                "false_distance",
                format!("start_s = {ONSET_S}\n{}", read_targets(genome)),
                parameters,
            );
        }
        for slot in 0..STRATEGY_SLOT_COUNT {
            genome.set_prefix(&slot.to_string());
            if genome.read_flag("is_used", 1.0 - 0.2 * slot as f64) {
                let (name, mut parameters) = read_behavior(genome);
                parameters.extend(read_schedule(genome));
                append_strategy(name, self.read_interval(genome) + &read_targets(genome), parameters);
            }
        }
        (environment, text)
    }

    /// A strategy may prepare the ground in the first part of the run, for another that follows it.
    fn read_interval(&self, genome: &mut Genome) -> String {
        let change_s = ONSET_S + (self.duration_s / 2 - ONSET_S) * 3 / 4;
        match genome.read_flag("has_phase", 0.25).then(|| genome.read_choice("is_first", &[true, false])) {
            None => format!("start_s = {ONSET_S}\n"),
            Some(true) => format!("start_s = {ONSET_S}\nend_s = {change_s}\n"),
            Some(false) => format!("start_s = {change_s}\n"),
        }
    }
}

fn read_targets(genome: &mut Genome) -> String {
    let subsets =
        ["busiest", "busiest:f", "busiest:f", "honest:f", "busiest:f+1", "honest:half", "followers:f+1"];
    match genome.read_flag("has_victims", 0.6) {
        true => format!("targets = \"{}\"\n", genome.read_choice("targets", &subsets)),
        false => String::new(),
    }
}

/// Returns the parameters that every strategy accepts.
fn read_schedule(genome: &mut Genome) -> Vec<String> {
    let mut parameters = Vec::new();
    if genome.read_flag("rotates", 0.25) {
        parameters.push(format!("rotate_s = {:.2}", genome.read_magnitude("rotate_s", 0.05..=6.0)));
    }
    if genome.read_flag("has_bursts", 0.3) {
        let period_s = genome.read_magnitude("period_s", 0.2..=8.0);
        let burst_s = (period_s * genome.read_magnitude("duty_cycle", 0.03..=0.95)).max(0.02);
        parameters.push(format!("period_s = {period_s:.2}, burst_s = {burst_s:.2}"));
    }
    if genome.read_flag("has_onset", 0.2) {
        parameters.push(format!("view_onset_s = {:.2}", genome.read_magnitude("view_onset_s", 0.1..=4.0)));
    }
    if genome.read_flag("depends_on_leader", 0.3) {
        parameters.push(format!("leader = \"{}\"", genome.read_choice("leader", &["hostile", "honest"])));
    }
    parameters
}

fn read_delay(genome: &mut Genome) -> String {
    format!("delay_ms = {:.0}", genome.read_magnitude("delay_ms", 10.0..=1500.0))
}

fn read_name(genome: &mut Genome, key: &str, names: &[&str]) -> String {
    format!("{key} = \"{}\"", genome.read_choice(key, names))
}

fn read_switch(genome: &mut Genome, key: &str) -> String {
    format!("{key} = {}", genome.read_flag(key, 0.5))
}

fn read_frames(genome: &mut Genome) -> Vec<String> {
    let kinds = ["proposal", "own_slice", "relayed_slice", "status", "batch", "response", "view_change"];
    let frames: Vec<_> = kinds.into_iter().filter(|kind| genome.read_flag(kind, 0.45)).collect();
    let delay = (!genome.read_flag("drops", 0.3)).then(|| read_delay(genome));
    [format!("frames = {frames:?}")].into_iter().chain(delay).collect()
}

fn read_filler(genome: &mut Genome) -> Vec<String> {
    let payload_bytes =
        genome.read_choice("payload_bytes", &[200, 2_000, 30_000, 30_000, 200_000, 2_097_152]);
    let mut parameters = vec![format!("payload_bytes = {payload_bytes}")];
    if genome.read_flag("is_paced", 0.6) {
        let bytes_per_s = genome.read_magnitude("filler_bytes_per_s", 1e5..=8e6);
        parameters.push(format!("messages_per_s = {:.2}", bytes_per_s / f64::from(payload_bytes)));
    }
    parameters
}

/// Returns a strategy's name and its own parameters.
fn read_behavior(genome: &mut Genome) -> (&'static str, Vec<String>) {
    let names = [
        "selective_delay",
        "selective_delay",
        "selective_delay",
        "slow_leader",
        "slow_leader",
        "throttling_leader",
        "throttling_leader",
        "late_votes",
        "late_votes",
        "filler",
        "filler",
        "false_lateness",
        "false_reports",
        "hostile_dispersal",
        "partial_adverts",
    ];
    let name = genome.read_choice("name", &names);
    let parameters = match name {
        "selective_delay" => read_frames(genome),
        "slow_leader" => vec![
            read_name(genome, "mode", &["delay", "delay", "silent", "starve", "censor"]),
            read_delay(genome),
            read_switch(genome, "withholds_commit_votes"),
        ],
        "throttling_leader" if genome.read_flag("limits_rate", 0.5) => {
            vec![format!("bytes_per_s = {:.0}", genome.read_magnitude("bytes_per_s", 5e4..=3e6))]
        }
        "throttling_leader" => vec!["bytes_per_s = 1000000000".into(), read_delay(genome)],
        "late_votes" => {
            let phase = genome
                .read_flag("has_phase_filter", 0.6)
                .then(|| read_name(genome, "phase", &["prepare", "commit"]));
            [read_delay(genome), read_switch(genome, "withholds")].into_iter().chain(phase).collect()
        }
        "filler" => read_filler(genome),
        "false_lateness" => vec![read_switch(genome, "is_late"), read_switch(genome, "omits_echo")],
        "hostile_dispersal" => vec![read_name(genome, "mode", &["partial", "inconsistent", "drain"])],
        "partial_adverts" => vec![
            read_name(genome, "except", &["leader", "one_follower", "none"]),
            read_switch(genome, "hides_adverts"),
            format!("payload_bytes = {:.0}", genome.read_magnitude("lane_payload_bytes", 100.0..=100_000.0)),
        ],
        _ => Vec::new(),
    };
    (name, parameters)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::{GroupLayout, Scenario};

    #[test]
    fn every_genome_describes_a_valid_scenario() {
        let geographies = vec![Geography::Uniform, Geography::Lossy, Geography::Uneven];
        for (member_count, duration_s) in [(4, 10), (7, 24), (40, 60)] {
            let space =
                Space { member_count, duration_s, rate_per_s: 1000, geographies: geographies.clone() };
            for seed in 0..200 {
                let (_, text) = space.describe_attack(&mut Genome::from_seed(seed));
                let scenario =
                    Scenario::from_toml(&text, &[]).unwrap_or_else(|error| panic!("{error:#}\n{text}"));
                let layout = GroupLayout::new(&scenario, 0, None).unwrap();
                let mut targets = scenario.get_strategies().iter().map(|strategy| &strategy.targets);
                assert!(targets.all(|targets| layout.select_initially(targets).is_ok()), "{text}");
            }
        }
    }
}
