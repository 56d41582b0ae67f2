//! Identifiers, signed statements, encodings and receipt verification. No I/O.

mod ids;

pub use ids::*;
