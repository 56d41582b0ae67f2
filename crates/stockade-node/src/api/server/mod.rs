//! Accepts connections, and admits their requests.

mod browser;
mod connection_table;
mod http;
mod listener;
mod request;
mod socket;
mod subscriber_threads;

pub use connection_table::MAX_REFUSED_CONNECTIONS;
pub use listener::serve_api;
