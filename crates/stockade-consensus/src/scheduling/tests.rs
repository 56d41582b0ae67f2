//! Runs a leader against lanes with given loads, and checks what the allocation promises.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use stockade_types::{
    Batch, BatchContent, BatchKind, BlockHeader, Digest, Instant, LaneId, LaneTip, MAX_PAYLOAD_BYTES,
    Message, Parameters, RULES_VERSION, ReplicaId, testing::TestGroup,
};

mod large_messages;

use super::*;
use crate::LaneWriter;

const INTERVAL: Duration = Duration::from_millis(40);
const BLOCKS_PER_S: u64 = 25;
const PROVISIONED_RATE: u64 = 4_500_000;
/// The charged bytes per second of the reference load.
const HONEST_RATE: u64 = 2_500_000;
const FILLER_RATE: u64 = 3_000_000;

/// A group whose blocks are final at once. A lane holds at most ten batches, and refuses the rest of its load.
struct Model {
    group: TestGroup,
    allocation: Allocation,
    scheduler: CutScheduler,
    now: Instant,
    interval: Duration,
    /// What the leader is told, although the allocation follows each block at once.
    unfinalized_count: usize,
    is_short_of_cpu: bool,
    /// The interval, if the hosts set it.
    pace: Option<Duration>,
    /// The ordered tip and the waiting batches of each member's main lane, followed by those of the bulk lanes.
    lanes: Vec<(LaneTip, VecDeque<Arc<Batch>>)>,
    template: Batch,
}

/// What a run has ordered.
#[derive(Debug)]
struct Outcome {
    /// Per lane of [`Model::lanes`].
    rates: Vec<u64>,
    /// The number of blocks after which the lane still had batches.
    waiting_counts: Vec<u64>,
    max_block_bytes: u64,
}

impl Outcome {
    fn sum_rates(&self) -> u64 {
        self.rates.iter().sum()
    }
}

/// Returns a load with Zipf exponent 1 at the first `member_count` members.
fn create_zipf_rates(member_count: u64, total_rate: u64) -> Vec<u64> {
    let weight_sum: f64 = (1..=member_count).map(|rank| 1.0 / rank as f64).sum();
    (1..=member_count).map(|rank| (total_rate as f64 / weight_sum / rank as f64) as u64).collect()
}

fn add_fillers(honest_rates: &[u64], filler_rate: u64) -> Vec<u64> {
    [honest_rates, &vec![filler_rate; (honest_rates.len() - 1) / 2]].concat()
}

impl Model {
    fn new(member_count: usize) -> Self {
        let parameters = Parameters { provisioned_bytes_per_s: PROVISIONED_RATE, ..Parameters::default() };
        let group = TestGroup::with_parameters(member_count, parameters);
        let members = || (0..member_count).map(ReplicaId::from_index);
        let tips = members().map(LaneId::main_of).chain(members().map(LaneId::bulk_of)).map(LaneTip::empty);
        let lanes: Vec<_> = tips.map(|tip| (tip, VecDeque::new())).collect();
        let content = BatchContent::Messages(Vec::new());
        Self {
            template: Batch::seal(group.membership.group_id, &group.keys[0], 0, lanes[0].0, content),
            allocation: Allocation::new(&group.membership),
            scheduler: CutScheduler::default(),
            now: Instant(0),
            interval: INTERVAL,
            unfinalized_count: 3,
            is_short_of_cpu: false,
            pace: None,
            lanes,
            group,
        }
    }

    /// The scheduler reads only a batch's header.
    fn offer_bytes(&mut self, index: usize, mut size_bytes: u64) {
        let ((ordered_tip, batches), group_id) = (&mut self.lanes[index], self.group.membership.group_id);
        while size_bytes > 0 && batches.len() < 10 {
            let tip = batches.back().map_or(*ordered_tip, |batch| batch.to_tip());
            let (mut batch, batch_bytes) =
                (Batch::decode(group_id, self.template.encoding.clone()).unwrap(), size_bytes.min(60_000));
            (batch.header.lane, batch.header.sequence) = (tip.lane, tip.sequence + 1);
            batch.header.offset = tip.offset + batch_bytes;
            batches.push_back(Arc::new(batch));
            size_bytes -= batch_bytes;
        }
    }

    fn offer_largest_message(&mut self, member_index: usize) {
        let (group_id, key) = (self.group.membership.group_id, self.group.keys[member_index].clone());
        let (tip, batches) = &mut self.lanes[self.group.keys.len() + member_index];
        let mut writer = LaneWriter::new(group_id, key, 0, 0, [*tip; 2]);
        writer.queue_message(Message::new(group_id, b"", 0, &vec![0; MAX_PAYLOAD_BYTES]).unwrap());
        batches.extend(writer.seal_fragments(*tip).unwrap());
    }

    fn record_block(&mut self, cut: Vec<LaneTip>) {
        let header = BlockHeader {
            format_version: RULES_VERSION,
            group_id: self.group.membership.group_id,
            epoch: 0,
            view: 0,
            height: 0,
            parent: Digest([0; 32]),
            timestamp_ms: (self.now - Instant(0)).as_millis() as u64,
            backlog_bytes: 0,
            cut,
            next_epoch: None,
        };
        if self.is_short_of_cpu {
            self.allocation.record_cpu_shortage(&self.group.membership.epoch.parameters);
        }
        self.allocation = compute_allocation(&self.allocation, &header, &self.group.membership);
    }

    /// Offers each main lane its bytes per second of `rates` for `block_count` blocks.
    fn run_blocks(&mut self, block_count: u64, rates: &[u64]) -> Outcome {
        let (started_at, start_tips) = (self.now, Vec::from_iter(self.lanes.iter().map(|lane| lane.0)));
        let (mut waiting_counts, mut max_block_bytes) = (vec![0; self.lanes.len()], 0);
        for _ in 0..block_count {
            self.now = self.now + self.interval;
            for (index, rate) in rates.iter().enumerate() {
                self.offer_bytes(index, rate * self.interval.as_millis() as u64 / 1_000);
            }
            let indexes =
                Vec::from_iter((0..self.lanes.len()).filter(|&index| !self.lanes[index].1.is_empty()));
            let create_queue = |&index: &usize| {
                LaneQueue::new(self.lanes[index].0, self.lanes[index].1.clone().into(), false)
            };
            let queues = Vec::from_iter(indexes.iter().map(create_queue));
            let conditions = BlockConditions {
                now: self.now,
                interval: self.interval,
                base_interval: self.pace.unwrap_or(INTERVAL),
                window: 4 * INTERVAL,
                host_share: self.pace.map(|_| 1.0),
                unfinalized_count: self.unfinalized_count,
                backlog_bytes: 0,
                allocation: &self.allocation,
                membership: &self.group.membership,
            };
            let (choices, mut block_bytes) = (self.scheduler.choose_batches(&queues, &conditions), 0);
            for ((index, queue), choice) in indexes.into_iter().zip(&queues).zip(choices) {
                let (tip, batches) = &mut self.lanes[index];
                block_bytes += queue.get_bytes(choice.carried.end) - queue.get_bytes(choice.carried.start);
                *tip = batches.drain(..choice.ordered_count).next_back().map_or(*tip, |batch| batch.to_tip());
                waiting_counts[index] += u64::from(!batches.is_empty());
            }
            max_block_bytes = max_block_bytes.max(block_bytes);
            self.record_block(self.lanes.iter().map(|lane| lane.0).collect());
        }
        let duration_ms = (self.now - started_at).as_millis() as u64;
        let get_rate =
            |(start, lane): (LaneTip, &(LaneTip, _))| (lane.0.offset - start.offset) * 1_000 / duration_ms;
        Outcome {
            rates: start_tips.into_iter().zip(&self.lanes).map(get_rate).collect(),
            waiting_counts,
            max_block_bytes,
        }
    }

    fn get_guaranteed_rate(&self, index: usize) -> u64 {
        self.allocation.get_guaranteed_rate(ReplicaId::from_index(index))
    }
}

/// Returns a group of 40 members in which 27 have carried `honest_rates` for 5 s.
fn start_loaded_model(honest_rates: &[u64]) -> Model {
    let mut model = Model::new(40);
    model.run_blocks(5 * BLOCKS_PER_S, honest_rates);
    model
}

#[test]
fn sudden_filler_fills_the_provisioned_rate_and_delays_no_established_lane() {
    let hot_rates = [vec![2_100_000], vec![10_000; 26]].concat();
    for honest_rates in [create_zipf_rates(27, HONEST_RATE), vec![HONEST_RATE / 27; 27], hot_rates] {
        let outcome =
            start_loaded_model(&honest_rates).run_blocks(200, &add_fillers(&honest_rates, FILLER_RATE));
        assert_eq!(outcome.waiting_counts[..27], [0; 27], "honest_rates={honest_rates:?}");
        assert!(outcome.sum_rates().abs_diff(PROVISIONED_RATE) < PROVISIONED_RATE / 10, "{outcome:?}");
        assert!(outcome.max_block_bytes < 2 * PROVISIONED_RATE / BLOCKS_PER_S + 62_000, "{outcome:?}");
    }
}

#[test]
fn filler_that_grows_by_a_percent_per_second_gains_nothing() {
    let honest_rates = create_zipf_rates(27, HONEST_RATE);
    let mut model = start_loaded_model(&honest_rates);
    for second in 0..300 {
        let filler_rate = (50_000.0 * 1.01_f64.powi(second)) as u64;
        let outcome = model.run_blocks(BLOCKS_PER_S, &add_fillers(&honest_rates, filler_rate));
        assert_eq!(outcome.waiting_counts[..27], [0; 27], "second={second}");
        assert!(outcome.sum_rates() < PROVISIONED_RATE * 11 / 10, "second={second}, {outcome:?}");
    }
}

#[test]
fn every_waiting_lane_gets_its_guarantee_beside_filler_that_came_first() {
    let mut model = Model::new(40);
    model.run_blocks(10 * BLOCKS_PER_S, &add_fillers(&[0; 27], FILLER_RATE));
    let rates = add_fillers(&[vec![FILLER_RATE; 3], vec![HONEST_RATE / 27; 24]].concat(), FILLER_RATE);
    let outcome = model.run_blocks(20 * BLOCKS_PER_S, &rates);
    assert_eq!(outcome.waiting_counts[3..27], [0; 24]);
    assert!(outcome.rates[..3].iter().all(|&rate| rate > PROVISIONED_RATE / 40 * 95 / 100), "{outcome:?}");
    assert!(outcome.sum_rates() <= PROVISIONED_RATE * 21 / 10, "{outcome:?}");
}

#[test]
fn tenfold_burst_at_most_members_raises_the_limit_within_a_few_blocks() {
    for (member_count, active_count) in [(13, 13), (13, 9), (40, 40), (40, 27)] {
        let mut model = Model::new(member_count);
        model.run_blocks(5 * BLOCKS_PER_S, &create_zipf_rates(active_count, 2_200_000));
        let outcome = model.run_blocks(50, &create_zipf_rates(active_count, 22_000_000));
        assert!(outcome.sum_rates() > 21_000_000, "member_count={member_count}, {outcome:?}");
    }
}

/// The median member stays below an equal share of the provisioned rate.
#[test]
fn skewed_load_that_doubles_beyond_the_provisioned_rate_doubles_the_limit() {
    for member_count in [7, 13, 40] {
        let mut model = Model::new(member_count);
        let mut rates = vec![500_000 / (member_count as u64 - 2); member_count];
        rates[..2].copy_from_slice(&[1_600_000, 600_000]);
        model.run_blocks(10 * BLOCKS_PER_S, &rates);
        rates.iter_mut().for_each(|rate| *rate *= 2);
        model.run_blocks(3 * BLOCKS_PER_S, &rates);
        let outcome = model.run_blocks(10 * BLOCKS_PER_S, &rates);
        assert_eq!(outcome.waiting_counts.iter().sum::<u64>(), 0, "member_count={member_count}, {outcome:?}");
        let limit_rate =
            model.scheduler.get_limit(&model.allocation, &model.group.membership.epoch.parameters);
        assert!(
            (PROVISIONED_RATE * 3 / 2..=2 * PROVISIONED_RATE).contains(&limit_rate),
            "limit_rate={limit_rate}"
        );
    }
}

#[test]
fn growth_of_the_load_gives_filler_nothing_on_hosts_that_are_short_of_cpu() {
    let mut model = start_loaded_model(&create_zipf_rates(27, HONEST_RATE / 2));
    model.is_short_of_cpu = true;
    let rates = add_fillers(&create_zipf_rates(27, HONEST_RATE), FILLER_RATE);
    model.run_blocks(3 * BLOCKS_PER_S, &rates);
    let outcome = model.run_blocks(10 * BLOCKS_PER_S, &rates);
    assert!(outcome.sum_rates() < PROVISIONED_RATE, "{outcome:?}");
}

#[test]
fn growth_of_the_load_raises_no_limit_while_the_hosts_set_the_pace() {
    let mut model = start_loaded_model(&create_zipf_rates(27, HONEST_RATE / 2));
    (model.interval, model.pace) = (3 * INTERVAL, Some(3 * INTERVAL));
    model.run_blocks(BLOCKS_PER_S, &create_zipf_rates(27, HONEST_RATE));
    let parameters = &model.group.membership.epoch.parameters;
    assert!(model.allocation.get_grown_rate(parameters) > PROVISIONED_RATE * 3 / 2);
    assert_eq!(model.scheduler.get_limit(&model.allocation, parameters), PROVISIONED_RATE);
}

#[test]
fn reservations_outlast_a_burst_beside_filler() {
    let honest_rates = create_zipf_rates(27, HONEST_RATE);
    let (mut model, rates) = (start_loaded_model(&honest_rates), add_fillers(&honest_rates, FILLER_RATE));
    model.run_blocks(2 * BLOCKS_PER_S, &rates);
    let initial_rate = model.get_guaranteed_rate(0);
    let burst_rates: Vec<_> = honest_rates.iter().map(|&rate| rate.max(300_000)).collect();
    model.run_blocks(2 * BLOCKS_PER_S, &add_fillers(&burst_rates, FILLER_RATE));
    model.run_blocks(10 * BLOCKS_PER_S, &rates);
    let outcome = model.run_blocks(2 * BLOCKS_PER_S, &rates);
    assert_eq!(outcome.waiting_counts[..27], [0; 27]);
    let guaranteed_rate = model.get_guaranteed_rate(0);
    assert!(
        guaranteed_rate > initial_rate * 99 / 100,
        "{guaranteed_rate} against initial_rate={initial_rate}"
    );
}

#[test]
fn load_that_moves_to_another_member_beside_filler_is_served() {
    let mut rates = add_fillers(&create_zipf_rates(9, HONEST_RATE), FILLER_RATE);
    let mut model = Model::new(13);
    model.run_blocks(5 * BLOCKS_PER_S, &rates[..9]);
    model.run_blocks(5 * BLOCKS_PER_S, &rates);
    (rates[0], rates[8]) = (0, rates[0] + rates[8]);
    let outcome = model.run_blocks(10 * BLOCKS_PER_S, &rates);
    assert!(
        outcome.rates[8] > rates[8] * 99 / 100 && outcome.sum_rates() < PROVISIONED_RATE * 3 / 2,
        "{outcome:?}"
    );
}

/// Filler that has had its guarantees for a while loses them too.
#[test]
fn hosts_that_are_short_of_cpu_carry_little_filler_and_delay_no_established_lane() {
    let hot_rates = [vec![2_100_000], vec![10_000; 26]].concat();
    for honest_rates in [create_zipf_rates(27, HONEST_RATE), vec![HONEST_RATE / 27; 27], hot_rates] {
        for (earlier_block_count, filler_rate) in [(1, FILLER_RATE), (250, FILLER_RATE), (250, 100_000)] {
            let (mut model, rates) =
                (start_loaded_model(&honest_rates), add_fillers(&honest_rates, filler_rate));
            model.run_blocks(earlier_block_count, &rates);
            model.is_short_of_cpu = true;
            let outcome = model.run_blocks(60 * BLOCKS_PER_S, &rates);
            assert_eq!(outcome.waiting_counts[..27], [0; 27], "honest_rates={honest_rates:?}");
            assert!(outcome.sum_rates() < HONEST_RATE * 6 / 5, "{outcome:?}");
        }
    }
}

#[test]
fn filler_returns_gradually_after_a_shortage_of_cpu() {
    let honest_rates = create_zipf_rates(27, HONEST_RATE);
    let (mut model, rates) = (start_loaded_model(&honest_rates), add_fillers(&honest_rates, FILLER_RATE));
    model.is_short_of_cpu = true;
    model.run_blocks(BLOCKS_PER_S, &rates);
    model.is_short_of_cpu = false;
    assert!(model.run_blocks(10 * BLOCKS_PER_S, &rates).sum_rates() < HONEST_RATE * 5 / 4);
    model.run_blocks(180 * BLOCKS_PER_S, &rates);
    assert!(model.run_blocks(10 * BLOCKS_PER_S, &rates).sum_rates() > PROVISIONED_RATE * 95 / 100);
}

#[test]
fn normal_load_is_not_shed_when_it_starts_on_hosts_that_are_short_of_cpu() {
    let mut model = Model::new(40);
    model.is_short_of_cpu = true;
    let outcome = model.run_blocks(10 * BLOCKS_PER_S, &create_zipf_rates(27, HONEST_RATE));
    assert_eq!(outcome.waiting_counts[..27], [0; 27]);
    assert_eq!(model.allocation.limit_bytes_per_s, PROVISIONED_RATE);
}

#[test]
fn load_at_most_members_starts_and_grows_on_hosts_that_are_short_of_cpu() {
    let mut model = Model::new(40);
    model.is_short_of_cpu = true;
    for rates in [create_zipf_rates(40, HONEST_RATE), vec![HONEST_RATE / 10; 40]] {
        model.run_blocks(10 * BLOCKS_PER_S, &rates);
        assert_eq!(model.run_blocks(BLOCKS_PER_S, &rates).waiting_counts[..40], [0; 40], "rates={rates:?}");
    }
}

#[test]
fn filler_gains_nothing_from_load_that_moves_on_hosts_that_are_short_of_cpu() {
    let honest_rates = create_zipf_rates(27, HONEST_RATE);
    let (mut model, mut rates) = (start_loaded_model(&honest_rates), add_fillers(&honest_rates, FILLER_RATE));
    model.is_short_of_cpu = true;
    model.run_blocks(5 * BLOCKS_PER_S, &rates);
    (rates[0], rates[26]) = (0, rates[0] + rates[26]);
    let outcome = model.run_blocks(10 * BLOCKS_PER_S, &rates);
    let filler_rate: u64 = outcome.rates[27..40].iter().sum();
    assert!(outcome.rates[26] > rates[26] * 99 / 100, "{outcome:?}");
    assert!(filler_rate < HONEST_RATE / 5 + rates[26], "{outcome:?}");
}

#[test]
fn large_messages_use_saved_bytes_only_until_those_are_spent() {
    let honest_rates = create_zipf_rates(27, HONEST_RATE);
    let mut model = start_loaded_model(&honest_rates);
    model.offer_largest_message(5);
    assert!(model.run_blocks(BLOCKS_PER_S, &honest_rates).waiting_counts[40 + 5] < 8);
    (27..40).for_each(|index| model.offer_largest_message(index));
    let outcome = model.run_blocks(4 * BLOCKS_PER_S, &honest_rates);
    let max_rate = PROVISIONED_RATE * 3 / 2 + crate::tuning::MAX_ADVANCE_BYTES / 4;
    assert!(outcome.sum_rates() < max_rate, "{outcome:?}");
}

#[test]
fn load_at_f_members_gets_the_provisioned_rate_in_equal_shares() {
    let outcome = Model::new(13).run_blocks(10 * BLOCKS_PER_S, &[FILLER_RATE; 4]);
    assert!(
        outcome.rates[..4].iter().all(|rate| rate.abs_diff(PROVISIONED_RATE / 4) < 60_000),
        "{outcome:?}"
    );
}

#[test]
fn guarantees_and_the_bulk_rate_fit_the_capacity_under_overload() {
    let mut model = Model::new(13);
    let outcome = model.run_blocks(10 * BLOCKS_PER_S, &[6_000_000; 13]);
    let capacity = Parameters::default().capacity_bytes_per_s;
    assert!(outcome.sum_rates().abs_diff(capacity) < capacity / 50, "{outcome:?}");
    let guaranteed_rate: u64 = (0..13).map(|index| model.get_guaranteed_rate(index)).sum();
    assert!(
        guaranteed_rate + model.allocation.get_bulk_rate() <= capacity,
        "guaranteed_rate={guaranteed_rate}"
    );
}

#[test]
fn stretched_interval_slows_only_the_lanes_beyond_their_guarantees() {
    let honest_rates = create_zipf_rates(27, HONEST_RATE);
    let mut model = start_loaded_model(&honest_rates);
    model.interval = 4 * INTERVAL;
    let outcome = model.run_blocks(100, &add_fillers(&honest_rates, FILLER_RATE));
    assert_eq!(outcome.waiting_counts[..27], [0; 27]);
    assert!(outcome.sum_rates() < PROVISIONED_RATE, "{outcome:?}");
}

#[test]
fn slow_commits_slow_only_the_lanes_beyond_their_guarantees() {
    let mut model = Model::new(40);
    model.unfinalized_count = 31;
    model.offer_largest_message(5);
    let outcome = model.run_blocks(30, &[100_000; 40]);
    assert_eq!((&outcome.waiting_counts[..40], outcome.waiting_counts[40 + 5]), (&[0; 40][..], 30));
    assert!(model.run_blocks(60, &[100_000; 40]).rates[40 + 5] > 0);
}

#[test]
fn largest_message_takes_at_most_a_second_beside_filler_in_the_main_lanes() {
    let honest_rates = create_zipf_rates(27, HONEST_RATE);
    for (filler_rate, max_block_count) in [(0, 13), (FILLER_RATE, 24)] {
        let (mut model, rates) = (start_loaded_model(&honest_rates), add_fillers(&honest_rates, filler_rate));
        model.run_blocks(BLOCKS_PER_S, &rates);
        model.offer_largest_message(5);
        let outcome = model.run_blocks(2 * BLOCKS_PER_S, &rates);
        assert!(outcome.waiting_counts[40 + 5] < max_block_count, "filler_rate={filler_rate}, {outcome:?}");
        assert_eq!(outcome.waiting_counts[..27], [0; 27]);
    }
}

/// The hostile leader orders only its colluders' filler for 2 s, and lets block time gain the whole clock skew.
#[test]
fn throttling_leader_lowers_no_guarantee_to_its_lanes_rate() {
    let honest_rates = create_zipf_rates(27, HONEST_RATE);
    let mut model = start_loaded_model(&honest_rates);
    for _ in 0..2 * BLOCKS_PER_S {
        model.now =
            model.now + INTERVAL + Duration::from_millis(crate::MAX_CLOCK_SKEW_MS / (2 * BLOCKS_PER_S));
        model.lanes[27..40].iter_mut().for_each(|lane| lane.0.offset += 100_000);
        model.record_block(model.lanes.iter().map(|lane| lane.0).collect());
    }
    for (index, rate) in honest_rates.into_iter().enumerate() {
        let guaranteed_rate = model.get_guaranteed_rate(index);
        assert!(
            guaranteed_rate > rate * 5 / 4,
            "index={index}, rate={rate}, guaranteed_rate={guaranteed_rate}"
        );
    }
}

/// After a restored snapshot, the first offsets that a replica sees are the lanes' totals.
#[test]
fn replica_without_the_earlier_blocks_guarantees_the_current_rates_after_two_seconds() {
    let honest_rates = create_zipf_rates(27, HONEST_RATE);
    let (mut model, rates) = (start_loaded_model(&honest_rates), add_fillers(&honest_rates, FILLER_RATE));
    model.run_blocks(10 * BLOCKS_PER_S, &rates);
    let mut restored = Allocation::new(&model.group.membership);
    for _ in 0..2 * BLOCKS_PER_S {
        model.run_blocks(1, &rates);
        std::mem::swap(&mut restored, &mut model.allocation);
        model.record_block(model.lanes.iter().map(|lane| lane.0).collect());
        std::mem::swap(&mut restored, &mut model.allocation);
        assert_eq!(restored.limit_bytes_per_s, PROVISIONED_RATE);
    }
    (model.allocation, model.scheduler) = (restored, CutScheduler::default());
    assert_eq!(model.run_blocks(10 * BLOCKS_PER_S, &rates).waiting_counts[..27], [0; 27]);
}

/// Three honest lanes each have one uneven arrival just as the filler of four members starts.
#[test]
fn onset_of_filler_makes_no_long_body_while_the_hosts_set_the_pace() {
    let mut model = Model::new(13);
    (model.interval, model.pace) = (3 * INTERVAL, Some(3 * INTERVAL));
    model.run_blocks(20, &create_zipf_rates(9, HONEST_RATE));
    (0..3).for_each(|index| model.offer_bytes(index, 120_000));
    (9..13).for_each(|index| model.offer_bytes(index, 600_000));
    let outcome = model.run_blocks(1, &create_zipf_rates(9, HONEST_RATE));
    assert!(outcome.max_block_bytes < 1_200_000, "{outcome:?}");
}

/// The hosts finalize nothing for 3 s, and the honest lanes then drain what has waited.
#[test]
fn backlog_of_a_stall_raises_no_limit_beside_filler() {
    let honest_rates = vec![HONEST_RATE / 27; 27];
    let mut model = start_loaded_model(&honest_rates);
    for _ in 0..3 * BLOCKS_PER_S {
        model.now = model.now + INTERVAL;
        model.allocation.record_throttled_time(INTERVAL, &model.group.membership);
    }
    let draining_rates = Vec::from_iter(honest_rates.iter().map(|rate| 2 * rate));
    let outcome = model.run_blocks(3 * BLOCKS_PER_S, &add_fillers(&draining_rates, FILLER_RATE));
    assert!(model.allocation.limit_bytes_per_s < PROVISIONED_RATE, "{outcome:?}");
    assert!(outcome.rates[27..].iter().sum::<u64>() < PROVISIONED_RATE / 4, "{outcome:?}");
    // A load that lasts is no backlog.
    model.run_blocks(10 * BLOCKS_PER_S, &draining_rates);
    assert!(model.allocation.limit_bytes_per_s > PROVISIONED_RATE);
}
