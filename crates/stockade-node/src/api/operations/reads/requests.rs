//! Runs reads of stored history within a client's limits.
//!
//! Invariant: a read sees every block that was delivered before it began. An answer that rests on the absence
//! of data needs [`Evidence`], since a replica that is behind or was paused may merely lack the data.

use std::{
    io,
    sync::Arc,
    time::{Duration, Instant},
};

use stockade_proto::{ErrorCode, MAX_DESCENDANT_COUNT};
use stockade_storage::Reader;
use stockade_types::{BlockHeader, BlockProof, DeliverySummary, Digest, Receipt};

use super::{
    history::{Evidence, History, Location, choose_page_bytes, withhold_pruned},
    read_pool::ReadPool,
};
use crate::api::{
    limits::{ApiError, ClientQuota},
    operations::log_progress::{LogProgress, ReadMode},
};

/// Storage makes a delivered block readable within milliseconds, unless the disk has stalled.
const STORAGE_TIMEOUT: Duration = Duration::from_secs(2);
/// Includes the wait for a permit and a read thread, which reads of a stalled disk can hold indefinitely.
const READ_TIMEOUT: Duration = Duration::from_secs(10);

pub enum Lookup {
    Saved(Receipt),
    Pending,
    Unknown,
    Expired,
}

/// The messages that wait for a receipt, which a lookup reports as pending.
pub trait PendingMessages: Sync {
    fn is_pending(&self, message_id: &Digest) -> bool;

    /// Returns whether the message was neither saved nor expired at its admission, so that no pruned block holds it.
    fn is_admitted(&self, message_id: &Digest) -> bool;
}

pub struct Reads {
    pub progress: Arc<LogProgress>,
    history: Arc<History>,
    read_pool: ReadPool,
}

impl Reads {
    pub fn start(reader: Reader, progress: Arc<LogProgress>) -> io::Result<Self> {
        let history = Arc::new(History::new(reader, progress.clone()));
        Ok(Self { progress, history, read_pool: ReadPool::start()? })
    }

    /// Runs `read` on a read thread, within the client's limit on concurrent reads. `complete_height` is from
    /// [`LogProgress::wait_for_complete_log`], unless the only negative answer is `pruned`, which is about this replica.
    /// `read` can still run after [`READ_TIMEOUT`], so it must not reply to the client itself.
    pub async fn read_once<T: Send + 'static>(
        &self,
        client: &ClientQuota,
        complete_height: Result<u64, ApiError>,
        read: impl FnOnce(&History, Evidence) -> Result<T, ApiError> + Send + 'static,
    ) -> Result<T, ApiError> {
        let (history, delivered_height) = (self.history.clone(), self.progress.get_delivered_height());
        // The time in the queue counts, so that queued reads do not wait for storage one after another.
        let storage_deadline = Instant::now() + STORAGE_TIMEOUT;
        let read_with_permit = move |permit| {
            // The permit lives as long as the read, even if the client disconnects.
            let _permit = permit;
            let wait_for_height = |height, timeout| match history.reader.wait_for_height(height, timeout) {
                true => Ok(()),
                false => Err(ApiError::new(
                    ErrorCode::Unavailable,
                    format!("storage has not reached height {height}"),
                )),
            };
            wait_for_height(delivered_height, storage_deadline.saturating_duration_since(Instant::now()))?;
            let evidence = complete_height.and_then(|height| wait_for_height(height, Duration::ZERO));
            read(&history, evidence.clone()).map_err(|error| withhold_pruned(error, &evidence))
        };
        let job = async {
            let permit = client.reads.clone().acquire_owned().await;
            self.read_pool.run_read(move || read_with_permit(permit)).await
        };
        tokio::time::timeout(READ_TIMEOUT, job).await.map_err(|_| {
            ApiError::new(
                ErrorCode::Unavailable,
                format!("storage has not completed the read within {READ_TIMEOUT:?}"),
            )
        })?
    }

    /// Like [`Self::read_once`] under the read lease, and reads again after a barrier if the answer needs evidence. A
    /// positive answer therefore waits for no block.
    async fn read_history<T: Send + 'static>(
        &self,
        client: &ClientQuota,
        mode: ReadMode,
        read: impl FnOnce(&History, Evidence) -> Result<T, ApiError> + Clone + Send + 'static,
    ) -> Result<T, ApiError> {
        self.progress.wait_for_lease(mode).await?;
        let no_evidence = ApiError::from_missing_evidence();
        match self.read_once(client, Err(no_evidence.clone()), read.clone()).await {
            Err(error) if error == no_evidence => {
                self.read_once(client, self.progress.wait_for_log_end(mode).await, read).await
            }
            result => result,
        }
    }

    /// Like [`Self::read_history`], for a large response: it needs capacity in the client's unsent bytes.
    pub async fn read_large<T: Send + 'static>(
        &self,
        client: &Arc<ClientQuota>,
        mode: ReadMode,
        read: impl FnOnce(&History, Evidence) -> Result<T, ApiError> + Clone + Send + 'static,
    ) -> Result<T, ApiError> {
        let unsent_bytes = client.unsent_bytes.clone();
        let read_within_limit = move |history: &History, evidence| {
            unsent_bytes.check_capacity(0, 100).and_then(|()| read(history, evidence))
        };
        self.read_history(client, mode, read_within_limit).await
    }

    /// Like [`Self::read_large`], for a page whose `max_bytes` is the last argument of `read`. If other clients take
    /// its capacity during the read, it is read again at half that size or less.
    pub async fn read_fitting_page<T: Send + 'static>(
        &self,
        client: &Arc<ClientQuota>,
        mode: ReadMode,
        read: impl FnOnce(&History, Evidence, usize) -> Result<T, ApiError> + Clone + Send + 'static,
        get_size_bytes: fn(&T) -> usize,
    ) -> Result<T, ApiError> {
        let mut max_bytes = choose_page_bytes(client);
        loop {
            let read = read.clone();
            let page = self
                .read_large(client, mode, move |history, evidence| read(history, evidence, max_bytes))
                .await?;
            let next_max_bytes = choose_page_bytes(client);
            match client.unsent_bytes.check_shared_capacity(get_size_bytes(&page)) {
                Err(_) if next_max_bytes <= max_bytes / 2 => max_bytes = next_max_bytes,
                result => return result.map(|()| page),
            }
        }
    }

    pub async fn lookup_message(
        &self,
        client: &ClientQuota,
        mode: ReadMode,
        pending: &impl PendingMessages,
        message_id: Digest,
        expires_at_ms: Option<u64>,
    ) -> Result<Lookup, ApiError> {
        let is_admitted = || pending.is_admitted(&message_id);
        if is_admitted() {
            let lookup =
                self.read_message_state(client, mode, pending, message_id, expires_at_ms, true).await?;
            // A snapshot that is restored during the barrier may cover the message, and ends its admission.
            if !matches!(lookup, Lookup::Pending) || is_admitted() {
                return Ok(lookup);
            }
        }
        self.read_message_state(client, mode, pending, message_id, expires_at_ms, false).await
    }

    /// With `is_admitted`, it assumes that no pruned block holds the message.
    async fn read_message_state(
        &self,
        client: &ClientQuota,
        mode: ReadMode,
        pending: &impl PendingMessages,
        message_id: Digest,
        expires_at_ms: Option<u64>,
        is_admitted: bool,
    ) -> Result<Lookup, ApiError> {
        let is_pending = pending.is_pending(&message_id);
        let read = move |history: &History, evidence: Evidence| match history
            .locate_message(message_id, expires_at_ms)
        {
            Ok(Location::Saved { height, .. }) if height > history.reader.get_certified_height() => {
                evidence.map(|()| Lookup::Pending)
            }
            Ok(Location::Saved { height, index }) => {
                history.read_receipt(message_id, height, index).map(Lookup::Saved)
            }
            Ok(Location::Absent) if is_pending => evidence.map(|()| Lookup::Pending),
            Ok(Location::Expired { .. }) => Ok(Lookup::Expired),
            Ok(Location::Absent) => evidence.map(|()| Lookup::Unknown),
            Err(error) if is_admitted && error.code == ErrorCode::Pruned => {
                evidence.map(|()| Lookup::Pending)
            }
            Err(error) => Err(error),
        };
        self.read_history(client, mode, read).await
    }

    /// The proof includes the summaries of up to `descendant_count` further blocks. Only such a request accepts a damaged
    /// or missing block, which can have a proof but has no header.
    pub async fn read_block(
        &self,
        client: &Arc<ClientQuota>,
        mode: ReadMode,
        height: u64,
        descendant_count: u32,
    ) -> Result<ProvenBlock, ApiError> {
        let read =
            move |history: &History, evidence| read_proven_block(history, evidence, height, descendant_count);
        self.read_large(client, mode, read).await
    }

    /// Returns the last heights and digests of the lowest pinned windows from `height` on.
    pub async fn read_pinned_digests(
        &self,
        client: &ClientQuota,
        mode: ReadMode,
        height: u64,
    ) -> Result<Vec<(u64, Digest)>, ApiError> {
        let read = move |history: &History, _| {
            let pins = history.reader.get_pins();
            let digests =
                pins.windows.range(height..).filter_map(|(&height, window)| Some((height, window.digest?)));
            Ok(digests.take(stockade_proto::MAX_PINNED_DIGESTS).collect())
        };
        self.read_history(client, mode, read).await
    }

    /// Like [`Self::read_block`], but returns only the summaries if no stored certificate is near enough to prove them.
    pub async fn read_block_or_summaries(
        &self,
        client: &Arc<ClientQuota>,
        mode: ReadMode,
        height: u64,
        descendant_count: u32,
    ) -> Result<BlockRange, ApiError> {
        let read = move |history: &History, evidence| {
            read_proven_block(history, evidence, height, descendant_count)
                .map(|block| BlockRange::Proven(block.into()))
                .or_else(|error| {
                    let last_height =
                        height.saturating_add(descendant_count.min(MAX_DESCENDANT_COUNT).into());
                    history
                        .reader
                        .read_summaries(height..=last_height)
                        .map(BlockRange::Uncertified)
                        .ok_or(error)
                })
        };
        self.read_large(client, mode, read).await
    }
}

/// The header is `None` if the block is damaged or missing.
type ProvenBlock = (Option<BlockHeader>, BlockProof);

pub enum BlockRange {
    Proven(Box<ProvenBlock>),
    Uncertified(Vec<DeliverySummary>),
}

fn read_proven_block(
    history: &History,
    evidence: Evidence,
    height: u64,
    descendant_count: u32,
) -> Result<ProvenBlock, ApiError> {
    if height == 0 {
        return Err(ApiError::new(
            ErrorCode::NotFound,
            "height 0 has no block; the first block has height 1",
        ));
    }
    let newest_height = history.reader.get_certified_height();
    if height > newest_height {
        evidence?;
        if height <= history.reader.get_final_height() {
            history.reader.read_block(height)?;
            return Err(ApiError::from_uncertified_height(height));
        }
        let message = format!("height {height} is above the newest certified height {newest_height}");
        return Err(ApiError::new(ErrorCode::NotFound, message));
    }
    let last_height = newest_height.min(height + u64::from(descendant_count.min(MAX_DESCENDANT_COUNT)));
    let header = match history.reader.read_block(height) {
        Err(_) if descendant_count > 0 => None,
        block => Some(block?.header.clone()),
    };
    Ok((header, history.reader.read_range_proof(height..=last_height)?))
}
