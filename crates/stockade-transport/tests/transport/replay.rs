//! Recorded datagram packets are accepted neither on their own link, nor in the other direction, nor on a later link.

use stockade_test_support::Conditions;
use stockade_transport::Limits;
use stockade_types::Channel;

use crate::group::{Group, Replica, create_config, create_frame};

/// Injects `packets` as coming from `source`, with their sender byte as recorded and as `source`. Returns the
/// unreliable frames that they deliver.
fn count_replayed_frames(group: &mut Group, source: usize, destination: usize, packets: &[Vec<u8>]) -> usize {
    group.replicas[destination].frames.clear();
    let relabeled = packets.iter().map(|packet| [&[packet[0], source as u8], &packet[2..]].concat());
    let injected = packets.iter().cloned().chain(relabeled).map(|packet| (source, destination, packet));
    group.relay.as_ref().unwrap().lock_state().injected_packets.extend(injected);
    group.run_until(|group| group.relay.as_ref().unwrap().lock_state().injected_packets.is_empty());
    // The relay and the socket keep the order, so the injected packets were read before this frame.
    assert!(group.send_frame(source, destination, Channel::Control, create_frame(0, 10)));
    group.run_until(|group| !group.get_frames(destination, Channel::Control).is_empty());
    group.get_frames(destination, Channel::Datagram).len()
}

#[test]
fn recorded_packets_are_rejected_when_repeated_reflected_or_sent_after_a_restart() {
    let limits = Limits::default();
    let mut group = Group::connect(&[&limits; 2], Some(Conditions::default()));
    group.relay.as_ref().unwrap().lock_state().recorded_packets = Some(Vec::new());
    // The packet numbers pass those that a new link has used.
    group.run_until(|group| {
        assert!(group.send_frame(0, 1, Channel::Datagram, create_frame(1, 1000)));
        group.replicas[1].frames.len() >= 40
    });
    group.exchange_frames(0, 1);
    let recorded = group.relay.as_ref().unwrap().lock_state().recorded_packets.take().unwrap();
    let is_datagram_of_first = |(source, packet): &(usize, Vec<u8>)| *source == 0 && packet[0] == 0;
    let packets: Vec<_> =
        recorded.into_iter().filter(is_datagram_of_first).map(|(_, packet)| packet).collect();
    assert!(packets.len() >= 40);
    assert_eq!(count_replayed_frames(&mut group, 0, 1, &packets), 0);
    assert_eq!(count_replayed_frames(&mut group, 1, 0, &packets), 0);

    let previous_number = group.replicas[0].link_numbers[1];
    group.replicas[1] = Replica::bind(create_config(1, &limits));
    group.relay.as_ref().unwrap().lock_state().replica_addresses[1] =
        group.replicas[1].transport.get_local_address();
    group.replicas[1].transport.set_peers(&group.members);
    group.run_until(|group| group.is_connected() && group.replicas[0].link_numbers[1] != previous_number);
    assert_eq!(count_replayed_frames(&mut group, 0, 1, &packets), 0);
}
