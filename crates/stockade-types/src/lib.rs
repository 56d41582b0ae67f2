//! Identifiers, signed statements, encodings and receipt verification. No I/O.
//!
//! Everything that is hashed, signed, stored or sent is encoded with [Borsh](https://borsh.io), hashed with
//! SHA-256 and signed with Ed25519 under the ZIP-215 validity rule.
//!
//! A [`Receipt`] proves that a [`Message`] is saved, to anyone who has the group's [`EpochChain`]:
//!
//! ```
//! use stockade_types::{testing::TestGroup, *};
//!
//! let group = TestGroup::new(4);
//! let message = Message::new(group.epochs.get_group_id(), b"nonce", 1_900_000_000_000, b"hello")?;
//! # let (block, tree) = (Digest::ZERO, MerkleTree::from_leaves(vec![message.get_id()]));
//! # let summary = DeliverySummary {
//! #     previous: group.epochs.get_group_id(), height: 1, block, timestamp_ms: 0, first_index: 0, message_count: 1,
//! #     root: tree.get_root(),
//! # };
//! # let certificate =
//! #     group.create_certificate(BlockRef { epoch: 0, view: 0, height: 1, digest: block }, summary.compute_digest());
//! # let reply = encode(&Receipt {
//! #     format_version: FORMAT_VERSION,
//! #     inclusion: Inclusion { message_id: message.get_id(), index: 0, path: tree.get_path(0) },
//! #     proof: BlockProof { summaries: vec![summary], certificate }.into(),
//! # });
//! // `reply` holds the bytes that a replica returned.
//! let mut receipt: Receipt = borsh::from_slice(&reply)?;
//! assert_eq!(receipt.inclusion.message_id, message.get_id());
//! assert_eq!(receipt.verify(&group.epochs)?.height, 1);
//!
//! receipt.inclusion.index += 1;
//! assert!(receipt.verify(&group.epochs).is_err());
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod address;
mod batch;
mod batch_verification;
mod block;
mod bulk_hash;
mod certificate;
mod complaint;
mod crypto;
mod epoch;
mod epoch_chain;
mod evidence;
mod group_file;
mod height_ranges;
mod ids;
mod log;
mod membership;
mod merkle;
mod message;
mod multiproof;
mod planted_bugs;
mod proof;
mod receipt;
mod record;
mod result_chain;
pub mod testing;
mod time;
mod toml_file;
mod varint;

pub use address::*;
pub use batch::*;
pub use block::*;
pub use bulk_hash::hash_inputs;
pub use certificate::*;
pub use complaint::*;
pub use crypto::*;
pub use epoch::*;
pub use epoch_chain::*;
pub use evidence::*;
pub use group_file::*;
pub use height_ranges::{HeightRanges, InvalidHeightRange};
pub use ids::*;
pub use log::*;
pub use membership::*;
pub use merkle::*;
pub use message::*;
pub use multiproof::*;
pub use planted_bugs::is_bug_planted;
pub use proof::*;
pub use receipt::*;
pub use record::*;
pub use result_chain::{
    RESULT_WINDOW_BLOCKS, ResultChain, ResultHeads, compute_result_leaf, get_window_start,
};
pub use time::*;
pub use toml_file::*;
pub use varint::{read_varint, write_varint};

/// Version of every hashed, signed and transmitted format.
pub const FORMAT_VERSION: u16 = 1;

/// Returns the Borsh encoding of `value`.
pub fn encode<T: borsh::BorshSerialize + ?Sized>(value: &T) -> Vec<u8> {
    borsh::to_vec(value).expect("writing to a Vec does not fail")
}
