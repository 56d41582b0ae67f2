//! Compares the replicas' logs with the receipts and with each other.
//!
//! Invariant: an index has one id in all receipts and logs of this host. Digests extend that to the other hosts.
//! Memory: 32 bytes per index, and as much for each log that is being read.

use std::collections::BTreeMap;

use anyhow::{bail, ensure};
use stockade_types::Digest;

use super::retention::LogStart;

const STRIDE_MESSAGES: u64 = 1024;
/// A prefix has a digest at each power of two, at this many last strides, and at the end of the log.
const RECENT_PREFIX_COUNT: u64 = 3;
const MAX_RANGE_COUNT: usize = 64;

/// The retained part of one replica's log.
pub(super) struct History {
    pub start: LogStart,
    pub ids: Vec<Digest>,
}

impl History {
    pub fn get_end_index(&self) -> u64 {
        self.start.first_index + self.ids.len() as u64
    }

    /// Chains the ids in strides, so that the digest of a prefix does not depend on the length of the log.
    pub fn compute_prefix_digests(&self) -> BTreeMap<u64, Digest> {
        let (mut digest, mut length, mut digests) = (Digest::ZERO, 0, BTreeMap::new());
        if self.start.first_index > 0 {
            return digests;
        }
        for stride in self.ids.chunks(STRIDE_MESSAGES as usize) {
            digest = Digest::of_value("stockade/testbed-history", &(digest, stride));
            length += stride.len() as u64;
            if length.is_power_of_two()
                || length + RECENT_PREFIX_COUNT * STRIDE_MESSAGES > self.get_end_index()
            {
                digests.insert(length, digest);
            }
        }
        digests
    }

    /// Returns the digests of the newest whole strides, which do not depend on the start of the log.
    pub fn compute_range_digests(&self) -> BTreeMap<u64, Digest> {
        let first_index = self.start.first_index.next_multiple_of(STRIDE_MESSAGES);
        let ids = self.ids.get((first_index - self.start.first_index) as usize..).unwrap_or_default();
        let strides = ids.as_chunks::<{ STRIDE_MESSAGES as usize }>().0.iter().enumerate();
        let compute_digest = |(number, stride): (usize, &[Digest; _])| {
            (
                first_index + number as u64 * STRIDE_MESSAGES,
                Digest::of_value("stockade/testbed-range", &&stride[..]),
            )
        };
        strides.rev().take(MAX_RANGE_COUNT).map(compute_digest).collect()
    }
}

/// The id at each index, from the receipts and the merged logs, and [`Digest::ZERO`] where none has it.
#[derive(Default)]
pub(super) struct KnownLog(Vec<Digest>);

impl KnownLog {
    pub fn new(receipts: Vec<Digest>) -> Self {
        Self(receipts)
    }

    pub fn merge_history(&mut self, history: &History) -> anyhow::Result<()> {
        self.0.resize(self.0.len().max(history.get_end_index() as usize), Digest::ZERO);
        for (index, &actual_id) in (history.start.first_index as usize..).zip(&history.ids) {
            let expected_id = self.0[index];
            ensure!(
                expected_id == Digest::ZERO || expected_id == actual_id,
                "index {index} holds message {actual_id}, but a receipt or another log has message {expected_id}"
            );
            self.0[index] = actual_id;
        }
        Ok(())
    }

    pub fn check_ids(self, expired_ids: &[Digest]) -> anyhow::Result<()> {
        let mut ids = self.0;
        ids.retain(|id| *id != Digest::ZERO);
        ids.sort_unstable();
        if let Some(pair) = ids.windows(2).find(|pair| pair[0] == pair[1]) {
            bail!("message {} is in the log twice", pair[0]);
        }
        if let Some(message_id) = expired_ids.iter().find(|id| ids.binary_search(id).is_ok()) {
            bail!("message {message_id} is in the log, but was declared to be expired");
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_history(first_index: usize, ids: &[Digest]) -> History {
        History { start: LogStart::new(first_index as u64), ids: ids[first_index..].to_vec() }
    }

    #[test]
    fn rejects_a_reordered_duplicated_or_expired_message() {
        let [first, second, third, expired] = [1, 2, 3, 4].map(|byte| Digest([byte; 32]));
        for first_index in [0, 1] {
            let check_logs = |logs: &[[Digest; 3]]| {
                let mut known_log = KnownLog::new(vec![first, Digest::ZERO, third]);
                let result = logs
                    .iter()
                    .try_for_each(|ids| known_log.merge_history(&create_history(first_index, ids)));
                result.and_then(|()| known_log.check_ids(&[expired])).map_err(|error| error.to_string())
            };
            assert_eq!(check_logs(&[[first, second, third]]), Ok(()));
            assert!(check_logs(&[[first, third, second]]).unwrap_err().contains("index 2 holds"));
            assert!(check_logs(&[[first, third, third]]).unwrap_err().contains("twice"));
            assert!(check_logs(&[[first, first, third]]).unwrap_err().contains("twice"));
            assert!(check_logs(&[[first, expired, third]]).unwrap_err().contains("expired"));
            let error = check_logs(&[[first, second, third], [first, expired, third]]).unwrap_err();
            assert!(error.contains("index 1 holds"));
        }
    }

    #[test]
    fn digests_agree_exactly_on_the_common_part() {
        let mut ids: Vec<_> = (0..10_000u64).map(|index| Digest::of_value("test", &index)).collect();
        let (short, long) = (create_history(0, &ids[..9500]), create_history(0, &ids));
        let pruned = create_history(7000, &ids).compute_range_digests();
        assert!(pruned.keys().eq(&[7168, 8192]));
        assert_eq!(pruned, long.compute_range_digests().split_off(&7168));
        ids.swap(9000, 9001);
        let reordered_ranges = create_history(7100, &ids).compute_range_digests();
        assert_eq!(
            (reordered_ranges[&7168] == pruned[&7168], reordered_ranges[&8192] == pruned[&8192]),
            (true, false)
        );
        let [short, long, reordered] =
            [short, long, create_history(0, &ids)].map(|log| log.compute_prefix_digests());
        assert_eq!((short[&9216], short[&8192]), (long[&9216], reordered[&8192]));
        assert_ne!(short[&9216], reordered[&9216]);
    }
}
