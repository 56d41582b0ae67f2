//! A link belongs to a key, not to a replica id.

use stockade_replica::{Input, Protocol, Replica, ReplicaConfig};
use stockade_types::{testing::TestGroup, *};

#[test]
fn ignores_a_link_whose_key_is_not_the_members() {
    let (group, now) = (TestGroup::new(4), Now { instant: Instant(0), unix_ms: 1_900_000_000_000 });
    let (replica, peer) = (ReplicaId::from_index(0), ReplicaId::from_index(1));
    let config = ReplicaConfig {
        replica,
        key: group.keys[0].clone(),
        epochs: group.epochs.clone(),
        seed: [0; 32],
        is_first_start: true,
        max_round_trip: Default::default(),
        is_small_host: false,
    };
    let recovered = RecoveredState { signing_state: Some(SigningState::default()), ..Default::default() };
    let mut replica = Replica::start(now, config, recovered, std::iter::empty()).unwrap();
    for (key_index, is_expected) in [(2, false), (1, true)] {
        replica
            .handle_input(now, Input::Connected { peer, public_key: group.keys[key_index].get_public_key() });
        let status = replica.get_status(now);
        assert_eq!(
            status.peers.iter().any(|status| status.replica == peer && status.is_connected),
            is_expected
        );
    }
}
