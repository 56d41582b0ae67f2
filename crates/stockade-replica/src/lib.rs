//! The deterministic, sans-I/O replica. The server and the simulator drive it through [`Protocol`].

mod cadence;
mod history;
mod outbox;
mod peer;
mod pipeline;
mod protocol;
mod recent_batches;
mod replica;
mod service;
mod spare_votes;
mod status;
mod timing;
pub mod wire;

pub use history::*;
pub use protocol::*;
pub use replica::{Replica, StartError};
pub use service::*;
pub use status::*;
