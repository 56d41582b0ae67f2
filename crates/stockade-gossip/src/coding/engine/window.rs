//! The columns that an engine interpolates in one pass.

/// The sums for this many chunks fit the registers of AVX-512.
pub(super) const WINDOW_CHUNKS: usize = 8;

pub(super) type Window = [[u8; 64]; WINDOW_CHUNKS];
