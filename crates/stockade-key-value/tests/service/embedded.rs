//! Back pressure, failures and admission of an embedded service.

use std::{
    io::Read,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering},
    },
};

use stockade_node::{Application, Message, ServiceBlock, ServiceError};

use crate::harness::{Group, create_request, retry_until_answered, wait_until};

/// Records the height of each applied block.
#[derive(Default)]
struct Recorder {
    heights: Mutex<Vec<u64>>,
    is_paused: AtomicBool,
    is_crashing: AtomicBool,
    is_rejecting: AtomicBool,
}

impl Application for Recorder {
    fn admit_message(&self, _message: &Message) -> Result<(), String> {
        if self.is_rejecting.load(Ordering::Relaxed) { Err("closed".into()) } else { Ok(()) }
    }

    fn get_applied_height(&self) -> Result<u64, ServiceError> {
        Ok(self.heights.lock().unwrap().len() as u64)
    }

    fn apply_block(&self, block: &ServiceBlock) -> Result<(), ServiceError> {
        wait_until("the service resumes", || !self.is_paused.load(Ordering::Relaxed));
        let mut heights = self.heights.lock().unwrap();
        if self.is_crashing.swap(false, Ordering::Relaxed) {
            heights.truncate(2);
            return Err("crashed".into());
        }
        heights.push(block.height);
        Ok(())
    }

    fn create_snapshot(&self, _height: u64) -> Result<Box<dyn Read + Send>, ServiceError> {
        Err("the test ends before the first snapshot".into())
    }

    fn restore_snapshot(&self, _: u64, _: u64, _: &mut dyn Read) -> Result<(), ServiceError> {
        Err("nothing is pruned".into())
    }
}

#[test]
fn blocked_service_makes_only_its_replica_busy_and_gets_every_block_once() {
    let group = Group::create(4, |config| config.service.max_lag_blocks = 8.try_into().unwrap());
    let recorders: Vec<Arc<Recorder>> = (0..4).map(|_| Arc::default()).collect();
    // Replica 3 is down, so every block needs the vote of the replica with the blocked service.
    let _nodes: Vec<_> =
        (0..3).map(|replica| group.start_node(replica, recorders[replica].clone())).collect();
    let request = create_request("first", 120_000);
    let first = group.post_until_answered(1, &request).1;

    assert_eq!(retry_until_answered(|| group.get(1, "/v1/results/0")).0, 404, "it provides no results");
    assert_eq!(group.query_until_answered(1, "", 0).0, 404, "it provides no queries");

    recorders[1].is_paused.store(true, Ordering::Relaxed);
    wait_until("the replica is busy", || {
        group.save_message(0, "other");
        group.post_message(1, &create_request("second", 120_000)).1["error"]["code"] == "busy"
    });
    recorders[1].is_crashing.store(true, Ordering::Relaxed);
    recorders[1].is_paused.store(false, Ordering::Relaxed);
    let height = group.save_message(1, "third")["height"].as_u64().unwrap();
    wait_until("the service has replayed", || recorders[1].get_applied_height().unwrap() >= height);
    assert_eq!(recorders[1].heights.lock().unwrap()[..height as usize], Vec::from_iter(1..=height));

    recorders[1].is_rejecting.store(true, Ordering::Relaxed);
    assert_eq!(group.post_until_answered(1, &create_request("fourth", 120_000)).0, 400);
    assert_eq!(group.post_until_answered(1, &request).1["index"], first["index"].as_u64().unwrap());
}

#[test]
fn waiting_queries_leave_capacity_for_submissions() {
    let group = Arc::new(Group::create(4, |_| {}));
    let _nodes: Vec<_> =
        (0..4).map(|replica| group.start_node(replica, Arc::<Recorder>::default())).collect();
    wait_until("the replica is ready", || group.get(1, "/readyz").0 == 200);
    let (sender, replies) = std::sync::mpsc::channel();
    for _ in 0..70 {
        let (group, sender) = (group.clone(), sender.clone());
        std::thread::spawn(move || {
            // A loaded machine can make the replica unready for a moment.
            let replies = std::iter::repeat_with(|| group.post_query(1, "", u64::MAX));
            replies.take(20).try_for_each(|reply| sender.send(reply))
        });
    }
    drop(sender);
    assert!(replies.iter().any(|(status, _)| status == 429), "no query is refused");
    let (status, reply) = group.post_message(1, &create_request("second", 120_000));
    assert!(!reply.to_string().contains("in_flight_bytes"), "{status}: {reply}");
}
