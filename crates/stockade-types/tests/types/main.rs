//! Seeded property tests of the encodings, proofs and thresholds.

mod decoding;
mod epoch_chain;
mod fixture;
mod height_ranges;
mod member_keys;
mod merkle;
mod receipt;
mod thresholds;
