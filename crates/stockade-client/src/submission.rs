//! The options and results of a submission.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
};

use stockade_types::{
    BlockProof, Digest, FORMAT_VERSION, Inclusion, Message, PartialTree, Receipt, ReplicaId,
};
use tokio::sync::OnceCell;

use crate::{ClientError, ErrorCode, ProvenResult};

/// The options of one submission.
#[derive(Clone, Copy, Debug, Default)]
pub struct SubmitOptions {
    /// The entry replica to try first. While the client avoids it, another member gets the message, and `entry` a copy if
    /// it answers at its normal speed.
    pub entry: Option<ReplicaId>,
    /// Further replicas that get the message at once, among them an avoided `entry` that gets a copy. The group saves it only once.
    pub duplicate_count: u8,
}

/// The verified part of one block, shared by the messages that one reply acknowledged.
#[derive(Debug)]
pub(crate) struct ProvenLeaves {
    pub proof: Arc<BlockProof>,
    pub tree: PartialTree,
    /// Of those messages, in the order of the reply.
    pub leaf_indexes: Vec<u32>,
    /// Their results that nobody has taken, by index. The first wait for one of them fetches all, up to about 512 KiB.
    pub results: OnceCell<Mutex<BTreeMap<u64, ProvenResult>>>,
}

/// A message whose index the client has verified.
#[derive(Clone, Debug)]
pub struct SavedMessage {
    /// The hash of the group id, nonce, expiry and payload.
    pub message_id: Digest,
    /// The index in the log, from 0.
    pub index: u64,
    /// The height of the message's block.
    pub height: u64,
    /// The replica whose receipt arrived first.
    pub replica: ReplicaId,
    pub(crate) leaves: Arc<ProvenLeaves>,
}

impl SavedMessage {
    /// Returns a receipt that anybody with the group file can verify offline.
    pub fn to_receipt(&self) -> Receipt {
        let proof = self.leaves.proof.clone();
        let path = self.leaves.tree.get_path((self.index - proof.summaries[0].first_index) as u32);
        let inclusion = Inclusion { message_id: self.message_id, index: self.index, path };
        Receipt { format_version: FORMAT_VERSION, inclusion, proof }
    }
}

/// The result of a submission with its history.
#[derive(Clone, Debug)]
pub struct SubmitOutcome {
    /// The submitted message, for a retry.
    pub message: Message,
    /// The verified index, or the error.
    pub result: Result<SavedMessage, ClientError>,
    /// The replica that got the message first; `None` if it was never sent.
    pub first_entry: Option<ReplicaId>,
    /// How often the message was sent, hedges, duplicates and a copy included.
    pub attempt_count: u32,
    /// The distinct refusals, in order. [`ErrorCode::Unspecified`] is a failed connection or an invalid proof.
    pub refusals: Vec<(ReplicaId, ErrorCode)>,
}

pub(crate) struct Submission {
    pub message: Message,
    pub options: SubmitOptions,
    /// Runs on the dispatcher's task.
    pub handle_outcome: Box<dyn FnOnce(SubmitOutcome) + Send>,
}
