//! Delay-based congestion control, of one link's streams or of the whole uplink.
//!
//! Invariant: duplicated frames never wait for it. The rate falls when the lowest round trip of a whole round exceeds the
//! path's minimum by `max_queue_delay`, or when loss is far above random loss. Datagrams, control and batch
//! frames have their own rate, with a higher threshold, so the background streams yield first and keep a minimum rate.
//! A queue that another flow's burst caused does not lower the rate beyond its duration; see [`Episode`].
//! Measurements: `journal/transport-congestion.md` and `journal/catch-up-rate.md`.

use std::time::{Duration, Instant};

use crate::{Limits, token_bucket::TokenBucket};

pub(crate) const MIN_ROUND: Duration = Duration::from_millis(25);
/// Scales the delay threshold and the minimum rate of the urgent streams.
const URGENT_FACTOR: u32 = 4;
const BASE_GAIN_PER_RTT: f64 = 0.01;
/// Long enough to pass the previous congested rate at the base gain.
const SLOW_PROBE_RTT_COUNT: f64 = 20.0;
/// A sender that writes this fraction of its rate is limited by the rate.
const BUSY_FRACTION: f64 = 0.75;
/// The fraction of the congested rate to which the rate returns quickly.
const RECOVERY_FRACTION: f64 = 0.9;
/// Longer than the burst of a large body's slices, and than the interval between acknowledgements.
const PEAK_TIME_CONSTANT: Duration = Duration::from_millis(250);
/// The peak rate covers two periods, so it follows a slower path within 8 s.
const PEAK_PERIOD: Duration = Duration::from_secs(4);
const URGENT_BURST: Duration = Duration::from_millis(25);
const MIN_URGENT_BURST_BYTES: f64 = 256.0 * 1024.0;
const MIN_BACKGROUND_BURST_BYTES: f64 = 8.0 * 1024.0;
/// Unlimited configurations start here, so that a few decreases reach any real capacity.
const MAX_BYTES_PER_S: f64 = 2.5e9;
/// Loss is heavy above one packet per this many delivered bytes: about a ninth of full packets.
const HEAVY_LOSS_BYTES: u64 = 10_000;
/// The minimum round trip covers this many periods, so it follows a longer route within 8 s.
const RTT_PERIOD_COUNT: usize = 8;
const RTT_PERIOD: Duration = Duration::from_secs(1);

/// Measurements of about half a round trip.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Round {
    pub duration: Duration,
    pub base_rtt: Duration,
    pub queue_delay: Duration,
    pub delivered_bytes_per_s: f64,
    pub has_heavy_loss: bool,
}

pub(crate) struct Pacer {
    urgent: RateController,
    background: RateController,
}

impl Pacer {
    /// Starts at `max_bytes_per_s`: the configured rate is trusted until the path contradicts it.
    pub fn new(min_bytes_per_s: f64, max_bytes_per_s: u64, limits: &Limits, now: Instant) -> Self {
        let max_bytes_per_s = (max_bytes_per_s as f64).min(MAX_BYTES_PER_S);
        let create_controller = |factor: u32, burst_duration, min_burst_bytes| RateController {
            bytes_per_s: max_bytes_per_s,
            min_bytes_per_s: (f64::from(factor) * min_bytes_per_s).min(max_bytes_per_s / 4.0),
            max_bytes_per_s,
            congested_bytes_per_s: max_bytes_per_s,
            max_queue_delay: factor * limits.max_queue_delay,
            previous_queue_delay: Duration::ZERO,
            hold_until: now,
            episode: None,
            peak: PeakRate { smoothed_bytes_per_s: 0.0, period_bytes_per_s: [0.0; 2], period_end: now },
            probe_rtt_count: 0.0,
            round_bytes: 0,
            is_limiting: false,
            burst_duration,
            min_burst_bytes,
            bucket: TokenBucket::new(max_bytes_per_s, burst_duration, min_burst_bytes, now),
        };
        let background_burst = (2 * limits.tick).max(Duration::from_millis(4));
        Self {
            urgent: create_controller(URGENT_FACTOR, URGENT_BURST, MIN_URGENT_BURST_BYTES),
            background: create_controller(1, background_burst, MIN_BACKGROUND_BURST_BYTES),
        }
    }

    pub fn get_background_bytes_per_s(&self) -> u64 {
        self.background.bytes_per_s as u64
    }

    fn select_controller(&mut self, is_urgent: bool) -> &mut RateController {
        if is_urgent { &mut self.urgent } else { &mut self.background }
    }

    pub fn get_available_bytes(&mut self, is_urgent: bool, now: Instant) -> f64 {
        self.select_controller(is_urgent).bucket.get_tokens(now)
    }

    pub fn charge_bytes(&mut self, size_bytes: usize, is_urgent: bool, now: Instant) {
        let controller = self.select_controller(is_urgent);
        controller.bucket.charge_tokens(size_bytes as f64);
        controller.round_bytes += size_bytes;
        controller.is_limiting |= controller.bucket.get_tokens(now) < controller.bucket.get_burst() / 4.0;
    }

    /// Counts urgent bytes that do not wait for this pacer, so that the background rate leaves space for them.
    pub fn record_unpaced_bytes(&mut self, size_bytes: usize) {
        self.urgent.round_bytes += size_bytes;
    }

    pub fn handle_round(&mut self, round: &Round, now: Instant) {
        let urgent_bytes_per_s = self.urgent.round_bytes as f64 / round.duration.as_secs_f64();
        self.urgent.handle_round(round, round.delivered_bytes_per_s, now);
        self.background.handle_round(round, round.delivered_bytes_per_s - urgent_bytes_per_s, now);
    }
}

/// Consecutive rounds with a queue, from the first congestion signal. One round is a poor sample of the capacity,
/// because slices leave in bursts, so the decrease is revised when the queue has drained.
struct Episode {
    /// Sums over the rounds of the capacity times the duration, and of the duration.
    capacity_bytes: f64,
    duration: Duration,
    /// `None` if the sender was partly idle, since its own burst may then have caused the queue.
    undo: Option<Undo>,
}

/// The controller's state before an [`Episode`].
struct Undo {
    /// No decrease can affect a round that starts earlier. A queue that has drained by then had another cause.
    deadline: Instant,
    bytes_per_s: f64,
    congested_bytes_per_s: f64,
    probe_rtt_count: f64,
}

/// The highest smoothed rate that the path has recently delivered.
struct PeakRate {
    smoothed_bytes_per_s: f64,
    /// Highest value of each period, newest first.
    period_bytes_per_s: [f64; 2],
    period_end: Instant,
}

impl PeakRate {
    fn record_rate(&mut self, bytes_per_s: f64, duration: Duration, now: Instant) {
        let weight = duration.div_duration_f64(PEAK_TIME_CONSTANT).min(1.0);
        self.smoothed_bytes_per_s += weight * (bytes_per_s - self.smoothed_bytes_per_s);
        if now >= self.period_end {
            self.period_bytes_per_s = [0.0, self.period_bytes_per_s[0]];
            self.period_end = now + PEAK_PERIOD;
        }
        self.period_bytes_per_s[0] = self.period_bytes_per_s[0].max(self.smoothed_bytes_per_s);
    }

    fn get_bytes_per_s(&self) -> f64 {
        self.period_bytes_per_s[0].max(self.period_bytes_per_s[1])
    }
}

struct RateController {
    bytes_per_s: f64,
    min_bytes_per_s: f64,
    max_bytes_per_s: f64,
    /// The rate at which congestion last appeared.
    congested_bytes_per_s: f64,
    max_queue_delay: Duration,
    previous_queue_delay: Duration,
    /// Until then, measurements still reflect the rate before the last decrease.
    hold_until: Instant,
    episode: Option<Episode>,
    peak: PeakRate,
    /// Round trips spent probing since the last decrease.
    probe_rtt_count: f64,
    round_bytes: usize,
    /// The rate, not the application, limited the writes of this round.
    is_limiting: bool,
    burst_duration: Duration,
    min_burst_bytes: f64,
    bucket: TokenBucket,
}

impl RateController {
    /// `capacity_bytes_per_s` is what the path delivered, less the traffic of higher priority.
    fn handle_round(&mut self, round: &Round, capacity_bytes_per_s: f64, now: Instant) {
        let written_bytes_per_s = std::mem::take(&mut self.round_bytes) as f64 / round.duration.as_secs_f64();
        let is_limiting = std::mem::take(&mut self.is_limiting);
        let previous_queue_delay = std::mem::replace(&mut self.previous_queue_delay, round.queue_delay);
        let is_congested = round.queue_delay > self.max_queue_delay || round.has_heavy_loss;
        if is_congested && self.episode.is_none() {
            self.start_episode(round, written_bytes_per_s, now);
        }
        self.peak.record_rate(capacity_bytes_per_s, round.duration, now);
        self.update_episode(round, capacity_bytes_per_s, now);
        if now < self.hold_until {
            return;
        }
        let feedback_delay = round.base_rtt + round.queue_delay + MIN_ROUND;
        if is_congested {
            let is_draining = round.queue_delay < previous_queue_delay.mul_f64(0.9) && !round.has_heavy_loss;
            if is_draining || written_bytes_per_s < self.min_bytes_per_s / 2.0 {
                return;
            }
            // The delivery rate measures the path only if this sender offered a substantial load.
            self.congested_bytes_per_s = if 8.0 * written_bytes_per_s >= self.bytes_per_s {
                capacity_bytes_per_s.max(self.bytes_per_s / 8.0)
            } else {
                self.bytes_per_s
            };
            self.probe_rtt_count = 0.0;
            let drain_factor = (1.0 - round.queue_delay.div_duration_f64(feedback_delay)).clamp(0.5, 0.85);
            self.bytes_per_s = self.bytes_per_s.min(drain_factor * self.congested_bytes_per_s);
            self.hold_until = now + feedback_delay.min(Duration::from_secs(1));
        } else {
            let rtt_count = round.duration.div_duration_f64(feedback_delay).min(1.0);
            self.increase_rate(rtt_count, is_limiting && round.queue_delay < self.max_queue_delay / 2);
        }
        self.bytes_per_s = self.bytes_per_s.clamp(self.min_bytes_per_s, self.max_bytes_per_s);
        self.bucket.set_rate(self.bytes_per_s, self.burst_duration, self.min_burst_bytes);
    }

    fn start_episode(&mut self, round: &Round, written_bytes_per_s: f64, now: Instant) {
        let undo = (written_bytes_per_s >= BUSY_FRACTION * self.bytes_per_s).then_some(Undo {
            deadline: now + round.base_rtt + round.queue_delay,
            bytes_per_s: self.bytes_per_s,
            congested_bytes_per_s: self.congested_bytes_per_s,
            probe_rtt_count: self.probe_rtt_count,
        });
        self.episode = Some(Episode { capacity_bytes: 0.0, duration: Duration::ZERO, undo });
    }

    /// Adds `round` to the current episode, or ends the episode if the queue has drained.
    fn update_episode(&mut self, round: &Round, capacity_bytes_per_s: f64, now: Instant) {
        let Some(mut episode) = self.episode.take() else { return };
        if round.queue_delay > self.max_queue_delay / 2 || round.has_heavy_loss {
            episode.capacity_bytes += capacity_bytes_per_s * round.duration.as_secs_f64();
            episode.duration += round.duration;
            self.episode = Some(episode);
            return;
        }
        if let Some(undo) = episode.undo.filter(|undo| now <= undo.deadline + round.duration) {
            self.bytes_per_s = undo.bytes_per_s;
            self.congested_bytes_per_s = undo.congested_bytes_per_s;
            self.probe_rtt_count = undo.probe_rtt_count;
        } else {
            let mean_bytes_per_s = episode.capacity_bytes / episode.duration.as_secs_f64();
            self.congested_bytes_per_s = self.congested_bytes_per_s.max(mean_bytes_per_s);
        }
        // Without this bound, frequent episodes would lower the rate faster than probing raises it.
        let peak_bytes_per_s = self.peak.get_bytes_per_s();
        self.congested_bytes_per_s = self.congested_bytes_per_s.max(peak_bytes_per_s);
        self.bytes_per_s = self.bytes_per_s.max(RECOVERY_FRACTION * peak_bytes_per_s);
        self.hold_until = now;
    }

    /// Returns quickly to just below the congested rate, crosses it slowly, and accelerates if no queue forms.
    fn increase_rate(&mut self, rtt_count: f64, is_probing: bool) {
        let recovery_bytes_per_s = RECOVERY_FRACTION * self.congested_bytes_per_s;
        if self.bytes_per_s < recovery_bytes_per_s {
            self.bytes_per_s = (self.bytes_per_s * (1.0 + rtt_count)).min(recovery_bytes_per_s);
            return;
        }
        let mut gain_per_rtt = BASE_GAIN_PER_RTT;
        if is_probing {
            self.probe_rtt_count += rtt_count;
            gain_per_rtt += (0.02 * (self.probe_rtt_count - SLOW_PROBE_RTT_COUNT)).clamp(0.0, 0.5);
        }
        self.bytes_per_s *= 1.0 + rtt_count * gain_per_rtt;
    }
}

/// Cumulative counters of a link.
#[derive(Clone, Copy, Default)]
pub(crate) struct PathTotals {
    pub acknowledged_bytes: u64,
    pub lost_packets: u64,
}

/// Turns the round-trip samples and counters of a link into [`Round`]s.
pub(crate) struct PathMonitor {
    /// Lowest sample of each period, newest first.
    period_rtts: [Duration; RTT_PERIOD_COUNT],
    period_end: Instant,
    round_rtt: Duration,
    round_start: Instant,
    round_start_totals: PathTotals,
    last_round: Round,
}

impl PathMonitor {
    pub fn new(handshake_rtt: Duration, now: Instant) -> Self {
        Self {
            period_rtts: [handshake_rtt; RTT_PERIOD_COUNT],
            period_end: now,
            round_rtt: Duration::MAX,
            round_start: now,
            round_start_totals: PathTotals::default(),
            last_round: Round::default(),
        }
    }

    pub fn get_recent_rtt(&self) -> Duration {
        self.period_rtts[0].min(self.period_rtts[1])
    }

    /// Returns the lowest sample of the last round, which follows a queue without the delay of [`Self::get_recent_rtt`].
    pub fn get_loaded_rtt(&self) -> Duration {
        self.last_round.base_rtt + self.last_round.queue_delay
    }

    /// Returns the last round, unless the link has had no sample for several round trips since.
    pub fn get_current_round(&self, now: Instant) -> Option<&Round> {
        let max_age = 2 * self.last_round.base_rtt + 4 * MIN_ROUND;
        (now < self.round_start + max_age).then_some(&self.last_round)
    }

    /// Returns whether the round is due to finish.
    pub fn record_rtt(&mut self, rtt: Duration, now: Instant) -> bool {
        if now >= self.period_end {
            self.period_rtts.rotate_right(1);
            self.period_rtts[0] = rtt;
            self.period_end = now + RTT_PERIOD;
        }
        self.period_rtts[0] = self.period_rtts[0].min(rtt);
        self.round_rtt = self.round_rtt.min(rtt);
        now >= self.round_start + MIN_ROUND.max(self.last_round.base_rtt / 2)
    }

    pub fn finish_round(&mut self, totals: PathTotals, now: Instant) -> &Round {
        let duration = now - std::mem::replace(&mut self.round_start, now);
        let start = std::mem::replace(&mut self.round_start_totals, totals);
        let base_rtt = self.period_rtts.into_iter().fold(Duration::MAX, Duration::min);
        let delivered_bytes = totals.acknowledged_bytes - start.acknowledged_bytes;
        let lost_packets = totals.lost_packets - start.lost_packets;
        self.last_round = Round {
            duration,
            base_rtt,
            queue_delay: std::mem::replace(&mut self.round_rtt, Duration::MAX).saturating_sub(base_rtt),
            delivered_bytes_per_s: delivered_bytes as f64 / duration.as_secs_f64(),
            has_heavy_loss: lost_packets >= 8 && lost_packets > delivered_bytes / HEAVY_LOSS_BYTES,
        };
        &self.last_round
    }
}

#[cfg(test)]
mod tests;
