//! The size and number of a body's symbols.
//!
//! Invariant: the layout is a function of the relay count and the body's length, so a source cannot amplify the
//! relays' work. The slices of all but `f` relays restore the body.

use stockade_types::{MAX_MEMBERS, MIN_MEMBERS, Thresholds};

use super::HASH_BYTES;
use crate::tuning::*;

pub(super) const SYMBOL_HEADER_BYTES: usize = 1 + 7 + HASH_BYTES + 2;

/// The codec is fastest with symbols of a multiple of this size.
const SYMBOL_ALIGNMENT_BYTES: usize = 64;

/// Returns the largest symbol that fits `frame_bytes` with its header and the longest path.
pub(crate) const fn get_max_symbol_bytes(frame_bytes: usize) -> usize {
    let data_bytes = frame_bytes - SYMBOL_HEADER_BYTES - MAX_PATH_LENGTH * HASH_BYTES;
    data_bytes - data_bytes % SYMBOL_ALIGNMENT_BYTES
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Layout {
    pub relay_count: usize,
    pub symbol_bytes: usize,
    /// Any this many distinct symbols restore the body.
    pub source_count: usize,
    /// The symbols of one relay.
    pub slice_length: usize,
}

impl Layout {
    /// Returns `None` if `relay_count` or `body_bytes` is out of range.
    pub fn new(relay_count: usize, body_bytes: usize) -> Option<Self> {
        Self::for_coding(relay_count, body_bytes, false)
    }

    /// A recoded body is restored by the slices of the honest members of any quorum.
    pub(super) fn for_coding(relay_count: usize, body_bytes: usize, is_recoded: bool) -> Option<Self> {
        if !(MIN_MEMBERS - 1..MAX_MEMBERS).contains(&relay_count)
            || !(1..=MAX_BODY_BYTES).contains(&body_bytes)
        {
            return None;
        }
        let Thresholds { quorum, max_faulty, .. } = Thresholds::from_member_count(relay_count + 1);
        let honest_count = if is_recoded { quorum } else { relay_count } - max_faulty;
        let (symbol_bytes, slice_length) = if body_bytes > MAX_PACKET_BODY_BYTES {
            let slice_length = body_bytes.div_ceil(STREAM_SYMBOL_BYTES * honest_count);
            (body_bytes.div_ceil(slice_length * honest_count), slice_length)
        } else {
            let source_count = body_bytes.div_ceil(PACKET_SYMBOL_BYTES);
            let spare_count = BASE_SPARE_SYMBOLS + source_count / SOURCE_SYMBOLS_PER_SPARE;
            // A queue that overflows drops a whole send, so one honest slice is spare too.
            let slice_length = (source_count + spare_count)
                .div_ceil(honest_count)
                .max(source_count.div_ceil(honest_count - 1));
            (body_bytes.min(PACKET_SYMBOL_BYTES), slice_length)
        };
        let symbol_bytes = symbol_bytes.next_multiple_of(SYMBOL_ALIGNMENT_BYTES);
        Some(Self {
            relay_count,
            symbol_bytes,
            source_count: body_bytes.div_ceil(symbol_bytes),
            slice_length,
        })
    }

    pub fn get_symbol_count(&self) -> usize {
        self.relay_count * self.slice_length
    }

    /// Returns the number of hashes in a symbol's Merkle path.
    pub fn get_path_length(&self) -> usize {
        self.get_symbol_count().next_power_of_two().ilog2() as usize
    }

    pub fn get_frame_bytes(&self) -> usize {
        SYMBOL_HEADER_BYTES + self.get_path_length() * HASH_BYTES + self.symbol_bytes
    }

    pub fn get_slice_bytes(&self) -> usize {
        self.slice_length * self.get_frame_bytes()
    }
}

#[cfg(test)]
mod tests {
    use stockade_types::MAX_DATAGRAM_FRAME_BYTES;

    use super::*;

    #[test]
    fn honest_slices_restore_every_body_with_a_slice_to_spare() {
        for relay_count in MIN_MEMBERS - 1..MAX_MEMBERS {
            let honest_count = relay_count - Thresholds::from_member_count(relay_count + 1).max_faulty;
            for body_bytes in
                [1, 960, 961, 87_000, MAX_PACKET_BODY_BYTES, MAX_PACKET_BODY_BYTES + 1, MAX_BODY_BYTES]
            {
                let layout = Layout::new(relay_count, body_bytes).unwrap();
                let is_streamed = body_bytes > MAX_PACKET_BODY_BYTES;
                let spare_count = honest_count * layout.slice_length - layout.source_count;
                assert!(
                    is_streamed || spare_count >= layout.slice_length.max(BASE_SPARE_SYMBOLS),
                    "{layout:?}"
                );
                assert_eq!(layout.get_frame_bytes() > MAX_DATAGRAM_FRAME_BYTES, is_streamed, "{layout:?}");
                assert!(layout.get_path_length() <= MAX_PATH_LENGTH, "{layout:?}");
                assert!(layout.source_count * layout.symbol_bytes >= body_bytes, "{layout:?}");
            }
        }
        assert_eq!([Layout::new(2, 1), Layout::new(3, 0), Layout::new(3, MAX_BODY_BYTES + 1)], [None; 3]);
    }
}
