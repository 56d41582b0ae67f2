//! Replaces the client's epochs if a recovery has abandoned some of them.
//!
//! Invariant: the new chain verifies from the genesis, has a later recovery than the old one, and ends with a signing id
//! that `f + 1` members of the old chain's newest epoch have stated.
//! Rationale: retired keys can certify a recovery of their own epoch, so a valid chain alone does not suffice.

use stockade_types::{Digest, EpochChain, EpochChainError, EpochProof, ReplicaId};

use crate::{ReplicaFailure, connections::Stub, group::Group, proto};

pub(crate) fn has_signing_id(epochs: &EpochChain, signing_id: Digest) -> bool {
    let numbers = (0..=epochs.get_newest().epoch.number).rev();
    numbers
        .filter_map(|number| epochs.get_membership(number))
        .any(|membership| membership.signing_id == signing_id)
}

pub(crate) fn report_other_history(replica: ReplicaId) -> ReplicaFailure {
    ReplicaFailure::from_invalid_answer(
        replica,
        "the replica states a recovery that contradicts the known epochs",
    )
}

/// Decodes the proofs that `replica` sent, and passes each to `append_proof`.
pub(crate) fn append_proofs(
    replica: ReplicaId,
    response: &proto::EpochsResponse,
    mut append_proof: impl FnMut(EpochProof) -> Result<(), EpochChainError>,
) -> Result<(), ReplicaFailure> {
    response.proofs.iter().try_for_each(|encoding| {
        let proof = borsh::from_slice(encoding).map_err(|error| {
            ReplicaFailure::from_invalid_answer(replica, format!("epoch proof is malformed: {error}"))
        })?;
        append_proof(proof).map_err(|error| ReplicaFailure::from_invalid_answer(replica, error))
    })
}

impl Group {
    /// Asks each of `claimants` in turn, for one `request_timeout`, until one proves the chain of `signing_id`.
    pub async fn adopt_recovered_chain(&self, signing_id: Digest, claimants: &[ReplicaId]) {
        for &replica in claimants {
            let download =
                tokio::time::timeout(self.config.request_timeout, self.fetch_chain(replica, signing_id));
            if let Ok(Some(epochs)) = download.await {
                return self.replace_epochs(epochs);
            }
        }
    }

    /// Returns the chain of `replica` if it states a signing id that the client's epochs lack.
    pub async fn fetch_unknown_chain(
        &self,
        replica: ReplicaId,
    ) -> Result<Option<EpochChain>, ReplicaFailure> {
        let request = proto::EpochsRequest { from_epoch: 1, ..Default::default() };
        let call = |mut stub: Stub| async move { stub.get_epochs(request).await };
        let response = self.call_replica(replica, call).await?;
        match borsh::from_slice(&response.signing_id) {
            Ok(signing_id) if !has_signing_id(&self.get_epochs(), signing_id) => self
                .fetch_chain(replica, signing_id)
                .await
                .map(Some)
                .ok_or_else(|| report_other_history(replica)),
            _ => Ok(None),
        }
    }

    /// Returns the epochs up to the first page that reaches `signing_id`.
    async fn fetch_chain(&self, replica: ReplicaId, signing_id: Digest) -> Option<EpochChain> {
        let mut epochs = EpochChain::from_genesis(self.get_epochs().get_genesis().epoch.clone()).ok()?;
        while epochs.get_newest().signing_id != signing_id {
            let from_epoch = epochs.get_newest().epoch.number + 1;
            let request = proto::EpochsRequest { from_epoch, ..Default::default() };
            let call = |mut stub: Stub| async move { stub.get_epochs(request).await };
            let response = self.call_replica(replica, call).await.ok()?;
            append_proofs(replica, &response, |proof| epochs.append_proof(proof.into())).ok()?;
            epochs.get_membership(from_epoch)?;
        }
        Some(epochs)
    }
}
