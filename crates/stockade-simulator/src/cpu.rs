//! The one core of a small host, which handles its sends and receives in their order.
//!
//! Rationale: such a host pays per send and per receive, and little per byte. The costs are those of one-core virtual
//! machines whose traffic passes through a tunnel on the same core; see `journal/slow-host-model.md`.
//! Invariant: frames leave the core in the order in which they entered it.
//! Memory: a datagram that would wait longer than [`MAX_QUEUE_DELAY`] is dropped.

use std::{ops::RangeInclusive, time::Duration};

use stockade_types::{Channel, Instant};

use crate::HostId;

const SEND_COST: Duration = Duration::from_micros(70);
const RECEIVE_COST: Duration = Duration::from_micros(220);
const BYTE_COST: Duration = Duration::from_nanos(5);
/// The most that one system call sends with segmentation offload.
const MAX_SEND_BYTES: usize = 64_000;
/// The share of the core that storage, the API and the clients use.
const BACKGROUND_SHARE: f64 = 0.17;
const MAX_QUEUE_DELAY: Duration = Duration::from_secs(3);
pub(crate) const CPU_REPORT_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Debug)]
pub struct SlowHost {
    /// Multiplies the cost of a send and of a receive. It stands for a slower processor, and for the other replicas on the host.
    pub cost_factor: f64,
    /// Each second draws the share of the time that the hypervisor takes from this range, which ends below 1.
    pub steal_share: RangeInclusive<f64>,
}

/// Totals of one host since the start of the simulation.
#[derive(Clone, Copy, Debug, Default)]
pub struct CpuUsage {
    pub send_count: u64,
    pub receive_count: u64,
    /// Includes steal time and the background share. Zero unless the host is slow.
    pub busy_time: Duration,
    /// How long a frame that arrived now would wait.
    pub queue_delay: Duration,
}

#[derive(Default)]
pub(crate) struct Cpu {
    /// Without it, processing takes no time.
    pub slow_host: Option<SlowHost>,
    seed: u64,
    usage: CpuUsage,
    idle_at: Instant,
    /// The time of all work so far, including the queued work.
    work_time: Duration,
    reported_work_time: Duration,
    /// The sends of the step at `step_time`: receiver, whether it is a stream's, and the bytes so far.
    open_sends: Vec<(HostId, bool, usize)>,
    step_time: Instant,
}

pub(crate) fn is_stream(channel: Channel) -> bool {
    !matches!(channel, Channel::Datagram | Channel::Duplicated | Channel::Cumulative | Channel::Protected)
}

impl Cpu {
    pub fn new(seed: u64, host: HostId) -> Self {
        Self { seed: fastrand::Rng::with_seed(seed ^ (host as u64) << 32).u64(..), ..Self::default() }
    }

    /// Returns the share of the second at `time` that is left for sends and receives.
    fn get_available_share(&self, slow_host: &SlowHost, time: Instant) -> f64 {
        let (min, max) = slow_host.steal_share.clone().into_inner();
        let mut rng = fastrand::Rng::with_seed(self.seed.wrapping_add(time.0 / 1_000_000));
        (1.0 - min - (max - min) * rng.f64()) * (1.0 - BACKGROUND_SHARE)
    }

    /// Queues work, and returns when it is done.
    fn queue_work(&mut self, now: Instant, sends: u32, receives: u32, size_bytes: usize) -> Instant {
        self.usage.send_count += u64::from(sends);
        self.usage.receive_count += u64::from(receives);
        let Some(slow_host) = &self.slow_host else { return now.max(self.idle_at) };
        let start = self.idle_at.max(now);
        let cost = (SEND_COST * sends + RECEIVE_COST * receives).mul_f64(slow_host.cost_factor)
            + BYTE_COST * size_bytes as u32;
        let duration = cost.div_f64(self.get_available_share(slow_host, start));
        self.idle_at = start + duration;
        self.work_time += self.idle_at - start;
        self.idle_at
    }

    /// Returns when a frame leaves, and how many sends it starts. The frames of one step to one receiver share their
    /// sends, and a stream's send also causes the receive of an acknowledgement.
    pub fn queue_send(
        &mut self,
        now: Instant,
        receiver: HostId,
        channel: Channel,
        size_bytes: usize,
    ) -> (Instant, u32) {
        if std::mem::replace(&mut self.step_time, now) != now {
            self.open_sends.clear();
        }
        let key = (receiver, is_stream(channel));
        let index = self.open_sends.iter().rposition(|send| (send.0, send.1) == key).unwrap_or_else(|| {
            self.open_sends.push((key.0, key.1, 0));
            self.open_sends.len() - 1
        });
        let sent_bytes = &mut self.open_sends[index].2;
        let previous_count = sent_bytes.div_ceil(MAX_SEND_BYTES);
        *sent_bytes += size_bytes;
        let send_count = (sent_bytes.div_ceil(MAX_SEND_BYTES) - previous_count) as u32;
        (self.queue_work(now, send_count, send_count * u32::from(key.1), size_bytes), send_count)
    }

    /// Returns when the replica reads a frame that started `send_count` sends, or `None` if the queue drops it.
    pub fn queue_receive(
        &mut self,
        now: Instant,
        is_stream: bool,
        send_count: u32,
        size_bytes: usize,
    ) -> Option<Instant> {
        (is_stream || self.idle_at - now <= MAX_QUEUE_DELAY)
            .then(|| self.queue_work(now, send_count * u32::from(is_stream), send_count, size_bytes))
    }

    /// Returns the share of the last [`CPU_REPORT_INTERVAL`] in which the event loop of a slow host waited for the core.
    pub fn measure_waiting_share(&mut self, now: Instant) -> Option<f64> {
        let done_time = self.work_time - (self.idle_at - now);
        let work_share = (done_time - std::mem::replace(&mut self.reported_work_time, done_time))
            .div_duration_f64(CPU_REPORT_INTERVAL);
        let available_share =
            self.get_available_share(self.slow_host.as_ref()?, Instant(now.0.saturating_sub(500_000)));
        let busy_share = 1.0 - available_share * (1.0 - work_share.min(1.0));
        self.usage.busy_time += CPU_REPORT_INTERVAL.mul_f64(busy_share);
        // Fits the waiting shares of 16, 28 and 59% that real hosts had when they were 54, 68 and 91% busy.
        Some(0.68 * busy_share * busy_share * busy_share.sqrt() + 0.02 * busy_share)
    }

    pub fn get_usage(&self, now: Instant) -> CpuUsage {
        CpuUsage { queue_delay: self.idle_at - now, ..self.usage }
    }
}
