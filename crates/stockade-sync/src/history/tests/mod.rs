//! Tests of history sync against an in-memory history.

mod catch_up;
mod fixture;
mod lost_batches;
mod network;
mod repair;
mod verification;
