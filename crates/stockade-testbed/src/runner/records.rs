//! Writes the records for an independent checker, in the format that `crates/stockade-testbed/README.md` specifies.
//!
//! Memory: one digest per distinct block proof, and the outcomes that are not written yet, which the schedule bounds.

use std::{
    collections::HashMap,
    fs::{self, File},
    io::{self, BufWriter, Write},
    path::PathBuf,
    sync::{Arc, mpsc},
    thread::JoinHandle,
};

use anyhow::{Context, ensure};
use base64::{Engine, engine::general_purpose::STANDARD as BASE64};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use stockade_client::{ClientError, ErrorCode, SubmitOutcome, proto::encode_digests};
use stockade_types::{BlockProof, Digest, ReplicaId, encode};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::{
    Timeline, audit::list_audited_replicas, group::Group, history::History, lock, retention::LogStart,
};
use crate::{measurements::MemberState, report::list_compared_windows};

const BUFFER_BYTES: usize = 256 << 10;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct MemberStatus {
    pub replica: ReplicaId,
    pub state: MemberState,
}

#[derive(Default, Serialize)]
pub(super) struct Sample {
    pub rss_bytes: u64,
    pub cpu_cores: f64,
    pub peer_bytes_per_s: Option<u64>,
    pub sanctioned: Option<Vec<MemberStatus>>,
    /// Of a ready replica.
    pub log_start: Option<LogStart>,
}

pub(super) struct MessageRecord {
    pub entry: ReplicaId,
    pub scheduled_s: f64,
    pub completed_s: f64,
    pub failover_delay_s: f64,
    pub outcome: SubmitOutcome,
}

/// Writes on its own thread, because outcomes are reported on the client's task, whose delay would count as latency.
pub(super) struct MessageLog {
    sender: mpsc::Sender<MessageRecord>,
    thread: JoinHandle<io::Result<()>>,
}

impl MessageLog {
    fn start_thread(mut writer: MessageWriter) -> Self {
        let (sender, records) = mpsc::channel();
        let thread = std::thread::spawn(move || {
            records.into_iter().try_for_each(|record| writer.write_message(record))?;
            writer.messages.flush()?;
            writer.proofs.flush()
        });
        Self { sender, thread }
    }

    /// A failed write ends the thread, and [`Self::wait_until_written`] returns its error.
    pub fn append_record(&self, record: MessageRecord) {
        _ = self.sender.send(record);
    }

    fn wait_until_written(self) -> io::Result<()> {
        drop(self.sender);
        self.thread.join().expect("writing a record does not panic")
    }
}

struct MessageWriter {
    messages: BufWriter<File>,
    proofs: BufWriter<File>,
    proof_keys: HashMap<Digest, usize>,
    /// Consecutive messages mostly share a proof, which then is not encoded again.
    last_proof: Option<(Arc<BlockProof>, usize)>,
}

fn write_line(writer: &mut impl Write, value: &Value) -> io::Result<()> {
    serde_json::to_writer(&mut *writer, value)?;
    writer.write_all(b"\n")
}

impl MessageWriter {
    fn store_proof(&mut self, proof: Arc<BlockProof>) -> io::Result<usize> {
        if let Some((_, key)) = self.last_proof.as_ref().filter(|(last, _)| Arc::ptr_eq(last, &proof)) {
            return Ok(*key);
        }
        let (bytes, new_key) = (encode(&proof), self.proof_keys.len());
        let key = *self
            .proof_keys
            .entry(Digest::of_parts("stockade/testbed-proof", [&bytes[..]]))
            .or_insert(new_key);
        if key == new_key {
            write_line(&mut self.proofs, &json!({"proof": key, "bytes": BASE64.encode(bytes)}))?;
        }
        self.last_proof = Some((proof, key));
        Ok(key)
    }

    fn write_message(&mut self, record: MessageRecord) -> io::Result<()> {
        let MessageRecord { entry, scheduled_s, completed_s, failover_delay_s, outcome } = record;
        let refusals = outcome.refusals.iter().map(|&(replica, code)| {
            (replica, if code == ErrorCode::Unspecified { "connection_failed" } else { code.get_name() })
        });
        let replies = refusals.chain(outcome.result.iter().map(|saved| (saved.replica, "saved")));
        let (code, receipt) = match &outcome.result {
            Ok(saved) => {
                let receipt = saved.to_receipt();
                (
                    "saved",
                    json!({"index": saved.index, "path": receipt.inclusion.path, "proof": self.store_proof(receipt.proof)?}),
                )
            }
            Err(ClientError::Busy { .. }) => ("busy", Value::Null),
            Err(ClientError::Expired { .. }) => ("expired", Value::Null),
            Err(ClientError::Invalid(_)) => ("invalid", Value::Null),
            Err(ClientError::TooLarge(_)) => ("too_large", Value::Null),
            Err(ClientError::Unavailable(_)) => ("unavailable", Value::Null),
            Err(_) => ("outcome_unknown", Value::Null),
        };
        let message = &outcome.message;
        let line = json!({
            "message_id": message.get_id(),
            "nonce": BASE64.encode(message.get_nonce()),
            "expires_at_ms": message.get_expiry_ms(),
            "payload": BASE64.encode(message.get_payload()),
            "entry": entry,
            "scheduled_s": scheduled_s,
            "completed_s": completed_s,
            "failover_delay_s": failover_delay_s,
            "outcome": code,
            "replies": replies.map(|(replica, code)| json!({"replica": replica, "code": code})).collect::<Vec<_>>(),
            "receipt": receipt,
        });
        write_line(&mut self.messages, &line)
    }
}

fn get_directory(group: &Group) -> Option<PathBuf> {
    let directory = group.run.options.records_directory.as_ref()?;
    Some(directory.join(format!("{}/group-{}", group.run.kind, group.placement.index)))
}

pub(super) fn open_records(group: &Group) -> anyhow::Result<()> {
    let Some(directory) = get_directory(group) else { return Ok(()) };
    ensure!(!directory.exists(), "the records directory {} already exists", directory.display());
    fs::create_dir_all(&directory).with_context(|| format!("cannot create {}", directory.display()))?;
    fs::copy(group.directory.join("group.toml"), directory.join("group.toml"))?;
    let create_writer =
        |name| File::create(directory.join(name)).map(|file| BufWriter::with_capacity(BUFFER_BYTES, file));
    lock(&group.load).message_log = Some(MessageLog::start_thread(MessageWriter {
        messages: create_writer("messages.jsonl")?,
        proofs: create_writer("proofs.jsonl")?,
        proof_keys: HashMap::new(),
        last_proof: None,
    }));
    Ok(())
}

/// Returns the body of a successful GET. HTTP/1.0 ends it by closing the connection.
async fn fetch_body(address: &str, path: &str) -> anyhow::Result<String> {
    let (mut stream, mut response) = (tokio::net::TcpStream::connect(address).await?, String::new());
    stream.write_all(format!("GET {path} HTTP/1.0\r\nHost: {address}\r\n\r\n").as_bytes()).await?;
    tokio::time::timeout(std::time::Duration::from_secs(30), stream.read_to_string(&mut response)).await??;
    let (head, body) = response.split_once("\r\n\r\n").context("the response has no body")?;
    ensure!(head.split(' ').nth(1) == Some("200"), "the response is {response:?}");
    Ok(body.into())
}

pub(super) async fn write_replica_records(
    group: &Group,
    id: ReplicaId,
    history: &History,
) -> anyhow::Result<()> {
    let Some(directory) = get_directory(group).map(|directory| directory.join(format!("replica-{id}")))
    else {
        return Ok(());
    };
    fs::create_dir(&directory)?;
    fs::write(directory.join("history.bin"), encode_digests(&history.ids))?;
    fs::write(directory.join("log_start.json"), serde_json::to_vec(&history.start)?)?;
    for name in ["status", "evidence", "epochs"] {
        let body =
            fetch_body(&group.placement.members[id.to_index()].api_address, &format!("/v1/{name}")).await;
        fs::write(
            directory.join(format!("{name}.json")),
            body.with_context(|| format!("GET /v1/{name} of replica {id}"))?,
        )?;
    }
    Ok(())
}

pub(super) fn finish_records(group: &Group, timeline: Timeline) -> anyhow::Result<()> {
    let (Some(directory), Some(log)) = (get_directory(group), lock(&group.load).message_log.take()) else {
        return Ok(());
    };
    log.wait_until_written().context("cannot write the client records")?;
    let mut samples = BufWriter::new(File::create(directory.join("samples.jsonl"))?);
    for (&(second, replica), sample) in lock(&group.samples).iter() {
        let mut line = json!(sample);
        (line["time_s"], line["replica"]) = (json!(second), json!(replica));
        write_line(&mut samples, &line)?;
    }
    samples.flush()?;

    let audited: Vec<_> = list_audited_replicas(group).iter().map(|replica| replica.id).collect();
    let retention = {
        let retention = &lock(&group.load).retention;
        let archives: Vec<_> = retention.archives.iter().collect();
        retention.min_age_ms.map(|min_age_ms| json!({"min_age_ms": min_age_ms, "archives": archives}))
    };
    let (scenario, measurements) = (&group.run.scenario, lock(&group.measurements));
    let windows = list_compared_windows(scenario, group.run.kind, &measurements).into_iter().filter(|window| !window.is_control).map(|window| {
        json!({"name": window.name, "start_s": window.interval.start_s, "end_s": window.interval.end_s})
    });
    let expect = &scenario.expect;
    let description = json!({
        "format_version": 1,
        "scenario": scenario.name,
        "run": group.run.kind,
        "group": group.placement.index,
        "start_unix_ms": timeline.start_unix_ms,
        "duration_s": scenario.duration_s,
        "hostile": group.hostile.iter().collect::<Vec<_>>(),
        "scenario_hostile": measurements.hostile,
        "replaced_leader": measurements.get_replaced_leader(),
        "audited": audited,
        "retention": retention,
        "removed_by_operators": measurements.get_removed_by_operators(),
        "faults": measurements.faults.values().collect::<Vec<_>>(),
        "windows": windows.collect::<Vec<_>>(),
        "overloads": scenario.load.phases.iter().filter(|phase| phase.overload).collect::<Vec<_>>(),
        "limits": {
            "max_p99_ratio": expect.max_p99_ratio,
            "min_throughput_ratio": expect.min_throughput_ratio,
            "max_busy_p99_ms": expect.max_busy_p99_ms,
            "max_overload_p99_ms": expect.max_overload_p99_ms,
            "max_rss_bytes": expect.max_rss_bytes,
            "max_peer_bytes_per_s": measurements.iter_measured_replicas().map(|(_, replica)| replica.peer_bytes_per_s_limit).max(),
            "check_performance": expect.check_performance,
        },
    });
    Ok(fs::write(directory.join("run.json"), serde_json::to_vec_pretty(&description)?)?)
}
