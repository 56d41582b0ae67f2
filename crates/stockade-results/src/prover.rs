//! Signs stored results, and builds their proofs.
//!
//! Invariant: a member signs only durable results of blocks in its own log, and the roots that it keeps of pruned ones, under the
//! signing id of that log. A crash or a recovery can therefore not make it sign two results for one message.
//! Memory: [`MAX_CACHED_BLOCKS`] blocks with [`MAX_CACHED_RESULTS`] leaves, or one larger block, and the recent signatures.

use std::{collections::VecDeque, io, ops::RangeInclusive, sync::Arc};

use parking_lot::Mutex;
use stockade_types::{
    BlockResultProof, BlockResults, DeliverySummary, Digest, EpochChain, FORMAT_VERSION, HeightRanges,
    Inclusion, MerkleTree, ReplicaId, ResultCertificate, ResultProof, ResultStatement, SecretKey, Signature,
    Statement, is_bug_planted,
};

use crate::{
    ResultLookup, ResultStore,
    certificates::{CertifiedBlocks, get_window},
    segment::StoredBlock,
    signatures::{RecentSignatures, SignerGoal},
    valid_roots::ValidRoots,
};

pub(crate) const MAX_CACHED_BLOCKS: usize = 64;
pub(crate) const MAX_CACHED_RESULTS: u64 = 32_768;

/// The final blocks of a replica. A method returns `None` if the log does not hold the block, because it is pruned or not
/// final. It fails if the log holds the block and cannot read it.
pub trait ResultLog: Send + Sync {
    fn read_summary(&self, height: u64) -> io::Result<Option<DeliverySummary>>;

    fn read_message_ids(&self, height: u64) -> io::Result<Option<Vec<Digest>>>;
}

/// What proves each result of one block.
#[derive(Clone, Debug)]
pub struct ProvenResults {
    pub proof: Arc<BlockResultProof>,
    pub message_ids: Vec<Digest>,
    /// Of the results' leaves.
    pub tree: MerkleTree,
    /// Clients do not accept such a proof, and the members can replace it while `f + 1` of them have the results.
    pub rests_on_retired_keys: bool,
    /// `false` only for [`SignerGoal::UnverifiedQuorum`].
    pub is_verified: bool,
}

impl ProvenResults {
    /// # Panics
    /// If the block does not deliver the message at `index`.
    pub fn build_proof(&self, index: u64) -> ResultProof {
        let position = (index - self.proof.summary.first_index) as usize;
        let inclusion =
            Inclusion { message_id: self.message_ids[position], index, path: self.tree.get_path(position) };
        ResultProof { format_version: FORMAT_VERSION, inclusion, proof: self.proof.clone() }
    }
}

/// Its lock is held while the proof is built, so that concurrent readers of a block share that work.
type CacheSlot = Arc<Mutex<Option<Arc<ProvenResults>>>>;

struct GroupState {
    known_epochs: Arc<EpochChain>,
    /// Of the delivered log. Nothing is signed without it.
    signing_id: Option<Digest>,
    /// The newest last. Their proofs suit `known_epochs`.
    cache: VecDeque<(DeliverySummary, CacheSlot)>,
}

/// Any thread may call it. Methods that return [`io::Result`] block on the disk.
pub struct ResultProver {
    pub(crate) store: Arc<ResultStore>,
    pub(crate) log: Arc<dyn ResultLog>,
    /// `None` at a follower.
    signer: Option<(ReplicaId, SecretKey)>,
    group: Mutex<GroupState>,
    signatures: RecentSignatures,
}

/// Returns whether `certificate` proves a block at `height` of this history to a verifier that knows `epochs`.
pub(crate) fn covers_height(certificate: &ResultCertificate, epochs: &EpochChain, height: u64) -> bool {
    let closing_proof = epochs.get_proofs().get(certificate.epoch as usize);
    certificate.epoch <= epochs.get_newest().epoch.number
        && closing_proof.is_none_or(|proof| height <= proof.closing_header.height)
}

/// Keeps a quorum of signatures, current keys first.
fn select_signatures(mut certificate: ResultCertificate, epochs: &EpochChain) -> ResultCertificate {
    let current_signers = certificate.list_current_signers(epochs);
    let memberships = epochs.get_membership(certificate.epoch).into_iter().chain([epochs.get_newest()]);
    let count = memberships.map(|membership| membership.thresholds.quorum).max();
    certificate.signatures.sort_by_key(|(signer, _)| !current_signers.contains(*signer));
    certificate.signatures.truncate(count.unwrap_or(0));
    certificate
}

impl ResultProver {
    pub fn new(
        store: Arc<ResultStore>,
        log: Arc<dyn ResultLog>,
        signer: impl Into<Option<(ReplicaId, SecretKey)>>,
        known_epochs: EpochChain,
    ) -> Self {
        let group =
            GroupState { known_epochs: known_epochs.into(), signing_id: None, cache: VecDeque::new() };
        Self {
            store,
            log,
            signer: signer.into(),
            group: group.into(),
            signatures: RecentSignatures::default(),
        }
    }

    /// `signing_id` is that of the newest epoch of the delivered log, which `known_epochs` may extend.
    pub fn set_epochs(&self, known_epochs: &EpochChain, signing_id: Digest) {
        let mut group = self.group.lock();
        if group.known_epochs.get_newest().epoch_digest != known_epochs.get_newest().epoch_digest {
            (group.known_epochs, group.cache) = (known_epochs.clone().into(), VecDeque::new());
        }
        group.signing_id = Some(signing_id);
    }

    /// Returns whether [`Self::set_epochs`] has been called.
    pub fn has_signing_id(&self) -> bool {
        self.group.lock().signing_id.is_some()
    }

    pub fn get_signer(&self) -> Option<ReplicaId> {
        self.signer.as_ref().map(|(replica, _)| *replica)
    }

    pub fn get_epochs(&self) -> Arc<EpochChain> {
        self.group.lock().known_epochs.clone()
    }

    /// Returns the entries at `heights` that this member may sign and serve. After a recovery, it omits those whose
    /// block the log cannot read.
    pub(crate) fn list_own_blocks(&self, heights: RangeInclusive<u64>) -> io::Result<Vec<StoredBlock>> {
        self.select_own_blocks(heights, |_| true)
    }

    /// Like [`Self::list_own_blocks`], but reads the log only at the heights that `is_selected` accepts.
    pub(crate) fn select_own_blocks(
        &self,
        heights: RangeInclusive<u64>,
        is_selected: impl Fn(u64) -> bool,
    ) -> io::Result<Vec<StoredBlock>> {
        // Only a recovery leaves entries of other blocks.
        let has_recovery = self.get_epochs().get_newest().last_recovery.is_some();
        self.store.list_blocks(heights, |entry| {
            let is_in_log = |summary: DeliverySummary| summary.compute_digest() == entry.summary_digest;
            is_selected(entry.get_height())
                && (!has_recovery
                    || self
                        .log
                        .read_summary(entry.get_height())
                        .is_ok_and(|summary| summary.is_some_and(is_in_log))
                    || is_bug_planted("abandoned_results_are_signed"))
        })
    }

    /// Returns the heights among `heights` whose stored results lack a stored certificate with the signers of `goal`.
    /// Keys that were retired since count.
    pub fn list_uncertified_heights(
        &self,
        heights: RangeInclusive<u64>,
        goal: SignerGoal,
    ) -> io::Result<HeightRanges> {
        let (mut first_height, mut uncertified) = (*heights.start().max(&1), HeightRanges::default());
        while first_height <= *heights.end() && !self.store.is_empty() {
            let window = first_height..=*get_window(first_height).end().min(heights.end());
            first_height = window.end() + 1;
            uncertified
                .extend(self.classify_blocks(window, goal)?.1.into_iter().map(|height| height..=height));
        }
        Ok(uncertified)
    }

    /// Returns the lowest height whose results no quorum has signed, among the newest stored ones up to `height`. The search
    /// ends at a window whose results a quorum has all signed, since the members compare theirs within a second.
    pub fn find_first_unconfirmed_height(&self, height: u64) -> io::Result<Option<u64>> {
        let top_height = height.min(self.store.find_highest_height()?);
        let (mut last_height, mut first_height) = (top_height, None);
        // Pruning keeps a segment that is only partly expired.
        let lowest_height =
            self.store.get_pruned_height().min(self.store.appended.get_first_height().unwrap_or(u64::MAX));
        while last_height >= lowest_height.max(1) {
            let window = *get_window(last_height).start()..=last_height;
            let (block_count, heights) = self.classify_blocks(window.clone(), SignerGoal::Quorum)?;
            if block_count > 0 && heights.is_empty() && last_height < top_height {
                break;
            }
            (first_height, last_height) = (heights.first().copied().or(first_height), window.start() - 1);
        }
        Ok(first_height)
    }

    /// Returns the number of stored blocks at `heights`, which lie in one window, and the heights of the uncertified ones.
    fn classify_blocks(
        &self,
        heights: RangeInclusive<u64>,
        goal: SignerGoal,
    ) -> io::Result<(usize, Vec<u64>)> {
        let blocks = self.list_own_blocks(heights)?;
        let uncertified = self.select_uncertified_blocks(&blocks, goal)?;
        Ok((blocks.len(), uncertified.iter().map(|block| block.height).collect()))
    }

    /// `blocks` ascend within one window.
    pub(crate) fn select_uncertified_blocks(
        &self,
        blocks: &[StoredBlock],
        goal: SignerGoal,
    ) -> io::Result<Vec<BlockResults>> {
        let Some((first, last)) = blocks.first().zip(blocks.last()) else { return Ok(Vec::new()) };
        let heights = first.entry.get_height()..=last.entry.get_height();
        let (epochs, mut certificates) = (self.get_epochs(), self.store.list_certificates(&heights)?);
        certificates.retain(|certified| {
            let ResultCertificate { epoch, signatures, .. } = &certified.certificate;
            epochs.get_membership(*epoch).is_some_and(|epoch| signatures.len() >= goal.count_signers(epoch))
        });
        let uncertified = (blocks.iter().map(|block| block.entry.to_block_results())).filter(|block| {
            certificates.iter().all(|certified| certified.blocks.binary_search(block).is_err())
        });
        Ok(uncertified.collect())
    }

    /// `statement` is of blocks from [`Self::list_own_blocks`].
    pub(crate) fn sign_statement(&self, statement: &ResultStatement) -> Option<Signature> {
        let signing_id = self.group.lock().signing_id?;
        self.sign_under_id(signing_id, statement)
    }

    pub(crate) fn sign_under_id(&self, signing_id: Digest, statement: &impl Statement) -> Option<Signature> {
        Some(self.signer.as_ref()?.1.sign_statement(signing_id, statement))
    }

    /// Returns `None` until the delivered log includes the newest known recovery.
    pub(crate) fn get_valid_roots(&self) -> Option<ValidRoots<'_>> {
        let group = self.group.lock();
        let (epochs, signing_id) = (group.known_epochs.clone(), group.signing_id?);
        drop(group);
        (signing_id == epochs.get_newest().signing_id).then(|| ValidRoots::new(&self.store, &epochs))
    }

    /// Returns this member's signature of `block` alone, if its results are durable. `block` is in the log.
    pub fn sign_block(&self, block: &DeliverySummary) -> io::Result<Option<Signature>> {
        let ResultLookup::Found(stored) = self.store.find_block(block)? else { return Ok(None) };
        Ok(self.sign_statement(&ResultStatement::from_blocks(&[stored.entry.to_block_results()])))
    }

    /// Keeps an unverified result of [`Self::sign_block`] at the member `signer`, if `height` is near
    /// `delivered_height`. Returns whether a failed [`Self::prove_block`] may now succeed.
    pub fn add_signature(
        &self,
        delivered_height: u64,
        signer: ReplicaId,
        height: u64,
        signature: Signature,
    ) -> bool {
        self.signatures.add_signature(delivered_height, signer, height, signature)
    }

    /// Returns whether a quorum has sent signatures of the block at `height`. Otherwise [`Self::add_signature`] reports it.
    pub fn await_quorum(&self, height: u64) -> bool {
        self.signatures.await_signatures(height, self.get_epochs().get_newest().thresholds.quorum)
    }

    /// Stores a certificate from the recent signatures for each own block up to `max_height` that has none, and for each
    /// whose signatures are about to be discarded. The peers that gave a client its proof may never sign again.
    pub fn store_recent_proofs(&self, max_height: u64) -> io::Result<()> {
        let epochs = self.get_epochs();
        let membership = epochs.get_newest();
        let heights = self.signatures.list_unstored_heights(max_height, membership.thresholds.one_honest);
        for heights in heights.chunk_by(|left, right| get_window(*left).contains(right)) {
            let is_listed = |height| heights.binary_search(&height).is_ok();
            let blocks = self.select_own_blocks(heights[0]..=heights[heights.len() - 1], is_listed)?;
            let (mut certificates, mut proven_heights) = (Vec::new(), Vec::new());
            for block in blocks.iter().map(|stored| stored.entry.to_block_results()) {
                let stored = self.find_certificate(block, &epochs)?;
                if stored.is_none_or(|certified| certified.certificate.rests_on_retired_keys(&epochs)) {
                    let recent = self.signatures.build_certificate(block, membership, SignerGoal::OneHonest);
                    let Some((certificate, _)) = recent else { continue };
                    certificates.push(Arc::new(CertifiedBlocks { blocks: vec![block], certificate }));
                }
                proven_heights.push(block.height);
            }
            self.store.add_certificates(&certificates)?;
            proven_heights.into_iter().for_each(|height| self.signatures.mark_stored(height));
        }
        Ok(())
    }

    fn get_cache_slot(&self, block: &DeliverySummary) -> (Arc<EpochChain>, CacheSlot) {
        let mut group = self.group.lock();
        let cached = group.cache.iter().rfind(|(summary, _)| summary == block).map(|(_, slot)| slot.clone());
        let slot = cached.unwrap_or_else(|| {
            group.cache.push_back((*block, CacheSlot::default()));
            let count_results = |cache: &VecDeque<(DeliverySummary, _)>| {
                cache.iter().map(|(summary, _)| u64::from(summary.message_count)).sum::<u64>()
            };
            while group.cache.len() > 1
                && (group.cache.len() > MAX_CACHED_BLOCKS || count_results(&group.cache) > MAX_CACHED_RESULTS)
            {
                group.cache.pop_front();
            }
            group.cache[group.cache.len() - 1].1.clone()
        });
        (group.known_epochs.clone(), slot)
    }

    /// Finds `None` if the results of `block`, which is in the log, are stored but lack signatures.
    pub fn prove_block(
        &self,
        block: &DeliverySummary,
        goal: SignerGoal,
    ) -> io::Result<ResultLookup<Option<Arc<ProvenResults>>>> {
        let (epochs, slot) = self.get_cache_slot(block);
        let mut cached = slot.lock();
        if let Some(proven) = cached.as_ref()
            && (proven.is_verified || goal == SignerGoal::UnverifiedQuorum)
            && !self.store.is_withdrawn(block.height)
            && !self.has_better_certificate(&proven.proof, &epochs)?
        {
            return Ok(ResultLookup::Found(Some(proven.clone())));
        }
        let lookup = self.store.find_block(block)?;
        let proof = match &lookup {
            ResultLookup::Found(stored) => {
                self.find_block_proof(block, stored.entry.to_block_results(), &epochs, goal)?
            }
            _ => None,
        };
        Ok(lookup.read_found(|stored| {
            let Some((proof, is_verified)) = proof else { return Some(None) };
            let message_ids = self.log.read_message_ids(block.height).ok()??;
            let tree = stored
                .build_tree(block.first_index, &message_ids)
                .filter(|tree| tree.get_root() == proof.root)?;
            let rests_on_retired_keys = proof.certificate.rests_on_retired_keys(&epochs);
            let proven = Arc::new(ProvenResults {
                proof: proof.into(),
                message_ids,
                tree,
                rests_on_retired_keys,
                is_verified,
            });
            *cached = Some(proven.clone()).filter(|_| !rests_on_retired_keys);
            Some(Some(proven))
        }))
    }

    /// Returns the stored certificate of `block` with the most current keys.
    fn find_certificate(
        &self,
        block: BlockResults,
        epochs: &EpochChain,
    ) -> io::Result<Option<Arc<CertifiedBlocks>>> {
        Ok((self.store.list_certificates(&(block.height..=block.height))?.into_iter())
            .filter(|certified| {
                certified.blocks.binary_search(&block).is_ok()
                    && covers_height(&certified.certificate, epochs, block.height)
            })
            .max_by_key(|certified| certified.certificate.list_current_signers(epochs).len()))
    }

    /// Returns whether a stored certificate has the quorum that `proof` lacks, which a verifier with old epochs needs.
    fn has_better_certificate(&self, proof: &BlockResultProof, epochs: &EpochChain) -> io::Result<bool> {
        Ok(!proof.certificate.has_current_quorum(epochs)
            && (self.find_certificate(BlockResults::new(&proof.summary, proof.root), epochs)?)
                .is_some_and(|certified| certified.certificate.has_current_quorum(epochs)))
    }

    /// Prefers a stored certificate, which costs no verification, unless it rests on retired keys. Also returns whether
    /// the signatures are verified.
    fn find_block_proof(
        &self,
        summary: &DeliverySummary,
        block: BlockResults,
        epochs: &EpochChain,
        goal: SignerGoal,
    ) -> io::Result<Option<(BlockResultProof, bool)>> {
        let build_recent = || {
            let (certificate, is_verified) =
                self.signatures.build_certificate(block, epochs.get_newest(), goal)?;
            Some((Arc::new(CertifiedBlocks { blocks: vec![block], certificate }), is_verified))
        };
        let chosen = match self.find_certificate(block, epochs) {
            Ok(Some(certified)) if !certified.certificate.rests_on_retired_keys(epochs) => {
                Some((certified, true))
            }
            stored => match build_recent() {
                None => stored?.map(|certified| (certified, true)),
                recent => recent,
            },
        };
        let Some((certified, is_verified)) = chosen else { return Ok(None) };
        let Some((position, _)) = certified.find_block(block.height) else { return Ok(None) };
        let proof = BlockResultProof {
            summary: *summary,
            root: block.root,
            position: position as u32,
            path: BlockResults::build_tree(&certified.blocks).get_path(position),
            certificate: select_signatures(certified.certificate.clone(), epochs),
        };
        Ok(Some((proof, is_verified)))
    }
}
