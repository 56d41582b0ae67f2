//! Tests of the gossip layer on a virtual clock.

mod assembly;
mod exemptions;
mod fetcher;
mod fetcher_background;
mod fetcher_model;
mod fetcher_ranking;
mod fetcher_timers;
mod grants;
mod lane_memory;
mod lane_rules;
mod lanes;
mod links;
mod network;
mod own_slices;
mod recoded_bodies;
mod slices;
mod token_bucket;
mod withholding;
