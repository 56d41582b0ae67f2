//! Restores the order of a link's QUIC packets, and drops their duplicates.
//!
//! Invariant: a packet waits at most the [`ReorderingWindow`] for earlier ones. Rationale: quinn discards a packet
//! that 128 others overtook, and retransmits one that three overtook. It also hides its packet numbers, so the
//! sender writes a sequence number into the last bytes of the connection id after encryption, and the receiver
//! clears them. That number is not authenticated: a false one can delay or drop packets, but lets QUIC accept none.
//! Memory: the `max_bytes` of [`Sequencer::find_releasable_bytes`], and one read of the socket.

use std::{collections::BTreeMap, ops::Range, time::Instant};

use crate::{
    arrivals::{Arrivals, Novelty, ReorderingWindow},
    quic::{CONNECTION_ID_BYTES, SEQUENCE_BYTES, has_long_header},
};

const SEQUENCE_RANGE: Range<usize> = 1 + CONNECTION_ID_BYTES - SEQUENCE_BYTES..1 + CONNECTION_ID_BYTES;
/// Sequence numbers wrap at this value. They are sent plus 1, since 0 marks a packet without one.
const SEQUENCE_COUNT: u64 = (1 << (8 * SEQUENCE_BYTES)) - 1;
/// A number that is further behind counts as ahead, so that a false one does not make all later packets old.
const MAX_LATE_COUNT: u64 = 1 << 16;
/// The allocations of a held packet, apart from its bytes.
const HELD_ENTRY_BYTES: usize = 512;

fn get_sequence_field(packet: &mut [u8]) -> Option<&mut [u8]> {
    if has_long_header(packet) { None } else { packet.get_mut(SEQUENCE_RANGE) }
}

/// Clears the sequence number of a QUIC packet, and returns it.
pub(crate) fn take_sequence(packet: &mut [u8]) -> Option<u64> {
    let mut bytes = [0; 8];
    get_sequence_field(packet)?.swap_with_slice(&mut bytes[..SEQUENCE_BYTES]);
    u64::from_le_bytes(bytes).checked_sub(1)
}

pub(crate) struct Sequencer<T> {
    sent_count: u64,
    arrivals: Arrivals,
    /// Each packet and its memory, by number.
    held_packets: BTreeMap<u64, (T, usize)>,
    held_bytes: usize,
}

impl<T> Sequencer<T> {
    pub fn new() -> Self {
        Self { sent_count: 0, arrivals: Arrivals::default(), held_packets: BTreeMap::new(), held_bytes: 0 }
    }

    /// Numbers an outgoing packet, unless it has a long header.
    pub fn write_sequence(&mut self, packet: &mut [u8]) {
        if let Some(field) = get_sequence_field(packet) {
            field.copy_from_slice(&(self.sent_count % SEQUENCE_COUNT + 1).to_le_bytes()[..SEQUENCE_BYTES]);
            self.sent_count += 1;
        }
    }

    /// Holds `packet` unless it is a duplicate.
    pub fn push_packet(
        &mut self,
        sequence: u64,
        (packet, size_bytes): (T, usize),
        arrived_at: Instant,
        window: &mut ReorderingWindow,
    ) -> Novelty {
        let lowest_number = self.arrivals.get_next_number().saturating_sub(MAX_LATE_COUNT);
        let number =
            lowest_number + (sequence + SEQUENCE_COUNT - lowest_number % SEQUENCE_COUNT) % SEQUENCE_COUNT;
        let novelty = self.arrivals.classify_number(number);
        if novelty != Novelty::Duplicate {
            self.arrivals.record_number(number, arrived_at, window);
            self.held_packets.entry(number).or_insert_with(|| {
                self.held_bytes += size_bytes + HELD_ENTRY_BYTES;
                (packet, size_bytes + HELD_ENTRY_BYTES)
            });
        }
        novelty
    }

    /// Stops waiting for the packets that have not arrived within `window` by `read_until`.
    pub fn expire_gaps(&mut self, read_until: Instant, window: &ReorderingWindow) {
        self.arrivals.expire_gaps(read_until, window);
    }

    /// Returns the memory of the first held packet, if it waits for no other. Above `max_bytes` in all, none waits.
    pub fn find_releasable_bytes(&mut self, max_bytes: usize) -> Option<usize> {
        let (first_number, (_, size_bytes)) = self.held_packets.first_key_value()?;
        while self.arrivals.find_awaited_number().is_some_and(|(number, _)| number < *first_number) {
            if self.held_bytes <= max_bytes {
                return None;
            }
            self.arrivals.declare_first_gap_lost();
        }
        Some(*size_bytes)
    }

    pub fn pop_packet(&mut self) -> Option<T> {
        let (_, (packet, size_bytes)) = self.held_packets.pop_first()?;
        self.held_bytes -= size_bytes;
        Some(packet)
    }

    /// Returns when the first held packet stops waiting.
    pub fn get_timeout(&self, window: &ReorderingWindow) -> Option<Instant> {
        self.arrivals.find_awaited_number().map(|(_, overtaken_at)| overtaken_at + window.get_duration())
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    struct Receiver {
        sequencer: Sequencer<u64>,
        window: ReorderingWindow,
        now: Instant,
    }

    impl Receiver {
        /// Its window is 20 ms, and it has received the packets 0 and 1.
        fn new() -> Self {
            let now = Instant::now();
            let mut receiver = Self { sequencer: Sequencer::new(), window: ReorderingWindow::new(now), now };
            assert_eq!([receiver.receive_packets(0, &[1]), receiver.receive_packets(10, &[0])], [[1], [0]]);
            receiver
        }

        /// Returns the packets that QUIC gets after `delay_ms`. Four packets may be held.
        fn receive_packets(&mut self, delay_ms: u64, sequences: &[u64]) -> Vec<u64> {
            self.now += Duration::from_millis(delay_ms);
            self.sequencer.expire_gaps(self.now, &self.window);
            for &sequence in sequences {
                self.sequencer.push_packet(sequence, (sequence, 0), self.now, &mut self.window);
            }
            let pop_packet = || {
                self.sequencer.find_releasable_bytes(4 * HELD_ENTRY_BYTES)?;
                self.sequencer.pop_packet()
            };
            std::iter::from_fn(pop_packet).collect()
        }
    }

    #[test]
    fn packets_wait_for_a_gap_until_it_closes_or_expires_or_the_buffer_is_full() {
        let mut receiver = Receiver::new();
        assert_eq!(receiver.receive_packets(0, &[4, 3, 4, 1]), []);
        assert_eq!(receiver.receive_packets(5, &[2, 6]), [2, 3, 4]);
        assert_eq!(receiver.receive_packets(19, &[]), []);
        assert_eq!(receiver.receive_packets(1, &[]), [6]);
        assert_eq!(receiver.receive_packets(0, &[5, 8, 9, 11, 12]), [5]);
        assert_eq!(receiver.receive_packets(0, &[13]), [8, 9]);
    }

    #[test]
    fn order_is_restored_after_a_false_number_and_across_the_wrap() {
        let mut receiver = Receiver::new();
        let last = SEQUENCE_COUNT - 1;
        for sequence in [5_000_000, 2, 9_000_000, last - 2] {
            assert_eq!(receiver.receive_packets(0, &[sequence]), []);
            assert_eq!(receiver.receive_packets(20, &[]), [sequence]);
        }
        assert_eq!(receiver.receive_packets(0, &[1, last, 0, last - 1]), [last - 1, last, 0, 1]);
    }

    #[test]
    fn sequence_number_leaves_the_packet_as_it_was() {
        let mut sequencer = Sequencer::<()>::new();
        sequencer.sent_count = SEQUENCE_COUNT - 1;
        for (first_byte, expected) in [(0x40, Some(SEQUENCE_COUNT - 1)), (0xc0, None), (0x40, Some(0))] {
            let original = [first_byte, 1, 2, 3, 4, 0, 0, 0, 9];
            let mut packet = original;
            sequencer.write_sequence(&mut packet);
            assert_eq!((take_sequence(&mut packet), packet), (expected, original));
            assert_eq!(take_sequence(&mut packet), None);
        }
    }
}
