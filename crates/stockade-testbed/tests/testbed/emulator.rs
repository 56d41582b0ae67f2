use std::{
    net::UdpSocket,
    path::Path,
    time::{Duration, Instant},
};

use nix::sys::socket::{setsockopt, sockopt};
use stockade_testbed::{
    clock::get_unix_ms,
    emulator::{EmulatorConfig, EmulatorProcess, EmulatorSecond, Endpoint, LinkRule, Network},
    histogram::DurationHistogram,
    ports::{DEFAULT_BASE_PORT, PortPair, reserve_ports},
};

struct EmulatedHosts {
    emulator: EmulatorProcess,
    sockets: Vec<UdpSocket>,
    ports: Vec<PortPair>,
}

impl EmulatedHosts {
    fn start(host_count: usize, thread_count: usize, network: Network) -> Self {
        let ports = reserve_ports(DEFAULT_BASE_PORT, host_count).unwrap();
        let endpoints = ports.iter().enumerate().map(|(index, pair)| Endpoint {
            listen_port: pair.listen_port,
            advertised_port: pair.advertised_port,
            region: index % network.regions.len(),
        });
        let endpoints = endpoints.collect();
        let config =
            EmulatorConfig { seed: 1, thread_count, origin_unix_ms: get_unix_ms(), network, endpoints };
        let emulator =
            EmulatorProcess::start(Path::new(env!("CARGO_BIN_EXE_stockade-testbed")), &config).unwrap();
        let sockets: Vec<_> =
            ports.iter().map(|pair| UdpSocket::bind(("127.0.0.1", pair.listen_port)).unwrap()).collect();
        sockets.iter().for_each(|socket| socket.set_read_timeout(Some(Duration::from_secs(30))).unwrap());
        Self { emulator, sockets, ports }
    }

    fn send_packet(&self, source: usize, destination: usize, payload: &[u8]) {
        self.sockets[source]
            .send_to(payload, ("127.0.0.1", self.ports[destination].advertised_port))
            .unwrap();
    }

    /// Returns the host whose advertised port the packet came from, and the payload.
    fn receive_packet(&self, destination: usize) -> (usize, Vec<u8>) {
        let mut buffer = [0; 2000];
        let (length, address) = self.sockets[destination].recv_from(&mut buffer).unwrap();
        let source = self.ports.iter().position(|pair| pair.advertised_port == address.port()).unwrap();
        (source, buffer[..length].to_vec())
    }

    /// Returns the reported seconds up to the one that completes `packet_count` packets.
    fn wait_for_statistics(&mut self, packet_count: u64) -> Vec<EmulatorSecond> {
        let (mut seconds, deadline) =
            (Vec::<EmulatorSecond>::new(), Instant::now() + Duration::from_secs(30));
        while seconds.iter().flat_map(|second| &second.pairs).map(|pair| pair.packet_count).sum::<u64>()
            < packet_count
        {
            assert!(Instant::now() < deadline, "the emulator did not report {packet_count} packets");
            std::thread::sleep(Duration::from_millis(20));
            seconds.extend(self.emulator.take_seconds().unwrap());
        }
        seconds
    }
}

#[test]
fn delays_by_region_keeps_order_and_drops_datagrams_above_the_mtu() {
    let network = Network {
        regions: vec!["east".into(), "west".into()],
        rtt_matrix_ms: vec![vec![0.0, 200.0], vec![200.0, 0.0]],
        jitter_ms: 20.0,
        ..Network::default()
    };
    let mut hosts = EmulatedHosts::start(2, 2, network);
    let start = Instant::now();
    hosts.send_packet(0, 1, &[0; 1473]);
    (0..20).for_each(|index| hosts.send_packet(0, 1, &[index; 1472]));
    for index in 0..20 {
        assert_eq!(hosts.receive_packet(1), (0, vec![index; 1472]));
        assert!(start.elapsed() >= Duration::from_millis(100));
    }
    let seconds = hosts.wait_for_statistics(20);
    let pairs = || seconds.iter().flat_map(|second| &second.pairs);
    assert!(pairs().all(|pair| (pair.source, pair.destination) == (0, 1)));
    assert_eq!(pairs().map(|pair| pair.payload_bytes).sum::<u64>(), 20 * 1472);
    assert_eq!(seconds.iter().map(|second| second.oversized_count).sum::<u64>(), 1);
}

#[test]
fn reorders_and_duplicates_packets_without_losing_any() {
    let network = Network { reordering_ms: 200.0, duplicate_count: 1, ..Network::default() };
    let hosts = EmulatedHosts::start(2, 1, network);
    (0..50).for_each(|index| hosts.send_packet(0, 1, &[index]));
    let mut indexes: Vec<u8> = (0..100).map(|_| hosts.receive_packet(1).1[0]).collect();
    assert!(!indexes.is_sorted());
    indexes.sort_unstable();
    assert_eq!(indexes, (0..100).map(|index| index / 2).collect::<Vec<u8>>());
}

#[test]
fn counts_and_forwards_each_packet_of_a_segmented_send() {
    let mut hosts = EmulatedHosts::start(2, 1, Network { rtt_ms: 10.0, ..Network::default() });
    setsockopt(&hosts.sockets[0], sockopt::UdpGsoSegment, &1000).unwrap();
    // Each send ends with a short packet, which the emulator must not merge with the next one.
    let payloads: Vec<Vec<u8>> =
        (0..3).map(|seed| (0..3500).map(|index| (index / 7 + seed) as u8).collect()).collect();
    payloads.iter().for_each(|payload| hosts.send_packet(0, 1, payload));
    for expected in payloads.iter().flat_map(|payload| payload.chunks(1000)) {
        assert_eq!(hosts.receive_packet(1), (0, expected.to_vec()));
    }
    assert!(hosts.wait_for_statistics(12).iter().all(|second| second.oversized_count == 0));
}

#[test]
fn one_way_partition_blocks_only_its_direction() {
    let mut hosts = EmulatedHosts::start(3, 1, Network::default());
    let rule = LinkRule { sources: vec![0], destinations: vec![1], is_blocked: true, added_delay_ms: 0.0 };
    hosts.emulator.set_rules(&[rule]).unwrap();
    // One thread forwards in order, so the rule is in force once a probe from 2 arrives without the one from 0.
    let is_blocked = (0..1000).any(|_| {
        std::thread::sleep(Duration::from_millis(10));
        hosts.send_packet(0, 1, b"probe");
        hosts.send_packet(2, 1, b"probe");
        hosts.receive_packet(1).0 == 2 || hosts.receive_packet(1).0 != 2
    });
    assert!(is_blocked);
    hosts.send_packet(1, 0, b"reverse");
    assert_eq!(hosts.receive_packet(0), (1, b"reverse".to_vec()));
}

#[test]
fn loses_the_configured_share_of_packets() {
    let hosts = EmulatedHosts::start(2, 1, Network { loss_percent: 50.0, ..Network::default() });
    (0..200).for_each(|index| hosts.send_packet(0, 1, &[index]));
    let fiftieth_index = (0..50).map(|_| hosts.receive_packet(1).1[0]).max().unwrap();
    assert!((70..140).contains(&fiftieth_index), "the 50th packet to arrive was number {fiftieth_index}");
}

/// `cargo test --release -p stockade-testbed -- --ignored --nocapture measure_capacity`
#[test]
#[ignore = "a measurement that needs about 16 idle cores"]
fn measure_capacity() {
    for packets_per_s in [250_000u64, 500_000, 1_000_000] {
        let mut hosts = EmulatedHosts::start(40, 8, Network { rtt_ms: 100.0, ..Network::default() });
        let (start, packets_per_sender) = (Instant::now(), packets_per_s * 4 / 10);
        std::thread::scope(|scope| {
            for sender in 0..10 {
                let (sockets, ports) = (&hosts.sockets, &hosts.ports);
                scope.spawn(move || {
                    for index in 0..packets_per_sender as usize {
                        if index % 40 == 0 {
                            let due = Duration::from_secs_f64(4.0 * index as f64 / packets_per_sender as f64);
                            std::thread::sleep(due.saturating_sub(start.elapsed()));
                        }
                        let address = ("127.0.0.1", ports[index % 40].advertised_port);
                        sockets[sender * 4 + index / 40 % 4].send_to(&[0; 500], address).unwrap();
                    }
                });
            }
        });
        let offered_per_s = (10 * packets_per_sender) as f64 / start.elapsed().as_secs_f64();
        std::thread::sleep(Duration::from_secs(2));
        let (mut lateness, mut drop_count) = (DurationHistogram::default(), 0);
        for second in hosts.emulator.take_seconds().unwrap() {
            lateness.add_histogram(&second.lateness);
            drop_count += second.kernel_drop_count;
        }
        let [p50_ms, p99_ms] = [0.5, 0.99].map(|quantile| lateness.get_quantile_ms(quantile));
        let stat =
            procfs::process::Process::new(hosts.emulator.get_process_id() as i32).unwrap().stat().unwrap();
        let cores = (stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64 / 4.0;
        println!(
            "{offered_per_s:.0} packets/s: p50 {p50_ms} ms, p99 {p99_ms} ms, {drop_count} drops, {cores:.1} cores"
        );
        assert!(lateness.get_count() > 0);
    }
}
