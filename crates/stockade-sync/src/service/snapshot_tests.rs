//! Certification, the pin and the inherited interval.

use std::{num::NonZeroU64, time::Duration};

use stockade_types::{Digest, Instant, ReplicaId, testing::TestGroup};

use super::*;
use crate::{Inventory, MAX_HELD_SNAPSHOTS, PeerInventory, SnapshotOffer, SnapshotPolicy, SnapshotUse};

const SNAPSHOT_BYTES: u64 = 10_000_000;
/// The duration of a pin of [`SNAPSHOT_BYTES`].
const PIN_DURATION: Duration = Duration::from_secs(70);

fn to_id(index: usize) -> ReplicaId {
    ReplicaId::from_index(index)
}

fn create_snapshot_id(height: u64) -> SnapshotId {
    SnapshotId { height, digest: Digest([height as u8; 32]) }
}

fn create_policy(interval_blocks: u64, has_service: bool) -> SnapshotPolicy {
    SnapshotPolicy::Configured { interval_blocks: interval_blocks.try_into().unwrap(), has_service }
}

/// Replica 0 of seven, so three signatures make a certificate.
struct Fixture {
    group: TestGroup,
    certifier: Certifier,
    peers: PeerInventory,
    /// The peers from 1 to this index send each offer.
    offering_count: usize,
    now: Instant,
    has_spare_space: bool,
}

impl Fixture {
    fn new(offering_count: usize) -> Self {
        let (certifier, peers, now) = Default::default();
        Self { group: TestGroup::new(7), certifier, peers, offering_count, now, has_spare_space: true }
    }

    fn add_snapshot(&mut self, id: SnapshotId) {
        self.certifier.add_snapshot(id, SNAPSHOT_BYTES, None);
    }

    fn update_snapshots(&mut self) -> Vec<ServiceOutput> {
        let signer = (to_id(0), &self.group.keys[0]);
        self.certifier.update_snapshots(
            self.now,
            &self.peers,
            &self.group.membership,
            signer,
            self.has_spare_space,
        )
    }

    /// Delivers an offer from each peer with a signature for each (claimed signer, actual key).
    fn offer_snapshot(&mut self, id: SnapshotId, signers: &[(usize, usize)]) -> Vec<ServiceOutput> {
        let sign = |&(signer, key): &(usize, usize)| {
            (to_id(signer), self.group.keys[key].sign_statement(self.group.membership.group_id, &id))
        };
        let offers = vec![SnapshotOffer { id, signatures: signers.iter().map(sign).collect() }];
        let inventory =
            Inventory { snapshot_policy: create_policy(10, false), offers, ..Inventory::default() };
        for peer in (1..=self.offering_count).map(to_id) {
            self.peers.set_inventory(peer, inventory.clone());
            self.certifier.record_inventory_change(peer);
        }
        self.update_snapshots()
    }

    /// Stores a snapshot that the offering peers sign.
    fn add_signed_snapshot(&mut self, height: u64) {
        self.add_snapshot(create_snapshot_id(height));
        self.offer_snapshot(create_snapshot_id(height), &[(1, 1), (2, 2)]);
    }

    fn state_use(&mut self, peer: usize, snapshot_use: Option<SnapshotUse>) {
        self.peers.set_snapshot_use(to_id(peer), snapshot_use);
        self.update_snapshots();
    }

    fn advance_time(&mut self, duration: Duration) {
        self.now = self.now + duration;
        self.update_snapshots();
    }

    fn list_held_heights(&self) -> Vec<u64> {
        self.certifier.get_own_offers().iter().map(|offer| offer.id.height).collect()
    }
}

#[test]
fn repeated_forged_and_foreign_signatures_certify_nothing() {
    let (mut fixture, id) = (Fixture::new(1), create_snapshot_id(16));
    fixture.offer_snapshot(id, &[(1, 1), (1, 1), (2, 2), (3, 1), (9, 1)]);
    assert_eq!(fixture.certifier.get_certified_offers().len(), 0);
    fixture.offer_snapshot(id, &[(4, 4)]);
    assert_eq!(fixture.certifier.get_certified_offers(), [id]);
}

#[test]
fn prunes_only_behind_the_older_of_two_certified_snapshots() {
    let mut fixture = Fixture::new(4);
    let (mut deleted, mut prunable) = (Vec::new(), Vec::new());
    for (height, is_signed) in [(10, false), (20, true), (30, true), (40, false), (50, false), (60, true)] {
        let id = create_snapshot_id(height);
        fixture.add_snapshot(id);
        for output in fixture.offer_snapshot(id, if is_signed { &[(1, 1), (2, 2)] } else { &[(1, 1)] }) {
            match output {
                ServiceOutput::DeleteSnapshot(id) => deleted.push(id.height),
                ServiceOutput::StoreCertification(_) => {}
                output => panic!("unexpected output {output:?}"),
            }
        }
        prunable.push(fixture.certifier.get_prunable_height());
    }
    assert_eq!((deleted, prunable), (vec![10, 40, 20], vec![0, 0, 21, 21, 21, 31]));
}

/// Of seven members, four are fast. The fifth finishes each fourth snapshot after they have stored the next one.
#[test]
fn prunes_if_the_quorum_needs_a_member_whose_snapshots_finish_an_interval_later() {
    let mut fixture = Fixture::new(0);
    for height in (10..=400).step_by(10) {
        let id = create_snapshot_id(height);
        fixture.add_snapshot(id);
        fixture.offering_count = if height <= 20 { 4 } else { 3 };
        fixture.offer_snapshot(id, &[(1, 1), (2, 2)]);
        if height % 40 == 0 {
            fixture.state_use(4, Some(SnapshotUse::Write { height }));
        }
        if height > 40 && height % 40 == 10 {
            fixture.offering_count = 4;
            fixture.offer_snapshot(create_snapshot_id(height - 10), &[(1, 1), (2, 2), (4, 4)]);
        }
    }
    assert!(fixture.certifier.get_prunable_height() >= 11, "the first two snapshots allow no pruning");
    assert!(fixture.certifier.get_prunable_height() > 300, "the late snapshots are not confirmed");
}

/// Of seven members, the last `abstainer_count` take no snapshots.
#[test]
fn keeps_two_uncertified_snapshots_if_f_plus_one_members_take_none() {
    for (abstainer_count, expected) in [(2, [10, 20, 50]), (3, [20, 40, 50])] {
        let mut fixture = Fixture::new(2);
        for index in 7 - abstainer_count..7 {
            fixture.peers.set_inventory(to_id(index), Inventory::default());
        }
        for id in [10, 20, 30, 40, 50].map(create_snapshot_id) {
            fixture.add_snapshot(id);
            fixture.offer_snapshot(id, if id.height <= 20 { &[(1, 1), (2, 2)] } else { &[] });
        }
        assert_eq!(fixture.list_held_heights(), expected);
    }
}

#[test]
fn single_confirmed_snapshot_allows_no_pruning() {
    let (mut fixture, id) = (Fixture::new(4), create_snapshot_id(16));
    fixture.add_snapshot(id);
    let outputs = fixture.offer_snapshot(id, &[(1, 1), (2, 2)]);
    assert!(matches!(outputs[..], [ServiceOutput::StoreCertification(_)]), "{outputs:?}");
    assert_eq!(fixture.certifier.get_prunable_height(), 0);
}

#[test]
fn certified_snapshot_allows_pruning_only_with_a_quorum_and_is_not_restored_once_disputed() {
    let (mut fixture, id) = (Fixture::new(3), create_snapshot_id(16));
    fixture.add_snapshot(id);
    assert!(matches!(
        fixture.offer_snapshot(id, &[(1, 1), (2, 2), (3, 3)])[..],
        [ServiceOutput::StoreCertification(_)]
    ));
    let conflicting = SnapshotId { digest: Digest::ZERO, ..id };
    fixture.offer_snapshot(conflicting, &[(4, 4), (5, 5)]);
    assert_eq!(
        (fixture.certifier.list_restorable(), fixture.certifier.get_disputed_height()),
        (vec![id], None)
    );
    fixture.offer_snapshot(conflicting, &[(6, 6)]);
    assert_eq!(
        (fixture.certifier.list_restorable(), fixture.certifier.get_disputed_height()),
        (vec![], Some(16))
    );
    assert_eq!(fixture.certifier.get_certified_offers().len(), 0);
}

#[test]
fn certificates_and_the_permission_to_prune_survive_a_restart_without_peers() {
    let mut fixture = Fixture::new(4);
    let mut restarted = Fixture::new(0);
    let [older, newer] = [10, 20].map(create_snapshot_id);
    for id in [older, newer] {
        fixture.add_snapshot(id);
        for output in fixture.offer_snapshot(id, &[(1, 1), (2, 2)]) {
            if let ServiceOutput::StoreCertification(certification) = output {
                restarted.certifier.add_snapshot(
                    id,
                    SNAPSHOT_BYTES,
                    SnapshotCertification::decode(&certification.encode()),
                );
            }
        }
    }
    assert!(restarted.offer_snapshot(newer, &[]).is_empty());
    assert_eq!(restarted.certifier.get_prunable_height(), 11);
    assert_eq!(restarted.certifier.list_restorable(), [newer, older]);
    assert!(restarted.certifier.get_own_offers().iter().map(|offer| offer.signatures.len()).eq([3, 3]));
}

#[test]
fn uncertified_snapshots_do_not_displace_the_only_restorable_one() {
    let mut fixture = Fixture::new(1);
    for id in [10, 20, 30, 40, 50].map(create_snapshot_id) {
        fixture.add_snapshot(id);
        fixture.offer_snapshot(id, if id.height == 10 { &[(1, 1), (2, 2)] } else { &[] });
    }
    assert_eq!(fixture.certifier.list_restorable(), [create_snapshot_id(10)]);
    assert_eq!(fixture.certifier.get_own_offers().len(), MAX_HELD_SNAPSHOTS);
}

#[test]
fn offers_both_recovery_snapshots_beside_two_confirmed_ones_until_a_later_snapshot() {
    let mut fixture = Fixture::new(4);
    fixture.certifier.set_recovery_height(Some(10));
    for id in [4, 8, 9, 10].map(create_snapshot_id) {
        fixture.add_snapshot(id);
        fixture.offer_snapshot(id, if id.height < 9 { &[(1, 1), (2, 2)] } else { &[] });
    }
    let mut peer = PeerInventory::default();
    peer.set_inventory(
        to_id(0),
        Inventory { offers: fixture.certifier.get_own_offers().to_vec(), ..Inventory::default() },
    );
    for height in [4, 8, 9, 10] {
        assert!(peer.get_snapshot_holders(create_snapshot_id(height)).contains(to_id(0)), "height={height}");
    }
    fixture.add_snapshot(create_snapshot_id(12));
    fixture.offer_snapshot(create_snapshot_id(12), &[]);
    assert_eq!(fixture.certifier.get_own_offers().len(), MAX_HELD_SNAPSHOTS);
}

/// Returns a holder at which peer 6 has pinned height 10, after the confirmation of heights 10 to 50.
fn create_pinning_holder(snapshot_use: SnapshotUse) -> Fixture {
    let mut fixture = Fixture::new(4);
    fixture.add_signed_snapshot(10);
    fixture.state_use(6, Some(snapshot_use));
    [20, 30, 40, 50].into_iter().for_each(|height| fixture.add_signed_snapshot(height));
    assert_eq!(
        (fixture.list_held_heights(), fixture.certifier.get_prunable_height()),
        (vec![10, 40, 50], 11)
    );
    fixture
}

#[test]
fn pin_ends_without_a_statement_at_its_deadline_or_without_spare_space() {
    let end_pins: [fn(&mut Fixture); 4] = [
        |fixture| fixture.peers.set_snapshot_use(to_id(6), None),
        |fixture| fixture.peers.reset_link(to_id(6), false),
        |fixture| fixture.now = Instant(0) + PIN_DURATION,
        |fixture| fixture.has_spare_space = false,
    ];
    for (index, end_pin) in end_pins.into_iter().enumerate() {
        let mut fixture = create_pinning_holder(SnapshotUse::Restore { height: 10 });
        fixture.advance_time(PIN_DURATION - Duration::from_secs(1));
        assert_eq!(fixture.list_held_heights(), [10, 40, 50]);
        end_pin(&mut fixture);
        fixture.update_snapshots();
        let actual = (fixture.list_held_heights(), fixture.certifier.get_prunable_height());
        assert_eq!(actual, (vec![40, 50], 41), "index={index}");
    }
}

#[test]
fn pin_is_shared_by_all_peers_that_state_its_height() {
    let mut fixture = create_pinning_holder(SnapshotUse::Restore { height: 10 });
    fixture.state_use(5, Some(SnapshotUse::Restore { height: 10 }));
    fixture.state_use(6, None);
    assert_eq!(fixture.list_held_heights(), [10, 40, 50]);
}

#[test]
fn peer_that_renews_its_statement_does_not_keep_the_pin_from_another() {
    let mut fixture = create_pinning_holder(SnapshotUse::Restore { height: 10 });
    fixture.state_use(5, Some(SnapshotUse::Restore { height: 50 }));
    fixture.state_use(6, Some(SnapshotUse::Restore { height: 40 }));
    [60, 70, 80].into_iter().for_each(|height| fixture.add_signed_snapshot(height));
    assert_eq!(fixture.list_held_heights(), [50, 70, 80]);
}

#[test]
fn pin_waits_for_a_writer_whose_snapshot_was_deleted_during_another_pin() {
    let mut fixture = create_pinning_holder(SnapshotUse::Restore { height: 10 });
    fixture.state_use(5, Some(SnapshotUse::Write { height: 30 }));
    fixture.state_use(6, Some(SnapshotUse::Restore { height: 40 }));
    fixture.state_use(5, None);
    fixture.state_use(5, Some(SnapshotUse::Write { height: 50 }));
    [60, 70, 80].into_iter().for_each(|height| fixture.add_signed_snapshot(height));
    assert_eq!(fixture.list_held_heights(), [50, 70, 80]);
}

#[test]
fn pin_of_a_writer_doubles_after_each_expiry_up_to_an_hour() {
    let (mut fixture, mut durations_s) = (Fixture::new(4), Vec::new());
    for height in (10..=220).step_by(30) {
        fixture.peers.set_snapshot_use(to_id(6), Some(SnapshotUse::Write { height }));
        fixture.add_signed_snapshot(height);
        [height + 10, height + 20].into_iter().for_each(|height| fixture.add_signed_snapshot(height));
        let started_at = fixture.now;
        while fixture.list_held_heights().contains(&height) {
            fixture.advance_time(Duration::from_secs(10));
        }
        durations_s.push((fixture.now - started_at).as_secs());
    }
    assert_eq!(durations_s, [70, 140, 280, 560, 1_120, 2_240, 3_600, 3_600]);
}

/// Of four members, replica 3 is hostile and offers nothing. It puts the pins of replicas 0 and 1 out of phase. Replica 2
/// writes every sixth snapshot, and finishes it four intervals after them.
#[test]
fn prunes_with_a_slow_writer_although_a_hostile_member_keeps_the_pins_out_of_phase() {
    let group = TestGroup::new(4);
    let mut certifiers: [Certifier; 3] = Default::default();
    let mut earlier_heights = [0; 3];
    for second in 1..=3_600 {
        let now = Instant(0) + Duration::from_secs(second);
        let writer = &mut certifiers[2];
        match (second % 6, writer.get_written_height()) {
            (0, _) => writer.set_written_height(Some(second)),
            (4, Some(height)) => writer.add_snapshot(create_snapshot_id(height), 0, None),
            (5, _) => writer.set_written_height(None),
            _ => {}
        }
        certifiers[..2]
            .iter_mut()
            .for_each(|holder| holder.add_snapshot(create_snapshot_id(second), 0, None));
        for index in [0, 1, 2, 0, 1, 2] {
            let mut peers = PeerInventory::default();
            for peer in (0..3).filter(|&peer| peer != index) {
                let inventory = Inventory {
                    snapshot_policy: create_policy(1, true),
                    snapshot_use: certifiers[peer]
                        .get_written_height()
                        .map(|height| SnapshotUse::Write { height }),
                    offers: certifiers[peer].get_own_offers().to_vec(),
                    ..Inventory::default()
                };
                peers.set_inventory(to_id(peer), inventory);
                certifiers[index].record_inventory_change(to_id(peer));
            }
            // The writer gets the pin of one holder at a time.
            let is_occupied = second / 48 % 2 == index as u64;
            let height = certifiers[index].get_own_offers().first().map(|offer| offer.id.height);
            peers.set_snapshot_use(
                to_id(3),
                height.filter(|_| is_occupied).map(|height| SnapshotUse::Restore { height }),
            );
            certifiers[index].update_snapshots(
                now,
                &peers,
                &group.membership,
                (to_id(index), &group.keys[index]),
                true,
            );
        }
        if second % 600 == 0 {
            for (certifier, earlier_height) in certifiers.iter().zip(&mut earlier_heights) {
                let height = certifier.get_prunable_height();
                assert!(
                    height > std::mem::replace(earlier_height, height),
                    "second={second}, height={height}"
                );
            }
        }
    }
}

#[test]
fn inherits_only_the_interval_of_f_plus_one_members_without_a_service() {
    let (plain, service, none) = (create_policy(16, false), create_policy(16, true), SnapshotPolicy::None);
    let [inherited, other] =
        [16, 32].map(|interval| SnapshotPolicy::from_inherited_interval(NonZeroU64::new(interval)));
    let own = create_policy(64, false);
    for case @ (previous, peer_policies, expected) in [
        (none, &[plain, plain, plain][..], inherited),
        (none, &[plain, plain, create_policy(32, false), inherited, inherited, inherited], none),
        (none, &[service; 6], none),
        (none, &[plain, plain, plain, service, service, service], none),
        (own, &[plain; 6], own),
        (other, &[plain, plain, plain, other, other, other], inherited),
        (inherited, &[], inherited),
        (inherited, &[none, none, none, none, service, service], inherited),
        (inherited, &[none; 5], inherited),
        (inherited, &[none, none, none, inherited, inherited, inherited], none),
        (inherited, &[service; 3], none),
    ] {
        let mut peers = PeerInventory::default();
        for (index, &snapshot_policy) in (1..).zip(peer_policies) {
            peers.set_inventory(to_id(index), Inventory { snapshot_policy, ..Inventory::default() });
        }
        let mut schedule = SnapshotSchedule { policy: previous, ..SnapshotSchedule::default() };
        let output = schedule.inherit_interval(&peers, &TestGroup::new(7).membership, to_id(0));
        assert_eq!((schedule.policy, output.is_some()), (expected, expected != previous), "case={case:?}");
    }
}

/// Returns the signers of the last certification among `outputs`.
fn list_stored_signers(outputs: &[ServiceOutput]) -> Option<Vec<usize>> {
    outputs.iter().rev().find_map(|output| match output {
        ServiceOutput::StoreCertification(stored) => {
            Some(stored.offer.signatures.iter().map(|(signer, _)| signer.to_index()).collect())
        }
        _ => None,
    })
}

#[test]
fn stores_the_signatures_of_a_quorum_and_replaces_those_of_a_retired_key() {
    let (mut fixture, id) = (Fixture::new(4), create_snapshot_id(10));
    fixture.add_snapshot(id);
    assert_eq!(list_stored_signers(&fixture.offer_snapshot(id, &[(1, 1), (2, 2)])), Some(vec![0, 1, 2]));
    assert_eq!(list_stored_signers(&fixture.offer_snapshot(id, &[(3, 3)])), None);
    assert_eq!(
        list_stored_signers(&fixture.offer_snapshot(id, &[(4, 4), (5, 5)])),
        Some(vec![0, 1, 2, 3, 4])
    );

    let mut epoch = fixture.group.membership.epoch.clone();
    (epoch.number, epoch.previous) = (1, fixture.group.membership.group_id);
    epoch.members[1].public_key = stockade_types::SecretKey::from_seed([99; 32]).get_public_key();
    let proof = fixture.group.create_epoch_proof(epoch);
    fixture.group.epochs.append_proof(proof.into()).unwrap();
    fixture.group.membership = fixture.group.epochs.get_newest().clone();
    assert_eq!(list_stored_signers(&fixture.offer_snapshot(id, &[(5, 5)])), Some(vec![0, 2, 3, 4, 5]));
}
