//! The deterministic, sans-I/O replica. The server and the simulator drive it through [`Protocol`].

mod history;
mod protocol;
mod status;

pub use history::*;
pub use protocol::*;
pub use status::*;
