//! After the load: checks that the group still saves a message, that every honest replica catches up, and that
//! each one's log, read through the public API, has every receipt of its retention period at its index.
//!
//! Invariant: ids are recomputed from the returned messages, so a damaged payload does not pass.

use std::{
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use stockade_client::{ErrorCode, SubmitOptions, proto};
use stockade_types::{Message, ReplicaId};

use super::{
    POLL_INTERVAL, Timeline, get_fleet_end_s,
    group::{Group, list_audited_replicas},
    history::{History, KnownLog},
    join_tasks, lock,
    process::ReplicaProcess,
    records,
    retention::LogStart,
};
use crate::measurements::Promise;

const PAGE_MESSAGES: u32 = 10_000;
const READ_TIMEOUT: Duration = Duration::from_secs(60);

pub(super) async fn audit_group(group: Arc<Group>, timeline: Timeline) -> anyhow::Result<()> {
    let (scenario, replicas) = (&group.run.scenario, list_audited_replicas(&group));
    // A fleet host does not know the other hosts' receipts, so it reads the logs only when all of those exist.
    let (probe_deadline_s, read_start_s, end_s) = match group.run.options.fleet {
        Some(_) => {
            let end_s = get_fleet_end_s(scenario);
            (end_s - scenario.settle_s * 0.7, end_s - scenario.settle_s * 0.5, end_s)
        }
        None => {
            let end_s = timeline.get_time_s() + scenario.settle_s;
            (end_s, 0.0, end_s)
        }
    };
    let Some(first_replica) = replicas.first().map(|replica| replica.id) else { return Ok(()) };
    tokio::select! {
        () = save_probe(&group, first_replica) => {}
        () = timeline.sleep_until(probe_deadline_s) => {
            let message = format!("the group did not save a probe after the load, by {probe_deadline_s:.0} s");
            group.record_violation(Promise::Expectation, message);
        }
    }
    timeline.sleep_until(read_start_s).await;
    let deadline = Instant::now() + Duration::from_secs_f64((end_s - timeline.get_time_s()).max(0.0));
    let (receipts, expired_ids) = {
        let mut recorder = lock(&group.load);
        (std::mem::take(&mut recorder.receipts), std::mem::take(&mut recorder.expired_ids))
    };
    let message_count = receipts.len() as u64;
    let known_log = Arc::new(Mutex::new(KnownLog::new(receipts)));
    let tasks = (replicas.into_iter())
        .map(|replica| audit_replica(group.clone(), replica, known_log.clone(), message_count, deadline));
    join_tasks(tasks.collect()).await?;
    let result =
        tokio::task::spawn_blocking(move || std::mem::take(&mut *lock(&known_log)).check_ids(&expired_ids));
    if let Err(error) = result.await? {
        group.record_violation(Promise::Durability, error.to_string());
    }
    Ok(())
}

async fn audit_replica(
    group: Arc<Group>,
    replica: Arc<ReplicaProcess>,
    known_log: Arc<Mutex<KnownLog>>,
    message_count: u64,
    deadline: Instant,
) -> anyhow::Result<()> {
    let id = replica.id;
    if let Err(error) = group.wait_until_ready(&replica, message_count, deadline).await {
        group.record_violation(Promise::Expectation, format!("after the load: {error:#}"));
    }
    let history = match read_history(&group, id, deadline).await {
        Ok(history) => history,
        Err(error) => {
            group.record_violation(
                Promise::Durability,
                format!("cannot read the log of replica {id}: {error:#}"),
            );
            return Ok(());
        }
    };
    group.check_retention(id, history.start);
    records::write_replica_records(&group, id, &history).await?;
    let check_history = move || {
        let history_digests = history.compute_prefix_digests();
        let range_digests = group.run.scenario.get_retention_s().map(|_| history.compute_range_digests());
        group.update_replica(id, |measured| {
            measured.audited_message_count = Some(history.get_end_index());
            (measured.history_digests, measured.range_digests) =
                (history_digests, range_digests.unwrap_or_default());
        });
        let result = lock(&known_log).merge_history(&history);
        if let Err(error) = result {
            group.record_violation(Promise::Durability, format!("replica {id}: {error}"));
        }
    };
    Ok(tokio::task::spawn_blocking(check_history).await?)
}

async fn save_probe(group: &Group, entry: ReplicaId) {
    loop {
        let message = group.client.create_message(b"probe").expect("the payload is small");
        if let Ok(saved) = group
            .client
            .submit_message(message, SubmitOptions { entry: Some(entry), duplicate_count: 0 })
            .await
        {
            return lock(&group.load).record_message(&saved);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Returns at least the messages that the replica has when the call starts, apart from those that it prunes meanwhile.
///
/// A replica may first notice damage during this read, and an archive may still fetch pruned blocks, so those reads
/// are repeated until `deadline`. They are stale, since a log must be readable without a quorum.
async fn read_history(group: &Group, id: ReplicaId, deadline: Instant) -> anyhow::Result<History> {
    let message_count = group.fetch_status(id).await?.message_count;
    let endpoint = tonic::transport::Endpoint::from_shared(format!(
        "http://{}",
        group.placement.members[id.to_index()].api_address
    ))?;
    let mut stub =
        proto::stockade_client::StockadeClient::new(endpoint.timeout(READ_TIMEOUT).connect().await?);
    let (group_id, is_archive) =
        (group.client.get_group_id(), lock(&group.load).retention.archives.contains(id));
    let may_fetch_history = group.run.scenario.get_retention_s().is_some();
    let mut history = History { start: LogStart::new(0), ids: Vec::new() };
    while history.get_end_index() < message_count {
        let from_index = history.get_end_index();
        let request =
            proto::ReadRequest { from_index, limit: PAGE_MESSAGES, allow_stale: true, ..Default::default() };
        let result = stub.read(request).await.map(tonic::Response::into_inner);
        let is_repeatable = match result.as_ref().map_err(ErrorCode::from_status) {
            Err(ErrorCode::Pruned) if !is_archive => {
                let start = LogStart::new(group.fetch_status(id).await?.first_index);
                if start.first_index > from_index {
                    history = History { start, ids: Vec::new() };
                    continue;
                }
                true
            }
            Err(code) => code == ErrorCode::Unavailable || (code == ErrorCode::Pruned && may_fetch_history),
            // The status counts a block before it is stored.
            Ok(page) => page.sections.is_empty(),
        };
        if is_repeatable && Instant::now() < deadline {
            tokio::time::sleep(POLL_INTERVAL).await;
            continue;
        }
        let page = result.with_context(|| format!("from_index {from_index}"))?;
        ensure!(
            page.first_index == from_index,
            "the page from_index {from_index} has first_index {}",
            page.first_index
        );
        for message in page.sections.iter().flat_map(|section| &section.messages) {
            let message = Message::new(group_id, &message.nonce, message.expires_at_ms, &message.payload)?;
            history.ids.push(message.get_id());
        }
        ensure!(
            history.get_end_index() > from_index,
            "the page from_index {from_index} is empty, but message_count is {message_count}"
        );
    }
    Ok(history)
}
