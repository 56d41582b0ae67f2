//! The client API: gRPC and its JSON mapping on one port.
//!
//! Each layer imports only from earlier ones:
//!
//! 1. [`limits`]: the configuration, the error type, and the accounting of what a client holds.
//! 2. [`operations`]: what a request does, independent of its encoding.
//! 3. [`json`] and [`grpc`]: the two encodings.
//! 4. [`server`]: sockets, and the admission of each request.
//!
//! Invariant: the only acknowledgement is a receipt, and every answer comes from verified history.
//! Memory: [`ApiConfig::get_memory_bound_bytes`].

mod grpc;
mod json;
mod limits;
mod operations;
mod server;
#[cfg(test)]
mod tests;

pub(crate) use limits::TlsContext;
pub use limits::{
    ApiConfig, ClientLoad, ClientPolicy, HeaviestClients, ServeError, TlsConfig, UpstreamTlsConfig,
};
pub(crate) use operations::ApiResources;
pub(crate) use server::{MAX_REFUSED_CONNECTIONS, serve_api};
