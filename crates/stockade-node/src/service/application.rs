//! The contract that a service implements.

use std::{collections::BTreeMap, io::Read};

use bytes::Bytes;

use super::{ArtifactVerdict, Message, SlotId};

pub type ServiceError = Box<dyn std::error::Error + Send + Sync>;

/// A final block. Every replica's service gets the same blocks, including the empty ones.
#[derive(Clone, Debug)]
pub struct ServiceBlock {
    pub height: u64,
    /// Agreed Unix time, which never decreases.
    pub timestamp_ms: u64,
    /// The log index of the first message.
    pub first_index: u64,
    pub messages: Vec<Message>,
}

/// A deterministic state machine on top of the log. Pass it to [`crate::run_service`].
///
/// One thread calls the four required methods. After an error from any of them it waits briefly and starts again
/// with [`Self::get_applied_height`]. Admission and validation each run on another thread. Any method may block.
pub trait Application: Send + Sync + 'static {
    /// Returns the height of the newest block that the state includes; 0 for the initial state.
    fn get_applied_height(&self) -> Result<u64, ServiceError>;

    /// Applies the block after the applied height. The state and its height must change atomically, and need not
    /// be durable. A hostile member can put any payload into a block, so an invalid one must not be an error.
    fn apply_block(&self, block: &ServiceBlock) -> Result<(), ServiceError>;

    /// Captures the state at `height`, which is the applied height. The bytes must be the same on every replica.
    /// They are read on another thread while later blocks are applied.
    fn create_snapshot(&self, height: u64) -> Result<Box<dyn Read + Send>, ServiceError>;

    /// Replaces the state with the `size_bytes` of a verified snapshot, and makes `height` the applied height. It is
    /// called only when the blocks after the applied height are pruned. After an error the old state must remain.
    fn restore_snapshot(
        &self,
        height: u64,
        size_bytes: u64,
        snapshot: &mut dyn Read,
    ) -> Result<(), ServiceError>;

    /// Screens a message that a client submits to this replica; the client receives an `Err` as `invalid`.
    /// Messages from other replicas bypass it.
    fn admit_message(&self, _message: &Message) -> Result<(), String> {
        Ok(())
    }

    /// Screens many messages at once, and returns the reasons of the rejected ones by index. An error makes the
    /// replica reply `busy` to all of them.
    fn admit_messages(&self, messages: &[Message]) -> Result<BTreeMap<usize, String>, ServiceError> {
        let verdicts = messages.iter().map(|message| self.admit_message(message)).enumerate();
        Ok(verdicts.filter_map(|(index, verdict)| Some((index, verdict.err()?))).collect())
    }

    /// Judges another member's artifact before subscribers get it and this replica relays it.
    fn validate_artifact(&self, _slot: SlotId, _body: &Bytes) -> ArtifactVerdict {
        ArtifactVerdict::Accept
    }
}
