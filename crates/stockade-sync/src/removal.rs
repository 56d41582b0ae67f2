//! Tells a replica that missed the closing block of its epoch that a later epoch lacks its key.
//!
//! Invariant: the result needs `f + 1` members of the newest known epoch, and changes only the reported status.

use borsh::{BorshDeserialize, BorshSerialize};
use stockade_types::{Digest, EpochChain, PublicKey, Statement};

use crate::CatchUpContext;

/// The signer's newest epoch is a successor of the epoch with `epoch_digest`, and lacks `public_key`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct RemovedStatement {
    epoch: u64,
    epoch_digest: Digest,
    public_key: PublicKey,
}

impl Statement for RemovedStatement {
    const DOMAIN: &'static str = "stockade/removed";
}

impl RemovedStatement {
    pub fn from_newest_epoch(context: &CatchUpContext) -> Self {
        let (newest, public_key) = (context.position.epochs.get_newest(), context.key.get_public_key());
        Self { epoch: newest.epoch.number, epoch_digest: newest.epoch_digest, public_key }
    }

    pub fn is_proven_by(&self, epochs: &EpochChain) -> bool {
        let newest = &epochs.get_newest().epoch;
        self.epoch < newest.number
            && epochs.get_membership(self.epoch).is_some_and(|known| known.epoch_digest == self.epoch_digest)
            && newest.members.iter().all(|member| member.public_key != self.public_key)
    }
}
