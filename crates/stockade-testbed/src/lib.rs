//! Runs real replica processes behind a link emulator and checks the promises from outside.

pub mod adversary;
pub mod clock;
pub mod emulator;
pub mod histogram;
pub mod measurements;
pub mod ports;
pub mod report;
pub mod scenario;
