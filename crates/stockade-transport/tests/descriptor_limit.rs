//! This binary has one test, because the descriptor limit applies to the whole process.

#[allow(dead_code)]
#[path = "transport/group.rs"]
mod group;

use group::{Group, Replica, create_config, create_members};
use nix::sys::resource::{Resource::RLIMIT_NOFILE, getrlimit, setrlimit};
use stockade_transport::Limits;

#[test]
fn link_that_started_without_a_socket_gets_one_later() {
    let replicas = [0, 1].map(|index| Replica::bind(create_config(index, &Limits::default())));
    let members = create_members(&replicas.each_ref().map(|replica| replica.transport.get_local_address()));
    let mut group = Group { replicas: replicas.into(), members, relay: None };
    let (soft_limit, hard_limit) = getrlimit(RLIMIT_NOFILE).unwrap();
    setrlimit(RLIMIT_NOFILE, 3, hard_limit).unwrap();
    group.replicas.iter_mut().for_each(|replica| replica.transport.set_peers(&group.members));
    group.run_until(|group| group.is_connected());
    // `received_packets` counts the reads of the member's own socket.
    let get_packet_counts =
        |group: &Group| [(0, 1), (1, 0)].map(|(a, b)| group.get_stats(a, b).received_packets);
    assert_eq!(get_packet_counts(&group), [0, 0]);
    setrlimit(RLIMIT_NOFILE, soft_limit, hard_limit).unwrap();
    group.run_until(|group| !get_packet_counts(group).contains(&0));
    group.exchange_frames(0, 1);
}
