//! Completes one window: it asks for signatures, then for stored certificates, for results, and then who has the rest.
//!
//! Invariant: every phase ends, whatever the peers do.
//! Rationale: fresh signatures come first, because they have current keys and cost one small response per member.
//! Stored certificates are needed only if at most `f` members have the results.
//! Memory: that of [`Targets`] and of one phase.

use std::{io, ops::RangeInclusive, time::Duration};

use stockade_types::{HeightRanges, Instant, MemberSet, ReplicaId, ResultRequest, is_bug_planted};

use super::{
    ReconcilerContext, ResultClaims,
    inquiry::Inquiry,
    signing::SigningRound,
    targets::{Targets, find_holders},
    transfer::{HolderRecord, Transfer},
};
use crate::{
    ResultProver,
    certificates::{CertifiedBlocks, get_window},
};

/// After `f + 1` signatures, the others are awaited this long. With more, a certificate outlasts more changes of keys.
const SPARE_SIGNATURE_DELAY: Duration = Duration::from_secs(1);
/// Members with different gaps need a round per halving. A later job continues after this many.
const MAX_SIGNING_ROUNDS: usize = 32;
/// At a first inspection, the last `f` peers are awaited this long if they may be the only holders. A retry waits longer.
const LAST_HOLDER_DELAY: Duration = Duration::from_secs(5);
const ALL_HEIGHTS: RangeInclusive<u64> = 0..=u64::MAX;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Priority {
    /// A client waits.
    Demanded,
    /// The first inspection of the highest new heights.
    Head,
    /// The first inspection of any other heights.
    Backlog,
    /// A later inspection.
    Retry,
}

impl Priority {
    fn get_timeout(self) -> Duration {
        Duration::from_secs(if self == Self::Demanded { 3 } else { 20 })
    }
}

enum Phase {
    Start,
    Signing(SigningRound),
    Certificates {
        heights: RangeInclusive<u64>,
        awaited: MemberSet,
    },
    /// See [`ReconcilerContext::confirms_epoch`].
    EpochConfirmation {
        started_at: Instant,
    },
    Transfer(Transfer),
    Inquiry(Inquiry),
}

pub(super) struct Job {
    pub targets: Targets,
    pub priority: Priority,
    /// Its results are fetched first.
    pub start_height: u64,
    phase: Phase,
    deadline: Instant,
    /// The ranges of the remaining signing rounds, the next one last.
    signing_ranges: Vec<RangeInclusive<u64>>,
    round_count: usize,
    /// The holders that have answered the request for certificates.
    asked_holders: MemberSet,
    /// See [`Transfer::failed_holders`]. `None` until the transfer has ended.
    failed_holders: Option<MemberSet>,
    /// The peers that have not answered a round of signatures in time.
    late_peers: MemberSet,
    /// The holders that its transfer asks last.
    suspects: MemberSet,
    /// Empty until the transfer has ended.
    pub holder_record: HolderRecord,
}

impl Job {
    pub fn new(
        prover: &ResultProver,
        targets: Targets,
        priority: Priority,
        start_height: u64,
        suspects: MemberSet,
    ) -> Self {
        let (phase, deadline, mut signing_ranges) = (Phase::Start, Instant::default(), vec![ALL_HEIGHTS]);
        // Members that have pruned a window long ago sign only all of it.
        let window = get_window(start_height);
        let has_statement = |window: &_| {
            prover.get_valid_roots().is_some_and(|valid| matches!(valid.find_statement(window), Ok(Some(_))))
        };
        signing_ranges
            .extend(Some(window).filter(|window| !targets.blocks.is_empty() && has_statement(window)));
        Self {
            targets,
            priority,
            start_height,
            phase,
            deadline,
            signing_ranges,
            round_count: 0,
            asked_holders: MemberSet::EMPTY,
            failed_holders: None,
            late_peers: MemberSet::EMPTY,
            suspects,
            holder_record: HolderRecord::default(),
        }
    }

    /// Returns whether each result that the ended job has not obtained is claimed by at most `f` peers beyond those that
    /// failed to prove or to supply it. Otherwise a correct holder was only late.
    pub fn is_conclusive(&self, prover: &ResultProver, context: &ReconcilerContext) -> bool {
        let Some(failed_holders) = self.failed_holders else { return false };
        let required = prover.get_epochs().get_newest().thresholds.one_honest;
        context.has_quorum_claims
            && self.targets.had_quorum_claims
            && !context.is_space_low
            && self.targets.iter_unreadable().all(|target| {
                let failed = if target.certified.is_some() { failed_holders } else { self.asked_holders };
                (find_holders(context.claims, &target.summary, &target.summary) - failed).len() < required
            })
    }

    /// Returns what the peers have stated about the results that the job has not obtained, if it has asked them.
    pub fn get_inquiry(&self) -> Option<&Inquiry> {
        if let Phase::Inquiry(inquiry) = &self.phase { Some(inquiry) } else { None }
    }

    /// Returns the lacking heights about which a client, a promotion or the end of the retries needs the peers' answers.
    fn list_inquired_heights(&self, context: &ReconcilerContext) -> HeightRanges {
        let lacking_heights = self.targets.list_lacking_heights();
        let is_retried = self.priority == Priority::Retry && self.targets.iter_unreadable().next().is_some();
        let is_demanded =
            self.priority == Priority::Demanded && lacking_heights.contains_height(self.start_height);
        let awaits_release = self.priority != Priority::Demanded && !context.peers.departing.is_empty();
        if is_demanded || is_retried || awaits_release { lacking_heights } else { HeightRanges::default() }
    }

    pub fn list_needs(&self, claims: &ResultClaims) -> Vec<(ResultRequest, MemberSet)> {
        let ask_each = |holders: MemberSet, get_request: &dyn Fn(ReplicaId) -> ResultRequest| {
            holders.iter().map(|holder| (get_request(holder), MemberSet::EMPTY.with(holder))).collect()
        };
        match &self.phase {
            Phase::Start | Phase::EpochConfirmation { .. } => Vec::new(),
            Phase::Signing(round) => ask_each(round.awaited, &|holder| round.get_request(holder)),
            Phase::Certificates { heights, awaited } => {
                ask_each(*awaited, &|holder| ResultRequest::Certificates {
                    first_height: *heights.start(),
                    last_height: *heights.end(),
                    holder,
                })
            }
            Phase::Transfer(transfer) => transfer.get_need(&self.targets, claims).into_iter().collect(),
            Phase::Inquiry(inquiry) => ask_each(inquiry.awaited, &|holder| inquiry.get_request(holder)),
        }
    }

    /// Ignores a response that the job does not await.
    pub fn handle_response(
        &mut self,
        prover: &ResultProver,
        context: &ReconcilerContext,
        (peer, request): (ReplicaId, ResultRequest),
        body: &[u8],
    ) -> io::Result<()> {
        if !self.list_needs(context.claims).iter().any(|need| need.0 == request && need.1.contains(peer)) {
            return Ok(());
        }
        let (targets, epochs) = (&mut self.targets, prover.get_epochs());
        match &mut self.phase {
            Phase::Start | Phase::EpochConfirmation { .. } => {}
            Phase::Signing(round) => {
                round.handle_response(peer, body);
                if round.is_decided(targets) {
                    self.deadline = self.deadline.min(context.now + SPARE_SIGNATURE_DELAY);
                }
                if self.priority == Priority::Demanded && !round.awaited.is_empty() {
                    store_new_certificates(prover, targets, round)?;
                }
            }
            Phase::Certificates { awaited, .. } => {
                awaited.remove(peer);
                self.asked_holders.insert(peer);
                for certified in borsh::from_slice::<Vec<CertifiedBlocks>>(body).unwrap_or_default() {
                    if !targets.is_improved_by(&certified, &epochs) {
                        continue;
                    } else if !certified.is_well_formed() || certified.certificate.verify(&epochs).is_err() {
                        break;
                    }
                    targets.store_certificate(prover, certified)?;
                }
            }
            Phase::Transfer(transfer) => {
                transfer.handle_response(context.now, prover, targets, peer, body)?
            }
            Phase::Inquiry(inquiry) => inquiry.handle_response(peer, body),
        }
        Ok(())
    }

    /// Ends the phases that are complete or late. Returns whether the job continues.
    pub fn advance_phase(&mut self, prover: &ResultProver, context: &ReconcilerContext) -> io::Result<bool> {
        let linked: MemberSet = context.claims.keys().copied().collect();
        loop {
            self.limit_wait_for_last_peers(prover, context, linked);
            let is_late = context.now >= self.deadline;
            match &mut self.phase {
                Phase::Start => self.start_next_round(prover, context)?,
                Phase::Signing(round) if is_late || (round.awaited & linked).is_empty() => {
                    self.late_peers = self.late_peers | round.awaited;
                    // The certificates that a demand has stored early are replaced by those with all signatures.
                    store_new_certificates(prover, &mut self.targets, round)?;
                    for certified in round.list_certificates().filter(|_| self.priority == Priority::Demanded)
                    {
                        prover.store.replace_certificate(certified)?;
                    }
                    self.signing_ranges.extend(split_round(round, &self.targets, self.start_height));
                    self.start_next_round(prover, context)?;
                }
                Phase::Signing(_) => return Ok(true),
                Phase::Certificates { awaited, .. } => {
                    if !is_late
                        && !(*awaited & linked).is_empty()
                        && self.targets.find_uncertified(ALL_HEIGHTS).is_some()
                    {
                        return Ok(true);
                    }
                    self.start_confirmation(context.now);
                }
                Phase::EpochConfirmation { started_at } => {
                    let epoch = self.targets.epoch;
                    if self.targets.has_root_without_quorum() && !context.confirms_epoch(epoch, *started_at) {
                        return Ok(!is_late && epoch == prover.get_epochs().get_newest().epoch.number);
                    }
                    self.start_transfer(context.now);
                }
                Phase::Transfer(transfer) => {
                    transfer.exclude_late_holders(context.now, &self.targets, context.claims);
                    transfer.skip_unavailable_blocks(&self.targets, context.claims);
                    if transfer.get_need(&self.targets, context.claims).is_some() {
                        return Ok(true);
                    }
                    (self.failed_holders, self.holder_record) =
                        (Some(transfer.failed_holders), transfer.holder_record);
                    // A silent peer delays the other demands only once per job.
                    let skipped =
                        if self.priority == Priority::Demanded { self.late_peers } else { MemberSet::EMPTY };
                    let (heights, awaited) =
                        (self.list_inquired_heights(context), context.peers.linked - skipped);
                    let Some(inquiry) = Inquiry::start(prover, context, heights, awaited)? else {
                        return Ok(false);
                    };
                    (self.phase, self.deadline) =
                        (Phase::Inquiry(inquiry), context.now + self.priority.get_timeout());
                }
                Phase::Inquiry(inquiry) => {
                    let is_decided = self.priority == Priority::Demanded
                        && inquiry.is_decided(&self.targets, self.start_height);
                    return Ok(!(is_late
                        || is_decided
                        || (inquiry.awaited & context.peers.linked).is_empty()));
                }
            }
        }
    }

    fn is_first_inspection(&self) -> bool {
        matches!(self.priority, Priority::Head | Priority::Backlog)
            && !is_bug_planted("silent_claimant_delays_each_window")
    }

    /// Readiness waits for the first inspections. Nobody signs a block without results, so `f` silent members that claim
    /// it would otherwise cost each window the whole timeout of each phase.
    fn limit_wait_for_last_peers(
        &mut self,
        prover: &ResultProver,
        context: &ReconcilerContext,
        linked: MemberSet,
    ) {
        let awaited = match &self.phase {
            Phase::Signing(SigningRound { awaited, .. }) | Phase::Certificates { awaited, .. } => {
                *awaited & linked
            }
            _ => return,
        };
        let required = prover.get_epochs().get_newest().thresholds.one_honest;
        if self.is_first_inspection() && awaited.len() < required {
            let has_answers = self.targets.iter_uncertified(ALL_HEIGHTS).all(|target| {
                (find_holders(context.claims, &target.summary, &target.summary) - awaited).len() >= required
            });
            let delay = if has_answers { SPARE_SIGNATURE_DELAY } else { LAST_HOLDER_DELAY };
            self.deadline = self.deadline.min(context.now + delay);
        }
    }

    fn start_next_round(&mut self, prover: &ResultProver, context: &ReconcilerContext) -> io::Result<()> {
        self.deadline = context.now + self.priority.get_timeout();
        while let Some(heights) = self.signing_ranges.pop().filter(|_| self.round_count < MAX_SIGNING_ROUNDS)
        {
            if let Some((first, last)) = self.targets.find_uncertified(heights.clone()) {
                let is_window = heights == get_window(self.start_height);
                let heights = if is_window { heights } else { first.height..=last.height };
                // A member that no longer claims these results has their roots.
                let signers = context.claims.keys().copied().collect();
                self.round_count += 1;
                self.phase = Phase::Signing(SigningRound::start(prover, heights, signers)?);
                return Ok(());
            }
        }
        match self.targets.find_uncertified(ALL_HEIGHTS) {
            Some((first, last)) => {
                let skipped = if self.is_first_inspection() { self.late_peers } else { MemberSet::EMPTY };
                let awaited = find_holders(context.claims, &first, &last) - skipped;
                self.phase = Phase::Certificates { heights: first.height..=last.height, awaited };
            }
            None => self.start_confirmation(context.now),
        }
        Ok(())
    }

    fn start_confirmation(&mut self, now: Instant) {
        self.phase = Phase::EpochConfirmation { started_at: now };
        self.deadline = now + self.priority.get_timeout();
    }

    fn start_transfer(&mut self, now: Instant) {
        self.phase = Phase::Transfer(Transfer::new(now, &self.targets, self.start_height, self.suspects));
    }
}

fn store_new_certificates(
    prover: &ResultProver,
    targets: &mut Targets,
    round: &SigningRound,
) -> io::Result<()> {
    let epochs = prover.get_epochs();
    for certified in round.list_certificates() {
        targets.record_contradictions(certified);
        if targets.is_improved_by(certified, &epochs) {
            targets.store_certificate(prover, certified.clone())?;
        }
    }
    Ok(())
}

/// Returns shorter ranges around the blocks on which `f + 1` members agree without a common statement. One that has
/// `start_height` comes last.
fn split_round(round: &SigningRound, targets: &Targets, start_height: u64) -> Vec<RangeInclusive<u64>> {
    let agreed = targets.iter_uncertified(round.heights.clone()).filter(|target| round.has_agreement(target));
    let heights = Vec::from_iter(agreed.map(|target| target.summary.height));
    let halves = heights.chunks(heights.len().div_ceil(2).max(1)).map(|half| half[0]..=half[half.len() - 1]);
    let mut ranges = Vec::from_iter(halves.filter(|half| *half != round.heights));
    ranges.sort_by_key(|half| half.contains(&start_height));
    ranges
}
