//! The replica server: configuration, the event loop that drives the protocol, storage threads and the API.

mod handle;

pub use handle::*;
