//! Up to [`MAX_LISTED_BLOCKS`] consecutive heights: the peers' listings of them, the proof of their summaries, and their jobs.
//!
//! Invariant: a summary is proven by the stored record, by the proven summary above it, by a closing certificate, by a
//! certificate that retired keys cannot have forged, or by the records of `f + 1` members on authenticated links.
//! Memory: one listing per member, and one job per height.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::RangeInclusive,
    sync::Arc,
};

use stockade_types::{
    BlockProof, Certificate, DeliverySummary, Digest, EpochChain, Instant, MemberSet, ReplicaId,
    is_bug_planted,
};

use super::{
    Links,
    disk::{Anchor, LocalBlocks},
    holders::Holders,
    job::{ItemNeed, Job, Offers},
    wire::{BLOCKS_PER_CERTIFICATE, Listing, Purpose},
};
use crate::{
    history::{MAX_HEADERS_PER_RESPONSE, record_parts::find_agreed_digest},
    tuning::reconciler::CONFIRMATION_TIMEOUT,
};

#[derive(Clone, Copy, Debug)]
pub(super) enum JobState {
    AwaitsListings,
    AwaitsItem(ItemNeed),
    /// No available peer can add anything.
    Finished,
}

#[derive(Debug)]
pub(super) struct Window {
    pub heights: RangeInclusive<u64>,
    /// In descending order, without those that were passed to the disk.
    pub jobs: VecDeque<Job>,
    purpose: Purpose,
    links: Links,
    /// Of the first of `jobs`, or of the heights below the window once none is left.
    anchor: Anchor,
    stored_summaries: BTreeMap<u64, DeliverySummary>,
    listings: BTreeMap<ReplicaId, Listing>,
    /// The aligned runs of [`BLOCKS_PER_CERTIFICATE`] heights that have a certificate.
    certified_runs: BTreeSet<u64>,
    /// When the first listing with a record arrived.
    offered_at: Option<Instant>,
}

fn find_closing_certificate(epochs: &EpochChain, height: u64) -> Option<&Certificate> {
    let proofs = epochs.get_proofs();
    let index = proofs.binary_search_by_key(&height, |proof| proof.closing_header.height).ok()?;
    Some(&proofs[index].certificate)
}

/// Returns whether a valid `certificate` proves its summary by itself.
fn is_anchor(certificate: &Certificate, epochs: &EpochChain) -> bool {
    is_bug_planted("retired_keys_anchor_history")
        || !(epochs.rests_on_retired_keys(certificate) || epochs.needs_retired_keys(certificate))
        || find_closing_certificate(epochs, certificate.block.height)
            .is_some_and(|closing| closing.summary == certificate.summary)
}

/// Returns the listing's certificate at `height` if it is valid, and states the proven `digest`, or else is an anchor.
/// An invalid one drops the listing's others. It is not blamable, since its epoch may be unknown.
fn take_certificate(
    listing: &mut Listing,
    height: u64,
    digest: Option<Digest>,
    epochs: &EpochChain,
) -> Option<Arc<Certificate>> {
    let certificate = listing.certificates.get(&height)?.clone();
    digest
        .map_or_else(|| is_anchor(&certificate, epochs), |digest| digest == certificate.summary)
        .then_some(())?;
    if epochs.verify_certificate(&certificate).is_err() {
        listing.certificates.clear();
    }
    listing.certificates.remove(&height)
}

/// Like [`take_certificate`], for a proof that starts at `height`.
fn take_proof(
    listing: &mut Listing,
    height: u64,
    digest: Option<Digest>,
    epochs: &EpochChain,
) -> Option<Arc<BlockProof>> {
    let is_useful = |proof: &mut Arc<BlockProof>| {
        proof.summaries.first().is_some_and(|first| {
            first.height == height
                && digest.map_or_else(
                    || is_anchor(&proof.certificate, epochs),
                    |digest| digest == first.compute_digest(),
                )
        })
    };
    listing.proof.take_if(is_useful).filter(|proof| proof.verify(epochs).is_ok())
}

impl Window {
    pub fn new(blocks: LocalBlocks, links: Links, epochs: &EpochChain) -> Self {
        let LocalBlocks { purpose, heights, anchor, mut copies, unverified_summaries, mut salvaged_batches } =
            blocks;
        let create_job = |height| {
            Job::new(height, copies.remove(&height), salvaged_batches.remove(&height).unwrap_or_default())
        };
        let mut window = Self {
            jobs: heights.clone().rev().map(create_job).collect(),
            heights,
            purpose,
            links,
            anchor,
            stored_summaries: unverified_summaries,
            listings: BTreeMap::new(),
            certified_runs: BTreeSet::new(),
            offered_at: None,
        };
        window.prove_summaries(epochs);
        window
    }

    pub fn get_listed_peers(&self) -> MemberSet {
        self.listings.keys().copied().collect()
    }

    /// Returns the peers whose listing has a record at `height`.
    pub fn get_offering_peers(&self, height: u64) -> MemberSet {
        let offering = self.listings.iter().filter(|(_, listing)| listing.records.contains_key(&height));
        offering.map(|(&peer, _)| peer).collect()
    }

    /// Returns whether a listing has had a record.
    pub fn has_offers(&self) -> bool {
        self.offered_at.is_some()
    }

    pub fn insert_listing(&mut self, now: Instant, peer: ReplicaId, listing: Listing, epochs: &EpochChain) {
        self.offered_at = self.offered_at.or((!listing.records.is_empty()).then_some(now));
        self.listings.insert(peer, listing);
        self.prove_summaries(epochs);
    }

    pub fn remove_listing(&mut self, peer: ReplicaId) {
        self.listings.remove(&peer);
    }

    /// Returns what the window proves about the heights below it.
    pub fn get_lower_anchor(&self) -> Anchor {
        let Some(last_job) = self.jobs.back() else { return self.anchor };
        let certified_job = self.jobs.iter().rfind(|job| job.certificate.is_some());
        Anchor {
            summary_digest: last_job.summary.map(|summary| summary.previous),
            certified_height: certified_job.map(|job| job.height).or(self.anchor.certified_height),
        }
    }

    fn prove_summaries(&mut self, epochs: &EpochChain) {
        let mut child_digest = self.anchor.summary_digest;
        for job in &mut self.jobs {
            let (height, listings) = (job.height, &mut self.listings);
            job.certificate = job
                .certificate
                .take()
                .or_else(|| find_closing_certificate(epochs, height).cloned().map(Arc::new));
            let mut digest =
                (job.summary.map(|summary| summary.compute_digest())).or(child_digest).or_else(|| {
                    let offering =
                        listings.iter().filter(|(_, listing)| listing.records.contains_key(&height));
                    let digests = offering.filter_map(|(&peer, listing)| {
                        Some((peer, listing.summaries.get(&height)?.compute_digest()))
                    });
                    find_agreed_digest(digests, epochs).filter(|_| {
                        self.links == Links::Authenticated
                            || is_bug_planted("follower_believes_equal_listings")
                    })
                });
            let run = height / BLOCKS_PER_CERTIFICATE;
            if job.certificate.is_none() && (child_digest.is_none() || !self.certified_runs.contains(&run)) {
                job.certificate = listings
                    .values_mut()
                    .find_map(|listing| take_certificate(listing, height, digest, epochs));
            }
            if job.certificate.is_none() && job.proof.is_none() && child_digest.is_none() {
                job.proof =
                    listings.values_mut().find_map(|listing| take_proof(listing, height, digest, epochs));
            }
            digest = digest
                .or(job.certificate.as_ref().map(|certificate| certificate.summary))
                .or(job.proof.as_ref().map(|proof| proof.summaries[0].compute_digest()));
            let candidates =
                listings.values().map(|listing| &listing.summaries).chain([&self.stored_summaries]);
            let mut candidates = candidates.filter_map(|summaries| summaries.get(&height).copied());
            job.summary =
                job.summary.or_else(|| candidates.find(|summary| Some(summary.compute_digest()) == digest));
            if let Some(summary) = job.summary {
                // Retired keys can have certified another summary of a closing block, or the true summary with another block.
                job.certificate.take_if(|certificate| {
                    (certificate.block.digest, Some(certificate.summary)) != (summary.block, digest)
                });
                self.certified_runs.extend((job.certificate.is_some() || job.proof.is_some()).then_some(run));
            }
            child_digest = job.summary.map(|summary| summary.previous);
        }
    }

    fn collect_offers(&self, height: u64, available: MemberSet, epochs: &EpochChain) -> Offers {
        let offers =
            self.listings.iter().filter_map(|(&peer, listing)| Some((peer, *listing.records.get(&height)?)));
        let confirmed =
            offers.clone().filter(|(_, offer)| offer.is_confirmed).map(|(peer, offer)| (peer, offer.digest));
        let is_near = |certified_height| certified_height - height <= MAX_HEADERS_PER_RESPONSE;
        Offers {
            confirmed_digest: find_agreed_digest(confirmed, epochs),
            digests: offers
                .filter(|(peer, _)| available.contains(*peer))
                .map(|(peer, offer)| (peer, offer.digest))
                .collect(),
            is_certified: self.purpose != Purpose::Backfill
                || !self.certified_runs.is_empty()
                || self.anchor.certified_height.is_some_and(is_near),
        }
    }

    /// Advances the job at `index` in `jobs`, given the peers that can be asked.
    pub fn advance_job(
        &mut self,
        index: usize,
        now: Instant,
        available: MemberSet,
        holders: &mut Holders,
        epochs: &EpochChain,
    ) -> JobState {
        let offers = self.collect_offers(self.jobs[index].height, available, epochs);
        let has_all_listings = (available - self.get_listed_peers()).is_empty();
        let job = &mut self.jobs[index];
        // A record is taken from one holder only after the others have had time to confirm it, and to add certificates.
        let may_start = has_all_listings
            || offers.confirmed_digest.is_some()
            || job.get_copy().is_some()
            || (offers.is_certified
                && self.offered_at.is_some_and(|offered_at| now - offered_at >= CONFIRMATION_TIMEOUT));
        if may_start
            && job.summary.is_some()
            && let Some(need) = job.find_need(&offers, holders, epochs)
        {
            return JobState::AwaitsItem(need);
        }
        let is_satisfied = (job.get_copy()).is_some_and(|copy| {
            copy.is_complete() && (copy.is_confirmed || self.purpose != Purpose::Confirmation)
        });
        if is_satisfied || has_all_listings { JobState::Finished } else { JobState::AwaitsListings }
    }

    pub fn discard_jobs(&mut self) {
        self.jobs.clear();
        self.anchor = Anchor::default();
    }

    /// Removes the first job. Its `refused_holders` include the peers whose offer has no proven summary.
    pub fn pop_job(&mut self) -> Option<Job> {
        let mut job = self.jobs.pop_front()?;
        self.anchor.summary_digest = job.summary.map(|summary| summary.previous);
        self.anchor.certified_height =
            job.certificate.as_ref().map(|_| job.height).or(self.anchor.certified_height);
        if job.summary.is_none() {
            job.refused_holders = self.get_offering_peers(job.height);
        }
        job.summary.take_if(|summary| {
            job.certificate.is_none() && self.stored_summaries.get(&job.height) == Some(summary)
        });
        Some(job)
    }
}
