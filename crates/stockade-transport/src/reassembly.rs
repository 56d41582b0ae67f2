//! Puts the chunks of one stream in order.
//!
//! Invariant: it holds copies, so its memory is [`Reassembler::get_held_bytes`] plus an eighth, plus a constant for
//! each run. Rationale: quinn's own reassembly keeps slices of buffers whose size it does not count, so the link takes
//! every chunk from it at once, in any order.

use std::collections::BTreeMap;

use bytes::Bytes;

#[derive(Default)]
pub(crate) struct Reassembler {
    /// The offset of the first byte that the caller has not taken.
    next_offset: u64,
    /// Runs of consecutive bytes, by offset.
    runs: BTreeMap<u64, Vec<u8>>,
    /// The remainder of the run at `next_offset`.
    current_run: Bytes,
    held_bytes: usize,
    /// What `current_run` adds to `held_bytes`, until its last byte is taken.
    current_run_bytes: usize,
}

impl Reassembler {
    pub fn get_held_bytes(&self) -> usize {
        self.held_bytes
    }

    pub fn get_run_count(&self) -> usize {
        self.runs.len()
    }

    /// Returns whether the caller may use the chunk directly, because it is next in order. It then counts as taken.
    pub fn try_skip_chunk(&mut self, offset: u64, size_bytes: usize) -> bool {
        let is_next = offset == self.next_offset;
        self.next_offset += if is_next { size_bytes as u64 } else { 0 };
        is_next
    }

    /// Stores a chunk that overlaps no earlier one.
    pub fn insert_chunk(&mut self, offset: u64, chunk: &[u8]) {
        self.held_bytes += chunk.len();
        match self.runs.range_mut(..offset).next_back() {
            Some((start, run)) if start + run.len() as u64 == offset => {
                if run.capacity() - run.len() < chunk.len() {
                    run.reserve_exact(chunk.len().max(run.len() / 8));
                }
                run.extend_from_slice(chunk);
            }
            _ => drop(self.runs.insert(offset, chunk.to_vec())),
        }
    }

    /// Takes at most `max_bytes` that are next in order.
    pub fn take_chunk(&mut self, max_bytes: usize) -> Option<Bytes> {
        if self.current_run.is_empty() {
            self.current_run = self.runs.remove(&self.next_offset)?.into();
            self.current_run_bytes = self.current_run.len();
        }
        let chunk = if max_bytes < self.current_run.len() {
            self.current_run.split_to(max_bytes)
        } else {
            self.held_bytes -= self.current_run_bytes;
            std::mem::take(&mut self.current_run)
        };
        self.next_offset += chunk.len() as u64;
        Some(chunk)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn chunks_in_any_order_come_out_in_order() {
        let expected: Vec<u8> = (0..=255).cycle().take(1010).collect();
        for stride in [1, 2, 7, 50, 100] {
            let (mut reassembler, mut output) = (Reassembler::default(), Vec::new());
            for offset in (1..=101).map(|index| index * stride % 101 * 10) {
                let chunk = &expected[offset..offset + 10];
                if reassembler.try_skip_chunk(offset as u64, chunk.len()) {
                    output.extend_from_slice(chunk);
                } else {
                    reassembler.insert_chunk(offset as u64, chunk);
                }
                output.extend(reassembler.take_chunk(7).unwrap_or_default());
            }
            output.extend(std::iter::from_fn(|| reassembler.take_chunk(13)).flatten());
            assert!(output == expected, "stride={stride}");
            assert_eq!((reassembler.get_held_bytes(), reassembler.get_run_count()), (0, 0));
        }
    }
}
