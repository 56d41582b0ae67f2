//! What a segment stores about one block: its entry, and the rows that locate and check its results.

use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use stockade_types::{BlockResults, Digest, ResultChain, encode};
use xxhash_rust::xxh3::xxh3_64_with_seed;

const FORMAT_VERSION: u16 = 1;
/// A sector, so that writing an entry rewrites no other.
pub const SLOT_BYTES: usize = 512;
const COPY_BYTES: usize = SLOT_BYTES / 2;
/// A result's end offset and its checksum.
pub const ROW_BYTES: u64 = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Entry {
    /// The state after this block.
    pub chain: ResultChain,
    pub epoch: u64,
    /// Binds the results to one block of one history.
    pub summary_digest: Digest,
    pub result_count: u32,
    pub root: Digest,
    /// The body is the results, `content_bytes` in all, followed by a row for each.
    pub body_offset: u64,
    pub content_bytes: u64,
    /// How many slots of the segment were durable when this one was written.
    pub durable_count: u32,
    pub run_start: RunStart,
}

/// The first of the entries whose indexes are consecutive up to a given one. It lets a reader skip from gap to gap.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RunStart {
    pub height: u64,
    pub index: u64,
}

impl Entry {
    /// Returns the entry of a block whose place in a segment is not chosen yet.
    pub fn new(
        chain: ResultChain,
        epoch: u64,
        results: BlockResults,
        result_count: u32,
        content_bytes: u64,
    ) -> Self {
        let (BlockResults { summary_digest, root, .. }, run_start) = (results, RunStart::default());
        Self {
            chain,
            epoch,
            summary_digest,
            result_count,
            root,
            body_offset: 0,
            content_bytes,
            durable_count: 0,
            run_start,
        }
    }

    pub fn get_height(&self) -> u64 {
        self.chain.height
    }

    pub fn get_first_index(&self) -> u64 {
        self.chain.end_index.saturating_sub(self.result_count.into())
    }

    pub fn get_indexes(&self) -> RangeInclusive<u64> {
        self.get_first_index()..=self.chain.end_index.saturating_sub(1)
    }

    pub fn to_block_results(self) -> BlockResults {
        BlockResults { height: self.get_height(), summary_digest: self.summary_digest, root: self.root }
    }

    /// Returns the start of this entry's run if it is stored after `previous`.
    pub fn compute_run_start(&self, previous: Option<Self>) -> RunStart {
        let index = self.get_first_index();
        (previous.filter(|previous| previous.chain.end_index == index))
            .map_or(RunStart { height: self.get_height(), index }, |previous| previous.run_start)
    }

    pub fn get_body_bytes(&self) -> u64 {
        self.content_bytes.saturating_add(u64::from(self.result_count) * ROW_BYTES)
    }

    pub fn get_body_end(&self) -> u64 {
        self.body_offset.saturating_add(self.get_body_bytes())
    }

    /// Returns two copies, each with a checksum that is keyed by the slot's `address`.
    pub fn encode_slot(&self, address: u64) -> Vec<u8> {
        let mut content = encode(&(FORMAT_VERSION, self));
        assert!(content.len() <= COPY_BYTES - 8, "an entry has {} bytes", content.len());
        content.resize(COPY_BYTES - 8, 0);
        [&xxh3_64_with_seed(&content, address).to_le_bytes()[..], &content].concat().repeat(2)
    }

    pub fn decode_slot(slot: &[u8], address: u64) -> Option<Self> {
        slot.chunks(COPY_BYTES).find_map(|copy| {
            let (checksum, mut content) = copy.split_first_chunk()?;
            (u64::from_le_bytes(*checksum) == xxh3_64_with_seed(content, address)).then_some(())?;
            let (version, entry) = <(u16, Self)>::deserialize(&mut content).ok()?;
            (version == FORMAT_VERSION).then_some(entry)
        })
    }
}

/// Binds the XXH3 `content_hash` of a result to its block and `position`, so that no other body can supply it.
pub fn compute_row_checksum(root: Digest, position: u32, content_hash: u64) -> u64 {
    content_hash ^ xxh3_64_with_seed(&root.0, position.into())
}
