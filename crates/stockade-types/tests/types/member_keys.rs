//! Keys of small order, for which anyone can sign.

use curve25519_dalek::constants::EIGHT_TORSION;
use stockade_types::{testing::TestGroup, *};

/// The eight canonical encodings, and the identity with the sign bit and with `y = p + 1`.
fn list_small_order_keys() -> Vec<PublicKey> {
    let (mut signed_identity, mut unreduced_identity) = ([0; 32], [0xFF; 32]);
    (signed_identity[0], signed_identity[31]) = (1, 0x80);
    (unreduced_identity[0], unreduced_identity[31]) = (0xEE, 0x7F);
    let canonical = EIGHT_TORSION.iter().map(|point| point.compress().0);
    canonical.chain([signed_identity, unreduced_identity]).map(PublicKey).collect()
}

#[test]
fn refuses_every_small_order_key_in_a_new_group_or_a_change() {
    let (mut epoch, replica) = (TestGroup::new(4).membership.epoch.clone(), ReplicaId::from_index(2));
    assert_eq!(epoch.check_key_orders(0), Ok(()));
    assert!(list_small_order_keys().contains(&PublicKey([0; 32])));
    for public_key in list_small_order_keys() {
        let expected = Err(EpochError::SmallOrderKey { replica, public_key });
        epoch.members[2].public_key = public_key;
        assert_eq!(epoch.check_key_orders(0), expected);
        for change in [
            Change::Rekey { replica, public_key },
            Change::Add { replica, public_key, peer_address: "a:1".into(), api_address: "a:2".into() },
            Change::Replace { replica, public_key, peer_address: "a:1".into(), api_address: "a:2".into() },
        ] {
            let proposal =
                ChangeProposal { base_epoch: 0, proposer: replica, created_at_ms: 0, changes: vec![change] };
            assert_eq!(proposal.check_new_keys(), expected);
        }
    }
}

#[test]
fn opens_an_existing_group_only_if_small_order_keys_are_within_the_fault_budget() {
    let (mut epoch, keys) = (TestGroup::new(4).membership.epoch.clone(), list_small_order_keys());
    epoch.members[0].public_key = keys[0];
    assert!(EpochChain::from_genesis(epoch.clone()).is_ok());
    epoch.members[3].public_key = keys[1];
    let expected = EpochError::SmallOrderKey { replica: ReplicaId::from_index(3), public_key: keys[1] };
    assert_eq!(EpochChain::from_genesis(epoch).err(), Some(expected));
}
