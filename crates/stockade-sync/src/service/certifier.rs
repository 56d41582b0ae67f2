//! Exchanges signatures of snapshots, and decides which snapshots to keep.
//!
//! Invariants:
//! - A snapshot is *certified* once `f + 1` members of the newest known epoch have signed its manifest digest, so a
//!   correct replica computed it, unless it is *disputed*: `f + 1` have signed other digests for its height.
//! - It is *confirmed* once a quorum has also offered it or takes no snapshots, so that no split of the services can go
//!   unseen. The offers need not be simultaneous, so one holder's pin suffices for a slow writer.
//! - Only two confirmed snapshots allow pruning, and the two newest are kept, unless the snapshot that replaces the
//!   log needs the space of the older one. If `f + 1` members take no snapshots, two newer unconfirmed ones displace it too:
//!   one outage can then prevent all certificates, and pruning needs two of them afterwards, perhaps without a new block.
//! - The snapshot of the [`SnapshotPin`] is kept in addition, and no block after it is pruned.
//! - The stored signatures grow to those of a quorum, and are renewed after a change of keys, so that a backup of the
//!   snapshot outlasts `f` retired keys.
//! - A snapshot's certification and signatures survive a restart, and the best restorable snapshot is never deleted.
//!
//! Rationale: the older of the two lets a download begin while its successor appears.
//! Memory: the signatures of [`crate::snapshot_limits::MAX_OFFERS`] snapshots per member, with at most one signature per member in each.
//! Per member also one offered snapshot for each height that is held or being written.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use stockade_gossip::TokenBucket;
use stockade_types::{
    Digest, Instant, MemberSet, Membership, ReplicaId, SecretKey, Signature, encode, is_bug_planted,
};

use super::{ServiceOutput, SnapshotId, pin::SnapshotPin};
use crate::{
    PeerInventory, SnapshotOffer, SnapshotPolicy,
    snapshot_limits::{MAX_HELD_SNAPSHOTS, MAX_SNAPSHOTS_AFTER_RECOVERY},
    tuning::certifier::{SIGNATURE_CHECK_BURST, SIGNATURE_CHECKS_PER_S},
};

/// What is known of a held snapshot, in any epoch. It never moves up this list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
enum CertificationState {
    Uncertified,
    Certified,
    Disputed,
    Confirmed,
}

/// What a replica knows of a held snapshot. Its signers may have deleted theirs, so it cannot always be learned again.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SnapshotCertification {
    pub offer: SnapshotOffer,
    certification: CertificationState,
}

impl SnapshotCertification {
    /// The caller has verified `f + 1` signatures of `offer`.
    pub fn from_certified_offer(offer: SnapshotOffer) -> Self {
        Self { offer, certification: CertificationState::Certified }
    }

    fn compute_digest(&self) -> Digest {
        Digest::of_value("stockade/snapshot-standing", self)
    }

    pub fn is_confirmed(&self) -> bool {
        self.certification == CertificationState::Confirmed
    }

    /// Returns the stored form: the Borsh encoding, and then its digest.
    pub fn encode(&self) -> Vec<u8> {
        encode(&(self, self.compute_digest()))
    }

    /// Returns `None` if `encoding` is damaged.
    pub fn decode(encoding: &[u8]) -> Option<Self> {
        let (certification, digest): (Self, Digest) = borsh::from_slice(encoding).ok()?;
        (certification.compute_digest() == digest).then_some(certification)
    }
}

#[derive(Clone, Copy, Debug)]
struct HeldSnapshot {
    certification: CertificationState,
    size_bytes: u64,
    /// How many of its stored signatures are valid in the newest epoch.
    stored_signature_count: usize,
}

#[derive(Debug, Default)]
pub(crate) struct Certifier {
    prunable_height: u64,
    /// Loaded at the start, and not yet verified under `epoch`.
    loaded_offers: Vec<SnapshotOffer>,
    held: BTreeMap<SnapshotId, HeldSnapshot>,
    pin: SnapshotPin,
    /// See [`crate::StorageInput::SnapshotInProgress`].
    written_height: Option<u64>,
    /// By height that is held or being written: the digest that each peer last offered, even if it has since deleted it.
    offered_digests: BTreeMap<(u64, ReplicaId), Digest>,
    /// The height of a recovery's last block, if the log ended there at the start.
    recovery_height: Option<u64>,
    /// Verified under `epoch`, for snapshots that are held or offered.
    signatures: BTreeMap<SnapshotId, BTreeMap<ReplicaId, Signature>>,
    epoch: u64,
    /// See [`Self::needs_signature_at`].
    uncertified_heights: BTreeSet<u64>,
    /// See [`Self::get_certified_offers`].
    certified_offers: Vec<SnapshotId>,
    /// See [`Self::get_own_offers`].
    own_offers: Vec<SnapshotOffer>,
    /// By peer: the number of the signatures in its inventory that were examined.
    examined_counts: BTreeMap<ReplicaId, usize>,
    signature_quotas: BTreeMap<ReplicaId, TokenBucket>,
    has_work: bool,
}

impl Certifier {
    /// Returns the height below which the confirmed snapshots allow pruning, or 0.
    pub fn get_prunable_height(&self) -> u64 {
        self.prunable_height
    }

    pub fn has_snapshot_at(&self, height: u64) -> bool {
        self.held.keys().any(|id| id.height == height)
    }

    /// Returns the height of the oldest snapshot if two later ones may replace it.
    pub fn find_surplus_height(&self) -> Option<u64> {
        self.held.keys().next().filter(|_| self.held.len() > 2).map(|id| id.height)
    }

    pub fn has_snapshot_from(&self, min_height: u64) -> bool {
        self.held.keys().any(|id| id.height >= min_height)
    }

    pub fn set_recovery_height(&mut self, recovery_height: Option<u64>) {
        self.recovery_height = recovery_height;
    }

    pub fn get_written_height(&self) -> Option<u64> {
        self.written_height
    }

    pub fn set_written_height(&mut self, written_height: Option<u64>) {
        (self.written_height, self.has_work) = (written_height, true);
    }

    /// `stored` is the certification from an earlier process.
    pub fn add_snapshot(&mut self, id: SnapshotId, size_bytes: u64, stored: Option<SnapshotCertification>) {
        let certification =
            stored.as_ref().map_or(CertificationState::Uncertified, |stored| stored.certification);
        self.held.entry(id).or_insert(HeldSnapshot { certification, size_bytes, stored_signature_count: 0 });
        self.loaded_offers.extend(stored.map(|stored| stored.offer));
        self.has_work = true;
    }

    /// Call it when the inventory of `peer` is replaced or removed.
    pub fn record_inventory_change(&mut self, peer: ReplicaId) {
        self.examined_counts.remove(&peer);
        self.has_work = true;
    }

    pub fn reset_member(&mut self, peer: ReplicaId) {
        self.signature_quotas.remove(&peer);
        self.pin.reset_member(peer);
        self.offered_digests.retain(|&(_, holder), _| holder != peer);
    }

    /// Signs, verifies, and selects the snapshots to keep. See [`crate::StorageInput::SpareSpace`] for `has_spare_space`.
    pub fn update_snapshots(
        &mut self,
        now: Instant,
        peers: &PeerInventory,
        membership: &Membership,
        signer: (ReplicaId, &SecretKey),
        has_spare_space: bool,
    ) -> Vec<ServiceOutput> {
        let is_new_epoch =
            std::mem::replace(&mut self.epoch, membership.epoch.number) != membership.epoch.number;
        if is_new_epoch {
            for (id, signatures) in &mut self.signatures {
                let previous_count = signatures.len();
                signatures.retain(|&signer, signature| membership.verify_statement(signer, id, signature));
                if let Some(held) = self.held.get_mut(id) {
                    held.stored_signature_count =
                        held.stored_signature_count.saturating_sub(previous_count - signatures.len());
                }
            }
            self.examined_counts.clear();
        }
        let pinned_height = self.pin.get_height();
        let sizes_bytes = self.held.iter().map(|(id, held)| (id.height, held.size_bytes)).collect();
        self.pin.update_grant(now, peers.get_snapshot_uses(), &sizes_bytes, has_spare_space);
        if !std::mem::take(&mut self.has_work) && !is_new_epoch && self.pin.get_height() == pinned_height {
            return Vec::new();
        }
        self.update_signatures(now, peers, membership, signer);
        self.record_offers(peers);
        let mut outputs = self.update_certifications(peers, membership);
        outputs.extend(self.delete_replaced_snapshots(peers, membership));
        if is_new_epoch
            || !outputs.is_empty()
            || !self.own_offers.iter().map(|offer| &offer.id).eq(self.held.keys())
        {
            self.own_offers = self.held.keys().map(|&id| self.create_offer(id)).collect();
        }
        outputs
    }

    fn update_signatures(
        &mut self,
        now: Instant,
        peers: &PeerInventory,
        membership: &Membership,
        (replica, key): (ReplicaId, &SecretKey),
    ) {
        for SnapshotOffer { id, mut signatures } in self.loaded_offers.drain(..) {
            signatures.retain(|(signer, signature)| membership.verify_statement(*signer, &id, signature));
            self.held.entry(id).and_modify(|held| held.stored_signature_count = signatures.len());
            self.signatures.entry(id).or_default().extend(signatures);
        }
        let offers = peers.iter_inventories().flat_map(|(_, inventory)| &inventory.offers);
        let offered: BTreeSet<_> = offers.map(|offer| offer.id).collect();
        self.signatures.retain(|id, _| offered.contains(id) || self.held.contains_key(id));
        if membership
            .epoch
            .get_member(replica)
            .is_some_and(|member| member.public_key == key.get_public_key())
        {
            for id in self.held.keys() {
                let own_signature = self.signatures.entry(*id).or_default().entry(replica);
                own_signature.or_insert_with(|| key.sign_statement(membership.signing_id, id));
            }
        }
        let threshold = membership.thresholds.one_honest;
        for (peer, inventory) in peers.iter_inventories() {
            let examined_count = self.examined_counts.entry(peer).or_default();
            let quota = (self.signature_quotas.entry(peer))
                .or_insert_with(|| TokenBucket::new(SIGNATURE_CHECKS_PER_S, SIGNATURE_CHECK_BURST));
            let offers = inventory.offers.iter();
            let checks = offers.flat_map(|offer| offer.signatures.iter().map(|signed| (offer.id, signed)));
            for (id, (signer, signature)) in checks.skip(*examined_count) {
                let verified = self.signatures.entry(id).or_default();
                if verified.len() < membership.thresholds.quorum && !verified.contains_key(signer) {
                    if !quota.try_consume(now, 1) {
                        self.has_work = true;
                        break;
                    }
                    // A failure is no violation: the sender may know another epoch.
                    if membership.verify_statement(*signer, &id, signature) {
                        verified.insert(*signer, *signature);
                    }
                }
                *examined_count += 1;
            }
        }
        let (certified, uncertified): (Vec<_>, Vec<_>) =
            offered.into_iter().rev().partition(|&id| self.has_certificate(id, threshold));
        self.uncertified_heights = uncertified.into_iter().map(|id| id.height).collect();
        self.certified_offers =
            certified.into_iter().filter(|&id| !self.is_disputed(id, threshold)).collect();
    }

    fn record_offers(&mut self, peers: &PeerInventory) {
        for (peer, inventory) in peers.iter_inventories() {
            self.offered_digests
                .extend(inventory.offers.iter().map(|offer| ((offer.id.height, peer), offer.id.digest)));
        }
        let heights: BTreeSet<_> = self.held.keys().map(|id| id.height).chain(self.written_height).collect();
        self.offered_digests.retain(|(height, _), _| heights.contains(height));
    }

    fn update_certifications(
        &mut self,
        peers: &PeerInventory,
        membership: &Membership,
    ) -> Vec<ServiceOutput> {
        let mut outputs = Vec::new();
        for (id, previous) in self.held.clone() {
            let certification = self.judge_snapshot(id, peers, membership).max(previous.certification);
            let signature_count = self.signatures.get(&id).map_or(0, BTreeMap::len);
            let has_better_signatures = [membership.thresholds.one_honest, membership.thresholds.quorum]
                .iter()
                .any(|count| (previous.stored_signature_count + 1..=signature_count).contains(count));
            if certification > previous.certification || has_better_signatures {
                self.held.insert(
                    id,
                    HeldSnapshot { certification, stored_signature_count: signature_count, ..previous },
                );
                outputs.push(ServiceOutput::StoreCertification(SnapshotCertification {
                    offer: self.create_offer(id),
                    certification,
                }));
            }
            if certification > previous.certification {
                match certification {
                    CertificationState::Disputed => tracing::error!(
                        height = id.height,
                        "f + 1 members signed other snapshots than this replica, so nothing is pruned: a service has \
                         diverged, its snapshot is not deterministic, or only some members have a service"
                    ),
                    _ => {
                        tracing::info!(height = id.height, digest = %id.digest, ?certification, "members signed a snapshot")
                    }
                }
            }
        }
        outputs
    }

    /// Also raises `prunable_height`.
    fn delete_replaced_snapshots(
        &mut self,
        peers: &PeerInventory,
        membership: &Membership,
    ) -> Vec<ServiceOutput> {
        let oldest_kept = self
            .list_held(CertificationState::Confirmed)
            .nth_back(usize::from(!is_bug_planted("prunes_behind_one_snapshot")));
        let newest_confirmed = self.list_held(CertificationState::Confirmed).next_back();
        let best_restorable =
            newest_confirmed.or_else(|| self.list_held(CertificationState::Certified).next_back());
        let mut unpinned: Vec<_> = self.held.iter().map(|(&id, held)| (id, held.certification)).collect();
        let newer = unpinned.iter().filter(|&&(id, certification)| {
            Some(id) > best_restorable && certification < CertificationState::Disputed
        });
        let prefers_newer = newer.count() >= 2
            && (select_abstainers(peers) & membership.members).len() >= membership.thresholds.one_honest;
        let is_newest_of_recovery = self.held.keys().next_back().map(|id| id.height) == self.recovery_height;
        let max_count = if is_newest_of_recovery { MAX_SNAPSHOTS_AFTER_RECOVERY } else { MAX_HELD_SNAPSHOTS };
        let pinned = self.held.keys().copied().find(|id| Some(id.height) == self.pin.get_height());
        let mut outputs = Vec::new();
        while let Some(index) = unpinned.iter().position(|&(id, certification)| {
            Some(id) < oldest_kept
                || (unpinned.len() > max_count
                    && (certification != CertificationState::Confirmed || prefers_newer)
                    && Some(id) != best_restorable)
        }) {
            let (id, certification) = unpinned.remove(index);
            if Some(id) == pinned {
                continue;
            }
            if certification < CertificationState::Disputed && newest_confirmed < Some(id) {
                tracing::warn!(
                    height = id.height,
                    quorum = membership.thresholds.quorum,
                    "no quorum has the snapshot, so nothing is pruned: members are down, differ in \
                     snapshots.interval_blocks, or have a service that is behind"
                );
            }
            self.held.remove(&id);
            outputs.push(ServiceOutput::DeleteSnapshot(id));
        }
        if let Some(oldest) = oldest_kept {
            let height = pinned.map_or(oldest, |pinned| pinned.min(oldest)).height;
            self.prunable_height = self.prunable_height.max(height + 1);
        }
        outputs
    }

    /// Deletes the snapshots below the newest confirmed one, from which the stored log still continues.
    pub fn release_older_snapshots(&mut self) -> Vec<ServiceOutput> {
        let Some(newest) = self.list_held(CertificationState::Confirmed).next_back() else {
            return Vec::new();
        };
        self.has_work = true;
        self.held.extract_if(..newest, |_, _| true).map(|(id, _)| ServiceOutput::DeleteSnapshot(id)).collect()
    }

    fn judge_snapshot(
        &self,
        id: SnapshotId,
        peers: &PeerInventory,
        membership: &Membership,
    ) -> CertificationState {
        let threshold = membership.thresholds.one_honest;
        let has_offered =
            |&peer: &ReplicaId| self.offered_digests.get(&(id.height, peer)) == Some(&id.digest);
        let earlier_holders: MemberSet = membership.members.iter().filter(has_offered).collect();
        let supporters = (earlier_holders | peers.get_snapshot_holders(id) | select_abstainers(peers))
            & membership.members;
        if self.is_disputed(id, threshold) {
            CertificationState::Disputed
        } else if !self.has_certificate(id, threshold) {
            CertificationState::Uncertified
        } else if supporters.len() + 1 < membership.thresholds.quorum {
            CertificationState::Certified
        } else {
            CertificationState::Confirmed
        }
    }

    /// Returns whether a peer offers a snapshot at `height` that lacked a certificate at the last [`Self::update_snapshots`].
    pub fn needs_signature_at(&self, height: u64) -> bool {
        self.uncertified_heights.contains(&height)
    }

    fn has_certificate(&self, id: SnapshotId, threshold: usize) -> bool {
        self.signatures.get(&id).is_some_and(|signatures| signatures.len() >= threshold)
    }

    fn is_disputed(&self, id: SnapshotId, threshold: usize) -> bool {
        let conflicting =
            self.signatures.iter().filter(|(other, _)| other.height == id.height && **other != id);
        let signers: MemberSet = conflicting.flat_map(|(_, signatures)| signatures.keys().copied()).collect();
        signers.len() >= threshold
    }

    fn list_held(&self, certification: CertificationState) -> impl DoubleEndedIterator<Item = SnapshotId> {
        self.held.iter().filter(move |(_, held)| held.certification == certification).map(|(&id, _)| id)
    }

    /// Returns the held snapshots that may be restored: the confirmed ones, newest first, then the certified ones,
    /// oldest first, since a dispute of the newest may not have arrived yet.
    pub fn list_restorable(&self) -> Vec<SnapshotId> {
        self.list_held(CertificationState::Confirmed)
            .rev()
            .chain(self.list_held(CertificationState::Certified))
            .collect()
    }

    pub fn has_confirmed_snapshot(&self) -> bool {
        self.list_held(CertificationState::Confirmed).next().is_some()
    }

    pub fn get_disputed_height(&self) -> Option<u64> {
        let height = self.list_held(CertificationState::Disputed).next_back()?.height;
        self.list_held(CertificationState::Confirmed).all(|id| id.height < height).then_some(height)
    }

    fn create_offer(&self, id: SnapshotId) -> SnapshotOffer {
        let signatures = self.signatures.get(&id).into_iter().flatten();
        SnapshotOffer {
            id,
            signatures: signatures.map(|(&signer, &signature)| (signer, signature)).collect(),
        }
    }

    /// Returns the offers of the held snapshots. They change with a snapshot's certification, not with each signature, so that
    /// a snapshot causes a constant number of inventories.
    pub fn get_own_offers(&self) -> &[SnapshotOffer] {
        &self.own_offers
    }

    /// Returns the certified snapshots that a peer offered at the last [`Self::update_snapshots`], newest first.
    pub fn get_certified_offers(&self) -> &[SnapshotId] {
        &self.certified_offers
    }
}

/// Returns the peers that take no snapshots.
fn select_abstainers(peers: &PeerInventory) -> MemberSet {
    peers.select_peers(|inventory| inventory.snapshot_policy == SnapshotPolicy::None)
}
