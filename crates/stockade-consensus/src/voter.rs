//! The voting rules on which safety depends, and the signing state that covers each signature.
//!
//! Invariants:
//! - Within a view, each prepare is higher than the last and extends the *anchor*: first the block that the view's
//!   reports name, then the previous prepare, or a certificate of this view that is at least as high. All prepare
//!   certificates of a view therefore lie on one chain.
//! - `prepared` holds only *available* certificates, whose whole unfinalized chain the replica holds and has found
//!   valid, and it never decreases within an epoch. Any other certificate only raises the anchor, in memory.
//! - A commit vote names `prepared`, if that is of the current view, or one of its ancestors.
//! - Nothing is signed for a view below the current one, so a report covers every earlier commit vote.
//! - Each prepare reserves the next heights of its view. A start may have forgotten a prepare at any of them, so it
//!   *abstains* from prepares until a certificate or a final block is as high as the reservation, or the view ends.
//!
//! The caller must sync [`Voter::take_changed_state`] before it sends anything that was signed here, except a prepare
//! that a synced state reserves. See `journal/signing-reservation.md`.

use std::sync::Arc;

use stockade_types::{
    BlockRef, CommitStatement, Digest, LaneTip, PrepareCertificate, PrepareStatement, SecretKey,
    SigningState, is_bug_planted,
};

use crate::{BlockId, BlockStore, NewView, Phase, Report, ReportStatement, Vote};

/// The heights that a prepare reserves. They cover the blocks until the next commit vote's sync, and a start abstains from
/// at most as many.
pub const RESERVED_HEIGHT_COUNT: u64 = 8;
/// The sequences that a batch of the main lane reserves. A start fills as many with empty batches.
pub const RESERVED_SEQUENCE_COUNT: u64 = 16;

#[derive(Clone, Debug)]
pub struct Voter {
    signing_id: Digest,
    key: SecretKey,
    state: SigningState,
    is_changed: bool,
    /// `None` until the view's start is verified.
    anchor: Option<BlockId>,
    /// An earlier start may have sent unknown prepares of the current view up to this height.
    forgotten_height: u64,
    reserved_height_count: u64,
}

/// The anchor of a view in which no block was prepared before: any final block replaces it.
const EPOCH_BASE: BlockId = BlockId { height: 0, digest: Digest::ZERO };

impl Voter {
    pub fn new(signing_id: Digest, key: SecretKey, state: SigningState) -> Self {
        let prepared = state.prepared.as_ref().map(|certificate| certificate.block);
        let in_view = [state.last_prepare.filter(|_| !is_bug_planted("restart_forgets_anchor")), prepared]
            .into_iter()
            .flatten()
            .filter(|block| block.view == state.view);
        // `max_by_key` returns the last of equal elements, so a certificate replaces a vote of the same height.
        let anchor = in_view
            .max_by_key(|block| block.height)
            .map(BlockId::from)
            .or((state.view == 0).then_some(EPOCH_BASE));
        let is_reserved = |last: BlockRef| last.view == state.view && last.height < state.reserved_height;
        let forgotten_height =
            if state.last_prepare.is_some_and(is_reserved) { state.reserved_height } else { 0 };
        let reserved_height_count = RESERVED_HEIGHT_COUNT;
        Self { signing_id, key, state, is_changed: false, anchor, forgotten_height, reserved_height_count }
    }

    /// Replaces [`RESERVED_HEIGHT_COUNT`] for the next prepares, so that a model check reaches the end of a reservation.
    pub fn set_reserved_height_count(&mut self, reserved_height_count: u64) {
        self.reserved_height_count = reserved_height_count;
    }

    /// Returns the height up to which an earlier start may have sent unknown prepares of the current view.
    pub fn get_forgotten_height(&self) -> u64 {
        self.forgotten_height
    }

    /// Returns whether a prepare could still contradict one that an earlier start has sent.
    pub fn is_abstaining(&self, final_block: BlockId) -> bool {
        self.get_anchor(final_block).is_some_and(|anchor| anchor.height < self.forgotten_height)
    }

    pub fn get_state(&self) -> &SigningState {
        &self.state
    }

    pub fn take_changed_state(&mut self) -> Option<SigningState> {
        std::mem::take(&mut self.is_changed).then(|| self.state.clone())
    }

    pub fn get_view(&self) -> u64 {
        self.state.view
    }

    /// Returns the lowest view that this replica has not voted to leave.
    pub fn get_next_view(&self) -> u64 {
        self.state.leave_view.map_or(0, |view| view.saturating_add(1)).max(self.state.view)
    }

    /// Returns the block that the next prepare must extend. The final block replaces an anchor that is not higher.
    pub fn get_anchor(&self, final_block: BlockId) -> Option<BlockId> {
        self.anchor.map(|anchor| if anchor.height <= final_block.height { final_block } else { anchor })
    }

    /// Returns the highest available certificate's block if it is of the current view.
    pub fn get_prepared_in_view(&self) -> Option<BlockRef> {
        self.state
            .prepared
            .as_ref()
            .map(|certificate| certificate.block)
            .filter(|block| block.view == self.state.view)
    }

    /// Returns the last prepare if it is of the current view.
    pub fn get_last_prepare_in_view(&self) -> Option<BlockRef> {
        self.state.last_prepare.filter(|block| block.view == self.state.view)
    }

    /// Records the incarnation in which this disk votes, and the newest signed batches of its lanes.
    pub fn record_lanes(&mut self, incarnation: u64, lane_tips: [LaneTip; 2]) {
        if self.state.incarnation.replace(incarnation) != Some(incarnation) {
            (self.state.rejoin_nonce, self.state.lane_tips) = (None, Vec::new());
            self.state.reserved_sequence = 0;
        }
        // A rewound lane lowers its tip, and its abandoned batches can still be ordered.
        let sequence_count = RESERVED_SEQUENCE_COUNT + u64::from(is_bug_planted("excess_reserved_sequence"));
        self.state.reserved_sequence =
            self.state.reserved_sequence.max(lane_tips[0].sequence + sequence_count);
        let highest_tip = self.state.lane_tips.iter().skip(1).copied().max_by_key(|tip| tip.sequence);
        let abandoned_tip =
            highest_tip.filter(|tip| *tip != lane_tips[1] && tip.sequence >= lane_tips[1].sequence);
        (self.state.lane_tips, self.is_changed) =
            (lane_tips.into_iter().chain(abandoned_tip).collect(), true);
    }

    /// Lets this disk vote in its incarnation, and then in the one that a rejoin request with `nonce` starts.
    pub fn record_lane_restart(&mut self, nonce: Digest) {
        (self.state.rejoin_nonce, self.is_changed) = (Some(nonce), true);
    }

    /// Ends this disk's incarnation. It may vote again in the one that a rejoin request with `nonce` starts.
    pub fn record_rejoin(&mut self, nonce: Digest) {
        (self.state.incarnation, self.state.lane_tips) = (None, Vec::new());
        self.state.reserved_sequence = 0;
        (self.state.rejoin_nonce, self.is_changed) = (Some(nonce), true);
    }

    /// Starts view 0 of `epoch`, unless the state is already that far.
    pub fn enter_epoch(&mut self, epoch: u64, signing_id: Digest) {
        self.signing_id = signing_id;
        if epoch > self.state.epoch {
            let SigningState { incarnation, rejoin_nonce, lane_tips, reserved_sequence, .. } =
                std::mem::take(&mut self.state);
            self.state = SigningState {
                incarnation,
                rejoin_nonce,
                epoch,
                lane_tips,
                reserved_sequence,
                ..SigningState::default()
            };
            self.forgotten_height = 0;
            (self.anchor, self.is_changed) = (Some(EPOCH_BASE), true);
        }
    }

    /// Votes, irrevocably, to leave every view below `next_view`. The replica keeps voting until it enters one.
    pub fn vote_to_leave(&mut self, next_view: u64) {
        if next_view > self.get_next_view() {
            (self.state.leave_view, self.is_changed) = (Some(next_view - 1), true);
        }
    }

    /// Returns whether `view` is above the previous view.
    pub fn enter_view(&mut self, view: u64) -> bool {
        let is_higher =
            view > self.state.view || (view < self.state.view && is_bug_planted("return_to_lower_view"));
        if is_higher {
            (self.state.view, self.anchor, self.is_changed) = (view, None, true);
            self.forgotten_height = 0;
        }
        is_higher
    }

    /// Adopts the anchor of the current view's verified start.
    pub fn observe_new_view(&mut self, new_view: &NewView) {
        if (new_view.epoch, new_view.view) == (self.state.epoch, self.state.view) && self.anchor.is_none() {
            let prepared = new_view.prepared.as_ref().filter(|_| !is_bug_planted("view_ignores_reports"));
            self.anchor = Some(prepared.map_or(EPOCH_BASE, |certificate| certificate.block.into()));
        }
    }

    /// Notes that `block` has a verified prepare or commit certificate.
    pub fn observe_certified_block(&mut self, block: BlockRef) {
        let is_current = (block.epoch, block.view) == (self.state.epoch, self.state.view);
        if is_current && self.anchor.is_none_or(|anchor| anchor.height <= block.height) {
            self.anchor = Some(block.into());
        }
    }

    /// Records a verified, available prepare certificate of the current view. The caller logs its chain first.
    pub fn observe_prepare_certificate(&mut self, certificate: Arc<PrepareCertificate>) {
        let block = certificate.block;
        let is_highest = self
            .state
            .prepared
            .as_ref()
            .is_none_or(|known| known.block < block || is_bug_planted("prepared_certificate_decreases"));
        if (block.epoch, block.view) == (self.state.epoch, self.state.view) && is_highest {
            self.observe_certified_block(block);
            (self.state.prepared, self.is_changed) = (Some(certificate), true);
        }
    }

    fn to_block_ref(&self, block: BlockId) -> BlockRef {
        BlockRef {
            epoch: self.state.epoch,
            view: self.state.view,
            height: block.height,
            digest: block.digest,
        }
    }

    /// Prepares `block`, whose parent is `parent`, if it is the anchor or extends it, and is above the last prepare.
    pub fn sign_prepare(
        &mut self,
        block: BlockId,
        parent: Digest,
        final_block: BlockId,
        blocks: &BlockStore,
    ) -> Option<Vote> {
        let anchor = self.get_anchor(final_block)?;
        let parent = BlockId { height: block.height.checked_sub(1)?, digest: parent };
        let extends_anchor = parent == anchor
            || (parent.height > anchor.height && blocks.resolve_path(anchor, parent).is_ok())
            || is_bug_planted("prepare_ignores_anchor");
        let is_higher = self
            .get_last_prepare_in_view()
            .is_none_or(|last| last.height < block.height || is_bug_planted("prepare_below_last_prepare"));
        let is_unreserved =
            block.height > self.forgotten_height || is_bug_planted("prepare_at_reserved_height");
        let is_abstaining =
            self.is_abstaining(final_block) && !is_bug_planted("prepare_above_forgotten_fork");
        if !is_higher || !(extends_anchor || block == anchor) || !is_unreserved || is_abstaining {
            return None;
        }
        let height_count = self.reserved_height_count + u64::from(is_bug_planted("excess_reserved_height"));
        self.state.reserved_height = block.height.saturating_add(height_count);
        (self.state.last_prepare, self.anchor, self.is_changed) =
            (Some(self.to_block_ref(block)), Some(block), true);
        self.repeat_last_prepare()
    }

    /// Prepares the anchor itself, which needs neither its header nor its parent.
    pub fn sign_anchor_prepare(&mut self) -> Option<Vote> {
        let anchor = self.anchor?;
        self.sign_prepare(anchor, Digest::ZERO, EPOCH_BASE, &BlockStore::default())
    }

    /// Signs the last prepare of the current view again, which gives the same signature.
    pub fn repeat_last_prepare(&self) -> Option<Vote> {
        let block = self.get_last_prepare_in_view()?;
        let signature = self.key.sign_statement(self.signing_id, &PrepareStatement { block });
        Some(Vote {
            phase: Phase::Prepare,
            height: block.height,
            digest: block.digest,
            summary: None,
            signature,
        })
    }

    /// Votes to commit `block` if it is the block of this view's highest available certificate or an ancestor.
    pub fn sign_commit(&self, block: BlockId, summary: Option<Digest>, blocks: &BlockStore) -> Option<Vote> {
        let prepared = BlockId::from(self.get_prepared_in_view()?);
        let is_covered = prepared == block
            || (prepared.height > block.height && blocks.resolve_path(block, prepared).is_ok())
            || is_bug_planted("commit_outside_prepared_chain");
        is_covered.then(|| {
            let signature = self.key.sign_statement(
                self.signing_id,
                &CommitStatement { block: self.to_block_ref(block), summary },
            );
            Vote { phase: Phase::Commit, height: block.height, digest: block.digest, summary, signature }
        })
    }

    /// Reports to the current view's leader, unless the view has already started.
    pub fn sign_report(&self) -> Option<Report> {
        let SigningState { epoch, view, .. } = self.state;
        let prepared = self.state.prepared.clone().filter(|_| !is_bug_planted("report_omits_certificate"));
        self.anchor.is_none().then(|| {
            let statement = ReportStatement {
                epoch,
                view,
                prepared: prepared.as_ref().map(|certificate| certificate.block),
            };
            Report { epoch, view, prepared, signature: self.key.sign_statement(self.signing_id, &statement) }
        })
    }
}
