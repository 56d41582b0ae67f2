//! The replica server: configuration, the event loop that drives the protocol, storage threads and the API.

mod api;
mod config;
mod driver;
mod handle;
mod history_server;
mod identity;
mod memory;
mod node;
mod service;
mod setup;
mod status_log;

pub use api::*;
pub use config::*;
pub use handle::*;
pub use identity::*;
pub use memory::*;
pub use node::*;
pub use service::*;
pub use setup::*;
