//! The threads on which the service judges submitted messages and other members' artifacts.
//!
//! Memory: [`MAX_SCREENED_BYTES`] of messages plus one submission. The replica bounds the artifacts.

use std::{
    collections::BTreeMap,
    io,
    sync::{Arc, mpsc},
    time::Instant,
};

use bytes::Bytes;
use stockade_replica::ServiceInput;
use stockade_types::Digest;

use super::{Application, Message, ServiceNotification, SlotId, lock, progress::Progress, spawn_thread};
use crate::driver::{Notification, Notifier};

/// Beyond it, submissions get busy replies.
pub(super) const MAX_SCREENED_BYTES: usize = 8 << 20;
/// Queued submissions share one call until it has this size.
const CALL_BYTES: usize = 1 << 20;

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
        while let Ok(first) = receiver.recv() {
            let (mut size_bytes, mut screenings) = (first.get_charged_bytes(), vec![first]);
            while size_bytes < CALL_BYTES
                && let Ok(next) = receiver.try_recv()
            {
                size_bytes += next.get_charged_bytes();
                screenings.push(next);
            }
            let messages: Vec<_> =
                screenings.iter().flat_map(|screening| screening.messages.clone()).collect();
            match application.admit_messages(&messages) {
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
