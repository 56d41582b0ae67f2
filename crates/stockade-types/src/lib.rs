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
mod change_encoding;
mod complaint;
mod crypto;
mod epoch;
mod epoch_chain;
mod epoch_error;
mod epoch_format;
mod evidence;
mod evidence_error;
mod gap_pins;
mod group_file;
mod height_ranges;
mod ids;
mod log;
mod membership;
mod merkle;
mod message;
mod multiproof;
mod parallel;
mod parameters;
mod planted_bugs;
mod private_directory;
mod proof;
mod receipt;
mod receipt_error;
mod record;
mod result_chain;
mod result_proof;
pub mod testing;
mod time;
mod tip_signatures;
mod toml_file;
mod varint;

pub use address::is_advertisable;
pub use batch::{
    BATCH_CHARGE_BYTES, BATCH_PREFIX_BYTES, Batch, BatchContent, BatchError, BatchHeader, BatchKind,
    BatchStatement, MAX_BATCH_BODY_BYTES, MAX_INLINE_MESSAGE_BYTES, MIN_MESSAGE_CHARGE_BYTES,
    MIN_RECORD_CHARGE_BYTES, TipSignature, assemble_message, get_message_charge,
};
pub use block::{
    BlockHeader, BlockRef, LaneTip, Proposal, RULES_VERSION, RULES_VERSION_2, read_compact_proposal,
    write_compact_proposal,
};
pub use bulk_hash::hash_inputs;
pub use certificate::{
    Certificate, CertificateError, CommitSignature, CommitStatement, PrepareCertificate, PrepareStatement,
};
pub use complaint::{Class, Complaint, ComplaintCertificate, ComplaintStatement, MAX_RECORD_SKEW_MS, Reason};
pub use crypto::{Digest, PublicKey, SecretKey, Signature, Statement};
pub use epoch::{Epoch, KeptBlock, MAX_KEPT_BLOCKS, Member};
pub use epoch_chain::{CheckpointHead, EpochChain, EpochChainError, EpochProof, RECOVERY_VIEW};
pub use epoch_error::EpochError;
pub use epoch_format::{EXTENDED_EPOCH_VERSION, MAX_NAME_BYTES, MIN_MEMBERS, RECOVERED_EPOCH_VERSION};
pub use evidence::{Evidence, EvidenceDocument, Verdict};
pub use evidence_error::EvidenceError;
pub use gap_pins::{GapPins, PINNED_WINDOW_BLOCKS, PinnedWindow, get_pinned_window, verify_window_summaries};
pub use group_file::{GroupFile, GroupFileError, MAX_GROUP_FILE_BYTES};
pub use height_ranges::{HeightRanges, InvalidHeightRange};
pub use ids::{
    Channel, LaneId, MAX_COPY_COUNT, MAX_DATAGRAM_FRAME_BYTES, MAX_DUPLICATED_FRAME_BYTES, MAX_LANES,
    MAX_MEMBERS, MAX_PACKET_BYTES, MAX_PROTECTED_FRAME_BYTES, MIN_LARGE_DATAGRAM_BYTES, MIN_PACKET_BYTES,
    MemberSet, PACKET_OVERHEAD_BYTES, RECORD_HEADER_BYTES, ReplicaId, ReplicaIdError, Thresholds,
    WIRE_VERSION,
};
pub use log::{
    Checkpoint, DeliveredBlock, DeliveredMessage, FinalBlock, HistoryItem, HistoryReader, HistoryRequest,
    LogRecord, RecoveredState, SigningState,
};
pub use membership::RecoveryId;
pub use membership::{Membership, SignatureCheck};
pub use merkle::{MerkleTree, compute_root_from_path};
pub use message::{
    MAX_MESSAGE_BYTES, MAX_NONCE_BYTES, MAX_PAYLOAD_BYTES, Message, MessageError, UnhashedMessage,
    read_message_prefix,
};
pub use multiproof::PartialTree;
pub use parallel::map_in_parallel;
pub use parameters::BULK_WINDOW_BYTES;
pub use parameters::{INITIAL_SERVICE_VERSION, Parameters};
pub use planted_bugs::is_bug_planted;
pub use private_directory::create_private_directory;
pub use proof::Proof;
pub use receipt::{BlockProof, DeliverySummary, Inclusion, Receipt};
pub use receipt_error::ReceiptError;
pub use record::{
    Approval, ApprovalStatement, CONFIRMATION_LIFETIME_MS, Change, ChangeProposal, Confirmation,
    ConfirmationStatement, Join, JoinStatement, MAX_RECORD_BYTES, PROPOSAL_LIFETIME_MS, Record,
    RecordDecodeError, Rejoin, RejoinStatement,
};
pub use result_chain::{
    RESULT_WINDOW_BLOCKS, ResultChain, ResultHeads, compute_result_leaf, get_window_start,
};
pub use result_proof::{
    BlockResultProof, BlockResults, MAX_RESULT_BYTES, ResultCertificate, ResultPeers, ResultProof,
    ResultProofError, ResultRequest, ResultStatement,
};
pub use time::{Instant, Now, READ_LEASE_DURATION};
pub use tip_signatures::{TipCommitment, TipSignatures};
pub use toml_file::{
    MAX_TOML_FILE_BYTES, SECRET_KEY_PREFIX, TomlError, TomlFileError, parse_toml, read_text_file,
    read_toml_file,
};
pub use varint::{read_varint, write_varint};

/// Version of every hashed, signed and transmitted format.
pub const FORMAT_VERSION: u16 = 1;

/// Returns the Borsh encoding of `value`.
pub fn encode<T: borsh::BorshSerialize + ?Sized>(value: &T) -> Vec<u8> {
    borsh::to_vec(value).expect("writing to a Vec does not fail")
}
