//! `dev`: a temporary group of real replica processes on this machine, with optional load.
//!
//! Invariant: the default workload and the meaning of each reported figure stay fixed, so that reports of
//! different versions are comparable.

mod audit;
mod processes;

use std::{
    net::{Ipv4Addr, TcpListener, UdpSocket},
    path::PathBuf,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use anyhow::{Context, bail, ensure};
use audit::{Receipts, audit_logs};
use processes::ReplicaProcesses;
pub use processes::run_cleanup;
use serde::Serialize;
use stockade_client::{
    Client, ClientConfig,
    load::{LoadReport, MessageOutcome},
};
use stockade_node::{LocalGroup, LocalReplicaSpec, generate_seed};
use stockade_types::{Parameters, SecretKey};

use crate::{
    client::StopSignals,
    load::{Workload, check_report, format_report, measure_load},
    options::{ConfigSettings, GroupSettings, check_base_port, parse_rate, parse_replica_count},
    output::{OutputFormat, print_line, print_progress},
};

const START_TIMEOUT: Duration = Duration::from_secs(120);
const READY_POLL_INTERVAL: Duration = Duration::from_millis(20);
const EXIT_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Run a temporary group on this machine, optionally under load
///
/// Each replica is a process with its own synced files. At the end, dev compares all replicas' logs with each
/// other and with every receipt, stops the processes and deletes their data. It exits with status 1 if a check fails.
#[derive(clap::Args)]
#[command(after_help = "Example:
  stockade dev --replicas 13 --rate 4000
  stockade dev --replicas 13 --rate 200000 --duration-s 20 --raise-caps --data-directory /dev/shm --json")]
pub struct DevArguments {
    /// Number of replicas
    #[arg(long, value_name = "N", default_value_t = 4, value_parser = parse_replica_count)]
    replicas: usize,
    /// Submit this many messages per second and show throughput and latency
    #[arg(long, value_name = "R", value_parser = parse_rate)]
    rate: Option<f64>,
    #[command(flatten)]
    workload: Workload,
    /// Keep the replicas' files in a new subdirectory of DIR [default: $TMPDIR, or /var/tmp]
    #[arg(long, value_name = "DIR")]
    data_directory: Option<PathBuf>,
    /// Use the ports of `stockade init` [default: free ports]
    #[arg(long, value_name = "P")]
    base_port: Option<u16>,
    /// Raise capacity, windows and bandwidth caps for a saturation run; --parameter and --set apply afterwards
    #[arg(long)]
    raise_caps: bool,
    #[command(flatten)]
    group: GroupSettings,
    #[command(flatten)]
    config: ConfigSettings,
    #[command(flatten)]
    format: OutputFormat,
}

#[derive(Serialize)]
struct DevReport {
    replica_count: usize,
    rate_per_s: Option<f64>,
    payload_bytes: u64,
    #[serde(flatten)]
    load: Option<LoadReport>,
    #[serde(flatten)]
    usage: Usage,
    /// Messages in the log that were compared across all replicas.
    checked_message_count: u64,
    failed_checks: Vec<String>,
}

/// From the operating system, for the time in which load was offered.
#[derive(Default, Serialize)]
struct Usage {
    cpu_cores_per_replica: f64,
    max_cpu_cores_per_replica: f64,
    /// Of the replica with the highest value.
    peak_rss_bytes: u64,
}

impl Usage {
    fn measure_since(
        processes: &ReplicaProcesses,
        started_at: Instant,
        start_times: &[Option<Duration>],
    ) -> Self {
        let pairs = processes.read_cpu_times().into_iter().zip(start_times);
        let used_times = pairs.filter_map(|(end, &start)| end?.checked_sub(start?));
        let cores: Vec<_> = used_times.map(|used| used.div_duration_f64(started_at.elapsed())).collect();
        Self {
            cpu_cores_per_replica: cores.iter().sum::<f64>() / cores.len() as f64,
            max_cpu_cores_per_replica: cores.into_iter().fold(0.0, f64::max),
            peak_rss_bytes: processes.read_peak_rss_bytes().unwrap_or(0),
        }
    }
}

/// Writes the group's files. The ports stay reserved until they are written.
fn create_group(
    arguments: &DevArguments,
    processes: &ReplicaProcesses,
) -> anyhow::Result<(LocalGroup, Vec<PathBuf>)> {
    arguments.base_port.map(|base_port| check_base_port(base_port, arguments.replicas)).transpose()?;
    let get_address =
        |offset| (Ipv4Addr::LOCALHOST, arguments.base_port.map_or(0, |port| port + offset as u16));
    let (mut specs, mut sockets) = (Vec::new(), Vec::new());
    for index in 0..arguments.replicas {
        let (api_address, peer_address) = (get_address(index), get_address(arguments.replicas + index));
        let api = TcpListener::bind(api_address)
            .with_context(|| format!("cannot use TCP port {}", api_address.1))?;
        let peer = UdpSocket::bind(peer_address)
            .with_context(|| format!("cannot use UDP port {}", peer_address.1))?;
        specs.push(LocalReplicaSpec {
            key: SecretKey::from_seed(generate_seed()),
            peer_listen_address: peer.local_addr()?,
            peer_address: peer.local_addr()?.to_string(),
            api_address: api.local_addr()?,
        });
        sockets.push((api, peer));
    }
    let mut parameters = Parameters::for_new_group();
    if arguments.raise_caps {
        parameters.capacity_bytes_per_s = 2_000_000_000;
        parameters.provisioned_bytes_per_s = parameters.capacity_bytes_per_s;
        parameters.lane_window_bytes = 32 << 20;
        parameters.max_live_messages = 100_000_000;
    }
    let GroupSettings { name, leader_order, .. } = &arguments.group;
    let parameters = arguments.group.override_parameters(parameters)?;
    let mut group = LocalGroup::new(name.clone(), parameters, leader_order.clone(), specs)?;
    for config in &mut group.configs {
        if arguments.raise_caps {
            config.raise_caps();
        }
        *config = arguments.config.override_config(config.clone())?;
    }
    let config_paths = group.write_to(&processes.directory)?;
    Ok((group, config_paths))
}

async fn wait_until_ready(client: &Client, processes: &mut ReplicaProcesses) -> anyhow::Result<()> {
    let deadline = Instant::now() + START_TIMEOUT;
    for replica in client.get_epochs().get_newest().members.iter() {
        loop {
            let detail = match client.get_status(replica).await {
                Ok(status) if status["is_ready"] == true => break,
                Ok(status) => format!("its role is {}", status["role"]),
                Err(error) => error.to_string(),
            };
            if let Some(exit) = processes.take_exits().into_iter().next() {
                bail!(exit);
            }
            ensure!(
                Instant::now() < deadline,
                "replica {replica} is not ready after {START_TIMEOUT:?}: {detail}"
            );
            tokio::time::sleep(READY_POLL_INTERVAL).await;
        }
    }
    Ok(())
}

/// Starts the replicas, waits until all are ready, and prints how to reach them.
async fn start_group(arguments: &DevArguments, processes: &mut ReplicaProcesses) -> anyhow::Result<Client> {
    let (group, config_paths) = create_group(arguments, processes)?;
    let mut text = format!("Started {} replicas in {}", arguments.replicas, processes.directory.display());
    for (config, path) in group.configs.iter().zip(&config_paths) {
        let process_id = processes.start_replica(path)?;
        text += &format!(
            "\n  replica {:<3} http://{}  pid {process_id}",
            config.replica, config.api_listen_address
        );
    }
    let client = Client::new(group.group_file.epochs, ClientConfig::default());
    client.open_connections();
    wait_until_ready(&client, processes).await?;
    text += &format!(
        "\nSave a message and verify its receipt:\n  curl -s http://{}/v1/messages -H 'content-type: application/json' \
         -d '{{\"payload\": \"aGVsbG8=\"}}' |\n    {} verify --group {} --payload hello -\nCtrl-C stops the group.",
        group.configs[0].api_listen_address,
        std::env::args_os().next().unwrap_or_default().display(),
        processes.directory.join("group.toml").display()
    );
    if arguments.format.json {
        print_progress(text);
    } else {
        print_line(text)?;
    }
    Ok(client)
}

pub async fn run_dev(arguments: DevArguments) -> anyhow::Result<()> {
    let mut signals = StopSignals::install()?;
    // Unlike /tmp, /var/tmp is conventionally on a disk, so syncs are real.
    let default_directory = || std::env::var_os("TMPDIR").unwrap_or("/var/tmp".into()).into();
    let mut processes =
        ReplicaProcesses::create_in(&arguments.data_directory.clone().unwrap_or_else(default_directory))?;
    let client = tokio::select! {
        client = start_group(&arguments, &mut processes) => client?,
        () = signals.wait_for_signal() => bail!("interrupted while the replicas were starting"),
    };

    let (started_at, start_times) = (Instant::now(), processes.read_cpu_times());
    let (mut usage, mut failed_checks) = (Usage::default(), Vec::new());
    let mut handle_progress = |has_ended| {
        failed_checks.extend(processes.take_exits().into_iter().inspect(|exit| print_progress(exit)));
        if has_ended {
            usage = Usage::measure_since(&processes, started_at, &start_times);
        }
    };
    let receipts = Arc::new(Mutex::new(Receipts::default()));
    let load = if let Some(rate) = arguments.rate {
        let receipts = receipts.clone();
        let record_outcome = move |MessageOutcome { outcome, .. }: &MessageOutcome| {
            if let Ok(saved) = &outcome.result {
                receipts
                    .lock()
                    .expect("recording does not panic")
                    .record_receipt(saved.index, saved.message_id);
            }
        };
        Some(
            measure_load(&client, rate, &arguments.workload, &mut signals, record_outcome, handle_progress)
                .await?,
        )
    } else {
        let end = tokio::time::sleep(arguments.workload.duration_s.unwrap_or(Duration::MAX));
        tokio::pin!(end);
        loop {
            tokio::select! {
                () = signals.wait_for_signal() => break,
                () = &mut end => break,
                () = tokio::time::sleep(EXIT_POLL_INTERVAL) => handle_progress(false),
            }
        }
        handle_progress(true);
        None
    };
    if let Some(load) = &load {
        failed_checks.extend(check_report(load).err().map(|error| error.to_string()));
        if load.saved_count == 0 && load.offered_count > 0 {
            failed_checks.push(format!("none of {} messages was saved", load.offered_count));
        }
    }

    print_progress("Comparing the replicas' logs");
    let receipts = std::mem::take(&mut *receipts.lock().expect("recording does not panic"));
    let (checked_message_count, audit_failures) = tokio::select! {
        result = audit_logs(&client, receipts) => result,
        () = signals.wait_for_signal() => bail!("interrupted before the logs were compared"),
    };
    failed_checks
        .extend(audit_failures.into_iter().chain(processes.take_exits()).chain(processes.stop_replicas()));
    let DevArguments {
        replicas: replica_count,
        rate: rate_per_s,
        workload: Workload { payload_bytes, .. },
        ..
    } = arguments;
    let report = DevReport {
        replica_count,
        rate_per_s,
        payload_bytes,
        load,
        usage,
        checked_message_count,
        failed_checks,
    };
    arguments.format.print_result(&report, report.format_text())?;
    ensure!(report.failed_checks.is_empty(), "checks failed:\n{}", report.failed_checks.join("\n"));
    Ok(())
}

impl DevReport {
    fn format_text(&self) -> String {
        let Usage { cpu_cores_per_replica, max_cpu_cores_per_replica, peak_rss_bytes } = self.usage;
        let mut lines = Vec::from_iter(self.load.as_ref().map(format_report));
        lines.push(format!(
            "CPU per replica {cpu_cores_per_replica:.3} cores (highest {max_cpu_cores_per_replica:.3}), peak RSS {} MiB",
            peak_rss_bytes >> 20
        ));
        if self.failed_checks.is_empty() {
            lines.push(format!(
                "Checks passed: all {} replicas hold the same {} messages, in agreement with every receipt",
                self.replica_count, self.checked_message_count
            ));
        }
        lines.join("\n")
    }
}
