//! The contract that a service implements.

use std::{
    collections::BTreeMap,
    io::{self, Read},
    sync::Arc,
};

use bytes::Bytes;

use stockade_types::{Digest, INITIAL_SERVICE_VERSION, Membership, ReplicaId};

use super::{ArtifactVerdict, Message, SlotId};

pub const MAX_QUERY_BYTES: usize = 64 << 10;
pub const MAX_QUERY_RESULT_BYTES: usize = 1 << 20;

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
    /// For each message, the member whose lane ordered it. A correct member screens what it orders.
    pub entry_replicas: Vec<ReplicaId>,
    /// The version of the rules under which every member applies this block.
    pub service_version: u64,
    /// The block's epoch, with its number, members and keys.
    pub membership: Arc<Membership>,
}

/// What a service reports about a block. The results and the digest must be the same on every replica.
#[derive(Clone, Debug, Default)]
pub struct BlockOutcome {
    /// One per message, of at most [`crate::MAX_RESULT_BYTES`], which the replica stores with the block. Empty if the
    /// service has no results. Every later execution of the block must give the same ones.
    pub results: Vec<Bytes>,
    /// Any digest of the state after the block. Members compare it once per second to detect a diverged service.
    pub state_digest: Option<Bytes>,
    /// The entry replicas of the messages that admission rejects in every state and at any time, such as those with a
    /// forged signature. The reports of more than a third of the members cut a lane to a minimal share for 5 minutes.
    pub reported_replicas: Vec<ReplicaId>,
}

#[derive(Debug, thiserror::Error)]
pub enum QueryError {
    #[error("the service does not provide queries")]
    Unsupported,
    /// The client receives the reason as `invalid`.
    #[error("{0}")]
    Invalid(String),
    /// The client receives it as `unavailable`.
    #[error(transparent)]
    Failed(#[from] ServiceError),
}

/// A deterministic state machine on top of the log. Pass it to [`crate::run_service`].
///
/// Implement [`Self::apply_block`], or [`Self::execute_block`] to return results. One thread makes all calls other
/// than admission and validation, which each have their own. After an error it waits briefly and starts again with
/// [`Self::bind_group`] and [`Self::get_applied_height`]. Any method may block.
pub trait Application: Send + Sync + 'static {
    /// Returns the group that the state belongs to. A service with a durable state stores `group_id` if it has none
    /// yet, so that a replica of another group refuses it.
    fn bind_group(&self, group_id: Digest) -> Result<Digest, ServiceError> {
        Ok(group_id)
    }

    /// Returns the height of the newest block that the state includes; 0 for the initial state.
    fn get_applied_height(&self) -> Result<u64, ServiceError>;

    /// Returns the values of [`ServiceBlock::service_version`] that the service can apply. It gets no other block.
    fn list_supported_versions(&self) -> Vec<u64> {
        vec![INITIAL_SERVICE_VERSION]
    }

    /// Receives the version of the block after the applied height, before any admission or query, and whenever it changes.
    fn set_service_version(&self, _version: u64) {}

    /// Applies the block after the applied height. The state and its height must change atomically, and need not
    /// be durable. A hostile member can put any payload into a block, so an invalid one must not be an error.
    fn apply_block(&self, _block: &ServiceBlock) -> Result<(), ServiceError> {
        Err("the service implements neither apply_block nor execute_block".into())
    }

    /// Like [`Self::apply_block`], with results and a digest of the state.
    fn execute_block(&self, block: &ServiceBlock) -> Result<BlockOutcome, ServiceError> {
        self.apply_block(block).map(|()| BlockOutcome::default())
    }

    /// Like [`Self::execute_block`], for results that do not fit in memory together. Those that are passed to
    /// `push_result` precede those of the outcome. It fails only when the replica stops.
    fn execute_block_streaming(
        &self,
        block: &ServiceBlock,
        _push_result: &mut dyn FnMut(&[u8]) -> io::Result<()>,
    ) -> Result<BlockOutcome, ServiceError> {
        self.execute_block(block)
    }

    /// Returns for how many of its newest blocks the service answers another call with the same results, and changes
    /// nothing. A service with a durable state needs 64, or a crash of all replicas costs a restore and a replay.
    fn count_repeatable_blocks(&self) -> u64 {
        0
    }

    /// Names what the answers depend on besides the state, such as a library's version. The service is diverged while
    /// `f + 1` members name another one.
    fn get_runtime_version(&self) -> Option<String> {
        None
    }

    /// Answers a client's `query` from the state at the applied height, with at most [`MAX_QUERY_RESULT_BYTES`]. Equal
    /// states must give equal answers. Blocks wait meanwhile.
    fn query_state(&self, _query: &[u8]) -> Result<Bytes, QueryError> {
        Err(QueryError::Unsupported)
    }

    /// Captures the state at `height`, which is the applied height. The bytes must be the same on every replica.
    /// They are read on another thread while later blocks are applied.
    fn create_snapshot(&self, height: u64) -> Result<Box<dyn Read + Send>, ServiceError>;

    /// Replaces the state with the `size_bytes` of a certified snapshot, and makes `height` the applied height. It is
    /// called at height 0, when the next block is pruned or stays damaged, and to go back before results that all replicas
    /// missed. After an error the old state must remain.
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
