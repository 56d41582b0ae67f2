//! The calls of a follower besides its [stream of blocks](crate::BlockStream).
//!
//! Invariant: only members confirm the end of the log. A follower's answers are proven, or are returned as unverified.

use std::time::Duration;

use bytes::Bytes;
use stockade_types::{
    DeliverySummary, Digest, EpochChain, EpochChainError, HeightRanges, ReplicaId, ResultRequest, encode,
};
use tokio::time::Instant;
use tonic::{Response, Status};

use crate::{
    Client, ClientError, ReplicaFailure,
    connections::{CallMonitor, ReplicationStub},
    group::Group,
    proto,
};

/// What a quorum has confirmed during [`Client::confirm_log_end`].
#[derive(Clone, Debug)]
pub struct LogEnd {
    /// No later epoch had started before the call.
    pub epochs: EpochChain,
    /// A certified block that covers every receipt which was issued before the call. `None` for an empty log.
    pub summary: Option<DeliverySummary>,
}

/// The unverified claim of a member or follower about what it stores.
#[derive(Clone, Debug)]
pub struct Inventory {
    /// Includes the blocks without known damage.
    pub intact_heights: HeightRanges,
    /// Includes the blocks with known damage. `None` if the source lacks [`Client::get_history_part`].
    pub damaged_heights: Option<HeightRanges>,
    /// Includes the blocks whose record fewer than `f + 1` members have supplied.
    pub unconfirmed_heights: HeightRanges,
    /// Includes the messages with results. A range that ends at `u64::MAX` includes future ones.
    pub result_indexes: HeightRanges,
    /// Each of these messages has a stored result. Older ones may be omitted.
    pub stored_result_indexes: HeightRanges,
    /// Whether the source prunes no results.
    pub keeps_all_results: bool,
    /// A Borsh list of `SnapshotOffer`.
    pub snapshot_offers: Bytes,
}

impl Inventory {
    /// Per field. It exceeds the gaps that a log can have.
    pub const MAX_RANGES: usize = 2_048;
    /// It covers those ranges, and the offers of the largest group.
    const MAX_BYTES: usize = 512 << 10;
}

fn decode_stated_ranges(source: ReplicaId, encoding: &[u8]) -> Result<HeightRanges, ReplicaFailure> {
    let report_invalid =
        |cause| ReplicaFailure::from_invalid_answer(source, format!("the inventory is malformed: {cause}"));
    if encoding.len() > size_of::<u32>() + Inventory::MAX_RANGES * size_of::<[u64; 2]>() {
        return Err(report_invalid(format!("a field has more than {} ranges", Inventory::MAX_RANGES)));
    }
    borsh::from_slice(encoding).map_err(|error| report_invalid(error.to_string()))
}

impl Group {
    /// Like [`Self::call_replica`], for the service `Replication`.
    pub async fn call_replication<T, Call: Future<Output = Result<Response<T>, Status>>>(
        &self,
        source: ReplicaId,
        start_call: impl FnOnce(ReplicationStub) -> Call,
    ) -> Result<T, ReplicaFailure> {
        let connection = self.get_connection(source)?;
        let start_call = |_| start_call(connection.replication_stub.clone());
        Ok(self.call_connection(source, &connection, start_call).await?.0.into_inner())
    }

    /// Has no timeout, since no duration suits every link. The caller asks another source beside a late one.
    async fn fetch_part<Call: Future<Output = Result<Response<proto::ReplicationResponse>, Status>>>(
        &self,
        source: ReplicaId,
        start_call: impl FnOnce(ReplicationStub) -> Call,
    ) -> Result<Bytes, ReplicaFailure> {
        let connection = &self.get_connection(source)?;
        let _monitor = CallMonitor { connections: &self.connections, connection, started_at: Instant::now() };
        let response = start_call(connection.replication_stub.clone()).await;
        Ok(response.map_err(|status| ReplicaFailure::from_status(source, &status))?.into_inner().body)
    }
}

impl Client {
    /// Returns the ids that stand for [`crate::ClientConfig::followers`] in calls and failures.
    pub fn list_followers(&self) -> Vec<ReplicaId> {
        self.group.list_followers()
    }

    /// Asks a quorum of the newest epoch for the end of the log, which each answers after a read barrier.
    pub async fn confirm_log_end(&self) -> Result<LogEnd, ClientError> {
        loop {
            let (group, epochs) = (&self.group, self.get_epochs());
            let (summary, confirmation) =
                tokio::join!(group.fetch_newest_block(), group.confirm_epoch(Duration::ZERO));
            if group.is_newest_epoch(epochs.get_newest()) {
                let summary =
                    confirmation.and(summary).map_err(|failures| failures.to_error(epochs.get_newest()))?;
                return Ok(LogEnd { epochs, summary });
            }
        }
    }

    /// Appends those of `epochs` that continue the known ones.
    pub fn append_epochs(&self, epochs: &EpochChain) -> Result<(), EpochChainError> {
        epochs.get_proofs().iter().try_for_each(|proof| self.group.append_epoch((**proof).clone()))
    }

    /// Appends the epochs that `source` can prove, which may name addresses at which the members answer.
    pub async fn fetch_epochs(&self, source: ReplicaId) -> Result<(), ReplicaFailure> {
        self.group.fetch_epochs(source).await
    }

    /// `source` is a member or one of [`Self::list_followers`], as in the following methods.
    pub async fn get_inventory(
        &self,
        source: ReplicaId,
        request: proto::InventoryRequest,
    ) -> Result<Inventory, ReplicaFailure> {
        let call = async |stub: ReplicationStub| {
            stub.max_decoding_message_size(Inventory::MAX_BYTES).get_inventory(request).await
        };
        let response = self.group.call_replication(source, call).await?;
        let decode_ranges = |encoding: &[u8]| decode_stated_ranges(source, encoding);
        // A source of an earlier release omits these fields.
        let decode_optional =
            |encoding: &[u8]| (!encoding.is_empty()).then(|| decode_ranges(encoding)).transpose();
        Ok(Inventory {
            damaged_heights: decode_optional(&response.damaged_heights)?,
            unconfirmed_heights: decode_optional(&response.unconfirmed_heights)?.unwrap_or_default(),
            intact_heights: decode_ranges(&response.intact_heights)?,
            result_indexes: decode_ranges(&response.result_indexes)?,
            stored_result_indexes: decode_optional(&response.stored_result_indexes)?.unwrap_or_default(),
            keeps_all_results: response.keeps_all_results,
            snapshot_offers: response.snapshot_offers,
        })
    }

    /// Returns the unverified response to a Borsh `BlockRequest`. This and the following calls have no timeout.
    pub async fn get_history_part(&self, source: ReplicaId, request: Bytes) -> Result<Bytes, ReplicaFailure> {
        let call = async |mut stub: ReplicationStub| {
            stub.get_history_part(proto::HistoryPartRequest { request }).await
        };
        self.group.fetch_part(source, call).await
    }

    /// Returns an unverified chunk of the snapshot with the manifest `digest`, or that manifest.
    pub async fn get_snapshot_part(
        &self,
        source: ReplicaId,
        digest: Digest,
        chunk_index: Option<u32>,
    ) -> Result<Bytes, ReplicaFailure> {
        let request = proto::SnapshotPartRequest { digest: proto::encode_digests(&[digest]), chunk_index };
        let call = async |mut stub: ReplicationStub| stub.get_snapshot_part(request).await;
        self.group.fetch_part(source, call).await
    }

    /// Returns the unverified response to `request`.
    pub async fn get_result_part(
        &self,
        source: ReplicaId,
        request: ResultRequest,
    ) -> Result<Bytes, ReplicaFailure> {
        let request = proto::ResultPartRequest { request: encode(&request).into() };
        let call = async |mut stub: ReplicationStub| stub.get_result_part(request).await;
        self.group.fetch_part(source, call).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refuses_an_inventory_with_too_many_ranges() {
        for (range_count, is_valid) in [(Inventory::MAX_RANGES, true), (Inventory::MAX_RANGES + 1, false)] {
            let ranges: HeightRanges = (0..range_count as u64).map(|index| 2 * index).collect();
            assert_eq!(decode_stated_ranges(ReplicaId::from_index(0), &encode(&ranges)).is_ok(), is_valid);
        }
    }
}
