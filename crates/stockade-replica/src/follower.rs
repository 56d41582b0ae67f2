//! The state of a process that copies the log, and has no key.
//!
//! Invariants:
//! - A block is stored only with the record that its execution yields, so the log and its checkpoints equal a member's.
//! - The read lease runs from the start of a quorum's confirmation, and only while the log is known to be a prefix of the
//!   confirmed history: it agrees with each closing block, and has passed the newest recovery.
//!
//! Memory: the deduplication table, its encoding while the disk is full, a [`HistoryPin`], and the outputs of one block.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
};

use bytes::Bytes;
use stockade_accountability::Governance;
use stockade_consensus::{Ledger, LedgerState};
use stockade_sync::{HistoryPin, StoredHistory};
use stockade_types::{
    Batch, Checkpoint, DeliverySummary, EpochChain, FinalBlock, Instant, LogRecord, MemberSet, Message, Now,
    RecoveredState, ReplicaId, ResultRequest, is_bug_planted,
};

use crate::{
    Admission, CatchUpStatus, Input, Output, Precedence, Protocol, RecordRejection, ReplicaStatus, Role,
    ServiceInput, ServiceOutput, SnapshotId, StartError, StorageInput, UnreadyCause,
    checkpoint::{ReplayedLog, create_checkpoint, decode_checkpoint, replay_log},
    read_lease::compute_lease_expiry,
    tuning::CHECKPOINT_INTERVAL_BLOCKS,
};

/// A follower whose newest block is older than the confirmed one by more than this is not ready.
const MAX_LAG_MS: u64 = 3_000;
/// The one that replaced the log, and a later one for the service.
const MAX_SNAPSHOTS: usize = 2;

/// The driver fetches and verifies the blocks, the snapshots and the confirmations.
pub struct Follower {
    ledger: Ledger,
    governance: Arc<Governance>,
    delivered_epochs: EpochChain,
    /// The newest confirmed ones, or those of the start.
    known_epochs: EpochChain,
    lease_expiry: Instant,
    confirmed_block: Option<DeliverySummary>,
    confirmed_at: Instant,
    /// Of the newest checkpoint. Storage prunes only below it.
    replay_from_height: u64,
    snapshots: BTreeSet<SnapshotId>,
    /// For the archives that have this follower as an upstream.
    history_pin: HistoryPin,
    stored_history: Option<StoredHistory>,
    has_spare_space: bool,
    catch_up: CatchUpStatus,
    needed_snapshot_height: Option<u64>,
    result_needs: Option<Vec<(ResultRequest, MemberSet)>>,
    outputs: VecDeque<Output>,
}

impl Follower {
    /// `replay` yields the stored blocks, as for [`crate::Replica::start`].
    pub fn start(
        known_epochs: EpochChain,
        mut recovered: RecoveredState,
        replay: impl Iterator<Item = Arc<FinalBlock>>,
    ) -> Result<Self, StartError> {
        let replay_from_height = recovered.checkpoint.as_ref().map_or(1, |stored| stored.replay_from_height);
        let ReplayedLog { ledger, governance, epochs, .. } =
            replay_log(&known_epochs, &mut recovered, replay)?;
        Ok(Self {
            ledger,
            governance,
            outputs: [Output::SetEpochs(epochs.clone())].into(),
            delivered_epochs: epochs,
            known_epochs,
            lease_expiry: Instant::default(),
            confirmed_block: None,
            confirmed_at: Instant::default(),
            replay_from_height,
            snapshots: BTreeSet::new(),
            history_pin: HistoryPin::default(),
            stored_history: None,
            has_spare_space: false,
            catch_up: CatchUpStatus::default(),
            needed_snapshot_height: None,
            result_needs: None,
        })
    }

    pub fn get_ledger_state(&self) -> &LedgerState {
        self.ledger.get_state()
    }

    pub fn get_delivered_epochs(&self) -> &EpochChain {
        &self.delivered_epochs
    }

    /// See [`ServiceInput::NeedSnapshot`].
    pub fn get_needed_snapshot_height(&self) -> Option<u64> {
        self.needed_snapshot_height
    }

    /// Returns the height from which no block may be pruned, since a caller is still fetching it.
    pub fn get_pinned_height(&self) -> Option<u64> {
        self.history_pin.get_height(self.stored_history.as_ref()?, self.has_spare_space)
    }

    /// Returns the newest [`ServiceInput::ResultNeeds`] since the last call.
    pub fn take_result_needs(&mut self) -> Option<Vec<(ResultRequest, MemberSet)>> {
        self.result_needs.take()
    }

    /// Executes and delivers the next block. `record` has a certified summary, and `batches` continue the lanes.
    /// The follower is unusable after an error.
    pub fn append_block(&mut self, record: FinalBlock, batches: Vec<Arc<Batch>>) -> Result<(), StartError> {
        let (height, previous_height) = (record.header.height, self.ledger.get_head().height);
        let membership = self.delivered_epochs.get_newest();
        self.ledger.execute_block(&record.header, record.summary.block, &batches, membership);
        let delivered = (self.ledger.finalize_block(record.certificate, record.next_epoch))
            .filter(|delivered| delivered.block.summary == record.summary)
            .ok_or(StartError::LogGap { height, previous_height })?;
        let block = &delivered.block;
        if let Some(proof) = block.to_epoch_proof() {
            self.delivered_epochs.append_proof(Arc::new(proof))?;
            self.outputs.push_back(Output::SetEpochs(self.delivered_epochs.clone()));
        }
        Governance::apply_block(&mut self.governance, &self.delivered_epochs, &block.header, &block.records);
        self.outputs.extend(batches.into_iter().map(|batch| Output::Append(LogRecord::Batch(batch))));
        self.outputs.push_back(Output::Append(LogRecord::Final(block.clone())));
        if height.is_multiple_of(CHECKPOINT_INTERVAL_BLOCKS) {
            self.append_checkpoint();
        }
        self.outputs.push_back(Output::Deliver(Arc::new(delivered)));
        Ok(())
    }

    fn append_checkpoint(&mut self) {
        // Restored entries cannot be rebuilt from stored blocks, so their checkpoint stays the newest.
        if !self.ledger.has_restored_entries() {
            self.store_checkpoint(create_checkpoint(&self.ledger, &self.governance));
        }
    }

    fn store_checkpoint(&mut self, checkpoint: Checkpoint) {
        self.replay_from_height = checkpoint.replay_from_height;
        self.outputs.push_back(Output::Append(LogRecord::Checkpoint(checkpoint.into())));
    }

    /// Lets storage prune below `expired_height`, as far as the messages there have expired. Call it repeatedly while the
    /// disk is full, since no block then causes a checkpoint or removes an entry from the deduplication table.
    pub fn release_expired_blocks(&mut self, now: Instant, expired_height: u64) {
        if expired_height <= self.replay_from_height {
            return;
        }
        let elapsed_ms = (now.max(self.confirmed_at) - self.confirmed_at).as_millis() as u64;
        let group_time_ms =
            self.confirmed_block.map_or(0, |block| block.timestamp_ms.saturating_add(elapsed_ms));
        if self.ledger.get_replay_height() > self.replay_from_height {
            self.append_checkpoint();
        } else if self.ledger.is_table_expired_at(group_time_ms) {
            // The next blocks are older than `group_time_ms`, so their execution still needs the table.
            let Checkpoint { height, state, .. } = create_checkpoint(&self.ledger, &self.governance);
            let mut state = Vec::from(state);
            self.ledger.export_entries(&mut state);
            self.store_checkpoint(Checkpoint { height, replay_from_height: height + 1, state: state.into() });
        }
    }

    /// Continues the log after a certified snapshot above its head, whose next block is of `epoch` in `epochs`.
    pub fn restore_snapshot(
        &mut self,
        checkpoint: Checkpoint,
        epoch: u64,
        epochs: &EpochChain,
    ) -> Result<(), StartError> {
        self.check_history(epochs)?;
        let (ledger, governance) = decode_checkpoint(&checkpoint)?;
        for proof in epochs.get_proofs().iter().filter(|proof| proof.epoch.number <= epoch) {
            self.delivered_epochs.append_proof(proof.clone())?;
        }
        let (first_index, epoch_proofs) =
            (ledger.get_head().message_count, self.delivered_epochs.get_proofs().to_vec());
        (self.ledger, self.governance) = (ledger, Arc::new(governance));
        self.replay_from_height = checkpoint.replay_from_height;
        let output =
            ServiceOutput::InstallCheckpoint { checkpoint: checkpoint.into(), epoch_proofs, first_index };
        self.outputs.extend([Output::SetEpochs(self.delivered_epochs.clone()), Output::Service(output)]);
        Ok(())
    }

    /// Records that a quorum of the newest of `epochs` has run after `started_at`, and that its log ended at `block`.
    /// Fails if a recovery has abandoned the own log.
    pub fn record_confirmation(
        &mut self,
        started_at: Instant,
        epochs: EpochChain,
        block: Option<DeliverySummary>,
    ) -> Result<(), StartError> {
        self.check_history(&epochs)?;
        (self.known_epochs, self.confirmed_block, self.confirmed_at) = (epochs, block, started_at);
        self.lease_expiry = compute_lease_expiry(started_at);
        Ok(())
    }

    fn check_history(&self, epochs: &EpochChain) -> Result<(), StartError> {
        let (head, proofs) = (self.ledger.get_head(), self.delivered_epochs.get_proofs());
        // A recovery reuses the numbers of abandoned epochs.
        (proofs.iter().try_for_each(|proof| epochs.check_header(&proof.closing_header)))
            .and_then(|()| epochs.check_log_end(&self.delivered_epochs, head.height, head.digest))
            .or_else(|error| if is_bug_planted("follower_ignores_recovery") { Ok(()) } else { Err(error) })
            .map_err(StartError::AbandonedLog)
    }

    fn handle_service_input(&mut self, input: ServiceInput) {
        let catch_up = &mut self.catch_up;
        match input {
            ServiceInput::NeedSnapshot(height) => return self.needed_snapshot_height = height,
            ServiceInput::ResultNeeds(needs) => return self.result_needs = Some(needs),
            ServiceInput::ServiceDiverged { height, refuted_height } => {
                (catch_up.diverged_height, catch_up.refuted_height) = (Some(height), refuted_height)
            }
            ServiceInput::ServiceReset => (catch_up.diverged_height, catch_up.refuted_height) = (None, None),
            _ => return,
        }
        self.outputs.push_back(Output::Service(ServiceOutput::Status(catch_up.clone())));
    }

    fn add_snapshot(&mut self, id: SnapshotId) {
        self.snapshots.insert(id);
        while self.snapshots.len() > MAX_SNAPSHOTS
            && let Some(oldest) = self.snapshots.pop_first()
        {
            self.outputs.push_back(Output::Service(ServiceOutput::DeleteSnapshot(oldest)));
        }
        self.needed_snapshot_height = None;
        self.catch_up.certified_snapshots = self.snapshots.iter().rev().copied().collect();
        self.outputs.push_back(Output::Service(ServiceOutput::Status(self.catch_up.clone())));
    }
}

impl Protocol for Follower {
    fn handle_input(&mut self, now: Now, input: Input) {
        match input {
            Input::Service(input) => self.handle_service_input(input),
            Input::Storage(StorageInput::SnapshotStored { id, certification: Some(_), .. }) => {
                self.add_snapshot(id)
            }
            Input::Storage(StorageInput::History(stored)) => {
                if self.stored_history.is_none() {
                    self.history_pin.restore_statement(now.instant, &stored);
                }
                self.stored_history = Some(stored);
            }
            Input::Storage(StorageInput::SpareSpace(has_spare_space)) => {
                self.has_spare_space = has_spare_space
            }
            Input::Storage(StorageInput::FollowerNeeds(needs))
                if !is_bug_planted("follower_ignores_stated_heights") =>
            {
                // Every caller repeats its statement without a link, so none is awaited for longer.
                self.history_pin.expire_statements(now.instant, true);
                self.history_pin.record_follower_needs(now.instant, &needs);
            }
            _ => {}
        }
    }

    fn submit_message(&mut self, _now: Now, _message: Message, _precedence: Precedence) -> Admission {
        Admission::Unavailable
    }

    fn submit_record(&mut self, _now: Now, _record: Bytes) -> Result<(), RecordRejection> {
        Err(RecordRejection("a follower orders no records".into()))
    }

    fn make_progress(&mut self, _now: Now) {}

    fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    fn get_deadline(&self) -> Instant {
        Instant(u64::MAX)
    }

    fn get_governance(&self) -> &Arc<Governance> {
        &self.governance
    }

    /// `replica`, `leader` and `view` are 0, and have no meaning.
    fn get_status(&self, now: Now) -> ReplicaStatus {
        let (head, delivered) = (self.ledger.get_head(), self.delivered_epochs.get_newest());
        let has_passed_recovery = delivered.last_recovery >= self.known_epochs.get_newest().last_recovery;
        let (confirmed_height, confirmed_ms) =
            self.confirmed_block.map_or((0, 0), |block| (block.height, block.timestamp_ms));
        let unready_cause = if self.lease_expiry <= now.instant {
            Some(UnreadyCause::NoQuorum)
        } else {
            let is_behind = head.timestamp_ms.saturating_add(MAX_LAG_MS) < confirmed_ms;
            (is_behind || !has_passed_recovery).then_some(UnreadyCause::CatchingUp)
        };
        ReplicaStatus {
            replica: ReplicaId::from_index(0),
            role: Role::Follower,
            is_ready: unready_cause.is_none(),
            unready_cause,
            key_state: crate::KeyState::Unlisted,
            read_lease_expiry: if has_passed_recovery { self.lease_expiry } else { Instant::default() },
            is_file_copy: false,
            is_draining: false,
            epoch: delivered.epoch.number,
            view: 0,
            leader: ReplicaId::from_index(0),
            height: head.height,
            certified_height: confirmed_height.max(head.height),
            group_height: confirmed_height.max(head.height),
            block_timestamp_ms: head.timestamp_ms,
            message_count: head.message_count,
            live_message_count: self.ledger.get_live_message_count(),
            has_restored_messages: self.ledger.has_restored_entries(),
            unordered_bytes: 0,
            timeliness: Default::default(),
            suspicion: None,
            view_change_cause: None,
            view_change_code: None,
            is_deduplication_full: false,
            is_group_space_low: false,
            deduplication_used_percent: 0,
            clock_offset_ms: 0,
            limit_bytes_per_s: None,
            block_interval_ms: delivered.epoch.parameters.block_interval_ms,
            ordered_bytes: 0,
            peers: Vec::new(),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use stockade_sync::FollowerNeeds;
    use stockade_types::testing::TestGroup;

    use super::*;

    #[test]
    fn pins_the_expired_blocks_that_a_caller_needs() {
        let epochs = TestGroup::new(4).epochs;
        let mut follower = Follower::start(epochs, RecoveredState::default(), std::iter::empty()).unwrap();
        let stored = StoredHistory {
            held_ranges: (820..=1_000).into(),
            expired_height: 900,
            min_pinned_height: 800,
            ..StoredHistory::default()
        };
        // Each row has the time in seconds, the stated height, whether space is spare, and the expected pin.
        for (time_s, stated_height, has_spare_space, expected) in [
            (0, None, true, Some(820)),
            (20, None, true, None),
            (21, Some(850), true, Some(850)),
            (22, Some(1), true, Some(800)),
            (23, Some(850), false, None),
            (24, None, true, Some(850)),
            (200, None, true, None),
        ] {
            let now = Now { instant: Instant::default() + Duration::from_secs(time_s), unix_ms: 0 };
            let mut needs = FollowerNeeds::default();
            if stated_height.is_some() {
                needs.add_statement(1, stated_height, None);
            }
            for input in [
                StorageInput::History(stored.clone()),
                StorageInput::SpareSpace(has_spare_space),
                StorageInput::FollowerNeeds(needs),
            ] {
                follower.handle_input(now, Input::Storage(input));
            }
            assert_eq!(follower.get_pinned_height(), expected, "time_s={time_s}");
        }
    }
}
