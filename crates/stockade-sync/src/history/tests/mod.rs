//! Tests of history sync against an in-memory history.

mod fixture;
mod network;
mod repair;
mod verification;
