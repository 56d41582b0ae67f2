//! The result of one message, with its proof.

use bytes::Bytes;
use stockade_types::ResultProof;

/// What the group's service answered to one message.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ProvenResult {
    /// The service's answer.
    pub result: Bytes,
    /// Names the message's id, index and block. Anyone can verify its Borsh encoding with the group file.
    pub proof: ResultProof,
}
