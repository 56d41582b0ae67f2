//! Command line of the simulator.

use std::{
    ops::Range,
    process::ExitCode,
    time::{Duration, Instant},
};

use clap::{Args, Parser, builder::PossibleValuesParser, value_parser};
use stockade_simulator::{
    Config, Scenario, Violation,
    adversaries::{STRATEGIES, find_strategy},
    measure_latency,
    model::{
        AvailabilityBounds, AvailabilityWeakening, Bounds, MAX_AVAILABILITY_VIEW_COUNT, MAX_HEIGHT,
        MAX_VIEW_COUNT, ModelReport, Weakening, check_availability_model, check_model,
    },
    sweep_seeds,
};
use stockade_types::{MAX_MEMBERS, MAX_PAYLOAD_BYTES, Thresholds};
use tracing::Level;

/// Deterministic simulator for the Stockade protocol.
#[derive(Parser)]
enum Command {
    /// Runs the random scenario of one seed.
    Run {
        #[arg(long)]
        seed: u64,
        #[command(flatten)]
        trace: TraceArguments,
    },
    /// Runs a range of seeds and prints each one that fails.
    Sweep {
        /// Half-open range, such as 0..1000.
        #[arg(long, value_parser = parse_seed_range)]
        seeds: Range<u64>,
        #[arg(long, default_value_t = 4, value_parser = value_parser!(u16).range(1..))]
        threads: u16,
        /// Stops after this many failures.
        #[arg(long, default_value_t = 10)]
        max_failures: usize,
    },
    /// Measures latency and traffic in a fixed setting.
    Latency(LatencyArguments),
    /// Searches every execution of the voting rules for four members within the bounds.
    ModelCheck {
        #[arg(long, default_value_t = 3, value_parser = value_parser!(u8).range(1..=MAX_VIEW_COUNT.into()))]
        views: u8,
        #[arg(long, default_value_t = 2, value_parser = value_parser!(u8).range(1..=MAX_HEIGHT.into()))]
        height: u8,
        /// Removes one rule, to show the counterexample that it prevents.
        #[arg(long)]
        weaken: Option<Weakening>,
    },
    /// Searches every execution of the production voter with bodies and restarts, and checks liveness too.
    AvailabilityCheck {
        /// One digit per block: the index of its parent. The first block has index 1, and 0 is the epoch's base.
        #[arg(long, default_value = "0012", value_parser = parse_tree)]
        tree: Tree,
        #[arg(long, default_value_t = 2, value_parser = value_parser!(u8).range(1..=MAX_AVAILABILITY_VIEW_COUNT.into()))]
        views: u8,
        /// The number of first views in which members commit without bodies, as release 0.1 did.
        #[arg(long, default_value_t = 0)]
        legacy_views: u8,
        #[arg(long, default_value_t = 2, value_parser = value_parser!(u8).range(1..=9))]
        pipeline_bound: u8,
        /// The heights that a prepare reserves, which a power loss can make a member forget.
        #[arg(long, default_value_t = 1, value_parser = value_parser!(u8).range(0..=9))]
        reserved_heights: u8,
        /// Removes one rule, to show the counterexample that it prevents.
        #[arg(long)]
        weaken: Option<AvailabilityWeakening>,
    },
}

/// The parent of each block.
#[derive(Clone)]
struct Tree(Vec<u8>);

#[derive(Args)]
struct TraceArguments {
    /// Prints faults, links, deliveries and the replicas' logs.
    #[arg(long)]
    trace: bool,
    /// Also prints every frame and submission.
    #[arg(long)]
    trace_frames: bool,
}

#[derive(Args)]
struct LatencyArguments {
    #[arg(long, default_value_t = 13, value_parser = value_parser!(u64).range(4..=MAX_MEMBERS as u64))]
    replicas: u64,
    #[arg(long, default_value_t = 100)]
    rtt_ms: u16,
    /// If set, each pair's round trip is uniform between --rtt-ms and this value.
    #[arg(long)]
    max_rtt_ms: Option<u16>,
    #[arg(long, default_value_t = 1)]
    jitter_ms: u16,
    #[arg(long, default_value_t = 0.0, value_parser = parse_percent)]
    loss_percent: f64,
    #[arg(long, value_parser = value_parser!(u64).range(1..=1_000_000))]
    uplink_mbit_s: Option<u64>,
    /// Messages per second.
    #[arg(long, default_value_t = 4000)]
    rate: u32,
    #[arg(long, default_value_t = 256, value_parser = value_parser!(u64).range(..=MAX_PAYLOAD_BYTES as u64))]
    payload_bytes: u64,
    /// Share of messages between 16 KiB and 2 MiB.
    #[arg(long, default_value_t = 0.0, value_parser = parse_percent)]
    large_percent: f64,
    /// Zipf exponent of the choice of entry replica.
    #[arg(long, default_value_t = 1.0)]
    zipf: f64,
    /// Members that are down from the start; a value above f counts as f.
    #[arg(long, default_value_t = 0)]
    silent: usize,
    /// Makes the other faulty members, up to f in all, run this strategy.
    #[arg(long, value_parser = PossibleValuesParser::new(STRATEGIES.iter().map(|&(name, _)| name)))]
    adversary: Option<String>,
    /// Puts the faulty members first in the leader order instead of after the first leader.
    #[arg(long)]
    faulty_first: bool,
    #[arg(long, default_value_t = 40, value_parser = value_parser!(u64).range(5..=1000))]
    block_interval_ms: u64,
    /// Mean latency of a sync.
    #[arg(long, default_value_t = 1000)]
    sync_us: u32,
    #[arg(long, default_value_t = 2500)]
    tick_us: u32,
    #[arg(long, default_value_t = 3)]
    warmup_s: u16,
    #[arg(long, default_value_t = 5, value_parser = value_parser!(u16).range(1..))]
    duration_s: u16,
    #[arg(long, default_value_t = 0)]
    seed: u64,
    #[command(flatten)]
    trace: TraceArguments,
}

fn parse_seed_range(text: &str) -> Result<Range<u64>, String> {
    let range = text.split_once("..").and_then(|(start, end)| Some(start.parse().ok()?..end.parse().ok()?));
    range.filter(|range| !range.is_empty()).ok_or("expected START..END with START below END".into())
}

fn parse_tree(text: &str) -> Result<Tree, String> {
    let parents: Vec<_> = text.bytes().map(|digit| digit.wrapping_sub(b'0')).collect();
    let is_tree = parents.len() <= 9 && (0..).zip(&parents).all(|(index, &parent)| parent <= index);
    is_tree.then_some(Tree(parents)).ok_or("expected at most 9 digits, each below its position from 1".into())
}

fn parse_percent(text: &str) -> Result<f64, String> {
    text.parse().ok().filter(|percent| (0.0..100.0).contains(percent)).ok_or("expected 0 to below 100".into())
}

impl TraceArguments {
    fn install_subscriber(&self) {
        if self.trace || self.trace_frames {
            let level = if self.trace_frames { Level::TRACE } else { Level::DEBUG };
            tracing_subscriber::fmt()
                .with_max_level(level)
                .without_time()
                .with_target(false)
                .with_ansi(false)
                .init();
        }
    }
}

fn print_latency(arguments: &LatencyArguments) -> Result<(), Violation> {
    arguments.trace.install_subscriber();
    let to_duration = |millis: u16| Duration::from_millis(millis.into());
    let mut config = Config::new(arguments.replicas as usize, arguments.seed);
    config.parameters.block_interval_ms = arguments.block_interval_ms;
    let max_rtt_ms = arguments.max_rtt_ms.unwrap_or(0).max(arguments.rtt_ms);
    config.network.round_trip = to_duration(arguments.rtt_ms)..=to_duration(max_rtt_ms);
    config.network.jitter = to_duration(arguments.jitter_ms);
    config.network.loss_probability = arguments.loss_percent / 100.0;
    config.network.uplink_bytes_per_s = arguments.uplink_mbit_s.map(|mbit_s| mbit_s * 125_000);
    let sync_latency = Duration::from_micros(arguments.sync_us.into());
    config.disk.sync_latency = sync_latency / 2..=sync_latency * 3 / 2;
    config.tick = Duration::from_micros(arguments.tick_us.into());
    config.load.messages_per_s = arguments.rate.into();
    config.load.payload_bytes = arguments.payload_bytes as usize;
    config.load.large_probability = arguments.large_percent / 100.0;
    config.load.zipf_exponent = arguments.zipf;
    config.load.uses_hostile_entries = false;
    let max_faulty = Thresholds::from_member_count(config.member_count).max_faulty;
    let mut faulty_hosts = (usize::from(!arguments.faulty_first)..).take(max_faulty);
    let silent_hosts: Vec<_> = faulty_hosts.by_ref().take(arguments.silent).collect();
    if let Some(strategy) = arguments.adversary.as_deref().and_then(find_strategy) {
        config.adversaries.extend(faulty_hosts.map(|host| (host, strategy.clone())));
    }
    println!(
        "{} members: {} silent, {} hostile",
        config.member_count,
        silent_hosts.len(),
        config.adversaries.len()
    );
    let [warmup, duration] =
        [arguments.warmup_s, arguments.duration_s].map(|seconds| Duration::from_secs(seconds.into()));
    println!("{}", measure_latency(config, &silent_hosts, warmup, duration)?);
    Ok(())
}

fn print_model_report(run_search: impl FnOnce() -> ModelReport) -> ExitCode {
    let started_at = Instant::now();
    let report = run_search();
    println!("{} states in {:.1?}", report.state_count, started_at.elapsed());
    println!("{}", report.counterexample.as_ref().map_or("no violation".into(), |steps| steps.join("\n")));
    ExitCode::from(u8::from(report.counterexample.is_some()))
}

fn main() -> ExitCode {
    let result = match Command::parse() {
        Command::Run { seed, trace } => {
            trace.install_subscriber();
            let scenario = Scenario::generate(seed);
            println!("{scenario}");
            scenario.run_to_recovery().map(|outcome| println!("{outcome:?}"))
        }
        Command::Sweep { seeds, threads, max_failures } => {
            let started_at = Instant::now();
            let report = sweep_seeds(seeds, threads.into(), max_failures, |seed, violation| {
                println!("{violation}Reproduce with: stockade-simulator run --seed {seed} --trace\n");
            });
            println!("{report:?} in {:.1?}", started_at.elapsed());
            return ExitCode::from(u8::from(!report.failed_seeds.is_empty()));
        }
        Command::ModelCheck { views, height, weaken } => {
            return print_model_report(|| {
                check_model(Bounds { view_count: views, max_height: height }, weaken)
            });
        }
        Command::AvailabilityCheck {
            tree,
            views,
            legacy_views,
            pipeline_bound,
            reserved_heights,
            weaken,
        } => {
            let bounds = AvailabilityBounds {
                parents: tree.0,
                view_count: views,
                legacy_view_count: legacy_views,
                pipeline_bound,
                reserved_height_count: reserved_heights,
            };
            return print_model_report(|| check_availability_model(bounds, weaken));
        }
        Command::Latency(arguments) => print_latency(&arguments),
    };
    result.map_or_else(
        |violation| {
            println!("{violation}");
            ExitCode::FAILURE
        },
        |()| ExitCode::SUCCESS,
    )
}
