//! The gRPC services: Stockade, health and reflection.

mod caller;
mod health;
mod pages;
mod result_stream;
mod results;
mod router;
mod service;
mod shared_pages;

pub use router::{GrpcRouter, get_library_buffer_bytes, get_required_role, is_bidirectional, is_monitoring};
