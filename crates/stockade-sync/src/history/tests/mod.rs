//! Tests of the history fetch against an in-memory history.

mod backfill;
mod catch_up;
mod fixture;
mod follower;
mod group_model;
mod lost_batches;
mod memory_disk;
mod network;
mod repair;
mod replica;
mod verification;
