//! Fetches the required blocks below the head that the disk lacks or cannot read.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use stockade_gossip::{FetchSpec, Outcome};
use stockade_types::{HeightRanges, MemberSet, ReplicaId};

use super::{
    BlockRepair, DamagedBlock, StoredHistory, backfill::Backfill, encoding::DAMAGED_ENTRY_BODY,
    single_holder_repair::SingleHolderRepair,
};
use crate::{Inventory, PeerInventory, ServiceOutput, SyncContext, SyncEvent, SyncRequest};

#[derive(Debug, Default)]
pub(crate) struct Reconciler {
    repair: BlockRepair,
    single_holder_repair: SingleHolderRepair,
    /// The newest list, until [`Self::collect_needs`] has passed it to `single_holder_repair`.
    new_damaged_blocks: Option<Vec<DamagedBlock>>,
    backfill: Backfill,
    /// By damaged height, whose count storage bounds: the peers that have responded that their copy is damaged too.
    damaged_heights: BTreeMap<u64, MemberSet>,
    verified_bytes: u64,
    last_damaged_heights: (u64, u64),
    events: VecDeque<SyncEvent>,
}

impl Reconciler {
    pub fn set_stored_history(&mut self, stored: StoredHistory) {
        self.backfill.set_stored_history(stored);
    }

    /// Replaces the list of stored blocks that cannot be read.
    pub fn set_damaged_blocks(&mut self, blocks: &[DamagedBlock]) {
        self.repair.set_damaged_blocks(blocks);
        self.new_damaged_blocks = Some(blocks.to_vec());
        let find_last_height = |is_intact: fn(&DamagedBlock) -> bool| {
            blocks.iter().filter(|block| !is_intact(block)).map(|block| block.height).max().unwrap_or(0)
        };
        self.last_damaged_heights =
            (find_last_height(|block| block.is_readable), find_last_height(|block| block.is_record_readable));
    }

    pub fn set_damaged_heights(&mut self, heights: Vec<u64>) {
        let create_entry = |height| (height, self.damaged_heights.get(&height).copied().unwrap_or_default());
        self.damaged_heights = heights.into_iter().map(create_entry).collect();
    }

    /// The log continues after the snapshot at `height`.
    pub fn record_restore(&mut self, height: u64) {
        (self.repair, self.single_holder_repair) = Default::default();
        self.backfill.record_restore(height);
    }

    /// A member's successor does not vouch for what the member returned.
    pub fn reset_member(&mut self, peer: ReplicaId) {
        self.repair.reset_member(peer);
        self.backfill.reset_member(peer);
    }

    /// Returns `None` until the driver's first report.
    pub fn get_stored_history(&self) -> Option<StoredHistory> {
        self.backfill.get_stored_history()
    }

    /// Returns the start of the held range that contains the head.
    pub fn get_first_height(&self) -> u64 {
        self.backfill.get_first_height()
    }

    pub fn get_first_confirmed_height(&self) -> u64 {
        self.backfill.get_first_confirmed_height()
    }

    pub fn get_damaged_ranges(&self) -> HeightRanges {
        self.damaged_heights.keys().copied().collect()
    }

    /// Returns the heights whose record and batches are readable. The range of the head ends at `u64::MAX`.
    pub fn get_readable_ranges(&self) -> HeightRanges {
        HeightRanges::from(self.get_first_height()..=u64::MAX).compute_difference(&self.get_damaged_ranges())
    }

    /// Returns the held heights whose records may be unconfirmed.
    pub fn get_unconfirmed_ranges(&self) -> HeightRanges {
        (self.get_first_height()..=self.get_first_confirmed_height().saturating_sub(1)).into()
    }

    /// Returns the required heights that are absent or damaged.
    pub fn get_missing_ranges(&self) -> HeightRanges {
        let expired_height = self.get_stored_history().map_or(0, |stored| stored.expired_height);
        HeightRanges::from(expired_height.max(1)..=u64::MAX).compute_difference(&self.get_readable_ranges())
    }

    /// Returns the size of all missing items that were fetched and verified since the start.
    pub fn get_verified_bytes(&self) -> u64 {
        self.verified_bytes
    }

    /// Returns whether `peer` can supply no missing item.
    pub fn has_exhausted(&self, peers: &PeerInventory, peer: ReplicaId) -> bool {
        let height = self.get_first_height().saturating_sub(1);
        let holders = peers.get_availability(height).get_all_holders();
        let intact_holders = peers.get_record_availability(height).get_all_holders();
        let has_other_damaged_holder = !(holders - intact_holders).without(peer).is_empty();
        let may_extend =
            height > 0 && if has_other_damaged_holder { intact_holders } else { holders }.contains(peer);
        let may_repair = |(&height, responders): (&u64, &MemberSet)| {
            peers.may_have_intact_block(peer, height, responders.contains(peer))
        };
        !may_extend && !self.damaged_heights.iter().any(may_repair)
    }

    /// Returns the fields of the inventory that describe the log as one range.
    pub fn describe_log(&self) -> Inventory {
        Inventory {
            first_height: self.get_first_confirmed_height(),
            unconfirmed_count: self.get_first_confirmed_height() - self.get_first_height(),
            last_damaged_height: self.last_damaged_heights.0,
            last_damaged_record_height: self.last_damaged_heights.1,
            ..Inventory::default()
        }
    }

    /// `linked` are the peers with a link. While `is_paused`, only damaged blocks are fetched.
    pub fn collect_needs(
        &mut self,
        context: &SyncContext,
        peers: &PeerInventory,
        linked: MemberSet,
        is_paused: bool,
    ) -> Vec<(SyncRequest, FetchSpec)> {
        let epochs = context.position.epochs;
        if let Some(blocks) = self.new_damaged_blocks.take() {
            self.single_holder_repair.set_damaged_blocks(context.now, &blocks);
        }
        let repair_needs = self.repair.get_needs(context.now, context.peers);
        let mut needs: Vec<_> =
            repair_needs.into_iter().map(|(request, spec)| (request.into(), spec)).collect();
        let get_availability = |height| peers.get_record_availability(height);
        let get_holders = |height| (linked & context.peers) - get_availability(height).pruners;
        needs.extend(self.single_holder_repair.collect_needs(context, get_holders).unwrap_or_default());
        self.events.extend(self.single_holder_repair.poll_block(epochs).map(SyncEvent::Repaired));
        // The holder that was asked has stated the damage in its response, which can precede its inventory.
        self.backfill.omit_lost_batch(|height, holder| {
            let availability = get_availability(height);
            let damaged_peers = peers.get_damaged_peers(height).with(holder);
            let quorum = epochs.get_newest().thresholds.quorum;
            ((availability.get_all_holders() & context.peers) - damaged_peers).is_empty()
                && ((availability.pruners | damaged_peers) & context.peers).len() + 1 >= quorum
        });
        needs.extend(self.backfill.collect_needs(context, is_paused, get_availability));
        while let Some(block) = self.backfill.poll_block(epochs) {
            self.verified_bytes += block.batches.iter().map(|batch| batch.charge_bytes).sum::<u64>();
            self.events.push_back(SyncEvent::Service(ServiceOutput::PrependBlock(block)));
        }
        needs
    }

    /// Returns `None` if `request` is not one of the reconciler's.
    pub fn handle_response(
        &mut self,
        context: &SyncContext,
        peer: ReplicaId,
        request: SyncRequest,
        body: &Bytes,
    ) -> Option<Outcome> {
        match request {
            SyncRequest::History(request) => {
                self.repair.handle_response(context.now, context.position.epochs, peer, request, body)
            }
            _ if self.single_holder_repair.owns_request(request) => {
                let outcome = self.single_holder_repair.handle_response(context, peer, request, body);
                // Only the first such response ends the attempt, so that a lost block is not requested in a busy loop.
                if let SyncRequest::RetainedBlocks { height, .. } = request
                    && outcome.is_some()
                    && body == DAMAGED_ENTRY_BODY
                    && self.damaged_heights.get_mut(&height).is_some_and(|responders| responders.insert(peer))
                {
                    self.single_holder_repair.cancel_attempt();
                }
                Some(outcome.unwrap_or(Outcome::Missing))
            }
            SyncRequest::RecordDigests { .. } | SyncRequest::RetainedBlocks { .. } => {
                Some(self.backfill.handle_response(context, peer, request, body))
            }
            _ => None,
        }
    }

    pub fn poll_event(&mut self) -> Option<SyncEvent> {
        self.events.pop_front().or_else(|| self.repair.poll_block().map(SyncEvent::Repaired))
    }
}
