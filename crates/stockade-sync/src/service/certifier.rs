//! Exchanges signatures of snapshots, and decides which snapshots to keep.
//!
//! Invariant: a snapshot is certified once `f + 1` members of the newest known epoch have signed its manifest
//! digest, so a correct replica computed it. The two newest certified snapshots are never deleted.
//! Rationale: the older of the two lets a download finish while its successor appears.
//! Memory: [`MAX_HELD_SNAPSHOTS`] offers per member, with at most one signature per member in each.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use borsh::{BorshDeserialize, BorshSerialize};
use stockade_types::{Instant, MAX_MEMBERS, MemberSet, Membership, ReplicaId, SecretKey, Signature};

use super::{ServiceOutput, SnapshotId};

pub const MAX_HELD_SNAPSHOTS: usize = 3;
/// The inventory is repeated this often, because a full queue drops frames.
const REPEAT_INTERVAL: Duration = Duration::from_secs(10);

/// A snapshot that the sender holds, with its own signature or with a whole certificate.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SnapshotOffer {
    pub id: SnapshotId,
    pub signatures: Vec<(ReplicaId, Signature)>,
}

/// What the sender can serve. It replaces the previous inventory.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Inventory {
    /// The lowest height that is not pruned.
    pub first_height: u64,
    pub offers: Vec<SnapshotOffer>,
}

#[derive(Debug, Default)]
pub(crate) struct Certifier {
    first_height: u64,
    held: BTreeSet<SnapshotId>,
    /// The held snapshots that were certified in some epoch.
    certified: BTreeSet<SnapshotId>,
    /// Verified under `epoch`, for snapshots that are held or offered.
    signatures: BTreeMap<SnapshotId, BTreeMap<ReplicaId, Signature>>,
    epoch: u64,
    /// Each with the number of its signatures that were examined.
    inventories: BTreeMap<ReplicaId, (Inventory, usize)>,
    has_work: bool,
    /// The peers that have the current inventory.
    informed: MemberSet,
    repeated_at: Instant,
}

impl Certifier {
    pub fn get_first_height(&self) -> u64 {
        self.first_height
    }

    pub fn set_first_height(&mut self, first_height: u64) {
        if std::mem::replace(&mut self.first_height, first_height) != first_height {
            self.informed = MemberSet::EMPTY;
        }
    }

    pub fn add_snapshot(&mut self, id: SnapshotId) {
        self.held.insert(id);
        (self.informed, self.has_work) = (MemberSet::EMPTY, true);
    }

    pub fn reset_link(&mut self, peer: ReplicaId) {
        self.informed.remove(peer);
        self.has_work |= self.inventories.remove(&peer).is_some();
    }

    pub fn handle_inventory(&mut self, peer: ReplicaId, inventory: Inventory) {
        let is_bounded = inventory.offers.len() <= MAX_HELD_SNAPSHOTS
            && inventory.offers.iter().all(|offer| offer.signatures.len() <= MAX_MEMBERS);
        if is_bounded {
            self.inventories.insert(peer, (inventory, 0));
            self.has_work = true;
        }
    }

    /// Signs and verifies. `charge_check` returns whether a peer's quota allows one more signature check.
    pub fn update_certificates(
        &mut self,
        membership: &Membership,
        (replica, key): (ReplicaId, &SecretKey),
        mut charge_check: impl FnMut(ReplicaId) -> bool,
    ) -> Vec<ServiceOutput> {
        if std::mem::replace(&mut self.epoch, membership.epoch.number) != membership.epoch.number {
            for (id, signatures) in &mut self.signatures {
                signatures.retain(|&signer, signature| membership.verify_statement(signer, id, signature));
            }
            self.inventories.values_mut().for_each(|(_, examined_count)| *examined_count = 0);
            (self.informed, self.has_work) = (MemberSet::EMPTY, true);
        }
        if !std::mem::take(&mut self.has_work) {
            return Vec::new();
        }
        let offers = self.inventories.values().flat_map(|(inventory, _)| &inventory.offers);
        let offered: BTreeSet<_> = offers.map(|offer| offer.id).collect();
        self.signatures.retain(|id, _| offered.contains(id) || self.held.contains(id));
        if membership
            .epoch
            .get_member(replica)
            .is_some_and(|member| member.public_key == key.get_public_key())
        {
            for id in &self.held {
                let own_signature = self.signatures.entry(*id).or_default().entry(replica);
                own_signature.or_insert_with(|| {
                    self.informed = MemberSet::EMPTY;
                    key.sign_statement(membership.group_id, id)
                });
            }
        }
        let threshold = membership.thresholds.one_honest;
        for (&peer, (inventory, examined_count)) in &mut self.inventories {
            let offers = inventory.offers.iter();
            let checks = offers.flat_map(|offer| offer.signatures.iter().map(|signed| (offer.id, signed)));
            for (id, (signer, signature)) in checks.skip(*examined_count) {
                let verified = self.signatures.entry(id).or_default();
                if verified.len() < threshold && !verified.contains_key(signer) {
                    if !charge_check(peer) {
                        self.has_work = true;
                        break;
                    }
                    // A failure is no offence: the sender may know another epoch.
                    if membership.verify_statement(*signer, &id, signature) {
                        verified.insert(*signer, *signature);
                    }
                }
                *examined_count += 1;
            }
        }
        self.select_held_snapshots(threshold)
    }

    fn select_held_snapshots(&mut self, threshold: usize) -> Vec<ServiceOutput> {
        let mut outputs = Vec::new();
        let has_certificate = |id: &&SnapshotId| self.is_certified(id, threshold);
        let new_ids: Vec<_> =
            self.held.difference(&self.certified).filter(has_certificate).copied().collect();
        for id in &new_ids {
            tracing::info!(height = id.height, digest = %id.digest, "snapshot is certified");
            self.certified.insert(*id);
        }
        let oldest_kept = self.certified.iter().rev().take(2).next_back().copied();
        while let Some(&id) = self.held.iter().find(|&&id| {
            Some(id) < oldest_kept || (self.held.len() > MAX_HELD_SNAPSHOTS && !self.certified.contains(&id))
        }) {
            if !self.certified.remove(&id) {
                self.log_uncertified_snapshot(id, threshold);
            }
            self.held.remove(&id);
            outputs.push(ServiceOutput::DeleteSnapshot(id));
        }
        if let Some(oldest) = oldest_kept.filter(|_| !new_ids.is_empty()) {
            outputs.push(ServiceOutput::AllowPruning { height: oldest.height + 1 });
        }
        if !outputs.is_empty() {
            self.informed = MemberSet::EMPTY;
        }
        outputs
    }

    fn log_uncertified_snapshot(&self, id: SnapshotId, threshold: usize) {
        if self.certified.last().is_none_or(|newest| newest.height < id.height) {
            tracing::warn!(
                height = id.height,
                threshold,
                "too few members signed the snapshot: they differ in snapshots.interval_blocks or in having a \
                 service, or the service's snapshot is not deterministic"
            );
        }
    }

    fn is_certified(&self, id: &SnapshotId, threshold: usize) -> bool {
        self.signatures.get(id).is_some_and(|signatures| signatures.len() >= threshold)
    }

    /// Returns the members of `peers` that lack the current inventory.
    pub fn get_uninformed(&mut self, now: Instant, peers: MemberSet) -> MemberSet {
        if now - self.repeated_at >= REPEAT_INTERVAL {
            (self.informed, self.repeated_at) = (MemberSet::EMPTY, now);
        }
        if self.held.is_empty() && self.first_height <= 1 { MemberSet::EMPTY } else { peers - self.informed }
    }

    pub fn mark_informed(&mut self, peer: ReplicaId) {
        self.informed.insert(peer);
    }

    pub fn create_inventory(&self) -> Inventory {
        let create_offer = |&id| {
            let signatures = self.signatures.get(&id).into_iter().flatten();
            SnapshotOffer {
                id,
                signatures: signatures.map(|(&signer, &signature)| (signer, signature)).collect(),
            }
        };
        Inventory { first_height: self.first_height, offers: self.held.iter().map(create_offer).collect() }
    }

    /// Returns how many peers claim to have pruned the block at `height`.
    pub fn count_pruned(&self, height: u64) -> usize {
        self.inventories.values().filter(|(inventory, _)| inventory.first_height > height).count()
    }

    pub fn get_holders(&self, id: SnapshotId) -> MemberSet {
        let inventories = self.inventories.iter();
        let holders =
            inventories.filter(|(_, (inventory, _))| inventory.offers.iter().any(|offer| offer.id == id));
        holders.map(|(&peer, _)| peer).collect()
    }

    /// Returns the certified snapshots that a peer offers, newest first.
    pub fn list_certified_offers(&self, threshold: usize) -> impl Iterator<Item = SnapshotId> {
        let ids = self.signatures.keys().rev().copied();
        ids.filter(move |id| self.is_certified(id, threshold) && !self.get_holders(*id).is_empty())
    }
}
