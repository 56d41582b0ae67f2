//! One verified message of the log.

use stockade_types::Message;

use crate::ProvenResult;

/// A message whose content and index the client has verified.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LogMessage {
    /// The index in the log, from 0.
    pub index: u64,
    /// The height of the message's block.
    pub height: u64,
    /// The timestamp of the message's block.
    pub timestamp_ms: u64,
    /// The payload, nonce, expiry and id.
    pub message: Message,
    /// What the service answered, if results were requested. It is also `None` if that exceeded the limit of 64 KiB.
    pub result: Option<ProvenResult>,
}
