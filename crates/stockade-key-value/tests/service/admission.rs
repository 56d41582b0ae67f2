//! Submissions to a replica whose service is not current, or whose group has slow services.

use std::{
    io::Read,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering},
    },
    thread,
    time::{Duration, Instant},
};

use stockade_node::{Application, BlockOutcome, ServiceBlock, ServiceError};

use crate::{
    counter::{Counter, CounterGroup},
    harness::{create_request, wait_until},
};

/// A counter that takes `message_time` per message, and whose snapshots wait while `is_capture_blocked`.
struct SlowCounter {
    counter: Arc<Counter>,
    message_time: Duration,
    is_capture_blocked: Arc<AtomicBool>,
}

impl Application for SlowCounter {
    fn get_applied_height(&self) -> Result<u64, ServiceError> {
        self.counter.get_applied_height()
    }

    fn execute_block(&self, block: &ServiceBlock) -> Result<BlockOutcome, ServiceError> {
        thread::sleep(self.message_time * block.messages.len() as u32);
        self.counter.execute_block(block)
    }

    fn create_snapshot(&self, height: u64) -> Result<Box<dyn Read + Send>, ServiceError> {
        // A test that fails drops its reference, and its node can then stop.
        while self.is_capture_blocked.load(Ordering::Relaxed)
            && Arc::strong_count(&self.is_capture_blocked) > 1
        {
            thread::sleep(Duration::from_millis(10));
        }
        self.counter.create_snapshot(height)
    }

    fn restore_snapshot(
        &self,
        height: u64,
        size_bytes: u64,
        state: &mut dyn Read,
    ) -> Result<(), ServiceError> {
        self.counter.restore_snapshot(height, size_bytes, state)
    }
}

/// Returns the flag that blocks the service's snapshots.
fn start_slow_node(counters: &mut CounterGroup, replica: usize, message_time: Duration) -> Arc<AtomicBool> {
    let (counter, is_capture_blocked) = (counters.services[replica].clone(), Arc::<AtomicBool>::default());
    let service = SlowCounter { counter, message_time, is_capture_blocked: is_capture_blocked.clone() };
    counters.nodes[replica] = Some(counters.group.start_node(replica, Arc::new(service)));
    is_capture_blocked
}

#[test]
fn member_with_the_only_fast_service_refuses_what_the_others_cannot_apply() {
    let mut counters = CounterGroup::create(|_| {});
    (0..3).for_each(|replica| _ = start_slow_node(&mut counters, replica, Duration::from_millis(500)));
    counters.start_node(3);
    let group = &counters.group;
    let first = group.save_message(3, "first");
    (0..4).for_each(|replica| _ = group.wait_for_result(replica, &first["index"]));

    let offered_count = AtomicUsize::default();
    wait_until("replica 3 refuses a message for the services' time", || {
        let payload = offered_count.fetch_add(1, Ordering::Relaxed).to_string();
        let post_messages = |thread_index| {
            group.post_message(3, &create_request(&format!("{payload} {thread_index}"), 120_000))
        };
        thread::scope(|scope| {
            let threads: Vec<_> = (0..8).map(|index| scope.spawn(move || post_messages(index))).collect();
            threads.into_iter().any(|thread| thread.join().unwrap().1["error"]["cause"] == "service")
        })
    });
    let saved_count = group.get_status(3)["message_count"].as_u64().unwrap();
    let unapplied_count = saved_count.saturating_sub(counters.services[0].lock_state().total);
    assert!(unapplied_count <= 16, "{unapplied_count} messages take longer than max_lag_ms");
}

#[test]
fn service_that_waits_in_a_snapshot_is_lagging() {
    let mut counters = CounterGroup::create(|config| {
        config.snapshots.interval_blocks = Some(16);
        config.service.max_lag_ms = 1_000.try_into().unwrap();
        config.service.max_lag_blocks = 1_000_000.try_into().unwrap();
    });
    (0..3).for_each(|replica| counters.start_node(replica));
    let is_capture_blocked = start_slow_node(&mut counters, 3, Duration::ZERO);
    counters.group.save_message(3, "first");
    is_capture_blocked.store(true, Ordering::Relaxed);
    wait_until("the service of replica 3 is 3 s behind", || {
        counters.group.save_message(0, "next");
        let status = counters.group.get_status(3);
        let lag_ms =
            status["service_error"].as_str().and_then(|error| error.split(' ').nth(3)?.parse::<u64>().ok());
        status["service_state"] == "lagging" && lag_ms > Some(3_000)
    });
    is_capture_blocked.store(false, Ordering::Relaxed);
    counters.wait_for_state(3, "current");
}

#[test]
fn retry_gets_its_final_answer_while_the_service_is_down() {
    let counters = CounterGroup::start(|_| {});
    let (group, request) = (&counters.group, create_request("saved", 120_000));
    let (status, saved) = group.post_until_answered(0, &request);
    assert_eq!(status, 200, "{saved}");
    // A replica starts with the state `down`, which its status may still show.
    counters.wait_for_state(0, "current");
    counters.services.iter().for_each(|service| service.lock_state().is_down = true);
    counters.wait_for_state(0, "down");

    let (status, retried) = group.post_message(0, &request);
    assert_eq!((status, &retried["index"]), (200, &saved["index"]), "{retried}");
    let error = &group.post_message(0, &create_request("new", 120_000)).1["error"];
    assert_eq!((&error["code"], &error["cause"]), (&"busy".into(), &"service_unavailable".into()), "{error}");
    let mut late_request = create_request("late", 0);
    late_request["expires_at_ms"] = 1.into();
    assert_eq!(group.post_message(0, &late_request).1["error"]["code"], "expired");
}

#[test]
fn new_message_is_unavailable_without_a_quorum_while_the_service_is_down() {
    let mut counters = CounterGroup::start(|_| {});
    counters.group.save_message(0, "first");
    counters.wait_for_state(0, "current");
    counters.services[0].lock_state().is_down = true;
    counters.wait_for_state(0, "down");
    counters.nodes[2..].fill_with(|| None);
    wait_until("replica 0 has no quorum", || counters.group.get_status(0)["problem"]["cause"] == "no_quorum");
    let error = &counters.group.post_message(0, &create_request("new", 120_000)).1["error"];
    assert_eq!((&error["code"], &error["cause"]), (&"unavailable".into(), &"no_quorum".into()), "{error}");
}

/// The share of such services is three messages, so the burst exceeds it before and after the deferral.
#[test]
fn excess_of_a_sudden_load_is_deferred_before_it_is_refused() {
    let mut counters = CounterGroup::create(|_| {});
    (0..4).for_each(|replica| _ = start_slow_node(&mut counters, replica, Duration::from_millis(500)));
    let group = &counters.group;
    let first = group.save_message(3, "first");
    (0..4).for_each(|replica| _ = group.wait_for_result(replica, &first["index"]));

    let started_at = Instant::now();
    let post_message = |index: usize| {
        let (status, reply) = group.post_message(3, &create_request(&index.to_string(), 120_000));
        assert!(status == 200 || reply["error"]["code"].is_string(), "{reply}");
        (reply["error"]["cause"] == "service").then(|| started_at.elapsed())
    };
    let refusal_times: Vec<_> = thread::scope(|scope| {
        let threads: Vec<_> = (0..32).map(|index| scope.spawn(move || post_message(index))).collect();
        threads.into_iter().filter_map(|thread| thread.join().unwrap()).collect()
    });
    assert!(refusal_times.iter().all(|&time| time >= Duration::from_secs(2)), "{refusal_times:?}");
}
