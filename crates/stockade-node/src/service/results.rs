//! The service's newest results, by message index.
//!
//! Memory: [`MAX_STORED_BYTES`].

use std::{collections::VecDeque, ops::Range};

use bytes::Bytes;

use super::{BlockOutcome, MAX_RESULT_BYTES, ServiceBlock, ServiceCallError};

/// About 100 s of 32-byte results at 4,000 messages/s.
pub(super) const MAX_STORED_BYTES: usize = 16 << 20;
const BLOCK_CHARGE_BYTES: usize = 128;
/// A block's results are stored, and dropped, in chunks of at most this size.
const CHUNK_BYTES: usize = 4 * MAX_RESULT_BYTES;

/// The service has applied the block, and `outcome` lacks its oldest results.
#[derive(Debug, thiserror::Error)]
#[error("the oldest {dropped_count} results of the block exceed {MAX_STORED_BYTES} bytes")]
pub(super) struct PartialOutcome {
    pub outcome: BlockOutcome,
    pub dropped_count: usize,
}

/// What the service answered, and the height of its state at that time.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct ServiceAnswer {
    pub height: u64,
    pub result: Bytes,
}

#[derive(Debug)]
struct BlockResults {
    height: u64,
    first_index: u64,
    end_index: u64,
    /// Where each result ends in `bytes`. Empty if the service returned no results.
    end_offsets: Vec<usize>,
    /// An oversized result is cut one byte beyond the limit.
    bytes: Bytes,
}

impl BlockResults {
    fn get_charged_bytes(&self) -> usize {
        BLOCK_CHARGE_BYTES + size_of_val(&*self.end_offsets) + self.bytes.len()
    }
}

#[derive(Debug, Default)]
pub(super) struct ResultLog {
    /// In ascending order. There are gaps where the service applied a block without this replica seeing the answer.
    blocks: VecDeque<BlockResults>,
    charged_bytes: usize,
    /// The service has applied the messages below this index.
    end_index: u64,
}

impl ResultLog {
    /// `results` is empty or belongs to the block's last messages. Returns whether a waiting call may now have its
    /// answer.
    pub fn append_block(&mut self, block: &ServiceBlock, results: &[Bytes]) -> bool {
        let end_index = block.first_index + block.messages.len() as u64;
        if results.is_empty() && !block.messages.is_empty() {
            self.append_chunk(block.height, block.first_index..end_index, &[]);
        }
        let parts: Vec<_> =
            results.iter().map(|result| &result[..result.len().min(MAX_RESULT_BYTES + 1)]).collect();
        let mut remaining = &parts[..];
        while !remaining.is_empty() {
            let (first_index, mut size_bytes) = (end_index - remaining.len() as u64, 0);
            let has_room = |part: &&&[u8]| {
                size_bytes += size_of::<usize>() + part.len();
                size_bytes <= CHUNK_BYTES
            };
            let chunk;
            (chunk, remaining) = remaining.split_at(remaining.iter().take_while(has_room).count());
            self.append_chunk(block.height, first_index..first_index + chunk.len() as u64, chunk);
        }
        std::mem::replace(&mut self.end_index, end_index) != end_index
    }

    fn append_chunk(&mut self, height: u64, indexes: Range<u64>, parts: &[&[u8]]) {
        let end_offsets = parts.iter().scan(0, |offset, part| {
            *offset += part.len();
            Some(*offset)
        });
        let (first_index, end_index, bytes) = (indexes.start, indexes.end, parts.concat().into());
        let chunk =
            BlockResults { height, first_index, end_index, end_offsets: end_offsets.collect(), bytes };
        self.charged_bytes += chunk.get_charged_bytes();
        while let Some(oldest) = self.blocks.pop_front_if(|_| self.charged_bytes > MAX_STORED_BYTES) {
            self.charged_bytes -= oldest.get_charged_bytes();
        }
        self.blocks.push_back(chunk);
    }

    pub fn drop_results(&mut self) {
        *self = Self { end_index: self.end_index, ..Self::default() };
    }

    /// The service will apply the blocks above `height` again.
    pub fn truncate_above(&mut self, height: u64) {
        while let Some(block) = self.blocks.pop_back_if(|block| block.height > height) {
            self.charged_bytes -= block.get_charged_bytes();
        }
        self.end_index = self.blocks.back().map_or(0, |block| block.end_index);
    }

    /// Returns `None` until the service has applied the message at `index`.
    pub fn find_result(&self, index: u64) -> Option<Result<ServiceAnswer, ServiceCallError>> {
        let block = self.blocks.get(self.blocks.partition_point(|block| block.end_index <= index));
        let Some(block) = block.filter(|block| block.first_index <= index) else {
            return (index < self.end_index).then_some(Err(ServiceCallError::ResultDropped { index }));
        };
        let position = (index - block.first_index) as usize;
        let Some(&end_offset) = block.end_offsets.get(position) else {
            return Some(Err(ServiceCallError::Unsupported("results")));
        };
        let start_offset = position.checked_sub(1).map_or(0, |previous| block.end_offsets[previous]);
        Some(match &block.bytes[start_offset..end_offset] {
            result if result.len() > MAX_RESULT_BYTES => Err(ServiceCallError::TooLarge {
                name: "the service's result",
                limit_bytes: MAX_RESULT_BYTES,
            }),
            // The copy keeps a slow client from holding the whole block's results.
            result => Ok(ServiceAnswer { height: block.height, result: Bytes::copy_from_slice(result) }),
        })
    }
}

#[cfg(test)]
mod tests {
    use stockade_types::{Digest, Message};

    use super::*;

    fn append_results(log: &mut ResultLog, height: u64, results: &[Bytes]) {
        let message = Message::new(Digest::ZERO, b"", 0, b"").unwrap();
        let (first_index, messages) = (2 * height, vec![message; 2]);
        log.append_block(
            &ServiceBlock { height, timestamp_ms: 0, first_index, messages, entry_replicas: Vec::new() },
            results,
        );
    }

    #[test]
    fn tells_pending_dropped_absent_and_oversized_results_apart() {
        let mut log = ResultLog::default();
        append_results(&mut log, 1, &[vec![0; MAX_RESULT_BYTES + 9].into(), "second".into()]);
        append_results(&mut log, 3, &[]);
        assert!(matches!(log.find_result(2), Some(Err(ServiceCallError::TooLarge { .. }))));
        assert_eq!(log.find_result(3), Some(Ok(ServiceAnswer { height: 1, result: "second".into() })));
        assert_eq!(log.find_result(4), Some(Err(ServiceCallError::ResultDropped { index: 4 })));
        assert_eq!(log.find_result(7), Some(Err(ServiceCallError::Unsupported("results"))));
        assert_eq!(log.find_result(8), None);
        log.truncate_above(2);
        assert_eq!(log.find_result(7), None);
    }

    #[test]
    fn drops_the_oldest_results_at_the_memory_limit() {
        let (mut log, result) = (ResultLog::default(), Bytes::from(vec![7; MAX_RESULT_BYTES]));
        (1..=200).for_each(|height| append_results(&mut log, height, &[result.clone(), result.clone()]));
        assert!(log.blocks.iter().map(|block| block.bytes.len()).sum::<usize>() <= MAX_STORED_BYTES);
        assert_eq!(log.find_result(2), Some(Err(ServiceCallError::ResultDropped { index: 2 })));
        assert_eq!(log.find_result(401), Some(Ok(ServiceAnswer { height: 200, result })));
    }

    #[test]
    fn drops_the_oldest_results_of_a_block_beyond_the_memory_limit() {
        let (mut log, result) = (ResultLog::default(), Bytes::from(vec![7; MAX_RESULT_BYTES]));
        let messages = vec![Message::new(Digest::ZERO, b"", 0, b"").unwrap(); 300];
        let block =
            ServiceBlock { height: 1, timestamp_ms: 0, first_index: 0, messages, entry_replicas: Vec::new() };
        log.append_block(&block, &vec![result; 300]);
        assert!(log.charged_bytes <= MAX_STORED_BYTES);
        assert_eq!(log.find_result(43), Some(Err(ServiceCallError::ResultDropped { index: 43 })));
        assert!((48..300).all(|index| matches!(log.find_result(index), Some(Ok(_)))));
    }

    #[test]
    fn keeps_the_newest_results_of_a_block_beyond_the_memory_limit() {
        let (mut log, result) = (ResultLog::default(), Bytes::from(vec![7; MAX_RESULT_BYTES]));
        let messages = vec![Message::new(Digest::ZERO, b"", 0, b"").unwrap(); 300];
        let block =
            ServiceBlock { height: 1, timestamp_ms: 0, first_index: 0, messages, entry_replicas: Vec::new() };
        log.append_block(&block, &vec![result; 300]);
        assert!(matches!(log.find_result(299), Some(Ok(_))), "the newest result is dropped");
    }
}
