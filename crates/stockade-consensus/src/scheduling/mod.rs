//! Divides the group's throughput among the lanes.
//!
//! [`compute_allocation`] derives one [`Allocation`] from the final blocks. The leader schedules by it, the monitor
//! checks it, and admission and lane credit follow it.

mod allocation;
mod budget;
mod cut;
mod lane_limit;
mod lane_queue;
#[cfg(test)]
mod tests;

pub use self::{
    allocation::{Allocation, compute_allocation, compute_limit},
    lane_limit::LIMITED_BYTES_PER_S,
};
pub(crate) use self::{budget::BlockConditions, cut::CutScheduler, lane_limit::LaneLimits};
pub(crate) use lane_queue::LaneQueue;
