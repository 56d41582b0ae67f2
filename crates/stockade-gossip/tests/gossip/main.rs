//! Tests of the gossip layer on a virtual clock.

mod fetcher;
mod fetcher_background;
mod fetcher_model;
mod lane_memory;
mod lanes;
mod network;
mod slices;
mod token_bucket;
mod withholding;
