//! Exchanges signatures of snapshots, and decides which snapshots to keep.
//!
//! Invariants:
//! - A snapshot is *certified* once `f + 1` members of the newest known epoch have signed its manifest digest, so a
//!   correct replica computed it, unless it is *disputed*: `f + 1` have signed other digests for its height.
//! - It is *confirmed* once a quorum also offers it or takes no snapshots, so that no split of the services can go
//!   unseen. Only two confirmed snapshots allow pruning, and the two newest are kept, unless the snapshot that replaces the
//!   log needs the space of the older one. If `f + 1` members take no snapshots, two newer unconfirmed ones displace it too:
//!   one outage can then prevent all certificates, and pruning needs two of them afterwards, perhaps without a new block.
//! - A snapshot's standing and signatures survive a restart, and the best restorable snapshot is never deleted.
//!
//! Rationale: the older of the two lets a download finish while its successor appears.
//! Memory: [`MAX_SNAPSHOTS_AFTER_RECOVERY`] offers per member, with at most one signature per member in each.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use stockade_types::{
    Digest, HeightRanges, Instant, MemberSet, Membership, ReplicaId, SecretKey, Signature, encode,
};

use super::{GroupSpace, ServiceOutput, SnapshotId, SpaceReport, group_space::evaluate_claims};
use crate::{
    DamagedBlock, Inventory, SnapshotOffer,
    history::Availability,
    inventory::{MAX_STATED_RANGES, PeerInventory},
};

pub const MAX_HELD_SNAPSHOTS: usize = 3;
/// Two confirmed snapshots, and both of a recovery. Peers without earlier ones need a quorum for each of those.
pub(crate) const MAX_SNAPSHOTS_AFTER_RECOVERY: usize = MAX_HELD_SNAPSHOTS + 1;
use crate::tuning::certifier::REPEAT_INTERVAL;

/// What is known of a held snapshot, in any epoch. It never moves up this list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
enum Standing {
    Uncertified,
    Certified,
    Disputed,
    Confirmed,
}

/// What a replica knows of a held snapshot. Its signers may have deleted theirs, so it cannot always be learned again.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SnapshotStanding {
    pub offer: SnapshotOffer,
    standing: Standing,
}

impl SnapshotStanding {
    fn compute_digest(&self) -> Digest {
        Digest::of_value("stockade/snapshot-standing", self)
    }

    pub fn is_confirmed(&self) -> bool {
        self.standing == Standing::Confirmed
    }

    /// Returns the stored form: the Borsh encoding, and then its digest.
    pub fn encode(&self) -> Vec<u8> {
        encode(&(self, self.compute_digest()))
    }

    /// Returns `None` if `encoding` is damaged.
    pub fn decode(encoding: &[u8]) -> Option<Self> {
        let (standing, digest): (Self, Digest) = borsh::from_slice(encoding).ok()?;
        (standing.compute_digest() == digest).then_some(standing)
    }
}

#[derive(Debug, Default)]
pub(crate) struct Certifier {
    /// As last passed to the driver.
    prunable_height: u64,
    /// Loaded at the start, and not yet verified under `epoch`.
    loaded_offers: Vec<SnapshotOffer>,
    first_height: u64,
    unconfirmed_count: u64,
    /// [`Inventory::last_damaged_height`] and [`Inventory::last_damaged_record_height`].
    last_damaged_heights: (u64, u64),
    takes_snapshots: bool,
    is_space_low: bool,
    space_report: SpaceReport,
    held: BTreeMap<SnapshotId, Standing>,
    /// The height of a recovery's last block, if the log ended there at the start.
    recovery_height: Option<u64>,
    /// Verified under `epoch`, for snapshots that are held or offered.
    signatures: BTreeMap<SnapshotId, BTreeMap<ReplicaId, Signature>>,
    epoch: u64,
    /// See [`Self::needs_signature_at`].
    uncertified_heights: BTreeSet<u64>,
    pub peers: PeerInventory,
    /// By peer: the number of the signatures in its inventory that were examined.
    examined_counts: BTreeMap<ReplicaId, usize>,
    damaged_heights: HeightRanges,
    has_work: bool,
    /// Whether an inventory without content is sent too, so that every peer replies with its own.
    requests_inventories: bool,
    /// The peers that have the current inventory.
    informed: MemberSet,
    repeated_at: Instant,
}

impl Certifier {
    /// Returns the height below which the held snapshots allow pruning, or 0.
    pub fn get_prunable_height(&self) -> u64 {
        self.prunable_height
    }

    pub fn has_snapshot_at(&self, height: u64) -> bool {
        self.held.keys().any(|id| id.height == height)
    }

    pub fn has_snapshot_from(&self, min_height: u64) -> bool {
        self.held.keys().any(|id| id.height >= min_height)
    }

    pub fn set_recovery_height(&mut self, recovery_height: Option<u64>) {
        self.recovery_height = recovery_height;
    }

    pub fn set_first_height(&mut self, first_height: u64) {
        if std::mem::replace(&mut self.first_height, first_height) != first_height {
            self.informed = MemberSet::EMPTY;
        }
    }

    pub fn set_unconfirmed_count(&mut self, unconfirmed_count: u64) {
        if std::mem::replace(&mut self.unconfirmed_count, unconfirmed_count) != unconfirmed_count {
            self.informed = MemberSet::EMPTY;
        }
    }

    pub fn set_damaged_blocks(&mut self, blocks: &[DamagedBlock]) {
        let find_last_height = |is_intact: fn(&DamagedBlock) -> bool| {
            blocks.iter().filter(|block| !is_intact(block)).map(|block| block.height).max().unwrap_or(0)
        };
        let heights =
            (find_last_height(|block| block.is_readable), find_last_height(|block| block.is_record_readable));
        let damaged_heights: HeightRanges =
            blocks.iter().filter(|block| !block.is_readable).map(|block| block.height).collect();
        if (self.last_damaged_heights, &self.damaged_heights) != (heights, &damaged_heights) {
            (self.last_damaged_heights, self.damaged_heights) = (heights, damaged_heights);
            self.informed = MemberSet::EMPTY;
        }
    }

    pub fn set_takes_snapshots(&mut self, takes_snapshots: bool) {
        (self.takes_snapshots, self.informed) = (takes_snapshots, MemberSet::EMPTY);
    }

    pub fn set_space_low(&mut self, is_space_low: bool) {
        if std::mem::replace(&mut self.is_space_low, is_space_low) != is_space_low {
            self.informed = MemberSet::EMPTY;
        }
    }

    /// Counts this replica too if it is a member, so that all members get the same result.
    pub fn update_group_space(&mut self, membership: &Membership, replica: ReplicaId) -> GroupSpace {
        let peer_claims = (self.peers.iter_inventories())
            .map(|(peer, inventory)| (peer, (inventory.is_space_low, inventory.space_report)));
        let claims: Vec<_> = (peer_claims.chain([(replica, (self.is_space_low, self.space_report))]))
            .filter_map(|(member, claim)| membership.members.contains(member).then_some(claim))
            .collect();
        let (report, state) = evaluate_claims(&claims, membership.thresholds);
        if std::mem::replace(&mut self.space_report, report) != report {
            self.informed = MemberSet::EMPTY;
        }
        state
    }

    pub fn add_snapshot(&mut self, id: SnapshotId) {
        self.held.entry(id).or_insert(Standing::Uncertified);
        (self.informed, self.has_work) = (MemberSet::EMPTY, true);
    }

    pub fn load_standing(&mut self, SnapshotStanding { offer, standing }: SnapshotStanding) {
        self.held.insert(offer.id, standing);
        self.add_snapshot(offer.id);
        self.loaded_offers.push(offer);
    }

    pub fn reset_link(&mut self, peer: ReplicaId) {
        self.informed.remove(peer);
        self.peers.remove_inventory(peer);
        self.has_work = true;
    }

    pub fn handle_inventory(&mut self, peer: ReplicaId, inventory: Inventory) {
        self.peers.set_inventory(peer, inventory);
        self.examined_counts.remove(&peer);
        self.has_work = true;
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
            self.examined_counts.clear();
            (self.informed, self.has_work) = (MemberSet::EMPTY, true);
        }
        if !std::mem::take(&mut self.has_work) {
            return Vec::new();
        }
        for SnapshotOffer { id, mut signatures } in self.loaded_offers.drain(..) {
            signatures.retain(|(signer, signature)| membership.verify_statement(*signer, &id, signature));
            self.signatures.entry(id).or_default().extend(signatures);
        }
        let offers = self.peers.iter_inventories().flat_map(|(_, inventory)| &inventory.offers);
        let offered: BTreeSet<_> = offers.map(|offer| offer.id).collect();
        self.signatures.retain(|id, _| offered.contains(id) || self.held.contains_key(id));
        if membership
            .epoch
            .get_member(replica)
            .is_some_and(|member| member.public_key == key.get_public_key())
        {
            for id in self.held.keys() {
                let own_signature = self.signatures.entry(*id).or_default().entry(replica);
                own_signature.or_insert_with(|| {
                    self.informed = MemberSet::EMPTY;
                    key.sign_statement(membership.signing_id, id)
                });
            }
        }
        let threshold = membership.thresholds.one_honest;
        for (peer, inventory) in self.peers.iter_inventories() {
            let examined_count = self.examined_counts.entry(peer).or_default();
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
        self.uncertified_heights =
            offered.iter().filter(|id| !self.has_certificate(**id, threshold)).map(|id| id.height).collect();
        self.select_held_snapshots(membership)
    }

    fn select_held_snapshots(&mut self, membership: &Membership) -> Vec<ServiceOutput> {
        let mut outputs = Vec::new();
        for (id, previous) in self.held.clone() {
            let standing = self.judge_snapshot(id, membership);
            if standing > previous {
                self.held.insert(id, standing);
                outputs.push(ServiceOutput::StoreStanding(SnapshotStanding {
                    offer: self.create_offer(id),
                    standing,
                }));
                match standing {
                    Standing::Disputed => tracing::error!(
                        height = id.height,
                        "f + 1 members signed other snapshots than this replica, so nothing is pruned: a service has \
                         diverged, its snapshot is not deterministic, or only some members have a service"
                    ),
                    _ => {
                        tracing::info!(height = id.height, digest = %id.digest, ?standing, "members signed a snapshot")
                    }
                }
            }
        }
        let oldest_kept = self.list_held(Standing::Confirmed).nth_back(1);
        let best_restorable = (self.list_held(Standing::Confirmed).next_back())
            .or_else(|| self.list_held(Standing::Certified).next_back());
        let newer_count = self
            .held
            .iter()
            .filter(|&(&id, &standing)| Some(id) > best_restorable && standing < Standing::Disputed)
            .count();
        let prefers_newer = newer_count >= 2
            && (self.get_abstainers() & membership.members).len() >= membership.thresholds.one_honest;
        let is_newest_of_recovery = self.held.keys().next_back().map(|id| id.height) == self.recovery_height;
        let max_count = if is_newest_of_recovery { MAX_SNAPSHOTS_AFTER_RECOVERY } else { MAX_HELD_SNAPSHOTS };
        while let Some((&id, &standing)) = self.held.iter().find(|&(&id, &standing)| {
            Some(id) < oldest_kept
                || (self.held.len() > max_count
                    && (standing != Standing::Confirmed || prefers_newer)
                    && Some(id) != best_restorable)
        }) {
            if standing < Standing::Disputed && self.list_held(Standing::Confirmed).all(|other| other < id) {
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
        if let Some(oldest) = oldest_kept.filter(|oldest| oldest.height >= self.prunable_height) {
            self.prunable_height = oldest.height + 1;
            outputs.push(ServiceOutput::AllowPruning { height: self.prunable_height });
        }
        if !outputs.is_empty() {
            self.informed = MemberSet::EMPTY;
        }
        outputs
    }

    /// Deletes the snapshots below the newest confirmed one, from which the stored log still continues.
    pub fn release_older_snapshots(&mut self) -> Vec<ServiceOutput> {
        let Some(newest) = self.list_held(Standing::Confirmed).next_back() else { return Vec::new() };
        self.informed = MemberSet::EMPTY;
        self.held.extract_if(..newest, |_, _| true).map(|(id, _)| ServiceOutput::DeleteSnapshot(id)).collect()
    }

    fn judge_snapshot(&self, id: SnapshotId, membership: &Membership) -> Standing {
        let threshold = membership.thresholds.one_honest;
        let supporters = (self.get_holders(id) | self.get_abstainers()) & membership.members;
        if self.is_disputed(id, threshold) {
            Standing::Disputed
        } else if !self.has_certificate(id, threshold) {
            Standing::Uncertified
        } else if supporters.len() + 1 < membership.thresholds.quorum {
            Standing::Certified
        } else {
            Standing::Confirmed
        }
    }

    fn get_abstainers(&self) -> MemberSet {
        self.peers.select_peers(|inventory| !inventory.takes_snapshots)
    }

    /// Returns whether a peer offers a snapshot at `height` that lacked a certificate at the last [`Self::update_certificates`].
    pub fn needs_signature_at(&self, height: u64) -> bool {
        self.uncertified_heights.contains(&height)
    }

    fn has_certificate(&self, id: SnapshotId, threshold: usize) -> bool {
        self.signatures.get(&id).is_some_and(|signatures| signatures.len() >= threshold)
    }

    fn is_disputed(&self, id: SnapshotId, threshold: usize) -> bool {
        let rivals = self.signatures.iter().filter(|(other, _)| other.height == id.height && **other != id);
        let signers: MemberSet = rivals.flat_map(|(_, signatures)| signatures.keys().copied()).collect();
        signers.len() >= threshold
    }

    fn list_held(&self, standing: Standing) -> impl DoubleEndedIterator<Item = SnapshotId> {
        self.held.iter().filter(move |(_, other)| **other == standing).map(|(&id, _)| id)
    }

    /// Returns the held snapshots that may be restored: the confirmed ones, newest first, then the certified ones,
    /// oldest first, since a dispute of the newest may not have arrived yet.
    pub fn list_restorable(&self) -> Vec<SnapshotId> {
        self.list_held(Standing::Confirmed).rev().chain(self.list_held(Standing::Certified)).collect()
    }

    pub fn get_disputed_height(&self) -> Option<u64> {
        let height = self.list_held(Standing::Disputed).next_back()?.height;
        self.list_held(Standing::Confirmed).all(|id| id.height < height).then_some(height)
    }

    /// Returns the members of `peers` that lack the current inventory. One without content is sent only if a peer has
    /// sent one, and then also to learners, whose own are ignored.
    pub fn get_uninformed(&mut self, now: Instant, peers: MemberSet) -> MemberSet {
        if now - self.repeated_at >= REPEAT_INTERVAL {
            (self.informed, self.repeated_at) = (MemberSet::EMPTY, now);
        }
        let is_silent = self.is_unused() && !self.requests_inventories && self.peers.get_peers().is_empty();
        if is_silent { MemberSet::EMPTY } else { peers - self.informed }
    }

    /// Returns whether the inventory has nothing to state, so that it is sent only in reply to a peer's.
    pub fn is_unused(&self) -> bool {
        self.held.is_empty()
            && self.first_height <= 1
            && self.last_damaged_heights == (0, 0)
            && !self.is_space_low
            && self.space_report == SpaceReport::default()
    }

    /// Starts or ends the request, and returns the members of `peers` whose inventory it still waits for.
    pub fn request_inventories(&mut self, is_requested: bool, peers: MemberSet) -> MemberSet {
        self.requests_inventories = is_requested;
        if is_requested { peers - self.peers.select_peers(|_| true) } else { MemberSet::EMPTY }
    }

    pub fn mark_informed(&mut self, peer: ReplicaId) {
        self.informed.insert(peer);
    }

    fn create_offer(&self, id: SnapshotId) -> SnapshotOffer {
        let signatures = self.signatures.get(&id).into_iter().flatten();
        SnapshotOffer {
            id,
            signatures: signatures.map(|(&signer, &signature)| (signer, signature)).collect(),
        }
    }

    pub fn create_inventory(&self) -> Inventory {
        let first_height = self.first_height.saturating_sub(self.unconfirmed_count).max(1);
        let mut held_ranges =
            HeightRanges::from(first_height..=u64::MAX).compute_difference(&self.damaged_heights);
        held_ranges.merge_smallest_gaps(MAX_STATED_RANGES);
        Inventory {
            held_ranges,
            unconfirmed_ranges: (first_height..=self.first_height.saturating_sub(1)).into(),
            snapshot_use: None,
            first_height: self.first_height,
            unconfirmed_count: self.unconfirmed_count,
            last_damaged_height: self.last_damaged_heights.0,
            last_damaged_record_height: self.last_damaged_heights.1,
            takes_snapshots: self.takes_snapshots,
            is_space_low: self.is_space_low,
            space_report: self.space_report,
            offers: self.held.keys().map(|&id| self.create_offer(id)).collect(),
        }
    }

    pub fn get_holders(&self, id: SnapshotId) -> MemberSet {
        self.peers.get_snapshot_holders(id)
    }

    pub fn get_availability(&self, height: u64) -> Availability {
        self.peers.get_availability(height)
    }

    pub fn get_record_availability(&self, height: u64) -> Availability {
        self.peers.get_record_availability(height)
    }

    pub fn get_damaged_peers(&self, height: u64) -> MemberSet {
        self.peers.get_damaged_peers(height)
    }

    pub fn may_have_intact_block(&self, peer: ReplicaId, height: u64, has_damage_response: bool) -> bool {
        self.peers.may_have_intact_block(peer, height, has_damage_response)
    }

    pub fn find_lost_record_height(&self, quorum: usize) -> u64 {
        self.peers.find_lost_record_height(quorum)
    }

    pub fn find_group_first_height(&self, threshold: usize) -> Option<u64> {
        self.peers.find_group_first_height(threshold)
    }

    pub fn get_last_damaged_record_height(&self) -> u64 {
        self.last_damaged_heights.1
    }

    /// Returns the certified snapshots that a peer offers, newest first.
    pub fn list_certified_offers(&self, threshold: usize) -> impl Iterator<Item = SnapshotId> {
        self.signatures.keys().rev().copied().filter(move |&id| {
            self.has_certificate(id, threshold)
                && !self.is_disputed(id, threshold)
                && !self.get_holders(id).is_empty()
        })
    }
}
