//! Writes the records for an independent checker, in the format that `crates/stockade-testbed/README.md` specifies.
//!
//! Memory: one digest per distinct block proof, and the outcomes that are not written yet, which the schedule bounds.

use std::{
    collections::HashMap,
    fs::{self, File},
    io::{BufWriter, Write},
    path::PathBuf,
};

use anyhow::{Context, ensure};
use serde_json::json;
use stockade_client::proto::encode_digests;
use stockade_types::ReplicaId;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::{
    Timeline,
    group::{Group, list_audited_replicas},
    history::History,
    lock,
    message_log::{BUFFER_BYTES, MessageLog, MessageWriter, write_line},
};
use crate::report::list_compared_windows;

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
            "recovery_s": expect.recovery_s,
            "check_performance": expect.check_performance,
        },
    });
    Ok(fs::write(directory.join("run.json"), serde_json::to_vec_pretty(&description)?)?)
}
