//! The sizes of the parts of a symbol's frame.

/// The codec is fastest with symbols of a multiple of this size.
pub(super) const SYMBOL_ALIGNMENT_BYTES: usize = 64;

pub(super) const HASH_BYTES: usize = 8;

pub(super) const SYMBOL_HEADER_BYTES: usize = 1 + 8 + HASH_BYTES + 2;

/// Returns the largest symbol that fits `frame_bytes` with its header and a Merkle path of `path_length` hashes.
pub(crate) const fn get_max_symbol_bytes(frame_bytes: usize, path_length: usize) -> usize {
    let data_bytes = frame_bytes - SYMBOL_HEADER_BYTES - path_length * HASH_BYTES;
    data_bytes - data_bytes % SYMBOL_ALIGNMENT_BYTES
}
