//! Removes written records from the page cache once their usual readers are done.
//!
//! Invariant: only pages that the kernel has written back are dropped, so this affects no durability guarantee.
//! Rationale: otherwise every written byte takes a page that was never used or must be reclaimed, which is slow in a
//! virtual machine, and displaces the cache of the host's other programs. See `journal/coded-path-cpu.md`.
//! Memory: one mark per [`STEP_BYTES`] written within [`RETENTION`].

use std::{
    collections::VecDeque,
    ops::Range,
    time::{Duration, Instant},
};

/// Subscribers, the id index and peers that missed a few blocks read a record within this time.
const RETENTION: Duration = Duration::from_secs(3);
const STEP_BYTES: u64 = 256 << 10;

pub struct CacheWindow {
    /// Each range of positions with the time by which it was written, oldest first.
    marks: VecDeque<(Instant, Range<u64>)>,
    marked_position: u64,
}

impl CacheWindow {
    pub fn new(written_position: u64) -> Self {
        Self { marks: VecDeque::new(), marked_position: written_position }
    }

    /// Returns the positions that have become older than [`RETENTION`] since the previous call.
    pub fn take_expired_range(&mut self, now: Instant, written_position: u64) -> Option<Range<u64>> {
        if written_position >= self.marked_position + STEP_BYTES {
            self.marks.push_back((now, self.marked_position..written_position));
            self.marked_position = written_position;
        }
        let expired_count = self.marks.partition_point(|(time, _)| *time + RETENTION <= now);
        self.marks.drain(..expired_count).map(|(_, range)| range).reduce(|first, last| first.start..last.end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_position_expires_once_and_only_after_the_retention() {
        let (start, mut window) = (Instant::now(), CacheWindow::new(7));
        for (elapsed_s, step_count, expected) in [
            (0, 1, None),
            (1, 2, None),
            (2, 5, None),
            (4, 5, Some((0, 2))),
            (4, 5, None),
            (9, 6, Some((2, 5))),
        ] {
            let to_position = |step_count| 7 + step_count * STEP_BYTES;
            assert_eq!(
                window.take_expired_range(start + Duration::from_secs(elapsed_s), to_position(step_count)),
                expected.map(|(first, end)| to_position(first)..to_position(end))
            );
        }
    }
}
