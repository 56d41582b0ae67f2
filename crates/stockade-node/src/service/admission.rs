//! The threads on which the service judges submitted messages and other members' artifacts.
//!
//! Invariant: a submission gets its verdicts or `busy` within `SCREENING_TIMEOUT` plus one call.
//! Memory: the screener bounds the messages, and the replica the artifacts.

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
    Application, Message, ServiceError, ServiceNotification, SlotId, lock, progress::Progress,
    screening::Screening, spawn_thread,
};
use crate::notifier::{Notification, Notifier};

/// Queued submissions share one call until it has this size.
const CALL_BYTES: usize = 1 << 20;
/// Half of a gRPC service's timeout. The messages per call grow to the number that is expected to take this long.
const TARGET_CALL_DURATION: Duration = Duration::from_secs(1);
const INITIAL_CALL_MESSAGES: usize = 256;
/// The messages per call after a larger call has timed out.
const MIN_CALL_MESSAGES: usize = 16;

pub(super) fn start_admission(
    application: Arc<dyn Application>,
    progress: Arc<Progress>,
    notifier: Notifier,
) -> io::Result<mpsc::Sender<Screening>> {
    let (sender, receiver) = mpsc::channel::<Screening>();
    spawn_thread("service-admit", move || {
        let mut queue = ScreeningQueue::new();
        loop {
            if queue.screenings.is_empty() {
                let Ok(screening) = receiver.recv() else { return };
                queue.screenings.push(screening);
            }
            queue.screenings.extend(receiver.try_iter());
            if let Err(error) = queue.run_call(Instant::now, |messages| application.admit_messages(messages))
            {
                lock(&progress.health).admission_failure = Some((Instant::now(), error.to_string()));
            }
            let screenings = queue.take_finished_screenings(Instant::now());
            if !screenings.is_empty() {
                notifier.send_notification(Notification::Service(ServiceNotification::Screened(screenings)));
            }
        }
    })?;
    Ok(sender)
}

struct ScreeningQueue {
    screenings: Vec<Screening>,
    /// The messages per call. Only a timeout lowers it, since smaller calls do not help a service whose latency is fixed.
    message_limit: usize,
}

impl ScreeningQueue {
    fn new() -> Self {
        Self { screenings: Vec::new(), message_limit: INITIAL_CALL_MESSAGES }
    }

    /// Calls `admit_messages` for the screenings with the fewest unjudged messages, so that a bulk submission delays a
    /// small one by at most one call.
    fn run_call(
        &mut self,
        get_time: impl Fn() -> Instant,
        admit_messages: impl FnOnce(&[Message]) -> Result<BTreeMap<usize, String>, ServiceError>,
    ) -> Result<(), ServiceError> {
        self.screenings.sort_by_key(|screening| screening.get_unjudged_messages().len());
        let (mut messages, mut ranges, mut size_bytes) = (Vec::new(), Vec::new(), 0);
        for unjudged in self.screenings.iter().map(Screening::get_unjudged_messages) {
            if size_bytes >= CALL_BYTES || messages.len() == self.message_limit {
                break;
            }
            let selected = &unjudged[..unjudged.len().min(self.message_limit - messages.len())];
            size_bytes += crate::queue_charge::get_charged_bytes(selected);
            ranges.push(messages.len()..messages.len() + selected.len());
            messages.extend_from_slice(selected);
        }
        let started_at = get_time();
        let result = admit_messages(&messages);
        let duration = get_time() - started_at;
        match result {
            Ok(rejections) => {
                for (screening, range) in self.screenings.iter_mut().zip(ranges) {
                    for (index, reason) in rejections.range(range.clone()) {
                        screening
                            .rejections
                            .insert(screening.judged_count + index - range.start, reason.clone());
                    }
                    screening.judged_count += range.len();
                }
                // The next messages may cost more than these, so a call at most doubles.
                let growth_factor = TARGET_CALL_DURATION.div_duration_f64(duration).min(2.0);
                self.message_limit = self.message_limit.max((messages.len() as f64 * growth_factor) as usize);
            }
            Err(_) if messages.len() > MIN_CALL_MESSAGES && duration >= TARGET_CALL_DURATION => {
                self.message_limit = MIN_CALL_MESSAGES;
            }
            Err(error) => {
                self.screenings[..ranges.len()]
                    .iter_mut()
                    .for_each(|screening| screening.deadline = started_at);
                return Err(error);
            }
        }
        Ok(())
    }

    /// Returns the screenings that are complete or past their deadline, in order of token.
    fn take_finished_screenings(&mut self, now: Instant) -> Vec<Screening> {
        let is_finished = |screening: &mut Screening| {
            screening.get_unjudged_messages().is_empty() || now >= screening.deadline
        };
        let mut screenings: Vec<_> = self.screenings.extract_if(.., is_finished).collect();
        screenings.sort_by_key(|screening| screening.token);
        screenings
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
    use std::cell::Cell;

    use stockade_replica::Precedence;

    use super::{super::screening::SCREENING_TIMEOUT, *};

    const CALL_TIMEOUT: Duration = Duration::from_secs(2);

    /// A queue and a service on a simulated clock. The check of a message takes 1 ms per payload byte, and rejects it
    /// if its index in the submission is a multiple of 7.
    struct Simulation {
        queue: ScreeningQueue,
        now: Cell<Instant>,
        call_sizes: Vec<usize>,
        failure_count: usize,
    }

    fn create_messages(costs_ms: &[usize]) -> Vec<Message> {
        let create_message =
            |(index, &cost_ms)| Message::new(Digest([0; 32]), b"nonce", index, &vec![0; cost_ms]).unwrap();
        (0..).zip(costs_ms).map(create_message).collect()
    }

    impl Simulation {
        fn new() -> Self {
            Self {
                queue: ScreeningQueue::new(),
                now: Cell::new(Instant::now()),
                call_sizes: Vec::new(),
                failure_count: 0,
            }
        }

        fn queue_messages(&mut self, token: u64, messages: Vec<Message>) {
            self.queue.screenings.push(Screening::new(
                token,
                messages,
                Precedence::default(),
                self.now.get(),
            ));
        }

        fn run_call(&mut self) -> Vec<Screening> {
            let admit_messages = |call: &[Message]| {
                self.call_sizes.push(call.len());
                let duration = Duration::from_millis(
                    call.iter().map(|message| message.get_payload().len() as u64).sum(),
                );
                self.now.set(self.now.get() + duration.min(CALL_TIMEOUT));
                if duration > CALL_TIMEOUT {
                    return Err("deadline has elapsed".into());
                }
                let indexes = (0..call.len()).filter(|&index| call[index].get_expiry_ms().is_multiple_of(7));
                Ok(indexes.chain([call.len()]).map(|index| (index, String::new())).collect())
            };
            self.failure_count +=
                usize::from(self.queue.run_call(|| self.now.get(), admit_messages).is_err());
            self.queue.take_finished_screenings(self.now.get())
        }

        fn drain_queue(&mut self) -> Vec<Screening> {
            std::iter::from_fn(|| (!self.queue.screenings.is_empty()).then(|| self.run_call()))
                .flatten()
                .collect()
        }

        fn screen_messages(&mut self, messages: Vec<Message>) -> Screening {
            self.queue_messages(0, messages);
            self.drain_queue().remove(0)
        }
    }

    #[test]
    fn submission_that_times_out_is_judged_in_smaller_calls() {
        let screening = Simulation::new().screen_messages(create_messages(&[10; 300]));
        assert_eq!(screening.judged_count, 300);
        assert_eq!(Vec::from_iter(screening.rejections.into_keys()), Vec::from_iter((0..300).step_by(7)));
    }

    #[test]
    fn service_fails_once_the_smallest_call_times_out() {
        let mut simulation = Simulation::new();
        assert_eq!(simulation.screen_messages(create_messages(&[3_000; 300])).judged_count, 0);
        assert_eq!(simulation.call_sizes, [INITIAL_CALL_MESSAGES, MIN_CALL_MESSAGES]);
        assert_eq!(simulation.failure_count, 1);
    }

    #[test]
    fn cheap_messages_before_costly_ones_cause_few_timeouts() {
        let (mut simulation, mut messages) =
            (Simulation::new(), create_messages(&[[0; 500], [10; 500]].concat()));
        let started_at = simulation.now.get();
        while !messages.is_empty() {
            messages = simulation.screen_messages(messages).get_unjudged_messages().to_vec();
            let duration = simulation.now.get() - started_at;
            assert!(duration <= Duration::from_secs(5) + 2 * CALL_TIMEOUT, "checks of 5 s took {duration:?}");
        }
    }

    #[test]
    fn burst_delays_a_small_submission_by_one_call_and_ends_at_the_timeout() {
        let mut simulation = Simulation::new();
        let started_at = simulation.now.get();
        (0..10).for_each(|index| simulation.queue_messages(2_000 * index, create_messages(&[5; 2_000])));
        assert!(simulation.run_call().is_empty());
        simulation.queue_messages(20_000, create_messages(&[0]));
        let small = simulation.run_call().remove(0);
        assert_eq!((small.token, small.judged_count, small.rejections.len()), (20_000, 1, 1));
        let burst = simulation.drain_queue();
        assert!(simulation.now.get() - started_at <= SCREENING_TIMEOUT + CALL_TIMEOUT);
        assert!((1_000..2_000).contains(&burst[0].judged_count), "judged_count is {}", burst[0].judged_count);
        assert!(burst[0].rejections.keys().copied().eq((0..burst[0].judged_count).step_by(7)));
        assert_eq!((burst.len(), simulation.failure_count), (10, 0));
    }
}
