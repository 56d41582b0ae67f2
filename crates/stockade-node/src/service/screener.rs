//! The event loop's side of admission: submissions go to the service, and its verdicts to the replica and the API.
//!
//! Invariant: a message that the service has not judged is never admitted, and gets `busy` only if the replica has no
//! other answer for it. A retry of a saved message thus gets its receipt whatever the service's state is.
//! Memory: [`MAX_SCREENED_BYTES`] of messages plus one submission.

use std::{
    collections::VecDeque,
    io,
    sync::{Arc, mpsc},
    time::{Duration, Instant},
};

use stockade_replica::{Admission, BusyCause, Input, Precedence, Protocol};
use stockade_types::Now;

use super::{Application, Message, admission::start_admission, progress::Progress, screening::Screening};
use crate::{DriverHandle, NodeEvent, notifier::Notifier};

/// Beyond it, submissions get busy replies.
const MAX_SCREENED_BYTES: usize = 8 << 20;
const BUSY: Admission =
    Admission::Busy { cause: BusyCause::Service, retry_after: Duration::from_millis(200) };

/// The services measure the first messages of a sudden load, and the members learn the result, within this time and
/// [`DEFERRAL_ROUND_TRIPS`], each of which counts up to [`MAX_ROUND_TRIP_MS`].
const SHORTAGE_DEFERRAL: Duration = Duration::from_secs(2);
const DEFERRAL_ROUND_TRIPS: u32 = 4;
const MAX_ROUND_TRIP_MS: f64 = 1_000.0;

/// `f` members cannot raise the median above a correct member's round trip.
fn get_median_round_trip(now: Now, protocol: &impl Protocol) -> Duration {
    let peers = protocol.get_status(now).peers;
    let mut times_ms: Vec<_> =
        peers.iter().map(|peer| peer.round_trip_ms.min(MAX_ROUND_TRIP_MS) as u64).collect();
    times_ms.sort_unstable();
    Duration::from_millis(times_ms.get(times_ms.len() / 2).copied().unwrap_or(0))
}

/// A period in which submissions exceed the replica's share, without a pause of [`SHORTAGE_DEFERRAL`].
///
/// A light load overestimates the time per message, so a shortage may end once its first messages are measured. One that
/// outlasts the deferral is an overload, in which a queue would only add latency.
#[derive(Default)]
struct Shortage {
    deferral_end: stockade_types::Instant,
    end: stockade_types::Instant,
}

impl Shortage {
    /// Returns whether the excess is deferred.
    fn record_excess(
        &mut self,
        now: stockade_types::Instant,
        get_round_trip: impl FnOnce() -> Duration,
    ) -> bool {
        if now >= self.end {
            self.deferral_end = now + SHORTAGE_DEFERRAL + DEFERRAL_ROUND_TRIPS * get_round_trip();
        }
        self.end = self.deferral_end.max(now + SHORTAGE_DEFERRAL);
        self.is_deferring(now)
    }

    fn is_deferring(&self, now: stockade_types::Instant) -> bool {
        now < self.deferral_end
    }
}

pub(super) struct Screener {
    progress: Arc<Progress>,
    screenings: mpsc::Sender<Screening>,
    shortage: Shortage,
    deferred: VecDeque<Screening>,
    /// Includes the deferred messages, which `screened_count` does not.
    screened_bytes: usize,
    screened_count: usize,
}

impl Screener {
    pub fn start(
        application: Arc<dyn Application>,
        progress: Arc<Progress>,
        notifier: Notifier,
    ) -> io::Result<Self> {
        let screenings = start_admission(application, progress.clone(), notifier)?;
        Ok(Self {
            progress,
            screenings,
            shortage: Shortage::default(),
            deferred: VecDeque::new(),
            screened_bytes: 0,
            screened_count: 0,
        })
    }

    /// Passes a submission to the service, as far as the service's state and the replica's share of the services' time
    /// allow. The excess costs the service nothing: it is deferred at the start of a shortage, and refused later in it.
    pub fn screen_messages(
        &mut self,
        now: Now,
        token: u64,
        messages: Vec<Message>,
        precedence: Precedence,
        (protocol, api): (&mut impl Protocol, &DriverHandle),
    ) {
        // A rate that was measured on small blocks is too low, so rising load must not wait for the node's next status.
        protocol.handle_input(now, Input::ServiceCapacity(self.progress.get_capacity()));
        let mut screening = Screening::new(token, messages, precedence, Instant::now());
        let max_bytes = precedence.scale_hard_limit(MAX_SCREENED_BYTES as u64);
        if self.progress.find_outage().is_some() || self.screened_bytes as u64 > max_bytes {
            return report_admissions(now, screening, protocol, api);
        }
        self.screened_bytes += screening.get_charged_bytes();
        if self.send_allowed_messages(now, &mut screening, (protocol, api)) {
            return;
        }
        match self.shortage.record_excess(now.instant, || get_median_round_trip(now, protocol)) {
            true => self.deferred.push_back(screening),
            false => self.answer_messages(now, screening, (protocol, api)),
        }
    }

    /// Passes on the deferred messages that the share now allows, and refuses the rest once the deferral has ended or
    /// the node is not `is_admitting`.
    pub fn release_deferred_messages(
        &mut self,
        now: Now,
        is_admitting: bool,
        (protocol, api): (&mut impl Protocol, &DriverHandle),
    ) {
        if self.deferred.is_empty() {
            return;
        }
        protocol.handle_input(now, Input::ServiceCapacity(self.progress.get_capacity()));
        let is_admitting = is_admitting && self.progress.find_outage().is_none();
        while let Some(mut screening) = self.deferred.pop_front() {
            if is_admitting && self.send_allowed_messages(now, &mut screening, (protocol, api)) {
                continue;
            } else if is_admitting && self.shortage.is_deferring(now.instant) {
                return self.deferred.push_front(screening);
            }
            self.answer_messages(now, screening, (protocol, api));
        }
    }

    /// Moves the first messages of `screening` to the service, as far as the share allows. Returns whether none remains.
    fn send_allowed_messages(
        &mut self,
        now: Now,
        screening: &mut Screening,
        (protocol, api): (&mut impl Protocol, &DriverHandle),
    ) -> bool {
        let allowance = protocol.count_service_allowance(screening.precedence);
        let count = allowance.saturating_sub(self.screened_count).min(screening.messages.len());
        if count > 0 {
            let allowed = screening.take_first_messages(count);
            self.screened_count += count;
            if let Err(mpsc::SendError(allowed)) = self.screenings.send(allowed) {
                self.finish_screening(now, allowed, (protocol, api));
            }
        }
        screening.messages.is_empty()
    }

    fn answer_messages(
        &mut self,
        now: Now,
        screening: Screening,
        (protocol, api): (&mut impl Protocol, &DriverHandle),
    ) {
        self.screened_bytes -= screening.get_charged_bytes();
        report_admissions(now, screening, protocol, api);
    }

    /// The share may have shrunk while the service judged the messages, so it defers the excess like a new one.
    pub fn finish_screening(
        &mut self,
        now: Now,
        mut screening: Screening,
        (protocol, api): (&mut impl Protocol, &DriverHandle),
    ) {
        self.screened_count -= screening.messages.len();
        let allowance = protocol.count_service_allowance(screening.precedence);
        if allowance < screening.judged_count
            && self.shortage.record_excess(now.instant, || get_median_round_trip(now, protocol))
        {
            let head = screening.take_first_messages(allowance);
            self.deferred.push_back(std::mem::replace(&mut screening, head));
        }
        self.answer_messages(now, screening, (protocol, api));
    }
}

/// Reports the service's rejections, and the replica's answers for each run of the other messages.
fn report_admissions(now: Now, screening: Screening, protocol: &mut impl Protocol, api: &DriverHandle) {
    let (mut reasons, mut rejections) = (screening.rejections, Vec::new());
    let (mut token, mut admissions) = (screening.token, Vec::new());
    for (index, message) in screening.messages.into_iter().enumerate() {
        let id = message.get_id();
        let Some(reason) = reasons.remove(&index) else {
            let admission = match index < screening.judged_count {
                true => protocol.submit_message(now, message, screening.precedence),
                false => protocol.find_refusal(now, &message).unwrap_or(BUSY),
            };
            admissions.push((id, admission));
            continue;
        };
        if !admissions.is_empty() {
            api.push_event(NodeEvent::Admissions { token, admissions: std::mem::take(&mut admissions) });
        }
        rejections.push((screening.token + index as u64, id, reason));
        token = screening.token + index as u64 + 1;
    }
    if !admissions.is_empty() {
        api.push_event(NodeEvent::Admissions { token, admissions });
    }
    if !rejections.is_empty() {
        api.push_event(NodeEvent::Rejections(rejections));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_start_of_a_shortage_defers_messages() {
        let mut shortage = Shortage::default();
        let results = [10, 11, 12, 13, 14, 17].map(|time_s| {
            shortage.record_excess(stockade_types::Instant::default() + Duration::from_secs(time_s), || {
                Duration::from_millis(250)
            })
        });
        assert_eq!(results, [true, true, true, false, false, true]);
    }
}
