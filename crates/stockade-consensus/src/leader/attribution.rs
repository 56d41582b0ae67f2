//! Excuses the part of a delay that another leader would not avoid.
//!
//! Invariant: a leader that delays a block has served some honest member late, which does not excuse that delay. Once that
//! member states that it is late, all members excuse only what [`HostAllowance`] has in its budget, and nothing once two do.
//! Worst delay: [`MAX_HOST_ALLOWANCE`] for a quarter of the time, if all of the leader's victims but one are overloaded.
//! Memory: that of the [`FollowerTimer`].

use std::time::Duration;

use stockade_types::{Instant, MemberSet};

use super::{
    ViewObservation, deadlines::Deadlines, follower_timer::FollowerTimer,
    next_view::select_overloaded_members,
};
use crate::{Context, peak::Peak, tuning::*};

/// The excuses of one view.
#[derive(Debug, Default)]
pub(super) struct Attribution {
    pub timer: FollowerTimer,
    /// The overdue time that the voters' statuses have explained without a gap of [`PEAK_LIFETIME`], and its end.
    explained_time: Duration,
    explained_until: Instant,
    allowance: HostAllowance,
}

impl Attribution {
    /// Returns the part of `overdue_time` that counts against the leader, and the allowance for slow hosts.
    /// Any of `late_members` may be a victim whose votes and slices the leader delays.
    pub fn attribute_delay(
        &mut self,
        context: &Context,
        view: &ViewObservation,
        overdue_time: Duration,
        late_members: MemberSet,
        is_pace_rising: bool,
    ) -> (Duration, Duration) {
        let (now, deadlines) = (context.now.instant, Deadlines::compute(context));
        let is_disputed = !late_members.is_empty();
        let symbol_at = context.peers[context.membership.get_leader(view.view)].symbol_received_at;
        let follower_delay =
            self.timer.update_wait(now, view.final_height, symbol_at).saturating_sub(deadlines.certification);
        let explained_time =
            overdue_time.min(follower_delay).min(deadlines.max_follower_delay) * u32::from(!is_disputed);
        if now - self.explained_until > PEAK_LIFETIME {
            self.explained_time = Duration::ZERO;
        }
        if !explained_time.is_zero() {
            let counted_time = explained_time.min(now - std::mem::replace(&mut self.explained_until, now));
            self.explained_time = (self.explained_time + counted_time).min(LATENESS_LIMIT);
        }
        // Evidence that arrives after a batch was excused makes the member late as soon as it would have been.
        let overstated_wait =
            self.timer.take_overstated_wait(now, deadlines.max_follower_delay + ECHO_TIMEOUT);
        let revoked_time =
            if is_disputed { self.explained_time } else { overstated_wait.min(self.explained_time) };
        self.explained_time -= revoked_time;
        let unexplained_time = overdue_time - explained_time;
        let allowance =
            self.allowance.update_allowance(context, follower_delay, unexplained_time, is_pace_rising)
                * u32::from(is_pace_rising || !has_victims(context, view, late_members));
        let attributed_time =
            unexplained_time.saturating_sub(allowance) + revoked_time * u32::from(allowance.is_zero());
        if !(unexplained_time + attributed_time).is_zero() {
            tracing::debug!(
                ?overdue_time,
                ?attributed_time,
                ?follower_delay,
                ?allowance,
                is_disputed,
                ?deadlines,
                "overdue"
            );
        }
        (attributed_time, allowance)
    }
}

/// Returns whether two members are late although they vote and their hosts keep up. The code has a slice to spare, so a
/// leader needs that many victims to delay a block for longer than a repair takes.
fn has_victims(context: &Context, view: &ViewObservation, late_members: MemberSet) -> bool {
    let min_height = view.final_height.saturating_sub(MAX_PIPELINE_DEPTH as u64 / 2);
    let voters = context.peers.select_members(|peer| {
        peer.prepare_height.max(peer.commit_height) >= min_height && peer.position.exemption_slot.is_none()
    });
    let late_voters = late_members & voters;
    late_voters.len() >= 2 && (late_voters - select_overloaded_members(context)).len() >= 2
}

/// Notices that the hosts need a much longer interval than in the recent past, which takes the group some seconds to adopt.
#[derive(Debug, Default)]
pub(super) struct PaceRise {
    /// The longest pace within about [`FAILURE_MEMORY`], and when it last applied.
    highest_pace: Duration,
    reached_at: Instant,
    rising_until: Instant,
}

impl PaceRise {
    /// Returns whether the own request or the agreed pace has just doubled its recent maximum. Colluders can move the
    /// agreed pace between honest members' requests, but that repeats no rise.
    pub fn update_pace(&mut self, context: &Context) -> bool {
        let (now, pace) = (context.now.instant, &context.timing.pace);
        let pace = pace.get_min_interval().max(Duration::from_millis(pace.get_requested_ms().into()));
        if !pace.is_zero() && pace >= 2 * self.highest_pace {
            self.rising_until = now + 2 * PEAK_LIFETIME;
        }
        if pace >= self.highest_pace || now - self.reached_at > FAILURE_MEMORY {
            (self.highest_pace, self.reached_at) = (pace, now);
        }
        now < self.rising_until
    }
}

/// Covers the time from the start of a load until the pace follows it. A small host can then stall for half a second.
#[derive(Debug, Default)]
pub(super) struct LoadOnset {
    /// When the own batches, which a member sends while the group has load, last resumed, and when the last one was sent.
    started_at: Instant,
    sent_at: Option<Instant>,
    /// The start of the last onset in which a batch was overdue.
    used_at: Option<Instant>,
}

impl LoadOnset {
    fn is_idle(&self, now: Instant) -> bool {
        self.sent_at.is_none_or(|sent_at| now - sent_at > MAX_HOST_ALLOWANCE)
    }

    pub fn record_sent_batch(&mut self, now: Instant) {
        if self.is_idle(now) {
            self.started_at = now;
        }
        self.sent_at = Some(now);
    }

    /// Returns whether the own host is small, and a load has just started or may have started at other members.
    pub fn is_possible(&self, context: &Context) -> bool {
        let now = context.now.instant;
        context.timing.is_small_host
            && (self.is_idle(now) || now - self.started_at < HOST_ALLOWANCE_BUDGET / 2)
    }

    /// Returns whether the onset excuses late batches. One per [`FAILURE_MEMORY`] does, since each message of a light
    /// load is an onset.
    pub fn update_use(&mut self, context: &Context, is_overdue: bool) -> bool {
        let is_excused = self.is_possible(context)
            && !self.is_idle(context.now.instant)
            && self.used_at.is_none_or(|used_at| {
                used_at == self.started_at || self.started_at - used_at > FAILURE_MEMORY
            });
        if is_excused && is_overdue {
            self.used_at = Some(self.started_at);
        }
        is_excused
    }
}

/// Excuses what the slowest voter does not explain, while an honest host is known to be full or to have paused.
#[derive(Debug, Default)]
struct HostAllowance {
    follower_delay: Peak,
    /// When a voter that the quorum needs was last silent.
    interrupted_at: Option<Instant>,
    /// The time in which the allowance was needed, less what has been regained.
    spent_time: Duration,
    /// The end of the time that `spent_time` covers.
    counted_until: Instant,
    updated_at: Instant,
}

impl HostAllowance {
    /// Returns the time by which each limit is longer. `overdue_time` is that of the own batches without it.
    fn update_allowance(
        &mut self,
        context: &Context,
        follower_delay: Duration,
        overdue_time: Duration,
        is_pace_rising: bool,
    ) -> Duration {
        let (now, timing) = (context.now.instant, context.timing);
        let elapsed = now - std::mem::replace(&mut self.updated_at, now);
        let regained_time = HOST_ALLOWANCE_BUDGET.mul_f64(elapsed.div_duration_f64(FAILURE_MEMORY));
        self.spent_time = self.spent_time.min(HOST_ALLOWANCE_BUDGET).saturating_sub(regained_time);
        self.follower_delay.record_value(now, follower_delay.min(MAX_HOST_ALLOWANCE));
        self.interrupted_at = timing.echoes.is_interrupted.then_some(now).or(self.interrupted_at);
        let has_slow_host = timing.pace.is_set_by_hosts()
            || self.interrupted_at.is_some_and(|at| now - at < MAX_HOST_ALLOWANCE);
        let allowance = match (is_pace_rising, has_slow_host) {
            (true, _) => MAX_HOST_ALLOWANCE,
            // A correct leader proposes later while blocks wait, by at most as long as they do.
            (false, true) => (2 * self.follower_delay.value).min(MAX_HOST_ALLOWANCE),
            (false, false) => return Duration::ZERO,
        };
        // An interruption stops the timers of the batches, but the progress timeout uses the allowance.
        let needed_time = overdue_time.max(follower_delay * u32::from(timing.echoes.is_interrupted));
        if !needed_time.min(allowance).is_zero() {
            self.spent_time += needed_time.min(now - std::mem::replace(&mut self.counted_until, now));
        }
        if self.spent_time > HOST_ALLOWANCE_BUDGET { Duration::ZERO } else { allowance }
    }
}
