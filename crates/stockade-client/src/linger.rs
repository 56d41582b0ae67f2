//! How long submissions wait after earlier ones have left, so that they share a packet and a wake-up. No I/O.
//!
//! Rationale: blocks are less frequent than by default only where CPU is scarce, and a lone message costs a small
//! host about as much as twenty in one packet. The wait is an eighth of the interval's excess over the default.

use std::time::Duration;

use stockade_types::Parameters;

const MAX_LINGER_TIME: Duration = Duration::from_millis(20);
/// The shortest of this many recent intervals is the group's pace.
const SAMPLE_COUNT: usize = 8;
/// Blocks that are further apart than this many `block_interval_ms` show an idle group.
const MAX_PACE_FACTOR: u64 = 6;

/// Returns whether `linger_time` stands for at least twice the default interval of blocks, so that the hosts are full.
pub(crate) fn are_hosts_full(linger_time: Duration) -> bool {
    8 * linger_time >= Duration::from_millis(Parameters::default().block_interval_ms)
}

/// `blocks` yields the height and the `timestamp_ms` of verified blocks, in descending order of height.
pub(crate) fn compute_linger_time(
    block_interval_ms: u64,
    blocks: impl Iterator<Item = (u64, u64)> + Clone,
) -> Duration {
    let get_interval_ms = |(later, earlier): ((u64, u64), (u64, u64))| {
        later.1.saturating_sub(earlier.1) / (later.0 - earlier.0)
    };
    let pace_ms = (blocks.clone().zip(blocks.skip(1)).take(SAMPLE_COUNT).map(get_interval_ms).min())
        .filter(|pace_ms| *pace_ms <= MAX_PACE_FACTOR * block_interval_ms)
        .map_or(block_interval_ms, |pace_ms| pace_ms.max(block_interval_ms));
    Duration::from_millis(pace_ms.saturating_sub(Parameters::default().block_interval_ms) / 8)
        .min(MAX_LINGER_TIME)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn linger_time_follows_the_pace_of_a_busy_group() {
        for (block_interval_ms, pace_ms, expected_ms) in
            [(40, 41, 0), (40, 140, 12), (140, 135, 12), (40, 1_000, 0), (1_000, 1_000, 20)]
        {
            let blocks = [20, 19, 16, 15].into_iter().map(|height| (height, height * pace_ms));
            let linger_time = compute_linger_time(block_interval_ms, blocks);
            assert_eq!(
                linger_time.as_millis(),
                expected_ms,
                "block_interval_ms={block_interval_ms}, pace_ms={pace_ms}"
            );
        }
    }
}
