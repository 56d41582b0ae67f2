//! Hostile members: real processes with real member keys.

pub mod plan;
