//! Services of unequal speed beside filler and overload. All times are simulated.
//!
//! A hostile member runs the correct code, but hears no statement about the services. So it admits all of its filler,
//! and as the leader orders it.

use std::{
    cell::Cell,
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
    time::Duration,
};

use stockade_replica::{
    Admission, BusyCause, ServiceBacklog, ServiceCapacity,
    wire::{Frame, ServiceStatement},
};
use stockade_simulator::{Fault, HostId, Simulation};
use stockade_types::{FinalBlock, MAX_INLINE_MESSAGE_BYTES};

use crate::script::*;

const STEP: Duration = Duration::from_millis(20);
/// The defaults of the node.
const STEPS_PER_REPORT: u32 = 10;
const MAX_LAG: Duration = Duration::from_secs(8);
const MAX_LAG_BLOCKS: u64 = 200;

/// A service that applies the final blocks in simulated time.
#[derive(Default)]
struct SimulatedService {
    message_time: Duration,
    backlog: ServiceBacklog,
    delivered_count: usize,
    applied_count: usize,
    /// The time that it has spent on the next block.
    applying_duration: Duration,
    max_lag: Duration,
    /// Whether it applies no blocks, while its replica keeps running.
    is_stopped: bool,
}

impl SimulatedService {
    /// `count_work` returns the multiple of `message_time` that a block takes.
    fn run_step(&mut self, simulation: &Simulation, count_work: impl Fn(&FinalBlock) -> u32) {
        let blocks = simulation.get_blocks();
        blocks[self.delivered_count..].iter().for_each(|block| self.backlog.record_delivery(&block.summary));
        self.delivered_count = blocks.len();
        if self.is_stopped {
            return;
        }
        self.applying_duration += STEP;
        for block in &blocks[self.applied_count..] {
            let duration = Duration::from_millis(1) + self.message_time * count_work(block);
            self.backlog.record_started_block(&block.summary);
            let Some(remainder) = self.applying_duration.checked_sub(duration) else {
                return self.max_lag = self.max_lag.max(self.backlog.get_lag());
            };
            self.backlog.record_applied_block(&block.summary, duration);
            (self.applying_duration, self.applied_count) = (remainder, self.applied_count + 1);
        }
        self.applying_duration = Duration::ZERO;
    }
}

/// The messages that clients offer to one member.
#[derive(Clone, Copy)]
struct Load {
    entry: HostId,
    messages_per_s: u32,
    payload_bytes: usize,
}

fn create_loads(entries: impl IntoIterator<Item = HostId>, messages_per_s: u32) -> Vec<Load> {
    entries.into_iter().map(|entry| Load { entry, messages_per_s, payload_bytes: 16 }).collect()
}

struct ServiceGroup {
    simulation: Simulation,
    /// By host. A hostile member has none.
    services: Vec<Option<SimulatedService>>,
    /// The multiple of a service's `message_time` that a hostile member's message takes.
    filler_cost: u32,
    /// Whether host 0 ignores the batches of all other hosts.
    is_leader_censoring: Rc<Cell<bool>>,
}

/// What happened to the honest members' clients and services during a run.
#[derive(Debug)]
struct Outcome {
    refused_count: usize,
    saved_per_s: usize,
    /// Of the honest services, in the order of their hosts.
    max_lags: Vec<Duration>,
    /// The longest time until an admitted message was final.
    max_latency: Duration,
    /// The honest hosts that suspected a leader.
    suspecting_hosts: BTreeSet<HostId>,
}

impl Outcome {
    #[track_caller]
    fn assert_current_services(&self, count: usize) {
        let current_count = self.max_lags.iter().filter(|&&lag| lag <= MAX_LAG).count();
        assert!(current_count >= count, "fewer than {count} services stay current: {self:?}");
    }
}

impl ServiceGroup {
    /// Like [`Self::start_unmeasured`], and lets the services apply a few messages.
    fn start(message_times_us: &[u64], get_claim: fn(HostId) -> ServiceCapacity) -> Self {
        let mut group = Self::start_unmeasured(message_times_us, get_claim);
        group.run_loads(&create_loads([1], 10), 2);
        group
    }

    /// A time of 0 makes a member hostile. It states `get_claim(receiver)` both as its own and as the group's capacity,
    /// and that every member exceeds its share.
    fn start_unmeasured(message_times_us: &[u64], get_claim: fn(HostId) -> ServiceCapacity) -> Self {
        let mut simulation = start_steady_group(create_wide_area_config(message_times_us.len())).unwrap();
        let is_hostile: Vec<_> = message_times_us.iter().map(|&time_us| time_us == 0).collect();
        (0..is_hostile.len()).filter(|&host| is_hostile[host]).for_each(|host| simulation.mark_hostile(host));
        let is_leader_censoring = Rc::new(Cell::new(false));
        let is_censoring = is_leader_censoring.clone();
        simulation.set_frame_filter(move |envelope| {
            let mut frame = Frame::decode(envelope.frame.clone()).unwrap();
            if let Some(status) = get_status_mut(&mut frame) {
                let claim = get_claim(envelope.receiver);
                if is_hostile[envelope.receiver] {
                    status.services = None;
                } else if is_hostile[envelope.sender] {
                    status.services = Some(ServiceStatement {
                        own: claim,
                        is_provisional: false,
                        derived: claim,
                        group: claim,
                        excused_members: u128::MAX.into(),
                    });
                }
                envelope.frame = frame.encode();
            }
            !(is_censoring.get()
                && envelope.receiver == 0
                && matches!(frame, Frame::Batch(_) | Frame::OverdueBatch(_)))
        });
        let create_service = |&time_us: &u64| {
            let message_time = Duration::from_micros(time_us);
            (time_us > 0).then(|| SimulatedService { message_time, ..SimulatedService::default() })
        };
        let services = message_times_us.iter().map(create_service).collect();
        Self { simulation, services, filler_cost: 1, is_leader_censoring }
    }

    fn set_message_time(&mut self, message_time: Duration) {
        self.services.iter_mut().flatten().for_each(|service| service.message_time = message_time);
    }

    fn stop_service(&mut self, host: HostId) {
        self.services[host].as_mut().unwrap().is_stopped = true;
    }

    fn run_services(&mut self, is_report_due: bool) {
        let is_hostile: Vec<_> = self.services.iter().map(Option::is_none).collect();
        let count_work = |block: &FinalBlock| {
            let lanes = block.messages.iter().filter_map(|message| block.get_message_lane(message));
            lanes.map(|lane| if is_hostile[lane.get_owner().to_index()] { self.filler_cost } else { 1 }).sum()
        };
        for (host, service) in self.services.iter_mut().enumerate() {
            let Some(service) = service else { continue };
            service.run_step(&self.simulation, count_work);
            if is_report_due {
                let capacity = if service.is_stopped {
                    service.backlog.get_outage_estimate(MAX_LAG)
                } else {
                    service.backlog.get_estimate(service.applying_duration, MAX_LAG, MAX_LAG_BLOCKS)
                };
                self.simulation.report_service_capacity(host, capacity);
            }
        }
    }

    fn run_loads(&mut self, loads: &[Load], duration_s: u32) -> Outcome {
        let steps_per_s = Duration::from_secs(1).div_duration_f64(STEP) as u32;
        let (mut refused_count, mut saved_count, mut max_latency) = (0, 0, Duration::ZERO);
        let (mut admission_steps, mut block_count) = (BTreeMap::new(), self.simulation.get_blocks().len());
        self.services.iter_mut().flatten().for_each(|service| service.max_lag = Duration::ZERO);
        let mut suspecting_hosts = BTreeSet::new();
        for step in 0..duration_s * steps_per_s {
            for &Load { entry, messages_per_s, payload_bytes } in loads {
                for _ in step * messages_per_s / steps_per_s..(step + 1) * messages_per_s / steps_per_s {
                    let message = self.simulation.create_message(payload_bytes, Duration::from_secs(15));
                    if self.services[entry].is_none() {
                        // A replica whose batches are late refuses the first offer.
                        if self.simulation.offer_message(entry, message.clone()) != Admission::Admitted {
                            self.simulation.offer_message(entry, message);
                        }
                        continue;
                    }
                    match (message.get_id(), self.simulation.offer_message(entry, message)) {
                        (id, Admission::Admitted) => _ = admission_steps.insert(id, step),
                        (_, Admission::Busy { cause: BusyCause::Service, .. }) => refused_count += 1,
                        (_, admission) => panic!("host {entry} answers {admission:?} in step {step}"),
                    }
                }
            }
            self.simulation.run_for(STEP).unwrap();
            self.run_services(step % STEPS_PER_REPORT == 0);
            let is_suspecting = |&host: &HostId| {
                self.services[host].is_some()
                    && self.simulation.get_status(host).is_some_and(|status| status.suspicion.is_some())
            };
            suspecting_hosts.extend((0..self.services.len()).filter(is_suspecting));
            let blocks = self.simulation.get_blocks();
            let messages = blocks[std::mem::replace(&mut block_count, blocks.len())..].iter();
            let oldest_step = admission_steps.values().min().copied().unwrap_or(step);
            max_latency = max_latency.max(STEP * (step - oldest_step));
            let messages = messages.flat_map(|block| &block.messages);
            saved_count += messages.filter_map(|message| admission_steps.remove(&message.id)).count();
        }
        let max_lags = self.services.iter().flatten().map(|service| service.max_lag).collect();
        Outcome {
            refused_count,
            saved_per_s: saved_count / duration_s as usize,
            max_lags,
            max_latency,
            suspecting_hosts,
        }
    }

    /// Asserts that the honest load is served as without the filler, and that the first leader stays.
    #[track_caller]
    fn assert_harmless_filler(&mut self, loads: &[Vec<Load>], current_count: usize) {
        let outcome = self.run_loads(&loads.concat(), 15);
        outcome.assert_current_services(current_count);
        assert!(
            outcome.refused_count == 0 && outcome.max_latency < Duration::from_millis(500),
            "{outcome:?}"
        );
        assert!(outcome.suspecting_hosts.is_empty(), "{outcome:?}");
        assert_eq!(get_highest_view(&self.simulation), 0);
    }
}

fn claim_no_service(_: HostId) -> ServiceCapacity {
    ServiceCapacity::default()
}

fn claim_slowest_service(_: HostId) -> ServiceCapacity {
    ServiceCapacity { message_time_ns: u32::MAX, max_wait_ds: 0 }
}

fn claim_slowest_service_to_leader(receiver: HostId) -> ServiceCapacity {
    if receiver == 0 { claim_slowest_service(receiver) } else { claim_no_service(receiver) }
}

fn claim_no_service_to_leader(receiver: HostId) -> ServiceCapacity {
    if receiver == 0 { claim_no_service(receiver) } else { claim_slowest_service(receiver) }
}

#[test]
fn filler_uses_only_its_share_of_nearly_equal_services() {
    for get_claim in [claim_no_service, claim_slowest_service] {
        let mut group = ServiceGroup::start(&[2_000, 2_100, 2_400, 0], get_claim);
        group.assert_harmless_filler(&[create_loads(0..3, 50), create_loads([3], 3_000)], 3);
    }
}

/// The two slowest cannot be told from liars, so they lag. The liars can then hold the others to 32% of the slowest one's
/// rate, of which an equal share is 7.6 messages per second.
#[test]
fn filler_leaves_more_than_f_unequal_services_current_whatever_the_leader_is_told() {
    for get_claim in [claim_slowest_service_to_leader, claim_no_service_to_leader] {
        let mut group = ServiceGroup::start(&[500, 1_000, 2_000, 4_000, 6_000, 0, 0], get_claim);
        group.assert_harmless_filler(&[create_loads(0..5, 7), create_loads(5..7, 1_500)], 3);
    }
}

/// Meanwhile fewer than a quorum state a limit. Afterwards it has not counted the filler's earlier messages, and
/// the filler shows it the batches that the leader omits.
#[test]
fn member_that_restarts_beside_filler_keeps_the_leader() {
    let mut group = ServiceGroup::start(&[10_000, 10_000, 10_000, 0], claim_no_service);
    let loads = [create_loads(0..2, 5), create_loads([3], 1_000)].concat();
    group.run_loads(&loads, 10);
    group.simulation.apply_fault(Fault::Crash(2)).unwrap();
    group.assert_harmless_filler(std::slice::from_ref(&loads), 3);
    group.simulation.apply_fault(Fault::Restart(2)).unwrap();
    group.run_loads(&loads, 1).assert_current_services(3);
    group.assert_harmless_filler(&[loads], 3);
}

#[test]
fn members_that_have_restarted_in_turn_beside_filler_agree_on_a_leader_again() {
    let mut group = ServiceGroup::start(&[10_000, 10_000, 10_000, 10_000, 10_000, 0, 0], claim_no_service);
    let filler = create_loads(5..7, 200);
    for host in (0..5).rev() {
        group.run_loads(&filler, 4);
        group.simulation.apply_fault(Fault::Crash(host)).unwrap();
        group.simulation.apply_fault(Fault::Restart(host)).unwrap();
    }
    group.run_loads(&filler, 30);
    let view = get_highest_view(&group.simulation);
    let outcome = group.run_loads(&[filler, create_loads(0..5, 5)].concat(), 20);
    outcome.assert_current_services(5);
    assert_eq!((outcome.refused_count, get_highest_view(&group.simulation)), (0, view));
}

/// It fetches the filler's earlier messages only when they are too old to count.
#[test]
fn member_that_has_missed_the_filler_learns_that_its_omission_is_excused() {
    let mut group = ServiceGroup::start(&[6_000, 6_000, 6_000, 0], claim_no_service);
    let loads = [create_loads([1], 25), create_loads([3], 1_000)].concat();
    group.simulation.apply_fault(Fault::Crash(2)).unwrap();
    group.run_loads(&loads, 8);
    group.simulation.apply_fault(Fault::Restart(2)).unwrap();
    group.run_loads(&loads, 1);
    let outcome = group.run_loads(&loads, 10);
    assert!(outcome.suspecting_hosts.is_empty(), "{outcome:?}");
}

/// The leader omits a lane that is within its share, and claims that it is not.
#[test]
fn leader_cannot_excuse_its_omission_of_a_lane_within_the_share() {
    let mut group = ServiceGroup::start(&[0, 2_000, 2_000, 2_000], claim_slowest_service);
    group.is_leader_censoring.set(true);
    let outcome = group.run_loads(&create_loads([1], 50), 5);
    assert!(outcome.refused_count == 0 && outcome.max_latency < Duration::from_secs(3), "{outcome:?}");
    assert!(get_highest_view(&group.simulation) > 0);
}

#[test]
fn filler_of_large_messages_uses_only_its_share() {
    let mut group = ServiceGroup::start(&[50_000, 50_000, 50_000, 0], claim_no_service);
    let filler = Load { entry: 3, messages_per_s: 60, payload_bytes: MAX_INLINE_MESSAGE_BYTES };
    group.assert_harmless_filler(&[create_loads(0..3, 2), vec![filler]], 3);
}

fn check_costly_filler(filler_cost: u32) {
    let mut group = ServiceGroup::start(&[1_000, 1_000, 1_000, 0], claim_no_service);
    group.filler_cost = filler_cost;
    group.assert_harmless_filler(&[create_loads(0..3, 10), create_loads([3], 3_000)], 3);
}

#[test]
fn filler_of_four_times_the_cost_leaves_the_services_current() {
    check_costly_filler(4);
}

/// The services measure the cost only once the leader has ordered several seconds at the earlier rate.
#[test]
#[should_panic(expected = "services stay current")]
fn filler_of_twenty_times_the_cost_leaves_the_services_current() {
    check_costly_filler(20);
}

#[test]
fn overload_follows_the_services_of_a_quorum() {
    for entries in [3..4, 0..4] {
        let mut group = ServiceGroup::start(&[5_000, 5_000, 5_000, 1_000], claim_no_service);
        let outcome = group.run_loads(&create_loads(entries, 600), 20);
        outcome.assert_current_services(4);
        assert!(outcome.saved_per_s >= 190 && outcome.max_latency < Duration::from_secs(5), "{outcome:?}");
        assert_eq!(get_highest_view(&group.simulation), 0);
    }
}

#[test]
fn one_entry_replica_gets_the_rate_that_the_others_leave() {
    let mut group = ServiceGroup::start(&[1_000; 7], claim_no_service);
    let outcome = group.run_loads(&[create_loads([1], 850), create_loads(2..7, 20)].concat(), 10);
    assert_eq!(outcome.refused_count, 0, "{outcome:?}");
}

#[test]
fn load_at_the_rate_of_the_services_is_never_refused() {
    // Each block takes 1 ms too, so this load uses all of their time.
    let outcome = ServiceGroup::start(&[1_000; 4], claim_no_service).run_loads(&create_loads([1], 975), 40);
    assert_eq!(outcome.refused_count, 0, "{outcome:?}");
}

#[test]
fn hundredfold_burst_keeps_the_services_busy_with_a_wait_of_a_few_seconds() {
    let outcome =
        ServiceGroup::start(&[20_000; 4], claim_no_service).run_loads(&create_loads([1], 5_000), 20);
    assert!(outcome.saved_per_s >= 50 && outcome.max_lags[0] <= Duration::from_millis(3_200), "{outcome:?}");
}

#[test]
fn burst_before_the_first_message_leaves_the_services_current() {
    let mut group = ServiceGroup::start_unmeasured(&[20_000; 4], claim_no_service);
    group.run_loads(&create_loads(0..4, 500), 12).assert_current_services(2);
}

/// The honest lanes are admitted by other figures than the leader's, and the liars want it replaced or them starved.
#[test]
fn overloaded_members_keep_a_leader_that_is_told_another_capacity() {
    for get_claim in [claim_slowest_service_to_leader, claim_no_service_to_leader] {
        let mut group = ServiceGroup::start(&[1_000, 2_000, 4_000, 8_000, 16_000, 0, 0], get_claim);
        let outcome = group.run_loads(&create_loads(0..7, 300), 15);
        outcome.assert_current_services(3);
        assert!(outcome.refused_count > 0 && outcome.max_latency < Duration::from_secs(5), "{outcome:?}");
        assert_eq!(get_highest_view(&group.simulation), 0);
    }
}

/// Each lane's wait rises fivefold at once, beyond the leader's limit.
#[test]
fn services_that_become_slower_cost_no_leader() {
    let mut group = ServiceGroup::start(&[1_000; 4], claim_no_service);
    group.run_loads(&create_loads(0..4, 400), 6);
    group.services.iter_mut().flatten().for_each(|service| service.message_time *= 5);
    let outcome = group.run_loads(&create_loads(0..4, 400), 20);
    assert!(outcome.max_latency < Duration::from_secs(5), "{outcome:?}");
    group.run_loads(&create_loads(0..4, 400), 5).assert_current_services(4);
    assert_eq!(get_highest_view(&group.simulation), 0);
}

/// Beside a single running service, the other members state nothing, so their last statements must expire too.
#[test]
fn stopped_services_leave_the_rate_to_the_running_ones() {
    for (running_count, settling_s) in [(2, 7), (1, 11)] {
        let mut group = ServiceGroup::start(&[50_000; 4], claim_no_service);
        group.run_loads(&[], 1);
        group.set_message_time(Duration::from_micros(100));
        (running_count..4).for_each(|host| group.stop_service(host));
        let loads = create_loads(0..running_count, 100);
        group.run_loads(&loads, settling_s);
        let outcome = group.run_loads(&loads, 5);
        assert_eq!(outcome.refused_count, 0, "running_count={running_count}: {outcome:?}");
    }
}

#[test]
fn services_that_stop_after_slow_blocks_leave_the_rate_to_the_running_ones_at_once() {
    let mut group = ServiceGroup::start(&[50_000; 4], claim_no_service);
    group.run_loads(&[], 1);
    group.set_message_time(Duration::from_micros(100));
    (2..4).for_each(|host| group.stop_service(host));
    group.run_loads(&create_loads(0..2, 100), 2);
    let outcome = group.run_loads(&create_loads(0..2, 100), 5);
    assert_eq!(outcome.refused_count, 0, "{outcome:?}");
}

#[test]
fn short_stop_of_slow_services_keeps_their_limit() {
    for stopped_hosts in [3..4, 2..4] {
        let mut group = ServiceGroup::start(&[1_000, 1_000, 20_000, 20_000], claim_no_service);
        let loads = create_loads(0..2, 200);
        group.run_loads(&loads, 5);
        stopped_hosts.for_each(|host| group.stop_service(host));
        group.run_loads(&loads, 2);
        group.services.iter_mut().flatten().for_each(|service| service.is_stopped = false);
        group.run_loads(&loads, 12).assert_current_services(4);
    }
}

#[test]
fn unresponsive_services_leave_the_rate_to_the_running_ones() {
    let mut group = ServiceGroup::start(&[100; 4], claim_no_service);
    group.services[2..]
        .iter_mut()
        .flatten()
        .for_each(|service| service.message_time = Duration::from_hours(1));
    group.run_loads(&create_loads(0..2, 100), 15);
    let outcome = group.run_loads(&create_loads(0..2, 100), 5);
    assert_eq!(outcome.refused_count, 0, "the running services' members refuse messages: {outcome:?}");
}

#[test]
fn filler_beside_a_stopped_service_leaves_the_running_ones_current() {
    let mut group = ServiceGroup::start(&[2_000, 2_000, 2_000, 0], claim_no_service);
    group.stop_service(2);
    group.assert_harmless_filler(&[create_loads(0..2, 50), create_loads([3], 3_000)], 3);
}

/// Only two of the four members state a limit for their own service.
#[test]
fn filler_of_a_leader_beside_a_stopped_service_leaves_the_running_ones_current() {
    let mut group = ServiceGroup::start(&[0, 2_000, 2_000, 2_000], claim_no_service);
    group.stop_service(3);
    group.run_loads(&create_loads(1..3, 10), 7);
    group
        .run_loads(&[create_loads(1..3, 10), create_loads([0], 2_000)].concat(), 15)
        .assert_current_services(3);
}

#[test]
fn filler_after_a_pause_leaves_the_services_current() {
    let mut group = ServiceGroup::start(&[2_000, 2_000, 2_000, 0], claim_no_service);
    group.run_loads(&[], 40);
    group.assert_harmless_filler(&[create_loads(0..3, 50), create_loads([3], 3_000)], 3);
}

#[test]
fn idle_services_admit_a_light_load_after_large_costly_blocks() {
    let mut group = ServiceGroup::start(&[100; 4], claim_no_service);
    group.set_message_time(Duration::from_millis(100));
    let burst = Load { entry: 1, messages_per_s: 500, payload_bytes: 16 };
    group.run_loads(&[burst], 1);
    group.run_loads(&[], 55);
    group.set_message_time(Duration::from_micros(100));
    group.run_loads(&create_loads(0..4, 50), 2);
    let outcome = group.run_loads(&create_loads(0..4, 50), 5);
    assert_eq!(outcome.refused_count, 0, "{outcome:?}");
}

fn run_simultaneous_bursts() -> (ServiceGroup, Outcome) {
    let mut group = ServiceGroup::start(&[5_000; 13], claim_no_service);
    let outcome = group.run_loads(&create_loads(0..13, 1_500), 10);
    (group, outcome)
}

/// The members admit their shares before any of them learns of the others' messages.
#[test]
fn simultaneous_bursts_at_all_members_wait_for_a_few_seconds() {
    let (_, outcome) = run_simultaneous_bursts();
    let is_bounded = outcome.max_lags.iter().all(|&lag| lag <= Duration::from_millis(3_200));
    assert!(is_bounded, "a lag exceeds 3.2 s: {outcome:?}");
}

#[test]
fn simultaneous_bursts_at_all_members_leave_the_services_current() {
    let (group, outcome) = run_simultaneous_bursts();
    outcome.assert_current_services(13);
    assert!(outcome.max_latency < MAX_LAG, "{outcome:?}");
    assert_eq!(get_highest_view(&group.simulation), 0);
}

fn run_filler_of_leader(message_times_us: &[u64], filler_per_s: u32) -> (Outcome, u64) {
    let mut group = ServiceGroup::start(message_times_us, claim_no_service);
    let outcome = group.run_loads(&[create_loads(1..4, 10), create_loads([0], filler_per_s)].concat(), 20);
    (outcome, get_highest_view(&group.simulation))
}

#[test]
fn leader_that_orders_its_filler_beyond_the_share_is_replaced() {
    let (outcome, view) = run_filler_of_leader(&[0, 2_000, 2_000, 2_000], 2_000);
    outcome.assert_current_services(3);
    assert_eq!((outcome.refused_count, view), (0, 1));
}

/// A suspicion alone would leave it about a second, which is 20 s of work.
#[test]
fn sudden_filler_of_a_leader_leaves_the_services_current() {
    run_filler_of_leader(&[0, 5_000, 5_000, 5_000], 4_000).0.assert_current_services(2);
}

#[test]
fn filler_of_a_leader_within_the_rate_of_the_fastest_service_leaves_the_others_current() {
    run_filler_of_leader(&[0, 1_000, 4_000, 4_000], 800).0.assert_current_services(2);
}

/// Each header states the bytes of hundreds of small messages, which would exceed the share.
#[test]
fn block_of_few_long_messages_is_prepared_once_its_body_has_arrived() {
    let mut group = ServiceGroup::start(&[20_000; 7], claim_no_service);
    let load = Load { entry: 1, messages_per_s: 45, payload_bytes: MAX_INLINE_MESSAGE_BYTES - 1_000 };
    group.assert_harmless_filler(&[vec![load]], 7);
}

#[test]
fn sudden_filler_of_a_leader_and_a_second_member_leaves_the_services_current() {
    let mut group = ServiceGroup::start(&[0, 5_000, 5_000, 5_000, 5_000, 5_000, 0], claim_no_service);
    let outcome = group.run_loads(&[create_loads(1..6, 5), create_loads([0, 6], 4_000)].concat(), 15);
    outcome.assert_current_services(5);
    assert_eq!(outcome.refused_count, 0, "{outcome:?}");
}

/// A single running service cannot be told from a liar that floods the group during a costly block. The rate falls
/// until the admitted messages are late.
#[test]
#[should_panic(expected = "host 0 answers Busy")]
fn unresponsive_services_leave_the_rate_to_a_single_running_one() {
    let mut group = ServiceGroup::start(&[100; 4], claim_no_service);
    let unresponsive_services = group.services[1..].iter_mut().flatten();
    unresponsive_services.for_each(|service| service.message_time = Duration::from_hours(1));
    group.run_loads(&create_loads([0], 200), 15);
    let outcome = group.run_loads(&create_loads([0], 200), 5);
    assert_eq!(outcome.refused_count, 0, "the running service's member refuses messages: {outcome:?}");
}
