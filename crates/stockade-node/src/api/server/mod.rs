//! Accepts connections, and admits their requests.

mod browser;
mod listener;
mod request;

pub use listener::{MAX_REFUSED_CONNECTIONS, serve_api};
