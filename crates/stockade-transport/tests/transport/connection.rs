use std::{
    net::UdpSocket,
    time::{Duration, Instant},
};

use stockade_test_support::{Conditions, Relay};
use stockade_transport::{Limits, Transport, TransportConfig, TransportError, Waker};
use stockade_types::Channel;

use crate::group::{Group, Replica, create_config, create_frame, create_members};

fn create_delay(one_way_ms: u64) -> Option<Conditions> {
    Some(Conditions { one_way_delay: Duration::from_millis(one_way_ms), ..Conditions::default() })
}

#[test]
fn simultaneous_dials_end_in_one_link() {
    let mut group = Group::connect(&[&Limits::default(); 4], create_delay(20));
    group.run_for(Duration::from_millis(700), |_| {});
    for (left, right) in [(0, 1), (0, 2), (0, 3), (1, 2), (1, 3), (2, 3)] {
        group.exchange_frames(left, right);
        let stats = group.get_stats(left, right);
        assert!(stats.rtt >= Duration::from_millis(40), "{stats:?}");
    }
}

#[test]
fn handshakes_converge_under_heavy_loss() {
    let conditions = Conditions { loss_probability: 0.2, ..create_delay(5).unwrap() };
    let mut group = Group::connect(&[&Limits::default(); 5], Some(conditions));
    // A late duplicate handshake may still replace a link, and the frames queued on it.
    group.run_until(|group| {
        group.send_frame(0, 4, Channel::Control, create_frame(0, 10));
        group.is_connected() && !group.replicas[4].frames.is_empty()
    });
}

#[test]
fn link_starts_at_a_round_trip_of_two_seconds() {
    Group::connect(&[&Limits::default(); 2], create_delay(1000));
}

/// The unanswered dials to the advertised address and to the other earlier one keep the short timeout.
#[test]
fn link_starts_at_an_earlier_address_at_a_round_trip_of_two_seconds() {
    let silent_sockets = [0, 1].map(|_| UdpSocket::bind("127.0.0.1:0").unwrap());
    let silent_addresses = silent_sockets.each_ref().map(|socket| socket.local_addr().unwrap());
    let mut replicas: Vec<_> =
        (0..2).map(|index| Replica::bind(create_config(index, &Limits::default()))).collect();
    let addresses = replicas.iter().map(|replica| replica.transport.get_local_address()).collect();
    let relay = Relay::start(addresses, create_delay(1000).unwrap());
    let members = create_members(&silent_addresses);
    replicas.iter_mut().for_each(|replica| replica.transport.set_peers(&members));
    let earlier_addresses =
        [relay.advertised_addresses[1], silent_addresses[1]].map(|address| address.to_string());
    replicas[0]
        .transport
        .set_earlier_addresses(members[1].id, &[&earlier_addresses[0], &earlier_addresses[1]]);
    Group { replicas, members, relay: Some(relay) }.run_until(|group| group.is_connected());
}

fn connect_distant_pair(one_way_ms: u64) {
    let configs = (0..2).map(|index| create_config(index, &Limits::default())).collect();
    let mut group = Group::start(configs, create_delay(one_way_ms));
    let deadline = Instant::now() + Duration::from_secs(30);
    group.run_until(|group| group.is_connected() || Instant::now() >= deadline);
    assert!(group.is_connected(), "no link starts");
}

#[test]
fn link_starts_at_a_round_trip_of_five_seconds() {
    connect_distant_pair(2_500);
}

#[test]
fn link_lasts_at_a_round_trip_above_the_idle_timeout() {
    let mut group = Group::connect(&[&Limits::default(); 2], create_delay(3_500));
    assert!(group.send_frame(0, 1, Channel::Bulk, create_frame(0, 200_000)));
    group.run_for(Duration::from_secs(8), |group| assert!(group.is_connected(), "the link ended"));
    group.run_until(|group| !group.get_frames(1, Channel::Bulk).is_empty());
}

/// A dial of the member with the higher id completes only after two round trips, with the other member's credit.
#[test]
fn link_starts_at_a_round_trip_of_seven_seconds_if_only_the_higher_id_dials() {
    let silent_socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    let mut replicas: Vec<_> =
        (0..2).map(|index| Replica::bind(create_config(index, &Limits::default()))).collect();
    let addresses = replicas.iter().map(|replica| replica.transport.get_local_address()).collect();
    let relay = Relay::start(addresses, create_delay(3_500).unwrap());
    let members = create_members(&[relay.advertised_addresses[0], silent_socket.local_addr().unwrap()]);
    replicas.iter_mut().for_each(|replica| replica.transport.set_peers(&members));
    Group { replicas, members, relay: Some(relay) }.run_until(|group| group.is_connected());
}

/// A known bug: an unanswered dial is abandoned after at most 9.6 s.
#[test]
#[should_panic(expected = "no link starts")]
fn link_starts_at_a_round_trip_of_ten_seconds() {
    connect_distant_pair(5_000);
}

#[test]
fn packets_of_an_ended_link_do_not_delay_a_dial_from_an_unadvertised_address() {
    let silent_socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    let mut group = create_unconnected_pair();
    group.members[1].address = silent_socket.local_addr().unwrap().to_string();
    let stale_packet = [&[0, 1][..], &[0; 1400]].concat();
    for _ in 0..3000 {
        silent_socket.send_to(&stale_packet, group.replicas[0].transport.get_local_address()).unwrap();
    }
    group.replicas.iter_mut().for_each(|replica| replica.transport.set_peers(&group.members));
    group.run_until(|group| group.is_connected());
    // Dials send three packets per second, and the handshake about ten. The listen quota admits 3,000 in 16 s.
    let stats = group.get_stats(1, 0);
    assert!(stats.sent_packets < 35, "{stats:?}");
}

#[test]
fn flood_from_a_stranger_does_not_block_a_dial_from_an_unadvertised_address() {
    let [stranger, silent_socket] = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
    let mut group = create_unconnected_pair();
    group.members[0].address = silent_socket.local_addr().unwrap().to_string();
    let send_flood = |group: &mut Group| {
        let address = group.replicas[1].transport.get_local_address();
        (0..200).for_each(|_| drop(stranger.send_to(&[0; 1200], address)));
    };
    send_flood(&mut group);
    group.replicas.iter_mut().for_each(|replica| replica.transport.set_peers(&group.members));
    group.run_for(Duration::from_secs(3), send_flood);
    assert!(group.is_connected(), "the flood blocked the dials");
}

/// Returns the first packets of `count` dials of the replica with `config` to member `index`.
fn capture_dials(config: TransportConfig, index: usize, count: usize) -> Vec<Vec<u8>> {
    let mut transport = Transport::bind(config).unwrap();
    let capture_dial = |_| {
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        socket.connect(transport.get_local_address()).unwrap();
        socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        transport.set_peers(&create_members(&[socket.local_addr().unwrap(); 2])[index..=index]);
        transport.flush(Instant::now());
        let mut packet = [0; 1500];
        let size_bytes = socket.recv(&mut packet).unwrap();
        transport.set_peers(&[]);
        packet[..size_bytes].to_vec()
    };
    (0..count).map(capture_dial).collect()
}

/// Checks that members 0 and 1 link while `packets` flood the only one of them that advertises its address.
fn check_dial_during_flood(reachable: usize, packets: &[Vec<u8>]) {
    let sources: Vec<_> = (0..100).map(|_| UdpSocket::bind("127.0.0.1:0").unwrap()).collect();
    let mut group = create_unconnected_pair();
    let address = group.replicas[reachable].transport.get_local_address();
    let silent_sockets = [(); 3].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
    group.members = create_members(&silent_sockets.each_ref().map(|socket| socket.local_addr().unwrap()));
    group.members[reachable].address = address.to_string();
    let mut packets = packets.iter().cycle();
    let mut send_flood = || {
        sources.iter().zip(&mut packets).for_each(|(source, packet)| drop(source.send_to(packet, address)))
    };
    group.replicas[reachable].transport.set_peers(&group.members);
    group.run_for(Duration::from_millis(500), |_| send_flood());
    group.replicas[1 - reachable].transport.set_peers(&group.members);
    group.run_until(|group| {
        send_flood();
        group.is_connected()
    });
    // Dials send three packets per second, and the handshake about ten.
    let stats = group.get_stats(1 - reachable, reachable);
    assert!(stats.sent_packets < 35, "{stats:?}");
    group.exchange_frames(0, 1);
}

#[test]
fn dials_in_a_members_name_from_many_ports_do_not_block_its_dial_from_an_unadvertised_address() {
    for reachable in [0, 1] {
        let impostor =
            TransportConfig { secret_key: [99; 32], ..create_config(1 - reachable, &Limits::default()) };
        check_dial_during_flood(reachable, &capture_dials(impostor, reachable, 31));
    }
}

#[test]
fn flood_from_a_member_does_not_block_another_members_dial_from_an_unadvertised_address() {
    for reachable in [0, 1] {
        check_dial_during_flood(
            reachable,
            &capture_dials(create_config(2, &Limits::default()), reachable, 31),
        );
    }
}

#[test]
fn port_in_use_is_an_error_even_with_member_sockets_open() {
    let group = Group::connect(&[&Limits::default(); 2], None);
    let listen_address = group.replicas[0].transport.get_local_address();
    let error =
        Transport::bind(TransportConfig { listen_address, ..create_config(0, &Limits::default()) }).err();
    assert!(matches!(error, Some(TransportError::AddressInUse { address }) if address == listen_address));
}

#[test]
fn limit_out_of_range_is_named() {
    let limits = Limits { window_bytes: 1000, ..Limits::default() };
    let message = Transport::bind(create_config(0, &limits)).err().unwrap().to_string();
    assert!(message.contains("window_bytes is 1000"), "{message}");
}

#[test]
fn wrong_key_group_or_version_gets_no_link() {
    let mut configs: Vec<_> = (0..6).map(|index| create_config(index, &Limits::default())).collect();
    configs[0].secret_key = [99; 32];
    configs[3].secret_key = [98; 32];
    configs[4].group_id = [8; 32];
    configs[5].wire_version = 2;
    let mut group = Group::start(configs, None);
    group.run_until(|group| group.has_link(1, 2));
    group.run_for(Duration::from_millis(700), |_| {});
    for (observer, intruder) in
        [1, 2].into_iter().flat_map(|observer| [0, 3, 4, 5].map(|other| (observer, other)))
    {
        let stats = group.get_stats(observer, intruder);
        assert!(
            stats.received_packets > 0 && stats.link_count == 0,
            "{observer} about {intruder}: {stats:?}"
        );
    }
    group.run_until(|group| group.get_stats(1, 5).incompatible_wire_version == Some(2));
    group.run_until(|group| group.get_stats(5, 1).incompatible_wire_version == Some(1));
    assert_eq!([0, 3, 4].map(|peer| group.get_stats(1, peer).incompatible_wire_version), [None; 3]);
}

#[test]
fn either_side_reconnects_after_a_crash_without_the_idle_timeout() {
    let limits = Limits { idle_timeout: Duration::from_secs(3600), ..Limits::default() };
    let mut group = Group::connect(&[&limits; 2], create_delay(5));
    for (crashed, survivor) in [(0, 1), (1, 0)] {
        let previous_number = group.replicas[survivor].link_numbers[crashed];
        let restarted = Replica::bind(create_config(crashed, &limits));
        // The relay forgets the old address first, so that its closing packet is lost.
        group.relay.as_ref().unwrap().lock_state().replica_addresses[crashed] =
            restarted.transport.get_local_address();
        let mut previous = std::mem::replace(&mut group.replicas[crashed], restarted);
        group.run_for(Duration::from_millis(50), |_| {});
        previous.transport.set_peers(&[]);
        assert!(group.send_frame(survivor, crashed, Channel::Bulk, create_frame(1, 2_000_000)));
        group.replicas[crashed].transport.set_peers(&group.members);
        group.run_until(|group| {
            group.is_connected() && group.replicas[survivor].link_numbers[crashed] != previous_number
        });

        let expected = create_frame(2, 10);
        assert!(group.send_frame(survivor, crashed, Channel::Bulk, expected.clone()));
        group.run_until(|group| !group.get_frames(crashed, Channel::Bulk).is_empty());
        assert!(group.get_frames(crashed, Channel::Bulk) == [expected], "a frame of the old link arrived");
    }
}

#[test]
fn link_times_out_in_a_partition_and_returns_after_it() {
    let limits = Limits { idle_timeout: Duration::from_secs(1), ..Limits::default() };
    let mut group = Group::connect(&[&limits; 2], create_delay(5));
    group.set_loss(1.0);
    group.run_until(|group| {
        group.replicas[0].link_numbers[1].is_none() && group.replicas[1].link_numbers[0].is_none()
    });
    assert!(!group.send_frame(0, 1, Channel::Control, create_frame(0, 10)));
    group.set_loss(0.0);
    group.run_until(|group| group.is_connected());
    group.exchange_frames(0, 1);
}

#[test]
fn membership_change_ends_only_the_removed_link() {
    let mut group = Group::connect(&[&Limits::default(); 3], None);
    let kept_number = group.replicas[0].link_numbers[2];
    group.replicas[0].transport.set_peers(&group.members[2..]);
    group.run_until(|group| {
        group.replicas[0].link_numbers[1].is_none() && group.replicas[1].link_numbers[0].is_none()
    });
    assert!(!group.send_frame(0, 1, Channel::Control, create_frame(0, 10)));
    group.replicas[0].transport.set_peers(&group.members);
    group.run_until(|group| group.is_connected());
    assert_eq!(group.replicas[0].link_numbers[2], kept_number);
    group.exchange_frames(0, 1);
}

#[test]
fn link_to_an_old_key_ends_with_the_key_change_and_does_not_return() {
    let mut group = Group::connect(&[&Limits::default(); 2], None);
    let new_config = TransportConfig { secret_key: [2; 32], ..create_config(1, &Limits::default()) };
    group.members[1].public_key = create_members(&[new_config.listen_address; 3])[2].public_key;
    group.replicas[0].transport.set_peers(&group.members);
    group.run_for(Duration::from_millis(700), |group| {
        group.send_frame(1, 0, Channel::Duplicated, create_frame(0, 10));
    });
    assert!(group.replicas[0].link_numbers[1].is_none() && group.replicas[0].frames.is_empty());
    group.replicas[1] = Replica::bind(new_config);
    group.replicas[1].transport.set_peers(&group.members);
    group.run_until(|group| group.is_connected());
    group.exchange_frames(0, 1);
}

#[test]
fn changed_address_is_reported_until_the_member_answers_there_and_the_link_stays() {
    let silent_socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    let limits = Limits { idle_timeout: Duration::from_secs(60), ..Limits::default() };
    let mut group = Group::connect(&[&limits; 2], create_delay(5));
    group.run_for(Duration::from_millis(700), |_| {});
    let get_link_numbers =
        |group: &Group| [group.replicas[0].link_numbers[1], group.replicas[1].link_numbers[0]];
    let link_numbers = get_link_numbers(&group);
    // The link runs through the relay, so a replica's listen address is a second one at which it answers.
    let listen_addresses = [0, 1].map(|index| group.replicas[index].transport.get_local_address());
    for (addresses, expected) in [([silent_socket.local_addr().unwrap(); 2], true), (listen_addresses, false)]
    {
        group
            .replicas
            .iter_mut()
            .for_each(|replica| replica.transport.set_peers(&create_members(&addresses)));
        group.run_until(|group| {
            [(0, 1), (1, 0)].map(|(a, b)| group.get_stats(a, b).is_address_unreachable) == [expected; 2]
        });
        group.exchange_frames(0, 1);
        assert_eq!(get_link_numbers(&group), link_numbers);
    }
}

/// Returns two replicas without members.
fn create_unconnected_pair() -> Group {
    let mut group =
        Group::start((0..2).map(|index| create_config(index, &Limits::default())).collect(), None);
    group.replicas.iter_mut().for_each(|replica| replica.transport.set_peers(&[]));
    group.run_for(Duration::from_millis(20), |_| {});
    group
}

#[test]
fn member_connects_from_an_unadvertised_address_to_a_host_name() {
    let silent_socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    for (reachable, hidden) in [(0, 1), (1, 0)] {
        let mut group = create_unconnected_pair();
        group.members[hidden].address = silent_socket.local_addr().unwrap().to_string();
        group.members[reachable].address = group.members[reachable].address.replace("127.0.0.1", "localhost");
        group.replicas.iter_mut().for_each(|replica| replica.transport.set_peers(&group.members));
        group.run_until(|group| group.is_connected());
        group.exchange_frames(0, 1);
        assert!(group.get_stats(reachable, hidden).received_packets > 0, "the link has no socket of its own");
    }
}

/// Loopback has all of 127.0.0.0/8, and the kernel chooses 127.0.0.1 as the source.
#[test]
fn members_with_a_wildcard_listen_address_connect_at_their_secondary_addresses() {
    let has_ipv6 = UdpSocket::bind("[::]:0").is_ok();
    let listen_addresses = ["0.0.0.0:0", "0.0.0.0:0", if has_ipv6 { "[::]:0" } else { "0.0.0.0:0" }];
    let mut replicas = Vec::new();
    let mut addresses = Vec::new();
    for (index, listen_address) in listen_addresses.into_iter().cycle().take(6).enumerate() {
        let listen_address = listen_address.parse().unwrap();
        let replica =
            Replica::bind(TransportConfig { listen_address, ..create_config(index, &Limits::default()) });
        addresses.push(([127, 0, 0, 1 + index as u8], replica.transport.get_local_address().port()).into());
        replicas.push(replica);
    }
    let mut group = Group { replicas, members: create_members(&addresses), relay: None };
    group.replicas.iter_mut().for_each(|replica| replica.transport.set_peers(&group.members));
    group.run_until(|group| group.is_connected());
    group.run_for(Duration::from_millis(100), |_| {});
    for (left, right) in (0..6).flat_map(|left| (0..left).map(move |right| (left, right))) {
        let received_packets = group.get_stats(left, right).received_packets;
        group.exchange_frames(left, right);
        assert!(
            group.get_stats(left, right).received_packets > received_packets,
            "the link has no socket of its own"
        );
    }
}

#[test]
fn advertising_the_address_of_another_member_does_not_capture_its_socket() {
    let mut group = create_unconnected_pair();
    let mut impostor = group.members[1].clone();
    impostor.id = stockade_types::ReplicaId::from_index(2);
    impostor.public_key = group.members[0].public_key;
    group.replicas[0].transport.set_peers(&[impostor, group.members[1].clone()]);
    group.replicas[1].transport.set_peers(&group.members);
    group.run_until(|group| group.is_connected());
    group.exchange_frames(0, 1);
    assert!(group.get_stats(0, 1).received_packets > 0);
}

#[test]
fn waker_interrupts_wait() {
    for wake in [Waker::wake, Waker::wake_within_tick] {
        let mut transport = Transport::bind(create_config(0, &Limits::default())).unwrap();
        // A flush in the future postpones the transport's own timers, so only the waker can end the wait.
        let deadline = Instant::now() + Duration::from_secs(60);
        transport.flush(deadline);
        let waker = transport.create_waker();
        wake(&waker);
        transport.wait(deadline);
        let thread = std::thread::spawn(move || {
            std::thread::sleep(Duration::from_millis(30));
            wake(&waker);
        });
        transport.wait(deadline);
        thread.join().unwrap();
        assert!(Instant::now() < deadline);
    }
}
