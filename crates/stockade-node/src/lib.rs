//! The replica server: configuration, the event loop that drives the protocol, storage threads and the API.

mod config;
mod handle;
mod identity;
mod setup;

pub use config::*;
pub use handle::*;
pub use identity::*;
pub use setup::*;
