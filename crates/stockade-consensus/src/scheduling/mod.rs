//! Divides the group's throughput among the lanes.
//!
//! [`compute_allocation`] derives one [`Allocation`] from the final blocks. The leader schedules by it, the monitor
//! checks it, and admission and lane credit follow it.

mod allocation;

pub use self::allocation::{Allocation, compute_allocation};
