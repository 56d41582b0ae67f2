//! One symbol of a coded body, as a frame that relays forward unchanged.
//!
//! ```text
//! tag u8 | source u8 | relay_count u8 | body_bytes u32 | root 10 B | index u16 | Merkle path | data
//! ```

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use stockade_types::ReplicaId;

use super::{HASH_BYTES, Hash, Layout, hash_leaf, hash_node};
use crate::frame::SYMBOL_TAG;

pub(super) const SYMBOL_HEADER_BYTES: usize = 1 + 6 + HASH_BYTES + 2;

/// Names one coding of a body. Symbols describe themselves, so they are usable before any announcement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct BodyId {
    pub source: ReplicaId,
    pub relay_count: u8,
    pub body_bytes: u32,
    /// The root of the Merkle tree over all symbols.
    pub root: Hash,
}

/// A symbol whose length and index fit its layout. [`Self::verify_path`] checks its content.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Symbol {
    pub body: BodyId,
    pub index: u16,
    pub layout: Layout,
    /// The whole frame.
    pub frame: Bytes,
}

impl Symbol {
    pub(super) fn new<'a>(
        body: BodyId,
        layout: Layout,
        index: u16,
        path: impl Iterator<Item = &'a Hash>,
        data: &[u8],
    ) -> Self {
        let mut frame = Vec::with_capacity(layout.get_frame_bytes());
        (SYMBOL_TAG, body, index).serialize(&mut frame).expect("writing to a Vec does not fail");
        path.for_each(|hash| frame.extend_from_slice(hash));
        frame.extend_from_slice(data);
        Self { body, index, layout, frame: frame.into() }
    }

    pub(crate) fn decode(frame: Bytes) -> Option<Self> {
        let (_, body, index) = <(u8, BodyId, u16)>::deserialize(&mut &frame[..]).ok()?;
        let layout = Layout::new(body.relay_count.into(), body.body_bytes as usize)?;
        (frame.len() == layout.get_frame_bytes() && usize::from(index) < layout.get_symbol_count())
            .then_some(Self { body, index, layout, frame })
    }

    pub fn get_data(&self) -> &[u8] {
        &self.frame[self.frame.len() - self.layout.symbol_bytes..]
    }

    /// Returns whether the root commits to this data at this index.
    pub fn verify_path(&self) -> bool {
        let path = &self.frame[SYMBOL_HEADER_BYTES..self.frame.len() - self.layout.symbol_bytes];
        let root =
            path.chunks(HASH_BYTES).enumerate().fold(hash_leaf(self.get_data()), |hash, (level, sibling)| {
                if self.index >> level & 1 == 0 {
                    hash_node(&hash, sibling)
                } else {
                    hash_node(sibling, &hash)
                }
            });
        root == self.body.root
    }
}
