//! Tests of history sync against an in-memory history.

mod catch_up;
mod fixture;
mod network;
mod repair;
mod verification;
