//! Support code for tests. It depends on no other Stockade crate, so the tests of every crate can use it.

#![warn(missing_docs)]

mod ports;
mod wait;

pub use ports::{PortReservation, RESERVED_PORT_COUNT};
pub use wait::{TIMEOUT, wait_for_value, wait_until};
