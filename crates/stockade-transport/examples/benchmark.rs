//! Measures the transport alone, with one thread per replica on loopback.
//!
//! `cargo run --release -p stockade-transport --example benchmark -- reference`

#[allow(dead_code)]
#[path = "../tests/transport/group.rs"]
mod group;

use std::time::{Duration, Instant};

use bytes::Bytes;
use clap::{Parser, ValueEnum};
use nix::time::ClockId;
use stockade_test_support::Conditions;
use stockade_transport::{Event, Limits, PeerStats, Transport};
use stockade_types::{Channel, ReplicaId};

const WARMUP: Duration = Duration::from_secs(3);
const BLOCK_INTERVAL: Duration = Duration::from_millis(40);
const FLOOD_INTERVAL: Duration = Duration::from_micros(250);

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Traffic {
    /// For each block, every member gets a slice with a status, and later a status alone.
    Reference,
    /// Every replica sends 64 KB batches to every member as fast as it can, without quotas.
    Saturation,
    /// Reference traffic, and replica 0 fills the bulk channel to every member.
    Bulk,
    /// Reference traffic, and the last third of the members flood the others with datagrams.
    Flood,
}

#[derive(Parser)]
struct Arguments {
    traffic: Traffic,
    #[arg(long, default_value_t = 40)]
    replica_count: usize,
    /// Symbols of 1,100 B in a slice.
    #[arg(long, default_value_t = 4)]
    symbol_count: usize,
    #[arg(long, default_value_t = 5)]
    duration_s: u64,
    #[arg(long, default_value_t = 1472)]
    max_udp_payload_bytes: u16,
    #[arg(long, default_value_t = 4000)]
    tick_us: u64,
    /// Routes all packets through a single-threaded link emulator, which suits small groups only.
    #[arg(long)]
    rtt_ms: Option<u64>,
    #[arg(long, default_value_t = 0.0, requires = "rtt_ms")]
    loss_percent: f64,
    #[arg(long, requires = "rtt_ms")]
    uplink_mbit_s: Option<f64>,
}

#[derive(Default)]
struct Report {
    cpu_time: Duration,
    wakeup_count: u64,
    frame_bytes: u64,
    send_count: u64,
    sent_bytes: u64,
    sent_packets: u64,
    lost_packets: u64,
    read_pauses: u64,
    /// One-way latencies of statuses and symbols.
    latencies: [Vec<Duration>; 2],
}

impl Arguments {
    fn get_honest_count(&self) -> usize {
        self.replica_count - if self.traffic == Traffic::Flood { (self.replica_count - 1) / 3 } else { 0 }
    }

    fn create_limits(&self, index: usize) -> Limits {
        let tick = Duration::from_micros(self.tick_us);
        let mut limits =
            Limits { max_udp_payload_bytes: self.max_udp_payload_bytes, tick, ..Limits::default() };
        if self.traffic == Traffic::Saturation || index >= self.get_honest_count() {
            limits.peer_bytes_per_s = u64::MAX;
            limits.peer_packets_per_s = u64::MAX;
            limits.uplink_bytes_per_s = u64::MAX;
        }
        limits
    }
}

fn main() {
    let arguments = Arguments::parse();
    let configs = (0..arguments.replica_count)
        .map(|index| group::create_config(index, &arguments.create_limits(index)));
    let conditions = arguments.rtt_ms.map(|rtt_ms| Conditions {
        one_way_delay: Duration::from_millis(rtt_ms) / 2,
        loss_probability: arguments.loss_percent / 100.0,
        max_payload_bytes: None,
        uplink_bytes_per_s: arguments.uplink_mbit_s.map(|rate| rate * 125_000.0),
        ..Conditions::default()
    });
    let group = group::Group::start(configs.collect(), conditions);
    let start = Instant::now();
    let mut reports: Vec<Report> = std::thread::scope(|scope| {
        let arguments = &arguments;
        let spawn_replica = |(index, replica): (usize, group::Replica)| {
            scope.spawn(move || run_replica(replica.transport, index, arguments, start))
        };
        let threads: Vec<_> = group.replicas.into_iter().enumerate().map(spawn_replica).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    });
    reports.truncate(arguments.get_honest_count());
    let replica_seconds = (reports.len() as u64 * arguments.duration_s) as f64;
    let get_mean =
        |get_value: fn(&Report) -> f64| reports.iter().map(get_value).sum::<f64>() / replica_seconds;
    println!(
        "per replica: {:.4} cores, {:.0} wake-ups/s, {:.0} packets/s sent, {:.0} lost, {:.1} read pauses/s, {:.2} MB/s of frames received",
        get_mean(|report| report.cpu_time.as_secs_f64()),
        get_mean(|report| report.wakeup_count as f64),
        get_mean(|report| report.sent_packets as f64),
        get_mean(|report| report.lost_packets as f64),
        get_mean(|report| report.read_pauses as f64),
        get_mean(|report| report.frame_bytes as f64) / 1e6,
    );
    let block_rate = (arguments.replica_count - 1) as f64 / BLOCK_INTERVAL.as_secs_f64();
    println!(
        "per block and peer: {:.2} sends, {:.0} bytes",
        get_mean(|report| report.send_count as f64) / block_rate,
        get_mean(|report| report.sent_bytes as f64) / block_rate,
    );
    for (index, name) in ["status", "symbol"].into_iter().enumerate() {
        let mut latencies: Vec<Duration> =
            reports.iter().flat_map(|report| report.latencies[index].clone()).collect();
        latencies.sort_unstable();
        let get_percentile =
            |percent: usize| latencies.get(latencies.len() * percent / 100).copied().unwrap_or_default();
        println!(
            "{name} latency from replica 0: p50 {:.1?}, p99 {:.1?}",
            get_percentile(50),
            get_percentile(99)
        );
    }
}

fn run_replica(mut transport: Transport, index: usize, arguments: &Arguments, start: Instant) -> Report {
    let peers: Vec<ReplicaId> =
        (0..arguments.replica_count).filter(|other| *other != index).map(ReplicaId::from_index).collect();
    let is_flooder = index >= arguments.get_honest_count();
    let backlog_channel = match arguments.traffic {
        Traffic::Saturation => Some(Channel::Batch),
        Traffic::Bulk if index == 0 => Some(Channel::Bulk),
        _ => None,
    };
    let backlog_frame = Bytes::from(vec![0; 64_000]);
    // The members' sends spread over a quarter of the interval, as they do behind unequal links.
    let mut next_send_at = start + BLOCK_INTERVAL / 4 * index as u32 / arguments.replica_count as u32;
    let mut is_slice_due = true;
    let mut run_until = |deadline: Instant| {
        let mut report = Report::default();
        let get_totals = |transport: &Transport| {
            let sum = |get_value: fn(PeerStats) -> u64| -> u64 {
                peers.iter().filter_map(|peer| transport.get_peer_stats(*peer)).map(get_value).sum()
            };
            let cpu_time = Duration::from(ClockId::CLOCK_THREAD_CPUTIME_ID.now().unwrap());
            (
                cpu_time,
                sum(|stats| stats.sent_packets),
                sum(|stats| stats.lost_packets),
                sum(|stats| stats.read_pauses),
                sum(|stats| stats.send_count),
                sum(|stats| stats.sent_bytes),
            )
        };
        let before = get_totals(&transport);
        while Instant::now() < deadline {
            transport.wait(if is_flooder { Instant::now() + FLOOD_INTERVAL } else { next_send_at });
            report.wakeup_count += 1;
            record_events(&mut transport, &mut report, start);
            if Instant::now() >= next_send_at || is_flooder {
                let symbol_count = if is_slice_due && !is_flooder { arguments.symbol_count } else { 0 };
                next_send_at += BLOCK_INTERVAL / 4 * if is_slice_due { 1 } else { 3 };
                is_slice_due = !is_slice_due;
                let timestamp = (start.elapsed().as_micros() as u64).to_le_bytes();
                let symbols = std::iter::repeat_n((Channel::Datagram, 1100), symbol_count);
                for (channel, size_bytes) in [(Channel::Duplicated, 300)].into_iter().chain(symbols) {
                    let mut frame = vec![0; size_bytes];
                    frame[..8].copy_from_slice(&timestamp);
                    let frame = Bytes::from(frame);
                    for peer in &peers {
                        transport.send_frame(*peer, channel, frame.clone());
                    }
                }
            }
            for (peer, channel) in peers.iter().filter_map(|peer| Some((*peer, backlog_channel?))) {
                while transport.get_queued_bytes(peer, channel) < 256_000
                    && transport.send_frame(peer, channel, backlog_frame.clone())
                {}
            }
            transport.flush(Instant::now());
        }
        let after = get_totals(&transport);
        Report {
            cpu_time: after.0 - before.0,
            sent_packets: after.1 - before.1,
            lost_packets: after.2 - before.2,
            read_pauses: after.3 - before.3,
            send_count: after.4 - before.4,
            sent_bytes: after.5 - before.5,
            ..report
        }
    };
    run_until(start + WARMUP);
    run_until(start + WARMUP + Duration::from_secs(arguments.duration_s))
}

fn record_events(transport: &mut Transport, report: &mut Report, start: Instant) {
    while let Some(event) = transport.poll_event() {
        let Event::Frame { peer, bytes, .. } = event else { continue };
        report.frame_bytes += bytes.len() as u64;
        let sent_us = u64::from_le_bytes(bytes[..8].try_into().unwrap());
        if peer.to_index() == 0 && sent_us > 0 {
            let latency = start.elapsed().saturating_sub(Duration::from_micros(sent_us));
            report.latencies[usize::from(bytes.len() > 300)].push(latency);
        }
    }
}
