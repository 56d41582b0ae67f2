//! Measures for how long the blocks wait for other members than the leader.
//!
//! A member is *served* once it has a block's proposal and its own slice. Only relays and voters delay the block after that.
//! Memory: the times of [`MAX_HEIGHT_AHEAD`] proposals.

use std::{collections::VecDeque, time::Duration};

use stockade_types::Instant;

use crate::tuning::*;

#[derive(Clone, Copy, Debug)]
struct TimedBlock {
    height: u64,
    proposed_at: Instant,
    /// The first arrival of any symbol from the leader since then. Only a decoded body shows which block a slice is of.
    symbol_at: Option<Instant>,
    /// When the own slice of the decoded body arrived, or when the body was decoded without it.
    slice_at: Option<Instant>,
}

impl TimedBlock {
    fn get_served_time(&self, now: Instant) -> Instant {
        self.slice_at.or(self.symbol_at).unwrap_or(now).max(self.proposed_at)
    }
}

#[derive(Debug, Default)]
pub(super) struct FollowerTimer {
    /// The blocks that were not final at the last update, in ascending order.
    blocks: VecDeque<TimedBlock>,
    /// The blocks that a repair made final before their bodies were decoded, each with the time of that.
    undecoded_blocks: VecDeque<(TimedBlock, Instant)>,
    /// The height of the newest decoded body, which can precede its proposal.
    decoded_height: u64,
    /// The time by which its slice followed its proposal. The next slices are assumed to be as late.
    slice_delay: Duration,
    /// When all final blocks had been served. A block is final only after its parent.
    served_at: Instant,
}

impl FollowerTimer {
    pub fn record_proposal(&mut self, now: Instant, height: u64, has_body: bool) {
        while self.blocks.pop_back_if(|block| block.height >= height).is_some() {}
        if self.blocks.len() + self.undecoded_blocks.len() >= MAX_HEIGHT_AHEAD as usize
            && self.undecoded_blocks.pop_front().is_none()
        {
            self.blocks.pop_front();
        }
        let slice_at = (!has_body || height == self.decoded_height).then_some(now);
        self.blocks.push_back(TimedBlock { height, proposed_at: now, symbol_at: None, slice_at });
    }

    /// The last body of a height counts, since a leader can send an unusable one first.
    pub fn record_slice(&mut self, height: u64, arrived_at: Instant) {
        self.decoded_height = height;
        let blocks = self.undecoded_blocks.iter_mut().map(|entry| &mut entry.0).chain(&mut self.blocks);
        for block in blocks.filter(|block| block.height == height) {
            block.slice_at = block.slice_at.max(Some(arrived_at));
            self.slice_delay = arrived_at - block.proposed_at;
        }
    }

    /// Returns the time since the oldest block that was not final at the last update was served. `symbol_at` is the
    /// arrival time of the leader's last symbol.
    pub fn update_wait(&mut self, now: Instant, final_height: u64, symbol_at: Option<Instant>) -> Duration {
        for block in self.blocks.iter_mut().filter(|block| block.symbol_at.is_none()) {
            block.symbol_at = symbol_at
                .filter(|&symbol_at| symbol_at + ARRIVAL_MARGIN >= block.proposed_at + self.slice_delay);
        }
        let wait =
            now - self.blocks.front().map_or(now, |block| block.get_served_time(now)).max(self.served_at);
        // The last slices before a leader stops sending them may have reached only some members.
        let unserved_blocks =
            self.blocks.iter().rev().take_while(|block| block.slice_at.or(block.symbol_at).is_none());
        let wait = wait.saturating_sub(now - unserved_blocks.last().map_or(now, |block| block.proposed_at));
        while let Some(block) = self.blocks.pop_front_if(|block| block.height <= final_height) {
            self.served_at = self.served_at.max(block.get_served_time(now));
            self.undecoded_blocks.extend(block.slice_at.is_none().then_some((block, now)));
        }
        wait
    }

    /// Returns by how much [`Self::update_wait`] has overstated the wait of a final block, because its own slice turns out
    /// to be late, or the leader's symbols do not restore its body within `timeout`.
    pub fn take_overstated_wait(&mut self, now: Instant, timeout: Duration) -> Duration {
        let is_judged = |(block, final_at): &mut (TimedBlock, Instant)| {
            block.slice_at.is_some() || now - *final_at > timeout
        };
        let judged_blocks = std::iter::from_fn(|| self.undecoded_blocks.pop_front_if(is_judged));
        let overstated_waits = judged_blocks.map(|(block, final_at)| {
            let assumed_at = TimedBlock { slice_at: None, ..block }.get_served_time(final_at);
            block.slice_at.unwrap_or(final_at).min(final_at) - assumed_at
        });
        overstated_waits.max().unwrap_or_default().saturating_sub(ARRIVAL_MARGIN)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first block is served at once, and the second one is proposed after 100 ms.
    #[test]
    fn wait_ends_with_the_first_proposal_whose_slice_does_not_follow() {
        let at_ms = |time_ms: u64| Instant(time_ms * 1_000);
        for (last_symbol_ms, expected_ms) in [(1_100, 500), (1_000, 100)] {
            let mut timer = FollowerTimer::default();
            timer.record_proposal(at_ms(1_000), 1, true);
            timer.update_wait(at_ms(1_010), 0, Some(at_ms(1_000)));
            timer.record_proposal(at_ms(1_100), 2, true);
            let wait = timer.update_wait(at_ms(1_500), 0, Some(at_ms(last_symbol_ms)));
            assert_eq!(wait, Duration::from_millis(expected_ms), "last_symbol_ms={last_symbol_ms}");
        }
    }
}
