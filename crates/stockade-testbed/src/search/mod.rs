//! A seeded search for the hostile strategies that come closest to a target, or miss it by the most.
//!
//! Each generation simulates new random candidates and mutants of the best so far. One simulation scores every objective,
//! and each pair of objective and geography keeps its own best, so that one strong attack does not displace the others.
//! Invariant: the findings depend on the binary and the arguments, apart from `--threads`.
//! Memory: the reference runs of nine environments, and one simulation per thread.

mod genome;
mod space;

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    num::NonZeroUsize,
    path::PathBuf,
    process::ExitCode,
};

use anyhow::Context;
use clap::ValueEnum;
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus, seq::IteratorRandom};
use serde::Serialize;

use self::{
    genome::Genome,
    space::{Environment, Geography, Space},
};
use crate::{
    commands::VIOLATION_EXIT_CODE,
    measurements::RunKind,
    parallel::map_in_parallel,
    report::{MAX_LATE_S_PER_LEADER, TargetSummary, render_summaries},
    scenario::Scenario,
    simulation::{Outcome, simulate_run},
};

const GENERATION_SIZE: usize = 16;
/// The search starts with this share of random candidates, and later draws `LATER_RANDOM_SHARE` at random.
const INITIAL_RANDOM_SHARE: f64 = 0.3;
const LATER_RANDOM_SHARE: f64 = 0.2;
/// A simpler attack replaces a finding if it keeps this share of the score.
const SIMPLIFIED_SCORE_SHARE: f64 = 0.95;

/// A score above 1 misses the target.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, ValueEnum)]
#[serde(rename_all = "snake_case")]
enum Objective {
    /// The worst p99 in the run's second half divided by its limit, if one leader stays throughout that half.
    Ratio,
    /// The time in which messages are late, per replaced hostile leader, divided by its limit.
    LateTime,
    /// One plus the percentage of unsaved messages, if there is one.
    Unsaved,
    /// The number of replaced honest leaders.
    HonestLeaders,
    /// 2 if a checker of the simulator fails.
    Violation,
}

/// Search for the worst hostile strategies in the simulator, and print each as a scenario file
#[derive(clap::Args)]
#[command(after_help = "Exit status: 0 no finding misses a target, 1 one does, 2 error.\n\nExample:\n  \
    stockade-testbed search --seed 1 --candidates 400 --threads 8 --output-directory findings")]
pub struct SearchArguments {
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Attacks to simulate, rounded up to a multiple of 16
    #[arg(long, default_value = "160")]
    candidates: NonZeroUsize,
    /// What to maximize
    #[arg(long, value_delimiter = ',', default_value = "ratio,late-time,unsaved,honest-leaders")]
    objectives: Vec<Objective>,
    #[arg(long, value_delimiter = ',', default_value = "uniform,lossy,uneven")]
    geographies: Vec<Geography>,
    #[arg(long, default_value_t = 7, value_parser = clap::value_parser!(u16).range(4..=100))]
    replicas: u16,
    /// Of each simulation
    #[arg(long, default_value_t = 24, value_parser = clap::value_parser!(u32).range(10..=3600))]
    duration_s: u32,
    /// Messages of about 2 KiB. The default has the bytes of the reference load, and is cheaper to simulate
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(1..=100_000))]
    rate_per_s: u32,
    #[arg(long, default_value = "4")]
    threads: NonZeroUsize,
    /// Write each finding to OBJECTIVE_GEOGRAPHY.toml in this directory, as soon as it is found
    #[arg(long, value_name = "DIRECTORY")]
    output_directory: Option<PathBuf>,
    /// Remove the needless parts of each finding that misses a target, at about 15 simulations each
    #[arg(long)]
    simplify: bool,
    /// Print JSON instead of text
    #[arg(long)]
    json: bool,
}

#[derive(Clone)]
struct Candidate {
    genome: Genome,
    environment: Environment,
    text: String,
}

#[derive(Clone, Serialize)]
struct Finding {
    objective: Objective,
    geography: Geography,
    score: f64,
    /// Of the whole attack. `None` if a checker failed.
    targets: Option<TargetSummary>,
    /// The text of the scenario file.
    scenario: String,
    #[serde(skip)]
    genome: Genome,
}

struct Search<'a> {
    arguments: &'a SearchArguments,
    space: Space,
    rng: Xoshiro256PlusPlus,
    /// The baseline and the control.
    references: BTreeMap<Environment, [Outcome; 2]>,
    simulated_texts: BTreeSet<String>,
    findings: BTreeMap<(Objective, Geography), Finding>,
}

fn get_name(value: impl ValueEnum) -> String {
    value.to_possible_value().map_or(String::new(), |value| value.get_name().replace('-', "_"))
}

impl Finding {
    fn get_name(&self) -> String {
        format!("{}_{}", get_name(self.objective), get_name(self.geography))
    }
}

/// Returns the candidate's score for each objective that applies to it.
fn score_candidate(
    candidate: &Candidate,
    [baseline, control]: &[Outcome; 2],
) -> anyhow::Result<Vec<Finding>> {
    let scenario = Scenario::from_toml(&candidate.text, &[]).context(candidate.text.clone())?;
    let create_finding = |objective, score, targets, comment: &str| Finding {
        objective,
        geography: candidate.environment.geography,
        score,
        targets,
        scenario: comment.lines().map(|line| format!("# {line}\n")).collect::<String>() + &candidate.text,
        genome: candidate.genome.clone(),
    };
    let attack = match simulate_run(&scenario, RunKind::Attack) {
        Ok(attack) => attack,
        Err(error) => {
            return Ok(vec![create_finding(Objective::Violation, 2.0, None, &format!("{error:#}"))]);
        }
    };
    let summarize_after =
        |warmup_s| attack.summarize_targets_after(warmup_s, RunKind::Attack, Some(baseline), Some(control));
    let (targets, middle) = (summarize_after(scenario.warmup_s), attack.seconds.len() / 2);
    let get_view = |second: usize| (attack.seconds[second].epoch, attack.seconds[second].view);
    let does_leader_stay = get_view(middle - 1) == get_view(attack.seconds.len() - 1);
    let unsaved_percent = 100.0 * targets.unsaved_count as f64 / targets.message_count as f64;
    let scores = [
        (
            Objective::Ratio,
            does_leader_stay.then(|| summarize_after(middle as f64).get_target_ratio(&scenario)),
        ),
        (
            Objective::LateTime,
            (targets.get_late_s().filter(|_| targets.replaced_hostile_leader_count > 0))
                .map(|late_s| late_s / MAX_LATE_S_PER_LEADER),
        ),
        (Objective::Unsaved, (unsaved_percent > 0.0).then_some(1.0 + unsaved_percent)),
        (
            Objective::HonestLeaders,
            Some(targets.replaced_honest_leader_count as f64).filter(|&count| count > 0.0),
        ),
    ];
    let findings = scores.into_iter().filter_map(|(objective, score)| {
        let comment = format!("{} scores {:.2}.", get_name(objective), score?);
        Some(create_finding(objective, score?, Some(targets.clone()), &comment))
    });
    Ok(findings.collect())
}

impl Search<'_> {
    fn create_candidate(&self, mut genome: Genome) -> Candidate {
        let (environment, text) = self.space.describe_attack(&mut genome);
        Candidate { genome, environment, text }
    }

    /// Returns a candidate that was not simulated before.
    fn draw_candidate(&mut self, random_share: f64) -> Candidate {
        loop {
            let (seed, is_mutant) = (self.rng.random(), !self.rng.random_bool(random_share));
            let parent = self.findings.values().filter(|_| is_mutant).choose(&mut self.rng);
            let genome = parent.map_or(Genome::from_seed(seed), |parent| parent.genome.create_mutant(seed));
            let candidate = self.create_candidate(genome);
            if self.simulated_texts.insert(candidate.text.clone()) {
                return candidate;
            }
        }
    }

    fn score_candidates(&mut self, candidates: &[Candidate]) -> anyhow::Result<Vec<Finding>> {
        let environments: BTreeSet<_> = candidates.iter().map(|candidate| candidate.environment).collect();
        let new: Vec<_> = environments.into_iter().filter(|key| !self.references.contains_key(key)).collect();
        let references = map_in_parallel(&new, self.arguments.threads, |&environment| {
            let text = self.space.describe_environment(environment) + "strategies = [{ name = 'silent' }]";
            let scenario = Scenario::from_toml(&text, &[])?;
            anyhow::Ok([
                simulate_run(&scenario, RunKind::Baseline)?,
                simulate_run(&scenario, RunKind::Control)?,
            ])
        });
        for (environment, runs) in new.into_iter().zip(references) {
            self.references.insert(environment, runs?);
        }
        let results = map_in_parallel(candidates, self.arguments.threads, |candidate| {
            score_candidate(candidate, &self.references[&candidate.environment])
        });
        let findings = results.into_iter().collect::<anyhow::Result<Vec<_>>>()?.into_iter().flatten();
        let is_selected =
            |objective| objective == Objective::Violation || self.arguments.objectives.contains(&objective);
        Ok(findings.filter(|finding| is_selected(finding.objective)).collect())
    }

    fn record_finding(&mut self, finding: Finding) -> anyhow::Result<()> {
        if let Some(directory) = &self.arguments.output_directory {
            let path = directory.join(finding.get_name() + ".toml");
            fs::write(&path, &finding.scenario)
                .with_context(|| format!("cannot write {}", path.display()))?;
        }
        self.findings.insert((finding.objective, finding.geography), finding);
        Ok(())
    }

    fn run_generation(&mut self, random_share: f64) -> anyhow::Result<()> {
        let candidates: Vec<_> = (0..GENERATION_SIZE).map(|_| self.draw_candidate(random_share)).collect();
        for finding in self.score_candidates(&candidates)? {
            // An equal score wins too, so that the search moves across plateaus.
            let best = self.findings.get(&(finding.objective, finding.geography));
            if best.is_none_or(|best| finding.score >= best.score) {
                self.record_finding(finding)?;
            }
        }
        Ok(())
    }

    /// Removes the parts of a finding that its score does not depend on: all that can go by themselves, or else the largest.
    fn simplify_finding(&mut self, finding: &Finding) -> anyhow::Result<()> {
        let min_score = (SIMPLIFIED_SCORE_SHARE * finding.score).max(1.0f64.next_up());
        let is_as_strong = |other: &Finding| other.objective == finding.objective && other.score >= min_score;
        let flags = finding.genome.list_set_flags();
        let candidates: Vec<_> =
            flags.iter().map(|flag| self.create_candidate(finding.genome.clear_flag(flag))).collect();
        let mut simpler: Vec<_> =
            self.score_candidates(&candidates)?.into_iter().filter(is_as_strong).collect();
        let is_needless = |flag: &&String| simpler.iter().any(|other| other.genome.is_flag_clear(flag));
        let genome = flags
            .iter()
            .filter(is_needless)
            .fold(finding.genome.clone(), |genome, flag| genome.clear_flag(flag));
        if simpler.len() > 1 {
            simpler.extend(
                self.score_candidates(&[self.create_candidate(genome)])?.into_iter().filter(is_as_strong),
            );
        }
        simpler
            .into_iter()
            .min_by_key(|other| other.scenario.len())
            .map_or(Ok(()), |other| self.record_finding(other))
    }
}

pub fn run_search(arguments: &SearchArguments) -> anyhow::Result<ExitCode> {
    if let Some(directory) = &arguments.output_directory {
        fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))?;
    }
    let mut search = Search {
        arguments,
        space: Space {
            member_count: arguments.replicas.into(),
            duration_s: arguments.duration_s,
            rate_per_s: arguments.rate_per_s,
            geographies: arguments.geographies.clone(),
        },
        rng: Xoshiro256PlusPlus::seed_from_u64(arguments.seed),
        references: BTreeMap::new(),
        simulated_texts: BTreeSet::new(),
        findings: BTreeMap::new(),
    };
    let generation_count = arguments.candidates.get().div_ceil(GENERATION_SIZE);
    for generation in 0..generation_count {
        let is_initial = (generation as f64) < INITIAL_RANDOM_SHARE * generation_count as f64;
        search.run_generation(if is_initial { 1.0 } else { LATER_RANDOM_SHARE })?;
        let scores =
            search.findings.values().map(|finding| format!("{} {:.2}", finding.get_name(), finding.score));
        eprintln!(
            "generation {} of {generation_count}: {}",
            generation + 1,
            scores.collect::<Vec<_>>().join(", ")
        );
    }
    let misses: Vec<_> = search.findings.values().filter(|finding| finding.score > 1.0).cloned().collect();
    let exit_code = if misses.is_empty() { ExitCode::SUCCESS } else { VIOLATION_EXIT_CODE.into() };
    misses.iter().filter(|_| arguments.simplify).try_for_each(|finding| search.simplify_finding(finding))?;
    let findings: Vec<_> = search.findings.values().collect();
    if arguments.json {
        println!("{}", serde_json::to_string_pretty(&findings)?);
        return Ok(exit_code);
    }
    findings.iter().for_each(|finding| println!("# {}.toml\n{}", finding.get_name(), finding.scenario));
    let summaries = findings.iter().filter_map(|finding| {
        Some((format!("{} {:.2}", finding.get_name(), finding.score), finding.targets.as_ref()?))
    });
    println!("{}\nRepeat one with: stockade-testbed simulate FILE --control", render_summaries(summaries));
    Ok(exit_code)
}
