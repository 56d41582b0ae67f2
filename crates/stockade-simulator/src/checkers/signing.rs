//! Reads the signed statements out of every frame that an honest host sends.
//!
//! Invariants:
//! - The synced signing state covers a statement when it is first sent. It names the statement, or reserves it if that is
//!   a prepare or a batch of the main lane.
//! - A reservation ends within [`MAX_RESERVED_HEIGHTS`] of the last prepare, and within [`MAX_RESERVED_SEQUENCES`] of a sealed batch.
//! - A key signs one digest per slot, also across crashes and lost disks. The exception is an empty batch of a main lane
//!   under another start id, so a lane's forks are no proof, and at most one of them has content at a sequence.
//!   A tip in a status or a proposal counts as sending its whole chain, which is read from the host's log.
//! - A report covers the key's earlier commit votes and ends its old views.

use std::collections::{HashMap, HashSet};

use bytes::Bytes;
use stockade_consensus::{Phase, Report};
use stockade_replica::wire::{Control, Frame, Status, list_batches};
use stockade_types::{
    Batch, BatchKind, BatchStatement, BlockRef, Digest, EpochChain, Join, LaneId, MemberSet, Proposal,
    PublicKey, Record, SigningState,
};

use super::require;
use crate::{HostId, Invariant, Violation, driver::Host};

/// The documented sizes. They do not follow the replica's constants, so that the checker detects a change of those.
const MAX_RESERVED_HEIGHTS: u64 = 8;
const MAX_RESERVED_SEQUENCES: u64 = 16;

/// What a key may sign only one digest for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Slot {
    Vote {
        is_commit: bool,
        epoch: u64,
        view: u64,
        height: u64,
    },
    /// Only the main lane's slots have a start id.
    Batch {
        lane: LaneId,
        incarnation: u64,
        start_id: Option<u32>,
        sequence: u64,
    },
    /// The batch of a main lane that has messages or a record.
    Content {
        lane: LaneId,
        incarnation: u64,
        sequence: u64,
    },
}

/// What one key has sent.
#[derive(Default)]
struct Signer {
    digests: HashMap<Slot, Digest>,
    /// The batches that a synced signing state has covered, on any disk and in any incarnation.
    covered_batches: HashSet<Digest>,
    /// The batches whose content has been checked.
    sent_batches: HashSet<Digest>,
    /// By incarnation, the highest sequence of the main lane that was logged, or that a synced signing state has named.
    sealed_sequences: HashMap<u64, u64>,
    /// By incarnation, the highest sequence that a synced signing state has reserved.
    reserved_sequences: HashMap<u64, u64>,
    highest_commit: Option<BlockRef>,
    /// Epoch and view of the newest report.
    reported_view: (u64, u64),
    /// Most frames are sent to every peer in a row, and need to be checked only once.
    last_frame: Bytes,
}

impl Signer {
    fn record_sealed_sequence(&mut self, incarnation: u64, sequence: u64) -> u64 {
        let sealed_sequence = self.sealed_sequences.entry(incarnation).or_default();
        *sealed_sequence = sequence.max(*sealed_sequence);
        *sealed_sequence
    }

    fn covers_batch(&self, incarnation: u64, lane: LaneId, sequence: u64, digest: Digest) -> bool {
        self.covered_batches.contains(&digest)
            || (!lane.is_bulk() && Some(&sequence) <= self.reserved_sequences.get(&incarnation))
    }
}

#[derive(Default)]
pub(crate) struct SigningChecker {
    signers: HashMap<PublicKey, Signer>,
}

impl SigningChecker {
    /// A lane can be rewound before a signing state has named its newest batches.
    pub fn record_logged_batch(&mut self, host: &Host, batch: &Batch) {
        if batch.header.lane == LaneId::main_of(host.replica) {
            let signer = self.signers.entry(host.public_key).or_default();
            signer.record_sealed_sequence(batch.header.incarnation, batch.header.sequence);
        }
    }

    pub fn check_frame(
        &mut self,
        host_id: HostId,
        host: &Host,
        epochs: &EpochChain,
        frame: &Bytes,
    ) -> Result<(), Violation> {
        let signer = self.signers.entry(host.public_key).or_default();
        if signer.last_frame.as_ptr_range() == frame.as_ptr_range() {
            return Ok(());
        }
        signer.last_frame = frame.clone();
        let synced = &host.disk.signing_state.clone().unwrap_or_default();
        let frame = Frame::decode(frame.clone()).map_err(|_| {
            Violation::new(Invariant::Contract, format!("host {host_id} sent a malformed frame"))
        })?;
        for tip in &synced.lane_tips {
            let mut digest = tip.digest;
            while host.disk.is_batch_synced(digest) && signer.covered_batches.insert(digest) {
                digest = host.disk.get_batch(digest).map_or(digest, |batch| batch.header.parent);
            }
        }
        let mut check = FrameCheck { host, epochs, signer, synced };
        check.check_reservations().and_then(|()| check.check_frame(frame)).map_err(|violation| Violation {
            message: format!("host {host_id} {}; its synced state is {synced:?}", violation.message),
            ..violation
        })
    }
}

struct FrameCheck<'a> {
    host: &'a Host,
    epochs: &'a EpochChain,
    signer: &'a mut Signer,
    synced: &'a SigningState,
}

impl FrameCheck<'_> {
    fn check_reservations(&mut self) -> Result<(), Violation> {
        let SigningState { incarnation, last_prepare, reserved_height, reserved_sequence, .. } = *self.synced;
        let max_height = last_prepare.map_or(0, |block| block.height + MAX_RESERVED_HEIGHTS);
        require!(reserved_height <= max_height, Signing, "reserved heights above {max_height}");
        let max_sequence = incarnation.map_or(0, |incarnation| {
            let sequence = self.signer.reserved_sequences.entry(incarnation).or_default();
            *sequence = reserved_sequence.max(*sequence);
            let tip_sequence = self.synced.lane_tips.first().map_or(0, |tip| tip.sequence);
            self.signer.record_sealed_sequence(incarnation, tip_sequence) + MAX_RESERVED_SEQUENCES
        });
        require!(reserved_sequence <= max_sequence, Signing, "reserved sequences above {max_sequence}");
        Ok(())
    }

    fn check_frame(&mut self, frame: Frame) -> Result<(), Violation> {
        match frame {
            Frame::Control { body: Control::Status(status), .. } => self.check_status(&status),
            Frame::Control { body: Control::Report(report), .. } => self.check_report(&report),
            Frame::Control { body: Control::Proposal(signed), .. } => self.check_proposal(&signed.proposal),
            Frame::Control { body: Control::Certificate(certificate), .. } => {
                let signers = certificate.signatures.iter().map(|vote| vote.signer);
                self.check_certificate(Phase::Commit, certificate.block, signers.collect())
            }
            Frame::Control { body: Control::PrepareCertificate(certificate), .. } => {
                let signers = certificate.signatures.iter().map(|vote| vote.0);
                self.check_certificate(Phase::Prepare, certificate.block, signers.collect())
            }
            Frame::Control { body: Control::Record(encoding), .. } => {
                let Ok(Record::Join(Join { statement, .. })) = Record::decode(&encoding) else {
                    return Ok(());
                };
                require!(
                    statement.nonce == self.synced.rejoin_nonce,
                    Signing,
                    "sent the unsynced {statement:?}"
                );
                Ok(())
            }
            Frame::Batch(_) | Frame::OverdueBatch(_) => {
                list_batches(&frame).into_iter().try_for_each(|encoding| self.check_batch(encoding))
            }
            // A response does not name its kind, and history holds only statements that were sent before.
            Frame::Response { body: Some(body), .. } => match borsh::from_slice::<Vec<Proposal>>(&body) {
                Ok(proposals) => proposals.iter().try_for_each(|proposal| self.check_proposal(proposal)),
                Err(_) => {
                    let mut unread = &body[..];
                    let ranges = std::iter::from_fn(|| {
                        <Vec<Bytes> as borsh::BorshDeserialize>::deserialize(&mut unread).ok()
                    });
                    ranges.flatten().try_for_each(|encoding| self.check_batch(encoding))
                }
            },
            // A body leaves together with its proposal, whose tips name its batches.
            Frame::Control { .. }
            | Frame::Request { .. }
            | Frame::Response { .. }
            | Frame::Credit(_)
            | Frame::Symbol(_) => Ok(()),
        }
    }

    /// Returns whether the statement is new.
    fn record_statement(&mut self, slot: Slot, digest: Digest) -> Result<bool, Violation> {
        let previous = self.signer.digests.insert(slot, digest);
        require!(
            previous.is_none_or(|previous| previous == digest),
            Signing,
            "signed {previous:?} and {digest:?} for {slot:?}"
        );
        Ok(previous.is_none())
    }

    fn check_status(&mut self, Status { position, votes, batch, .. }: &Status) -> Result<(), Violation> {
        let next_view = self.synced.leave_view.map_or(0, |view| view + 1).max(self.synced.view);
        require!(
            position.next_view == 0 || (position.epoch, position.next_view) <= (self.synced.epoch, next_view),
            Signing,
            "sent an unsynced leave vote in {position:?}"
        );
        if let Some((statement, _)) = batch {
            self.check_batch_statement(statement)?;
            self.check_chain(statement.digest)?;
        }
        votes.iter().try_for_each(|vote| {
            self.check_vote(vote.phase, vote.to_block_ref(position.epoch, position.view))
        })
    }

    fn check_vote(&mut self, phase: Phase, block: BlockRef) -> Result<(), Violation> {
        let (BlockRef { epoch, view, height, digest }, is_commit) = (block, phase == Phase::Commit);
        if !self.record_statement(Slot::Vote { is_commit, epoch, view, height }, digest)? {
            return Ok(());
        }
        let prepared = self.synced.prepared.as_ref().map(|certificate| certificate.block);
        let covered = if is_commit { prepared } else { self.synced.last_prepare };
        let is_reserved = !is_commit
            && covered.is_some_and(|last| (last.epoch, last.view) == (epoch, view))
            && height <= self.synced.reserved_height;
        require!(
            epoch < self.synced.epoch || Some(block) <= covered || is_reserved,
            Signing,
            "sent an unsynced {phase:?} of {block:?}"
        );
        if is_commit {
            let reported_view = self.signer.reported_view;
            require!(
                (epoch, view) >= reported_view,
                Signing,
                "committed {block:?} after its report for {reported_view:?}"
            );
            self.signer.highest_commit = self.signer.highest_commit.max(Some(block));
        }
        Ok(())
    }

    /// A certificate can be the first frame with an own vote. One from before the last report was signed before it.
    fn check_certificate(
        &mut self,
        phase: Phase,
        block: BlockRef,
        signers: MemberSet,
    ) -> Result<(), Violation> {
        let has_own_vote = signers.contains(self.host.replica) && self.is_own_key(block.epoch);
        match has_own_vote && (block.epoch, block.view) >= self.signer.reported_view {
            true => self.check_vote(phase, block),
            false => Ok(()),
        }
    }

    fn check_report(&mut self, report: &Report) -> Result<(), Violation> {
        let statement = report.to_statement();
        let view = (statement.epoch, statement.view);
        require!(view <= (self.synced.epoch, self.synced.view), Signing, "sent the unsynced {statement:?}");
        let commit = self
            .signer
            .highest_commit
            .filter(|block| block.epoch == statement.epoch && block.view < statement.view);
        require!(commit <= statement.prepared, Signing, "sent {statement:?} after committing {commit:?}");
        self.signer.reported_view = self.signer.reported_view.max(view);
        Ok(())
    }

    fn is_own_key(&self, epoch: u64) -> bool {
        let member = self
            .epochs
            .get_membership(epoch)
            .and_then(|membership| membership.epoch.get_member(self.host.replica));
        member.is_some_and(|member| member.public_key == self.host.public_key)
    }

    fn check_proposal(&mut self, proposal: &Proposal) -> Result<(), Violation> {
        let block = proposal.to_block_ref();
        let leader =
            self.epochs.get_membership(block.epoch).map(|membership| membership.get_leader(block.view));
        if leader == Some(self.host.replica) && self.is_own_key(block.epoch) {
            self.check_vote(Phase::Prepare, block)?;
            // A new block's body has the leader's own batches.
            let is_new = proposal.header.view == block.view;
            for tip in
                proposal.header.cut.iter().filter(|tip| is_new && tip.lane.get_owner() == self.host.replica)
            {
                let member = self
                    .epochs
                    .get_membership(block.epoch)
                    .and_then(|membership| membership.epoch.get_member(self.host.replica));
                let is_covered = member.is_some_and(|member| {
                    self.signer.covers_batch(member.incarnation, tip.lane, tip.sequence, tip.digest)
                });
                require!(is_covered, Signing, "proposed its unsynced {tip:?}");
                self.check_chain(tip.digest)?;
            }
        }
        Ok(())
    }

    /// Checks the logged batch with `digest` and its ancestors, down to one that was sent before or that a replaced key signed.
    fn check_chain(&mut self, mut digest: Digest) -> Result<(), Violation> {
        while let Some(batch) = self.host.disk.get_batch(digest)
            && self.is_own_key(batch.header.incarnation)
            && !self.signer.sent_batches.contains(&digest)
        {
            self.check_own_batch(batch)?;
            digest = batch.header.parent;
        }
        Ok(())
    }

    fn check_batch(&mut self, encoding: Bytes) -> Result<(), Violation> {
        let is_own = Batch::decode_header(&encoding).is_ok_and(|header| {
            header.lane.get_owner() == self.host.replica && self.is_own_key(header.incarnation)
        });
        let group_id = self.epochs.get_group_id();
        // A hostile leader's body may hold a batch in this host's lane that the host never signed.
        let is_new_and_signed = |batch: &Batch| {
            !self.signer.sent_batches.contains(&batch.digest)
                && (self.signer.covered_batches.contains(&batch.digest)
                    || self.host.public_key.verify_statement(
                        group_id,
                        &batch.to_statement(),
                        &batch.signature,
                    ))
        };
        let batch = is_own.then(|| Batch::decode(group_id, encoding).ok()).flatten();
        batch.filter(is_new_and_signed).map_or(Ok(()), |batch| self.check_own_batch(&batch))
    }

    fn check_own_batch(&mut self, batch: &Batch) -> Result<(), Violation> {
        let statement @ BatchStatement { lane, incarnation, sequence, digest, .. } = batch.to_statement();
        self.signer.sent_batches.insert(digest);
        self.check_batch_statement(&statement)?;
        if batch.header.kind != BatchKind::Messages || !batch.messages.is_empty() {
            self.record_statement(Slot::Content { lane, incarnation, sequence }, digest)?;
        }
        Ok(())
    }

    fn check_batch_statement(&mut self, statement: &BatchStatement) -> Result<(), Violation> {
        let BatchStatement { lane, incarnation, start_id, sequence, digest } = *statement;
        require!(
            self.signer.covers_batch(incarnation, lane, sequence, digest),
            Signing,
            "sent the unsynced {statement:?}"
        );
        let start_id = (!lane.is_bulk()).then_some(start_id);
        self.record_statement(Slot::Batch { lane, incarnation, start_id, sequence }, digest).map(drop)
    }
}
