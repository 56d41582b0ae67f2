//! Submissions, from their admission to their receipts.

mod submit;
mod waiters;

pub use submit::{SavedMessage, Submissions};
pub use waiters::{Refusals, Reply, Session};
