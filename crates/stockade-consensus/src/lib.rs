//! The parts of Stockade's ordering protocol: lanes, blocks, votes, view change and delivery. No I/O.
//!
//! [`Voter`] holds every rule on which safety depends. The other parts decide when a vote is useful.

mod block_rules;
mod block_store;
mod cut;
mod dedup;
mod lane;
mod lane_writer;
mod ledger;
mod view_change;
mod voter;
mod votes;

pub use block_rules::*;
pub use block_store::*;
pub use cut::*;
pub use lane::*;
pub use lane_writer::*;
pub use ledger::*;
pub use view_change::*;
pub use voter::*;
pub use votes::*;

/// Returns the `rank`-th largest of `values`, counting from 1, or `None` if there are fewer values.
pub fn select_largest<T: Ord + Copy>(values: impl IntoIterator<Item = T>, rank: usize) -> Option<T> {
    let mut values: Vec<T> = values.into_iter().collect();
    let index = values.len().checked_sub(rank.max(1))?;
    Some(*values.select_nth_unstable(index).1)
}
