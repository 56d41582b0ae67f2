//! The threads on which the service judges submitted messages and other members' artifacts.
//!
//! Memory: [`MAX_SCREENED_BYTES`] of messages plus one submission. The replica bounds the artifacts.

use std::{
    collections::BTreeMap,
    io,
    sync::{Arc, mpsc},
    time::{Duration, Instant},
};

use bytes::Bytes;
use stockade_replica::ServiceInput;
use stockade_types::Digest;

use super::{
    Application, Message, ServiceError, ServiceNotification, SlotId, lock, progress::Progress, spawn_thread,
};
use crate::driver::{Notification, Notifier};

/// Beyond it, submissions get busy replies.
pub(super) const MAX_SCREENED_BYTES: usize = 8 << 20;
/// Queued submissions share one call until it has this size.
const CALL_BYTES: usize = 1 << 20;
/// Half of a gRPC service's timeout. The messages per call grow to the number that is expected to take this long.
const TARGET_CALL_DURATION: Duration = Duration::from_secs(1);
const INITIAL_CALL_MESSAGES: usize = 256;
/// The messages per call after a larger call has timed out.
const MIN_CALL_MESSAGES: usize = 16;

pub(crate) struct Screening {
    pub token: u64,
    pub messages: Vec<Message>,
    /// The reasons by index in `messages`. `None` unless the service has judged them.
    pub rejections: Option<BTreeMap<usize, String>>,
}

impl Screening {
    pub fn get_charged_bytes(&self) -> usize {
        crate::handle::get_charged_bytes(&self.messages)
    }
}

pub(super) fn start_admission(
    application: Arc<dyn Application>,
    progress: Arc<Progress>,
    notifier: Notifier,
) -> io::Result<mpsc::Sender<Screening>> {
    let (sender, receiver) = mpsc::channel::<Screening>();
    spawn_thread("service-admit", move || {
        let mut message_limit = INITIAL_CALL_MESSAGES;
        while let Ok(first) = receiver.recv() {
            let mut messages = first.messages.clone();
            let (mut size_bytes, mut screenings) = (first.get_charged_bytes(), vec![first]);
            while size_bytes < CALL_BYTES
                && messages.len() < message_limit
                && let Ok(next) = receiver.try_recv()
            {
                size_bytes += next.get_charged_bytes();
                messages.extend_from_slice(&next.messages);
                screenings.push(next);
            }
            match admit_in_calls(&messages, &mut message_limit, |call| application.admit_messages(call)) {
                Ok(rejections) => assign_rejections(&mut screenings, &rejections),
                Err(error) => {
                    lock(&progress.health).admission_failure = Some((Instant::now(), error.to_string()))
                }
            }
            notifier.send_notification(Notification::Service(ServiceNotification::Screened(screenings)));
        }
    })?;
    Ok(sender)
}

/// Passes at most `message_limit` messages to each call of `admit_messages`, and adapts that limit. Only a timeout
/// lowers it, since smaller calls do not help a service whose latency is fixed.
fn admit_in_calls(
    messages: &[Message],
    message_limit: &mut usize,
    mut admit_messages: impl FnMut(&[Message]) -> Result<BTreeMap<usize, String>, ServiceError>,
) -> Result<BTreeMap<usize, String>, ServiceError> {
    let (mut rejections, mut start) = (BTreeMap::new(), 0);
    while start < messages.len() {
        let (count, started_at) = ((messages.len() - start).min(*message_limit), Instant::now());
        match admit_messages(&messages[start..][..count]) {
            Err(_) if count > MIN_CALL_MESSAGES && started_at.elapsed() >= TARGET_CALL_DURATION => {
                *message_limit = MIN_CALL_MESSAGES;
            }
            result => {
                let valid = result?.into_iter().filter(|(index, _)| *index < count);
                rejections.extend(valid.map(|(index, reason)| (start + index, reason)));
                start += count;
                let target_count = count as f64 * TARGET_CALL_DURATION.div_duration_f64(started_at.elapsed());
                *message_limit = (target_count as usize).max(*message_limit);
            }
        }
    }
    Ok(rejections)
}

fn assign_rejections(screenings: &mut [Screening], rejections: &BTreeMap<usize, String>) {
    let mut start = 0;
    for screening in screenings {
        let end = start + screening.messages.len();
        let own = rejections.range(start..end).map(|(index, reason)| (index - start, reason.clone()));
        screening.rejections = Some(own.collect());
        start = end;
    }
}

pub(super) fn start_validation(
    application: Arc<dyn Application>,
    notifier: Notifier,
) -> io::Result<mpsc::Sender<(SlotId, Digest, Bytes)>> {
    let (sender, receiver) = mpsc::channel();
    spawn_thread("service-validate", move || {
        for (slot, digest, body) in receiver {
            let verdict = application.validate_artifact(slot, &body);
            notifier.send_service_input(ServiceInput::Verdict { slot, digest, verdict });
        }
    })?;
    Ok(sender)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The service rejects each message whose index is a multiple of 7. Returns the result, and the size of each call.
    fn screen_messages(max_timely_count: usize) -> (Option<Vec<usize>>, Vec<usize>) {
        let create_message = |index| Message::new(Digest([0; 32]), b"nonce", index, b"payload").unwrap();
        let (messages, mut call_sizes) = (Vec::from_iter((0..300).map(create_message)), Vec::new());
        let mut message_limit = INITIAL_CALL_MESSAGES;
        let result = admit_in_calls(&messages, &mut message_limit, |call| {
            call_sizes.push(call.len());
            let timeout_share = (call.len() as f64 / max_timely_count as f64).min(1.0);
            std::thread::sleep(2 * TARGET_CALL_DURATION.mul_f64(timeout_share));
            if call.len() > max_timely_count {
                return Err("deadline has elapsed".into());
            }
            let indexes = (0..call.len()).filter(|&index| call[index].get_expiry_ms().is_multiple_of(7));
            Ok(indexes.chain([call.len()]).map(|index| (index, String::new())).collect())
        });
        (result.ok().map(|rejections| rejections.into_keys().collect()), call_sizes)
    }

    #[test]
    fn submission_that_times_out_is_judged_in_smaller_calls() {
        assert_eq!(screen_messages(200).0, Some(Vec::from_iter((0..300).step_by(7))));
    }

    #[test]
    fn service_fails_once_the_smallest_call_times_out() {
        assert_eq!(screen_messages(0), (None, vec![INITIAL_CALL_MESSAGES, MIN_CALL_MESSAGES]));
    }
}
