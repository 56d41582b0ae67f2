//! The scenario's times, in whole seconds since the load started, and the bins in which measurements are kept.

use std::{collections::BTreeSet, ops::Range};

use serde::{Deserialize, Serialize};

use super::{FaultKind, GroupLayout, Scenario, Window};
use crate::measurements::RunKind;

/// Includes `start_s` and excludes `end_s`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Interval {
    pub start_s: u64,
    pub end_s: u64,
}

impl Interval {
    /// Returns the seconds that a disturbance affects. They include the messages that are in flight at its start.
    pub fn from_disturbance(start_s: f64, end_s: f64) -> Self {
        Self { start_s: (start_s - 1.0) as u64, end_s: end_s.round() as u64 }
    }

    pub fn contains(self, other: Self) -> bool {
        self.start_s <= other.start_s && other.end_s <= self.end_s
    }

    pub fn get_length_s(self) -> u64 {
        self.end_s.saturating_sub(self.start_s)
    }
}

impl Scenario {
    pub(super) fn scale_times(&mut self) {
        let mut times_s = vec![&mut self.duration_s, &mut self.expect.recovery_s];
        for phase in &mut self.load.phases {
            times_s.extend([&mut phase.start_s, &mut phase.end_s]);
        }
        for strategy in self.hostile.iter_mut().flat_map(|hostile| &mut hostile.strategies) {
            times_s.extend([&mut strategy.start_s].into_iter().chain(&mut strategy.end_s));
        }
        for window in &mut self.windows {
            times_s.extend([&mut window.start_s].into_iter().chain(&mut window.end_s));
        }
        for fault in &mut self.faults {
            times_s.extend([&mut fault.start_s].into_iter().chain(&mut fault.duration_s));
            if let FaultKind::Partition { period_s, .. } = &mut fault.kind {
                times_s.extend(period_s);
            }
        }
        times_s.into_iter().for_each(|time_s| *time_s *= self.time_scale);
        self.duration_s = self.duration_s.ceil();
    }

    /// Returns the load without its warm-up.
    pub fn get_measured_interval(&self) -> Interval {
        Interval { start_s: self.warmup_s.round() as u64, end_s: self.duration_s as u64 }
    }

    pub fn get_window_interval(&self, window: &Window) -> Interval {
        let end_s = window.end_s.unwrap_or(self.duration_s).min(self.duration_s);
        Interval { start_s: window.start_s.round() as u64, end_s: end_s.round() as u64 }
    }

    /// Returns the time from the second before the first strategy to the end of the last one.
    pub fn get_attack_interval(&self) -> Option<Interval> {
        let (strategies, measured) = (self.get_strategies(), self.get_measured_interval());
        let start_s = strategies.iter().map(|strategy| strategy.start_s).reduce(f64::min)?;
        let end_s =
            strategies.iter().map(|strategy| strategy.end_s.unwrap_or(self.duration_s)).reduce(f64::max)?;
        let Interval { start_s, end_s } = Interval::from_disturbance(start_s, end_s);
        Some(Interval { start_s: start_s.max(measured.start_s), end_s: end_s.min(measured.end_s) })
    }

    /// Returns the disjoint times, in ascending order, during which the hostile members of a run of `kind` send
    /// nothing. The end is infinite if they never resume.
    ///
    /// If a hostile member leads first, the control's silence starts before the load. Its own change of the leader would
    /// otherwise raise the limit for the attack's.
    pub fn get_silent_ranges_s(&self, kind: RunKind) -> Vec<Range<f64>> {
        let strategies = self.get_strategies().iter().filter(|strategy| match kind {
            RunKind::Baseline => false,
            RunKind::Attack => strategy.is_silent(),
            RunKind::Control => true,
        });
        let mut ranges_s: Vec<_> =
            strategies.map(|strategy| strategy.start_s..strategy.end_s.unwrap_or(f64::INFINITY)).collect();
        ranges_s.sort_by(|first, second| first.start.total_cmp(&second.start));
        let leads = |layout: GroupLayout| layout.hostile.contains(layout.leader_order[0]);
        if kind == RunKind::Control && GroupLayout::new(self, 0, None).is_ok_and(leads) {
            ranges_s.iter_mut().take(1).for_each(|range_s| range_s.start = 0.0);
        }
        ranges_s.dedup_by(|next, previous| {
            let is_overlapping = next.start <= previous.end;
            if is_overlapping {
                previous.end = previous.end.max(next.end);
            }
            is_overlapping
        });
        ranges_s
    }

    /// Returns the ascending bin edges from 0 to the duration: `uniform_bin_count` equal bins at most, divided
    /// further at every time at which a comparison starts or ends.
    pub fn get_bin_edges_s(&self, uniform_bin_count: u64) -> Vec<u64> {
        let measured = self.get_measured_interval();
        let mut edges_s: BTreeSet<_> =
            (0..measured.end_s).step_by(measured.end_s.div_ceil(uniform_bin_count) as usize).collect();
        let windows = self.windows.iter().map(|window| self.get_window_interval(window));
        let intervals = windows.chain([measured]).chain(self.get_attack_interval());
        edges_s.extend(intervals.flat_map(|interval| [interval.start_s, interval.end_s]));
        let overloads =
            self.load.phases.iter().filter(|phase| phase.overload).map(|phase| (phase.start_s, phase.end_s));
        for (start_s, end_s) in
            self.faults.iter().map(|fault| (fault.start_s, fault.get_end_s())).chain(overloads)
        {
            let Interval { start_s, end_s } = Interval::from_disturbance(start_s, end_s);
            edges_s.extend([start_s, end_s, end_s + self.expect.recovery_s.round() as u64]);
        }
        edges_s.into_iter().filter(|&edge_s| edge_s <= measured.end_s).collect()
    }
}
