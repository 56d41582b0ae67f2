//! Bursts on paths whose rate is limited per pair of hosts. All times are simulated.

use std::{
    cell::RefCell,
    collections::{BTreeMap, VecDeque},
    rc::Rc,
    time::Duration,
};

use bytes::Bytes;
use stockade_replica::Admission;
use stockade_simulator::{Fault, HostId, Violation};
use stockade_types::Channel;

use crate::script::*;

const STEPS_PER_S: usize = 100;
/// Like the transport, a channel drops new frames while this much is queued.
const MAX_QUEUED_BYTES: usize = 4 << 20;

/// One direction between two hosts. Votes and control frames never wait, and the other channels are served in priority order.
#[derive(Default)]
struct LimitedPath {
    queues: BTreeMap<Channel, (VecDeque<Bytes>, usize)>,
    credit_bytes: usize,
}

impl LimitedPath {
    fn queue_frame(&mut self, channel: Channel, frame: Bytes) {
        let (frames, queued_bytes) = self.queues.entry(channel).or_default();
        if *queued_bytes < MAX_QUEUED_BYTES {
            *queued_bytes += frame.len();
            frames.push_back(frame);
        }
    }

    fn pop_frame(&mut self) -> Option<Bytes> {
        let Some((frames, queued_bytes)) = self.queues.values_mut().find(|queue| !queue.0.is_empty()) else {
            self.credit_bytes = 0;
            return None;
        };
        let frame = frames.pop_front_if(|frame| frame.len() <= self.credit_bytes)?;
        self.credit_bytes -= frame.len();
        *queued_bytes -= frame.len();
        Some(frame)
    }
}

/// Destroys `f - 1` members, submits 600 kB to each other follower, and destroys the leader with its send queues a
/// second later. Returns the longest interval without a final block until the burst is ordered.
fn measure_burst_stall(member_count: usize, pair_bytes_per_s: usize) -> Result<Duration, Violation> {
    let mut config = create_wide_area_config(member_count);
    config.network.round_trip = Duration::from_millis(40)..=Duration::from_millis(40);
    let mut simulation = start_steady_group(config)?;
    let followers = 1..member_count - (member_count - 1) / 3 + 1;
    (followers.end..member_count).try_for_each(|host| simulation.apply_fault(Fault::Destroy(host)))?;
    simulation.run_for(Duration::from_secs(3))?;
    let paths = Rc::new(RefCell::new(BTreeMap::<(HostId, HostId), LimitedPath>::new()));
    let filter_paths = paths.clone();
    simulation.set_frame_filter(move |envelope| {
        let channel = match envelope.channel {
            Channel::Duplicated | Channel::Cumulative | Channel::Control => return true,
            Channel::Protected => Channel::Datagram,
            channel => channel,
        };
        let mut paths = filter_paths.borrow_mut();
        paths
            .entry((envelope.sender, envelope.receiver))
            .or_default()
            .queue_frame(channel, envelope.frame.clone());
        false
    });
    for entry in followers.clone().cycle().take(20 * followers.len()) {
        assert_eq!(offer_payload(&mut simulation, entry, 30_000), Admission::Admitted);
    }
    let (mut height, mut progress_at, mut longest_stall) = (0, simulation.get_elapsed(), Duration::ZERO);
    for step in 0..300 * STEPS_PER_S {
        if step == STEPS_PER_S {
            simulation.apply_fault(Fault::Destroy(0))?;
            paths.borrow_mut().retain(|&(sender, receiver), _| sender != 0 && receiver != 0);
        }
        for (&(sender, receiver), path) in paths.borrow_mut().iter_mut() {
            path.credit_bytes += pair_bytes_per_s / STEPS_PER_S;
            while let Some(frame) = path.pop_frame() {
                simulation.misattribute_frame(sender, receiver, frame);
            }
        }
        simulation.run_for(Duration::from_secs(1) / STEPS_PER_S as u32)?;
        longest_stall = longest_stall.max(simulation.get_elapsed() - progress_at);
        if simulation.get_blocks().len() > height {
            (height, progress_at) = (simulation.get_blocks().len(), simulation.get_elapsed());
        }
        if followers.clone().all(|host| simulation.get_status(host).unwrap().unordered_bytes == 0) {
            return Ok(longest_stall);
        }
    }
    panic!("the burst is not ordered after 300 s, longest_stall={longest_stall:?}");
}

#[test]
fn new_leader_completes_the_chain_of_a_slow_holder_from_resent_batches() -> TestResult {
    let stall = measure_burst_stall(22, 250_000)?;
    assert!(stall < Duration::from_secs(30), "no block became final for {stall:?}");
    Ok(())
}

#[test]
fn orders_a_burst_within_30_seconds_at_100_kb_per_s_per_pair() {
    let stall = measure_burst_stall(22, 100_000).unwrap();
    assert!(stall < Duration::from_secs(30), "no block became final for {stall:?}");
}
