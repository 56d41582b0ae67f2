//! The gRPC services: Stockade, Replication, health and reflection.

mod caller;
mod health;
mod pages;
mod replication;
mod result_stream;
mod results;
mod router;
mod service;
mod shared_pages;

pub use router::{
    GrpcRouter, get_library_buffer_bytes, get_required_role, is_bidirectional, is_monitoring, is_subscription,
};
