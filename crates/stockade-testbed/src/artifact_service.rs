//! The service that every member embeds in a scenario with `[artifacts]` or [`[results]`](crate::result_service). It has no
//! state, publishes artifacts at a fixed interval, and records when those of the other members arrive.
//!
//! Each line of the arrival log is `ORIGIN PUBLISHED_UNIX_MS ARRIVED_UNIX_MS`.

use std::{
    fs::{self, File},
    io::{Read, Write},
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use anyhow::Context;
use serde::{Deserialize, Serialize};
use stockade_node::{
    Application, ArtifactEvent, ArtifactKind, ArtifactPriority, BlockOutcome, NodeConfig, ServiceBlock,
    ServiceError, ServiceHandle, run_service,
};
use stockade_types::ReplicaId;

use crate::{clock::get_unix_ms, range_check::check_range, result_service::ResultLoad};

const KIND_ID: u16 = 1;
/// An artifact is overwritten after this many intervals, so one that takes longer counts as lost.
const SLOT_COUNT: u16 = 8;
const TIMESTAMP_BYTES: usize = 8;
/// Both are beside the member's `config.toml`.
const SETTINGS_FILE_NAME: &str = "artifacts.json";
const ARRIVAL_LOG_NAME: &str = "artifact-arrivals.txt";

/// The `[artifacts]` table.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ArtifactLoad {
    pub bytes: usize,
    pub interval_ms: u64,
}

pub struct Arrival {
    pub origin: ReplicaId,
    pub published_unix_ms: u64,
    pub latency_ms: u64,
}

impl ArtifactLoad {
    pub(crate) fn validate(&self) -> anyhow::Result<()> {
        check_range("artifacts.bytes", self.bytes as f64, 1024.0, f64::from(2 << 20))?;
        check_range("artifacts.interval_ms", self.interval_ms as f64, 50.0, 60_000.0)
    }

    pub fn write_settings(&self, directory: &Path) -> anyhow::Result<()> {
        Ok(fs::write(directory.join(SETTINGS_FILE_NAME), serde_json::to_vec(self)?)?)
    }

    /// Returns when the replica has stopped.
    async fn exchange_artifacts(
        &self,
        handle: &ServiceHandle,
        id: ReplicaId,
        mut log: File,
    ) -> anyhow::Result<()> {
        handle.register_artifact_kinds(vec![ArtifactKind {
            id: KIND_ID,
            max_bytes: self.bytes,
            slot_count: SLOT_COUNT,
            priority: ArtifactPriority::High,
            bytes_per_s: 2 * self.bytes as u64 * 1000u64.div_ceil(self.interval_ms),
        }])?;
        let mut subscription = handle.subscribe_artifacts(KIND_ID)?;
        let (mut ticks, mut slot) = (tokio::time::interval(Duration::from_millis(self.interval_ms)), 0);
        loop {
            tokio::select! {
                _ = ticks.tick() => {
                    let mut body = get_unix_ms().to_le_bytes().to_vec();
                    body.resize(self.bytes, id.to_index() as u8);
                    slot = (slot + 1) % SLOT_COUNT;
                    handle.publish_artifact(KIND_ID, slot, body.into())?;
                }
                event = subscription.receive_event() => {
                    let Some(ArtifactEvent { slot, body }) = event else { return Ok(()) };
                    if let Some(&timestamp) = body.as_deref().and_then(<[u8]>::first_chunk::<TIMESTAMP_BYTES>).filter(|_| slot.origin != id) {
                        let line = format!("{} {} {}\n", slot.origin, u64::from_le_bytes(timestamp), get_unix_ms());
                        log.write_all(line.as_bytes())?;
                    }
                }
            }
        }
    }
}

/// Skips a line that is still being written.
pub fn read_arrivals(directory: &Path) -> anyhow::Result<Vec<Arrival>> {
    let parse_line = |line: &str| {
        let mut fields = line.strip_suffix('\n')?.split(' ').map(|field| field.parse::<u64>().ok());
        let (origin, published_unix_ms, arrived_unix_ms) =
            (fields.next()??, fields.next()??, fields.next()??);
        let latency_ms = arrived_unix_ms.saturating_sub(published_unix_ms);
        Some(Arrival { origin: ReplicaId::from_index(origin as usize), published_unix_ms, latency_ms })
    };
    Ok(fs::read_to_string(directory.join(ARRIVAL_LOG_NAME))?
        .split_inclusive('\n')
        .filter_map(parse_line)
        .collect())
}

struct StatelessApplication {
    results: Option<ResultLoad>,
    applied_height: AtomicU64,
}

impl Application for StatelessApplication {
    fn get_applied_height(&self) -> Result<u64, ServiceError> {
        Ok(self.applied_height.load(Ordering::Relaxed))
    }

    fn execute_block(&self, block: &ServiceBlock) -> Result<BlockOutcome, ServiceError> {
        self.applied_height.store(block.height, Ordering::Relaxed);
        let load = self.results.iter().filter(|load| load.bytes > 0);
        let results =
            load.flat_map(|load| block.messages.iter().map(|message| load.compute_result(message.get_id())));
        Ok(BlockOutcome { results: results.collect(), ..BlockOutcome::default() })
    }

    fn create_snapshot(&self, _height: u64) -> Result<Box<dyn Read + Send>, ServiceError> {
        Ok(Box::new(std::io::empty()))
    }

    fn restore_snapshot(
        &self,
        height: u64,
        _size_bytes: u64,
        _snapshot: &mut dyn Read,
    ) -> Result<(), ServiceError> {
        self.applied_height.store(height, Ordering::Relaxed);
        Ok(())
    }
}

/// Starts the service if the runner has written its settings beside `config_path`.
pub(crate) fn start_service(
    config_path: &Path,
    id: ReplicaId,
) -> anyhow::Result<Option<(Arc<dyn Application>, ServiceHandle)>> {
    let settings_path = config_path.with_file_name(SETTINGS_FILE_NAME);
    let results = ResultLoad::read_settings(config_path)?;
    let has_results = results.is_some();
    let application: Arc<dyn Application> =
        Arc::new(StatelessApplication { results, applied_height: AtomicU64::default() });
    if !settings_path.exists() {
        return Ok(has_results.then(|| (application, ServiceHandle::default())));
    }
    let load: ArtifactLoad = serde_json::from_slice(&fs::read(settings_path)?)?;
    let log = File::options().create(true).append(true).open(config_path.with_file_name(ARRIVAL_LOG_NAME))?;
    let (handle, runtime) =
        (ServiceHandle::default(), tokio::runtime::Builder::new_current_thread().enable_time().build()?);
    std::thread::spawn({
        let handle = handle.clone();
        move || {
            if let Err(error) = runtime.block_on(load.exchange_artifacts(&handle, id, log)) {
                eprintln!("cannot exchange artifacts: {error:#}");
                handle.stop_node();
            }
        }
    });
    Ok(Some((application, handle)))
}

#[derive(clap::Args)]
pub struct ServiceArguments {
    /// The member's config.toml
    #[arg(long)]
    config: PathBuf,
}

/// Runs an honest member.
pub fn run_member(arguments: &ServiceArguments) -> anyhow::Result<()> {
    let config = NodeConfig::read_from(&arguments.config)?;
    let (application, handle) = start_service(&arguments.config, config.replica)?.with_context(|| {
        format!("the settings of the service are missing beside --config {}", arguments.config.display())
    })?;
    Ok(run_service(&config, application, &handle)?)
}
