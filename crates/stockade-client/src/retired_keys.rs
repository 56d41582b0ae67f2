//! Confirms blocks whose certificates retired keys, or the hostile members of a group that has grown, could have forged.
//!
//! Invariant: if a certificate has a quorum, or more than `f` attesters, only with such keys, the client accepts its
//! summary only with further evidence that the block is final. Either `f + 1` current members return the summary, or, for
//! history that a quorum has pruned, a chain of summaries leads from it to the epoch's closing block, to a distant
//! descendant that a correct member has attested, or to one whose digest `f + 1` current members have pinned. Each part of
//! that chain may come from any member or follower.
//! Bound: two calls per member for each such certificate, and one `request_timeout` for the chain. Memory: `MAX_ANCESTORS` digests.
//! A query or subscription repeats an attempt that has extended the chain, so other replicas are asked in between.

use std::{collections::BTreeMap, ops::Range, sync::atomic::Ordering, task::Poll};

use futures_util::future::join_all;
use rand::seq::SliceRandom;
use stockade_types::{
    BlockProof, Certificate, DeliverySummary, Digest, EpochChain, ReplicaId, get_pinned_window,
};
use tokio::{task::JoinSet, time::Instant};

use crate::{
    FailureKind, Failures, ReplicaFailure,
    connections::Stub,
    group::Group,
    mutex::lock,
    proto::{self, ErrorCode, MAX_DESCENDANT_COUNT},
    signed_answers::read_claim,
};

/// No release votes for a block that is this far above the final ones, so such a vote proves the finality of its ancestor.
const FINALITY_DEPTH: u64 = MAX_DESCENDANT_COUNT as u64;
/// Beyond this many, every second one is dropped.
const MAX_ANCESTORS: usize = 16_384;
/// Unless a source fails, this many are asked for the same summaries per `request_timeout`.
const SOURCES_PER_TIMEOUT: u32 = 5;
/// The ranges of 127 kB that are requested beside the next one. Their number doubles while they arrive in time.
const MAX_PREFETCHED_RANGES: usize = 31;

enum Confirmation {
    Confirmed,
    /// A quorum has either returned or pruned the block.
    Pruned,
    Unconfirmed,
}

/// How many members have returned each pinned digest.
struct DigestTally {
    required: usize,
    counts: BTreeMap<(u64, Digest), usize>,
}

impl DigestTally {
    fn add_response(&mut self, response: proto::PinnedDigests, heights: &Range<u64>) {
        let digests = response.summary_digests.into_iter().take(proto::MAX_PINNED_DIGESTS);
        for (height, digest) in digests.filter(|(height, _)| heights.contains(height)) {
            if let Ok(digest) = digest[..].try_into() {
                *self.counts.entry((height, Digest(digest))).or_default() += 1;
            }
        }
    }

    /// Returns the lowest one that has the required count with `open_count` further responses.
    fn find_lowest(&self, open_count: usize) -> Option<(&(u64, Digest), &usize)> {
        self.counts.iter().find(|(_, count)| *count + open_count >= self.required)
    }

    fn is_decided(&self, open_count: usize) -> bool {
        open_count < self.required && self.find_lowest(open_count) == self.find_lowest(0)
    }
}

fn report_broken_chain(replica: ReplicaId, height: u64) -> ReplicaFailure {
    ReplicaFailure::from_invalid_answer(
        replica,
        format!("block_proof lacks the requested summaries from height {height}"),
    )
}

/// Returns `None` unless each summary has the digest that the next one, or the certificate, states.
fn decode_summaries(response: &proto::BlockResponse) -> Option<(Vec<DeliverySummary>, Option<Certificate>)> {
    if response.block_proof.is_empty() {
        let summaries: Vec<DeliverySummary> = borsh::from_slice(&response.summaries).ok()?;
        let is_linked = summaries.windows(2).all(|pair| pair[0].compute_digest() == pair[1].previous);
        return is_linked.then_some((summaries, None));
    }
    let proof = borsh::from_slice::<BlockProof>(&response.block_proof).ok()?;
    proof.verify_summary_chain().ok()?;
    Some((proof.summaries, Some(proof.certificate)))
}

impl Group {
    /// Succeeds unless `proof`, which `replica` sent, rests on retired keys and too few members have its last summary.
    pub async fn check_retired_keys(
        &self,
        replica: ReplicaId,
        proof: &BlockProof,
    ) -> Result<(), ReplicaFailure> {
        let epochs = self.get_epochs();
        let certificate = &proof.certificate;
        let is_ambiguous =
            epochs.rests_on_retired_keys(certificate) || epochs.needs_retired_keys(certificate);
        let Some(&summary) = proof.summaries.last().filter(|_| is_ambiguous) else {
            return Ok(());
        };
        if self.get_cached_proof(summary.height).is_some_and(|known| known.summaries[0] == summary) {
            return Ok(());
        }
        proof.verify(&epochs).map_err(|error| ReplicaFailure::from_invalid_answer(replica, error))?;
        let is_final = match self.confirm_summary(summary).await {
            Confirmation::Confirmed => true,
            Confirmation::Pruned => {
                let check = self.check_descendants(replica, &epochs, certificate.block.epoch, summary);
                tokio::time::timeout(self.config.request_timeout, check).await == Ok(Some(true))
            }
            Confirmation::Unconfirmed => false,
        };
        if is_final {
            return Ok(());
        }
        let detail = format!(
            "the certificate of height {} rests on retired keys or on the smaller group of epoch {}, and fewer than {} current members confirm its block. \
             Unless its descendants link it to the end of that epoch, only this replica's GET /v1/messages returns its \
             messages, unverified",
            summary.height,
            proof.certificate.block.epoch,
            epochs.get_newest().thresholds.one_honest
        );
        Err(ReplicaFailure::new(replica, FailureKind::Unproven, detail))
    }

    pub fn get_new_range_count(&self) -> u64 {
        self.new_range_count.load(Ordering::Relaxed)
    }

    /// Returns whether `failures` include an unproven block, and a chain has grown since `previous_range_count` was read.
    pub fn is_proof_advancing(&self, failures: &Failures, previous_range_count: u64) -> bool {
        self.get_new_range_count() > previous_range_count
            && failures.iter().any(|failure| failure.kind == FailureKind::Unproven)
    }

    /// Returns a linked chain of summaries from `height` on. Its certificate is not verified, and is `None` in a gap.
    async fn fetch_summaries(
        &self,
        replica: ReplicaId,
        height: u64,
        last_height: u64,
    ) -> Result<(Vec<DeliverySummary>, Option<Certificate>), ReplicaFailure> {
        let request = proto::BlockRangeRequest {
            height,
            descendant_count: (last_height - height) as u32,
            allow_stale: self.config.allow_stale,
            allow_uncertified: true,
        };
        let call = |mut stub: Stub| async move { stub.get_block_range(request).await };
        decode_summaries(&self.call_replica(replica, call).await?)
            .filter(|(summaries, _)| summaries.first().is_some_and(|first| first.height == height))
            .ok_or_else(|| report_broken_chain(replica, height))
    }

    /// Returns the summaries from `height` up to the one with the height and the digest of `anchor`, which is at most
    /// [`proto::MAX_DESCENDANT_COUNT`] above it. It asks `sources`, of which there must be one, in order, without waiting
    /// long for any, and moves the one that has answered to the front.
    async fn fetch_ancestors(
        &self,
        sources: &mut [ReplicaId],
        height: u64,
        (proven_height, proven_digest): (u64, Digest),
    ) -> Result<Vec<DeliverySummary>, ReplicaFailure> {
        let fetch_from_source = |index: usize, source| async move {
            let (mut summaries, _) = self.fetch_summaries(source, height, proven_height).await?;
            summaries.truncate((proven_height - height) as usize + 1);
            let is_proven = summaries.last().is_some_and(|last| last.compute_digest() == proven_digest);
            is_proven.then_some((index, summaries)).ok_or_else(|| report_broken_chain(source, height))
        };
        let (mut calls, mut next_index) = (Vec::new(), 0);
        loop {
            if let Some(&source) = sources.get(next_index) {
                calls.push(Box::pin(fetch_from_source(next_index, source)));
                next_index += 1;
            }
            let next_result = std::future::poll_fn(|context| {
                let mut polls = calls.iter_mut().map(|call| call.as_mut().poll(context)).enumerate();
                let ready = polls.find(|(_, poll)| poll.is_ready());
                ready.map_or(Poll::Pending, |(call_index, poll)| poll.map(|result| (call_index, result)))
            });
            match tokio::time::timeout(self.config.request_timeout / SOURCES_PER_TIMEOUT, next_result).await {
                Ok((_, Ok((index, summaries)))) => {
                    sources.swap(0, index);
                    return Ok(summaries);
                }
                Ok((_, Err(failure))) if calls.len() == 1 && next_index == sources.len() => {
                    return Err(failure);
                }
                Ok((call_index, Err(_))) => drop(calls.swap_remove(call_index)),
                Err(_) => {}
            }
        }
    }

    /// Returns whether later summaries prove that `summary`, of the closed `epoch`, is final. It asks `replica` first.
    async fn check_descendants(
        &self,
        replica: ReplicaId,
        epochs: &EpochChain,
        epoch: u64,
        summary: DeliverySummary,
    ) -> Option<bool> {
        let closing = &epochs.get_proofs().get(epoch as usize)?.certificate;
        let distant_height = summary.height.checked_add(FINALITY_DEPTH)?;
        if distant_height < self.find_closing_ancestor(closing, summary.height).0
            && let Ok((summaries, Some(certificate))) =
                self.fetch_summaries(replica, summary.height, distant_height).await
            && let proof = (BlockProof { summaries, certificate })
            && proof.summaries[0] == summary
            && proof.certificate.block.height >= distant_height
            && !epochs.rests_on_retired_keys(&proof.certificate)
            && proof.verify(epochs).is_ok()
        {
            return Some(true);
        }
        let members = epochs.get_newest().members.iter();
        let mut sources =
            Vec::from_iter(members.chain(self.list_followers()).filter(|&other| other != replica));
        sources.shuffle(&mut rand::rng());
        sources.insert(0, replica);
        let ancestor_height = self.find_closing_ancestor(closing, summary.height).0;
        if let Some((height, digest)) = self.fetch_pinned_digest(summary.height..ancestor_height).await {
            // The members have the summaries of that window, and only the block's holder may have the earlier ones.
            let first_height = summary.height.max(*get_pinned_window(height).start());
            if let Ok(summaries) = self.fetch_ancestors(&mut sources, first_height, (height, digest)).await {
                self.insert_closing_ancestor(closing, height, digest);
                self.insert_closing_ancestor(closing, first_height, summaries[0].compute_digest());
            }
        }
        self.check_closing_ancestor(&mut sources, closing, summary).await.ok()
    }

    /// Returns the lowest height among `heights` for which `f + 1` members have pinned one digest, with that digest.
    async fn fetch_pinned_digest(&self, heights: Range<u64>) -> Option<(u64, Digest)> {
        let (membership, mut calls) = (self.get_membership(), JoinSet::new());
        for member in membership.members.iter().filter(|_| !heights.is_empty()) {
            let Ok(connection) = self.get_connection(member) else { continue };
            let signature_request = self.create_signature_request(member);
            let mut stub = connection.create_stub(signature_request.clone());
            let request = proto::BlockRequest { height: heights.start, allow_stale: self.config.allow_stale };
            calls.spawn(async move {
                read_claim(member, signature_request, stub.get_pinned_digests(request).await)
            });
        }
        let mut tally = DigestTally { required: membership.thresholds.one_honest, counts: BTreeMap::new() };
        // The last `f` members may be silent.
        let get_timeout = |open_count| match open_count < membership.thresholds.one_honest {
            true => self.config.request_timeout / SOURCES_PER_TIMEOUT,
            false => self.config.request_timeout,
        };
        let started_at = tokio::time::Instant::now();
        while !tally.is_decided(calls.len())
            && let Ok(Some(result)) =
                tokio::time::timeout_at(started_at + get_timeout(calls.len()), calls.join_next()).await
        {
            if let Ok(Ok(response)) = result {
                tally.add_response(response.into_inner(), &heights);
            }
        }
        tally.find_lowest(0).map(|(&pinned, _)| pinned)
    }

    fn insert_closing_ancestor(&self, closing: &Certificate, height: u64, digest: Digest) {
        let (mut ancestors, mut is_kept) = (lock(&self.closing_ancestors), false);
        if ancestors.range((closing.summary, 0)..=(closing.summary, height)).next().is_none() {
            self.new_range_count.fetch_add(1, Ordering::Relaxed);
        }
        if ancestors.len() >= MAX_ANCESTORS {
            ancestors.retain(|_, _| {
                is_kept = !is_kept;
                is_kept
            });
        }
        ancestors.insert((closing.summary, height), digest);
    }

    /// Returns the height and the digest of the lowest summary from `min_height` on that is known to lead to `closing`.
    fn find_closing_ancestor(&self, closing: &Certificate, min_height: u64) -> (u64, Digest) {
        let keys = (closing.summary, min_height)..=(closing.summary, u64::MAX);
        let ancestor = lock(&self.closing_ancestors).range(keys).next().map(|(key, &digest)| (key.1, digest));
        ancestor.unwrap_or((closing.block.height, closing.summary))
    }

    /// Returns whether `summary` leads to that of `closing`. Fails if `sources` prove neither.
    pub async fn check_closing_ancestor(
        &self,
        sources: &mut [ReplicaId],
        closing: &Certificate,
        summary: DeliverySummary,
    ) -> Result<bool, ReplicaFailure> {
        let (mut proven_height, mut proven_digest) = self.find_closing_ancestor(closing, summary.height);
        let get_range_start =
            |height: u64| summary.height.max(height.saturating_sub(MAX_DESCENDANT_COUNT.into()));
        let (max_round_time, mut prefetch_count) = (self.config.request_timeout / SOURCES_PER_TIMEOUT, 0);
        while proven_height > summary.height {
            let (started_at, height) = (Instant::now(), get_range_start(proven_height));
            let range_ends = std::iter::successors(Some(height), |&end| Some(get_range_start(end)));
            let prefetches =
                range_ends.take_while(|&end| end > summary.height).take(prefetch_count).map(|end| {
                    tokio::time::timeout(
                        max_round_time,
                        self.fetch_summaries(sources[0], get_range_start(end), end),
                    )
                });
            let prefetches = join_all(Vec::from_iter(prefetches));
            let (summaries, prefetched) = tokio::join!(
                self.fetch_ancestors(sources, height, (proven_height, proven_digest)),
                prefetches
            );
            let mut is_round_timely = started_at.elapsed() < max_round_time;
            let prefetched =
                prefetched.into_iter().map(|result| result.ok()?.ok().map(|(summaries, _)| summaries));
            for summaries in [Some(summaries?)].into_iter().chain(prefetched) {
                let height = get_range_start(proven_height);
                let is_linked = |summaries: &Vec<DeliverySummary>| {
                    summaries.get((proven_height - height) as usize).map(DeliverySummary::compute_digest)
                        == Some(proven_digest)
                };
                let Some(summaries) = summaries.filter(is_linked) else {
                    is_round_timely = false;
                    break;
                };
                (proven_height, proven_digest) = (height, summaries[0].compute_digest());
                if height > summary.height {
                    self.insert_closing_ancestor(closing, height, proven_digest);
                }
            }
            prefetch_count = if is_round_timely {
                (2 * prefetch_count + 1).min(MAX_PREFETCHED_RANGES)
            } else {
                prefetch_count / 2
            };
        }
        Ok(proven_digest == summary.compute_digest())
    }

    async fn confirm_summary(&self, summary: DeliverySummary) -> Confirmation {
        let (membership, timeout) = (self.get_membership(), self.config.request_timeout);
        let mut calls = JoinSet::new();
        for member in membership.members.iter() {
            let Ok(connection) = self.get_connection(member) else { continue };
            let signature_request = self.create_signature_request(member);
            let mut stub = connection.create_stub(signature_request.clone());
            let request =
                proto::BlockRequest { height: summary.height, allow_stale: self.config.allow_stale };
            calls.spawn(async move {
                let call = stub.get_block(request);
                let result = tokio::time::timeout(timeout, call).await.ok()?;
                Some(read_claim(member, signature_request, result).map_err(|failure| failure.kind))
            });
        }
        let (mut confirmation_count, mut pruned_count) = (0, 0);
        while let Some(result) = calls.join_next().await {
            match result.ok().flatten() {
                Some(Ok(response)) => {
                    let proof = borsh::from_slice::<BlockProof>(&response.get_ref().block_proof);
                    confirmation_count +=
                        usize::from(proof.is_ok_and(|proof| proof.summaries.first() == Some(&summary)));
                }
                Some(Err(FailureKind::Refused(ErrorCode::Pruned))) => pruned_count += 1,
                _ => {}
            }
            if confirmation_count == membership.thresholds.one_honest {
                return Confirmation::Confirmed;
            }
            if confirmation_count + pruned_count == membership.thresholds.quorum {
                return Confirmation::Pruned;
            }
        }
        Confirmation::Unconfirmed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pinned_digest_needs_f_plus_one_members_and_waits_only_for_a_lower_one() {
        let mut tally = DigestTally { required: 3, counts: BTreeMap::new() };
        let mut add_response = |digests: &[(u64, u8)], open_count| {
            let digests = digests.iter().map(|&(height, byte)| (height, vec![byte; 32].into()));
            tally.add_response(proto::PinnedDigests { summary_digests: digests.collect() }, &(100..1_000));
            (tally.is_decided(open_count), tally.find_lowest(0).map(|(pinned, _)| pinned.0))
        };
        let (hostile, correct) = ([(99, 1), (200, 9), (256, 9), (512, 2)], [(99, 1), (256, 1), (512, 2)]);
        assert_eq!([6, 5].map(|open_count| add_response(&hostile, open_count)), [(false, None); 2]);
        assert_eq!(add_response(&correct, 4), (false, Some(512)));
        assert_eq!(add_response(&correct, 3), (false, Some(512)));
        assert_eq!(add_response(&correct, 2).1, Some(256));
        assert_eq!(add_response(&correct, 0), (true, Some(256)));
    }

    #[test]
    fn accepts_uncertified_summaries_only_if_they_are_linked() {
        let parent: DeliverySummary = borsh::from_slice(&[0; 124]).unwrap();
        let child = DeliverySummary { height: 1, previous: parent.compute_digest(), ..parent };
        for (first, is_linked) in [(parent, true), (DeliverySummary { first_index: 1, ..parent }, false)] {
            let summaries = stockade_types::encode(&vec![first, child]).into();
            let decoded = decode_summaries(&proto::BlockResponse { summaries, ..Default::default() });
            assert_eq!(decoded, is_linked.then(|| (vec![first, child], None)));
        }
    }
}
