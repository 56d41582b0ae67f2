//! The rules of the budget and its controller that only small differences in an allowance show.

use std::time::Duration;

use stockade_types::{Instant, LaneId, ReplicaId, testing::TestGroup};

use crate::{
    budget::{Allowance, BlockTiming, Budget},
    congestion::CongestionController,
};

const INTERVAL: Duration = Duration::from_millis(40);
/// A third of the default capacity for one interval.
const FLOOR_BYTES: u64 = 426_666;

fn get_lane(index: usize) -> LaneId {
    LaneId::main_of(ReplicaId::from_index(index))
}

fn plan_block(budget: &mut Budget, sizes: &[u64]) -> Allowance {
    let demands: Vec<_> = sizes.iter().enumerate().map(|(index, &bytes)| (get_lane(index), bytes)).collect();
    let timing = BlockTiming {
        now: Instant(0),
        interval: INTERVAL,
        base_interval: INTERVAL,
        pipeline_age: Duration::ZERO,
    };
    budget.plan_block(&demands, timing, &TestGroup::new(13).membership)
}

/// Returns a budget in which lane 0 has ordered `block_bytes` in each block for 20 s, and the time.
fn create_established_budget(block_bytes: u64) -> (Budget, Instant) {
    let (mut budget, mut now, members) =
        (Budget::default(), Instant(0), TestGroup::new(13).membership.members);
    for _ in 0..500 {
        now = now + INTERVAL;
        budget.record_final_block(now, [(get_lane(0), block_bytes)].into_iter(), None, INTERVAL, members);
    }
    (budget, now)
}

#[test]
fn recent_broad_demand_keeps_the_budget_above_its_floor() {
    let (mut budget, _) = create_established_budget(400_000);
    (0..20).for_each(|_| _ = plan_block(&mut budget, &[100_000; 13]));
    assert!(plan_block(&mut budget, &[2_000_000]).total_bytes > 2 * FLOOR_BYTES);
}

#[test]
fn established_lane_leaves_a_third_of_the_budget_and_small_demands_come_first() {
    let (mut budget, _) = create_established_budget(400_000);
    let light_bytes = plan_block(&mut budget, &[2_000_000, 2_000_000, 1_000]).light_bytes;
    assert_eq!(light_bytes, [FLOOR_BYTES - FLOOR_BYTES / 3, 0, 1_000]);
}

#[test]
fn stall_of_a_minute_keeps_the_established_load() {
    let (mut budget, now) = create_established_budget(100_000);
    let members = TestGroup::new(13).membership.members;
    budget.record_final_block(now + Duration::from_secs(60), std::iter::empty(), None, INTERVAL, members);
    assert!(plan_block(&mut budget, &[2_000_000]).light_bytes[0] > 100_000);
}

#[test]
fn unused_capacity_returns_more_slowly_than_capacity_that_lanes_wait_for() {
    let [used_fraction, unused_fraction] = [Duration::ZERO, Duration::MAX].map(|unlimited_time| {
        let mut controller = CongestionController::default();
        controller.start_view(true);
        (0..10).for_each(|_| controller.record_commit(Duration::from_millis(150), INTERVAL, unlimited_time));
        controller.get_spare_fraction(Duration::ZERO)
    });
    assert!(unused_fraction < used_fraction, "{unused_fraction} against {used_fraction}");
}
