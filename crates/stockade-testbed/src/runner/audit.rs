//! After the load: checks that the group still saves a message, that every honest replica catches up, and that
//! each one's log, read through the public API, contains every receipt at its index.
//!
//! Invariant: ids are recomputed from the returned messages, so a damaged payload does not pass.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use stockade_client::{ErrorCode, SubmitOptions, proto};
use stockade_types::{Digest, Message, ReplicaId};

use super::{
    POLL_INTERVAL, Timeline, get_fleet_end_s, group::Group, join_tasks, lock, process::ReplicaProcess,
    records,
};
use crate::measurements::Promise;

const PAGE_MESSAGES: u32 = 10_000;
const READ_TIMEOUT: Duration = Duration::from_secs(60);
/// Digests are kept at each power of two, at the last few multiples of this, and at the end of the log.
const CHECKPOINT_STRIDE: u64 = 1024;
const RECENT_CHECKPOINT_COUNT: u64 = 3;

/// What the clients know about the log.
struct ClientKnowledge {
    /// By index; [`Digest::ZERO`] where this host has no receipt.
    receipts: Vec<Digest>,
    expired_ids: Vec<Digest>,
}

/// Returns the local honest replicas that no fault has stopped or removed for good.
pub(super) fn list_audited_replicas(group: &Group) -> Vec<Arc<ReplicaProcess>> {
    let measurements = lock(&group.measurements);
    let permanent_faults = || measurements.faults.values().filter(|fault| fault.end_s.is_none());
    let is_gone = |id| {
        permanent_faults()
            .any(|fault| fault.replicas.contains(&id) && !matches!(&*fault.kind, "delay" | "clock_offset"))
    };
    group.iter_honest_replicas().filter(|replica| !is_gone(replica.id)).cloned().collect()
}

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
    let knowledge = {
        let mut recorder = lock(&group.load);
        recorder.expired_ids.sort_unstable();
        Arc::new(ClientKnowledge {
            receipts: std::mem::take(&mut recorder.receipts),
            expired_ids: std::mem::take(&mut recorder.expired_ids),
        })
    };
    let tasks = replicas.into_iter().map(|replica| {
        let (group, knowledge) = (group.clone(), knowledge.clone());
        async move {
            let id = replica.id;
            if let Err(error) =
                group.wait_until_ready(&replica, knowledge.receipts.len() as u64, deadline).await
            {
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
            records::write_replica_records(&group, id, &history).await?;
            tokio::task::spawn_blocking(move || {
                let digests = compute_checkpoints(&history);
                group.update_replica(id, |measured| measured.history_digests = digests);
                if let Err(error) = check_history(history, &knowledge, id == first_replica) {
                    group.record_violation(Promise::Durability, format!("replica {id}: {error}"));
                }
            })
            .await?;
            Ok(())
        }
    });
    join_tasks(tasks.collect()).await
}

async fn save_probe(group: &Group, entry: ReplicaId) {
    loop {
        let message = group.client.create_message(b"probe").expect("the payload is small");
        if let Ok(saved) = group
            .client
            .submit_message(message, SubmitOptions { entry: Some(entry), duplicate_count: 0 })
            .await
        {
            return lock(&group.load).record_receipt(saved.index, saved.message_id);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Returns the ids of at least the messages that the replica has when the call starts.
///
/// A replica may first notice damage during this read, so `unavailable` is retried until `deadline`.
async fn read_history(group: &Group, id: ReplicaId, deadline: Instant) -> anyhow::Result<Vec<Digest>> {
    let message_count = group.fetch_status(id).await?.message_count;
    let endpoint = tonic::transport::Endpoint::from_shared(format!(
        "http://{}",
        group.placement.members[id.to_index()].api_address
    ))?;
    let mut stub =
        proto::stockade_client::StockadeClient::new(endpoint.timeout(READ_TIMEOUT).connect().await?);
    let (group_id, mut history) = (group.client.get_group_id(), Vec::new());
    while (history.len() as u64) < message_count {
        let from_index = history.len() as u64;
        let request = proto::ReadRequest { from_index, limit: PAGE_MESSAGES, ..Default::default() };
        let page = match stub.read(request).await {
            Err(status)
                if ErrorCode::from_status(&status) == ErrorCode::Unavailable && Instant::now() < deadline =>
            {
                tokio::time::sleep(POLL_INTERVAL).await;
                continue;
            }
            result => result.with_context(|| format!("from_index {from_index}"))?.into_inner(),
        };
        ensure!(
            page.first_index == from_index,
            "the page from_index {from_index} has first_index {}",
            page.first_index
        );
        for message in page.sections.iter().flat_map(|section| &section.messages) {
            history.push(
                Message::new(group_id, &message.nonce, message.expires_at_ms, &message.payload)?.get_id(),
            );
        }
        ensure!(
            history.len() as u64 > from_index,
            "the page from_index {from_index} is empty, but message_count is {message_count}"
        );
    }
    Ok(history)
}

/// The logs' digests are compared later, so the checks that need sorting are made for only one replica.
fn check_history(
    mut history: Vec<Digest>,
    knowledge: &ClientKnowledge,
    checks_uniqueness: bool,
) -> anyhow::Result<()> {
    for (index, (expected_id, actual_id)) in knowledge.receipts.iter().zip(&history).enumerate() {
        ensure!(
            *expected_id == Digest::ZERO || expected_id == actual_id,
            "index {index} holds message {actual_id}, but message {expected_id} has a receipt for it"
        );
    }
    if checks_uniqueness {
        history.sort_unstable();
        if let Some(pair) = history.windows(2).find(|pair| pair[0] == pair[1]) {
            anyhow::bail!("message {} is in the log twice", pair[0]);
        }
        if let Some(message_id) = knowledge.expired_ids.iter().find(|id| history.binary_search(id).is_ok()) {
            anyhow::bail!("message {message_id} is in the log, but was declared to be expired");
        }
    }
    Ok(())
}

/// Chains the ids in strides, so that the digest of a prefix does not depend on the length of the log.
fn compute_checkpoints(history: &[Digest]) -> BTreeMap<u64, Digest> {
    let (mut digest, mut length, mut checkpoints) = (Digest::ZERO, 0, BTreeMap::new());
    for stride in history.chunks(CHECKPOINT_STRIDE as usize) {
        digest = Digest::of_value("stockade/testbed-history", &(digest, stride));
        length += stride.len() as u64;
        if length.is_power_of_two()
            || length + RECENT_CHECKPOINT_COUNT * CHECKPOINT_STRIDE > history.len() as u64
        {
            checkpoints.insert(length, digest);
        }
    }
    checkpoints.insert(length, digest);
    checkpoints
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rejects_a_reordered_duplicated_or_expired_message() {
        let [first, second, third, expired] = [1, 2, 3, 4].map(|byte| Digest([byte; 32]));
        let knowledge =
            ClientKnowledge { receipts: vec![first, Digest::ZERO, third], expired_ids: vec![expired] };
        let check = |history: &[Digest]| {
            check_history(history.to_vec(), &knowledge, true).map_err(|error| error.to_string())
        };
        assert_eq!(check(&[first, second, third]), Ok(()));
        assert!(check(&[first, third, second]).unwrap_err().contains("index 2 holds"));
        assert!(check(&[first, third, third]).unwrap_err().contains("twice"));
        assert!(check(&[first, expired, third]).unwrap_err().contains("expired"));
    }

    #[test]
    fn checkpoints_agree_exactly_on_the_common_prefix() {
        let mut history: Vec<_> = (0..10_000u64).map(|index| Digest::of_value("test", &index)).collect();
        let (short, long) = (compute_checkpoints(&history[..9500]), compute_checkpoints(&history));
        history.swap(9000, 9001);
        let reordered = compute_checkpoints(&history);
        assert_eq!((short[&9216], short[&8192]), (long[&9216], reordered[&8192]));
        assert_ne!(short[&9216], reordered[&9216]);
    }
}
