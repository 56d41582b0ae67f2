//! The event loop's side of admission: submissions go to the service, and its verdicts to the replica and the API.
//!
//! Invariant: a message that the service has not judged is never admitted, and gets `busy` only if the replica has no
//! other answer for it. A retry of a saved message thus gets its receipt whatever the service's state is.
//! Memory: [`MAX_SCREENED_BYTES`] of messages plus one submission.

use std::{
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

pub(super) struct Screener {
    progress: Arc<Progress>,
    screenings: mpsc::Sender<Screening>,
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
        Ok(Self { progress, screenings, screened_bytes: 0, screened_count: 0 })
    }

    /// Passes a submission to the service, and answers at once what its state or the replica's share of the services' time
    /// excludes, so that the excess costs the service nothing.
    pub fn screen_messages(
        &mut self,
        now: Now,
        token: u64,
        mut messages: Vec<Message>,
        precedence: Precedence,
        (protocol, api): (&mut impl Protocol, &DriverHandle),
    ) {
        // A rate that was measured on small blocks is too low, so rising load must not wait for the node's next status.
        protocol.handle_input(now, Input::ServiceCapacity(self.progress.get_capacity()));
        let max_bytes = precedence.scale_hard_limit(MAX_SCREENED_BYTES as u64);
        let screened_count =
            match self.progress.find_outage().is_none() && self.screened_bytes as u64 <= max_bytes {
                true => protocol
                    .count_service_allowance(precedence)
                    .saturating_sub(self.screened_count)
                    .min(messages.len()),
                false => 0,
            };
        let (refused, queued_at) = (messages.split_off(screened_count), Instant::now());
        let refused_token = token + screened_count as u64;
        report_admissions(now, Screening::new(refused_token, refused, precedence, queued_at), protocol, api);
        if messages.is_empty() {
            return;
        }
        let screening = Screening::new(token, messages, precedence, queued_at);
        self.screened_bytes += screening.get_charged_bytes();
        self.screened_count += screening.messages.len();
        if let Err(mpsc::SendError(screening)) = self.screenings.send(screening) {
            self.finish_screening(now, screening, (protocol, api));
        }
    }

    pub fn finish_screening(
        &mut self,
        now: Now,
        screening: Screening,
        (protocol, api): (&mut impl Protocol, &DriverHandle),
    ) {
        self.screened_bytes -= screening.get_charged_bytes();
        self.screened_count -= screening.messages.len();
        report_admissions(now, screening, protocol, api);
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
