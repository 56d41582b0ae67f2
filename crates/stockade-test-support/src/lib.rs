//! Support code for tests. It depends on no other Stockade crate, so the tests of every crate can use it.

mod http;
mod launcher;
mod ports;
mod process;
mod relay;
mod wait;

pub use http::send_request;
pub use launcher::Launcher;
pub use ports::{PortReservation, RESERVED_PORT_COUNT};
pub use process::ChildProcess;
pub use relay::{Conditions, Relay, RelayState};
pub use wait::{TIMEOUT, wait_for_value, wait_for_value_within, wait_until};
