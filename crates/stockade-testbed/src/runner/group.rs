//! One group's share of a run on this host: its files, processes and measurements.

use std::{
    collections::BTreeMap,
    fs,
    path::PathBuf,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use anyhow::{Context, bail};
use serde::Deserialize;
use stockade_client::Client;
use stockade_types::{MemberSet, ReplicaId};

use super::{
    POLL_INTERVAL, Run,
    load_recorder::LoadRecorder,
    lock,
    placement::GroupPlacement,
    process::ReplicaProcess,
    retention::LogStart,
    sample::{MemberStatus, Sample},
};
use crate::measurements::{GroupMeasurements, MemberState, Promise, ReplicaMeasurements};

pub(super) struct Group {
    pub run: Arc<Run>,
    pub placement: GroupPlacement,
    pub directory: PathBuf,
    /// The members that misbehave in this run.
    pub hostile: MemberSet,
    /// The members on this host.
    pub replicas: BTreeMap<ReplicaId, Arc<ReplicaProcess>>,
    /// For status requests and probes. The load has its own clients.
    pub client: Client,
    /// The leader of the newest (epoch, view) that a local honest replica reported.
    pub leader: Mutex<((u64, u64), ReplicaId)>,
    pub load: Mutex<LoadRecorder>,
    /// Without the load, which [`Self::copy_measurements`] adds.
    pub measurements: Mutex<GroupMeasurements>,
    /// Held during a membership change.
    pub membership_lock: tokio::sync::Mutex<()>,
    /// By second and replica.
    pub samples: Mutex<BTreeMap<(u64, ReplicaId), Sample>>,
}

/// The fields of `GET /v1/status` that the runner uses.
#[derive(Deserialize)]
pub(super) struct Status {
    pub is_ready: bool,
    pub epoch: u64,
    pub view: u64,
    pub leader: ReplicaId,
    pub first_index: u64,
    pub message_count: u64,
    pub members: Vec<MemberStatus>,
}

impl Group {
    pub fn iter_honest_replicas(&self) -> impl Iterator<Item = &Arc<ReplicaProcess>> {
        self.replicas.values().filter(|replica| !self.hostile.contains(replica.id))
    }

    pub fn record_violation(&self, promise: Promise, message: String) {
        eprintln!("{}: group {}: {message}", self.run.kind, self.placement.index);
        lock(&self.measurements).violations.push((promise, message));
    }

    pub fn check_retention(&self, id: ReplicaId, start: LogStart) {
        let violation = lock(&self.load).retention.check_start(id, start);
        violation.into_iter().for_each(|message| self.record_violation(Promise::Durability, message));
    }

    /// Changes the measurements of `id`, unless it is hostile or on another host.
    pub fn update_replica(&self, id: ReplicaId, update: impl FnOnce(&mut ReplicaMeasurements)) {
        lock(&self.measurements).replicas.get_mut(&id).and_then(Option::as_mut).map(update);
    }

    pub fn copy_measurements(&self) -> GroupMeasurements {
        let mut measurements = lock(&self.measurements).clone();
        let recorder = lock(&self.load);
        measurements.load = recorder.measurements.clone();
        measurements
            .violations
            .extend(recorder.conflict.clone().map(|message| (Promise::Durability, message)));
        measurements
    }

    /// Asks the honest replica `id` for its status, and notes its leader and sanctions.
    pub async fn fetch_status(&self, id: ReplicaId) -> anyhow::Result<Status> {
        let mut status: Status =
            serde_json::from_value(self.client.get_status(id).await?).context("malformed status")?;
        status.members.retain(|member| member.state != MemberState::Active);
        let (mut measurements, mut leader) = (lock(&self.measurements), lock(&self.leader));
        status.members.iter().for_each(|member| measurements.record_state(member.replica, member.state));
        measurements.views.insert((status.epoch, status.view));
        if (status.epoch, status.view) >= leader.0 {
            *leader = ((status.epoch, status.view), status.leader);
        }
        Ok(status)
    }

    /// Waits until `replica` is a caught-up voter whose log has at least `message_count` messages.
    pub async fn wait_until_ready(
        &self,
        replica: &ReplicaProcess,
        message_count: u64,
        deadline: Instant,
    ) -> anyhow::Result<()> {
        loop {
            if let Some(description) = replica.poll_unexpected_exit()? {
                bail!(description);
            }
            let cause = match self.fetch_status(replica.id).await {
                Ok(status) if status.is_ready && status.message_count >= message_count => return Ok(()),
                Ok(status) => format!(
                    "is_ready is {}, with {} of {message_count} messages",
                    status.is_ready, status.message_count
                ),
                Err(error) => format!("{error:#}"),
            };
            anyhow::ensure!(
                Instant::now() < deadline && replica.is_active(),
                "replica {} did not become ready: {cause}",
                replica.id
            );
            tokio::time::sleep(2 * POLL_INTERVAL).await;
        }
    }

    pub async fn wait_until_all_ready(&self, timeout_s: f64) -> anyhow::Result<()> {
        let deadline = Instant::now() + Duration::from_secs_f64(timeout_s.max(0.0));
        for replica in self.iter_honest_replicas() {
            self.wait_until_ready(replica, 0, deadline).await?;
        }
        Ok(())
    }

    pub fn copy_logs(&self) -> anyhow::Result<()> {
        let Some(logs_directory) = &self.run.options.logs_directory else { return Ok(()) };
        let directory = logs_directory.join(format!("{}/group-{}", self.run.kind, self.placement.index));
        fs::create_dir_all(&directory)?;
        for replica in self.replicas.values().filter(|replica| replica.get_log_path().exists()) {
            fs::copy(replica.get_log_path(), directory.join(format!("replica-{}.log", replica.id)))?;
        }
        Ok(())
    }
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
