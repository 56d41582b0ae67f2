//! Decides when a strategy is active and whom it targets.
//!
//! Invariant: both are functions of the plan, the wall clock and the view, so colluders agree without communicating.

use anyhow::{Context as _, ensure};
use serde::Deserialize;
use serde_json::{Map, Value};
use stockade_types::MemberSet;

use super::{
    context::Context,
    plan::PlannedStrategy,
    strategies::{Strategy, create_strategy},
};

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
enum LeaderKind {
    Hostile,
    Honest,
}

/// The parameters that every strategy accepts.
#[derive(Debug, Deserialize)]
struct CommonParameters {
    /// The targets move on to the next honest members at this interval.
    rotate_s: Option<f64>,
    /// Only one colluder acts at a time, each for this long.
    turn_s: Option<f64>,
    /// The strategy acts only during the first `burst_s` of each period.
    period_s: Option<f64>,
    burst_s: Option<f64>,
    /// The strategy acts only under such a leader.
    leader: Option<LeaderKind>,
    /// The strategy acts only from this long after the member has entered its view.
    view_onset_s: Option<f64>,
    #[serde(flatten)]
    specific: Map<String, Value>,
}

pub(super) struct ScheduledStrategy {
    pub plan: PlannedStrategy,
    pub strategy: Box<dyn Strategy>,
    common: CommonParameters,
    /// The member's view, and the time at which the strategy first saw it.
    view_start: Option<(u64, f64)>,
}

fn parse_strategy(
    name: &str,
    parameters: &Map<String, Value>,
) -> anyhow::Result<(CommonParameters, Box<dyn Strategy>)> {
    let parse = || {
        let common: CommonParameters = serde_json::from_value(parameters.clone().into())?;
        let CommonParameters { rotate_s, turn_s, period_s, burst_s, .. } = common;
        for (name, value) in
            [("rotate_s", rotate_s), ("turn_s", turn_s), ("period_s", period_s), ("burst_s", burst_s)]
        {
            ensure!(value.is_none_or(|value| value > 0.0), "{name} {} is not positive", value.unwrap_or(0.0));
        }
        ensure!(period_s.is_some() == burst_s.is_some(), "period_s and burst_s must be set together");
        let strategy = create_strategy(name, common.specific.clone().into())?;
        Ok((common, strategy))
    };
    parse().with_context(|| format!("strategy {name}"))
}

/// Checks the name and the parameters of a strategy.
pub fn validate_strategy(name: &str, parameters: &Map<String, Value>) -> anyhow::Result<()> {
    parse_strategy(name, parameters).map(drop)
}

impl ScheduledStrategy {
    pub fn new(plan: PlannedStrategy) -> anyhow::Result<Self> {
        let (common, strategy) = parse_strategy(&plan.name, &plan.parameters)?;
        Ok(Self { plan, strategy, common, view_start: None })
    }

    pub fn contains_time(&self, time_s: f64) -> bool {
        (self.plan.start_s..self.plan.end_s).contains(&time_s)
    }

    /// Returns the member's targets at `time_s`. The set is empty outside its bursts, its turns and its views.
    pub fn update_targets(&mut self, time_s: f64, context: &Context) -> MemberSet {
        let CommonParameters { rotate_s, turn_s, period_s, burst_s, leader, view_onset_s, .. } = self.common;
        let (member, colluders, view) = (context.id, context.colluders, context.position.view);
        self.view_start.take_if(|start| start.0 != view);
        let view_age_s = time_s - self.view_start.get_or_insert((view, time_s)).1;
        let is_in_view = view_age_s >= view_onset_s.unwrap_or(0.0)
            && leader.is_none_or(|kind| (kind == LeaderKind::Hostile) == context.is_leader_hostile());
        let elapsed_s = time_s - self.plan.start_s;
        let count_intervals = |interval_s: f64| (elapsed_s / interval_s) as usize;
        let is_in_burst =
            period_s.zip(burst_s).is_none_or(|(period_s, burst_s)| elapsed_s % period_s < burst_s);
        let has_turn = turn_s.is_none_or(|turn_s| {
            colluders.iter().nth(count_intervals(turn_s) % colluders.len()) == Some(member)
        });
        if !is_in_view || !is_in_burst || !has_turn {
            return MemberSet::EMPTY;
        }
        let honest: Vec<_> = context.get_honest_members().iter().collect();
        let shift = rotate_s.map_or(0, count_intervals) * self.plan.targets.len();
        let indexes = (0..honest.len()).filter(|&index| self.plan.targets.contains(&honest[index]));
        indexes.map(|index| honest[(index + shift) % honest.len()]).collect()
    }
}
