//! Creates a group's files and processes, and collects its records after the run.

use std::{
    collections::BTreeMap,
    fs,
    sync::{Arc, Mutex},
};

use anyhow::Context;
use stockade_client::{Client, ClientConfig};
use stockade_node::{NodeConfig, initialize_replica, write_group_file, write_key_file};
use stockade_types::{Digest, Epoch, EpochChain, GroupFile, Member, MemberSet};

use super::{
    Run, Timeline, disk, faults,
    group::Group,
    hardware, hostile,
    load_recorder::LoadRecorder,
    lock,
    members::derive_key,
    placement::GroupPlacement,
    process::ReplicaProcess,
    records, resume,
    retention::RetentionCheck,
    timeline::{collect_samples, start_sampling},
    upgrade,
};
use crate::{
    artifact_service::read_arrivals,
    emulator::MAX_UDP_PAYLOAD_BYTES,
    measurements::{GroupMeasurements, ReplicaMeasurements, ResourceBin, RunKind},
    scenario::{Interval, Scenario},
};

const ARTIFACT_TRANSIT_S: u64 = 3;

fn create_genesis(run: &Run, placement: &GroupPlacement) -> Epoch {
    let (scenario, group) = (&run.scenario, placement.index);
    let members = placement.layout.members.iter().zip(&placement.members).map(|(replica, member)| Member {
        replica,
        public_key: derive_key(run, group, replica, 0).get_public_key(),
        peer_address: member.peer_address.clone(),
        api_address: member.api_address.clone(),
        incarnation: 0,
        rejoin_nonce: None,
    });
    // Each run has its own group id, so a process of an earlier run cannot join it.
    let run_id = run.options.fleet.as_ref().map_or_else(rand::random, |fleet| fleet.start_unix_ms);
    Epoch {
        format_version: scenario.parameters.get_min_epoch_version(),
        name: format!("testbed-{group}"),
        number: 0,
        previous: Digest::of_value("stockade/testbed-run", &run_id),
        leader_order: placement.layout.leader_order.clone(),
        parameters: scenario.parameters.clone(),
        members: members.collect(),
        kept_blocks: Vec::new(),
    }
}

fn apply_config_overrides(scenario: &Scenario, mut config: NodeConfig) -> anyhow::Result<NodeConfig> {
    // The replicas of an inventory listen on all interfaces of their test hosts.
    config.api.allow_plaintext = true;
    for key in [
        "group_id",
        "replica",
        "group_file",
        "key_file",
        "data_directory",
        "peer_listen_address",
        "api_listen_address",
    ] {
        anyhow::ensure!(!scenario.config.contains_key(key), "config.{key} is chosen by the runner");
    }
    config.transport.max_udp_payload_bytes =
        scenario.network.emulated.then_some(MAX_UDP_PAYLOAD_BYTES as u16);
    let mut table = toml::Table::try_from(config)?;
    stockade_node::merge_tables(&mut table, &scenario.config);
    NodeConfig::from_toml(&table.to_string()).context("the scenario's [config] table")
}

impl Group {
    /// Writes the files of the local members. A resumed run keeps those that exist.
    pub fn create(run: Arc<Run>, placement: GroupPlacement) -> anyhow::Result<Self> {
        let (scenario, layout) = (&run.scenario, &placement.layout);
        let directory = run.directory.path.join(format!("group-{}", placement.index));
        let group_file = GroupFile { epochs: EpochChain::from_genesis(create_genesis(&run, &placement))? };
        if !directory.join("group.toml").exists() {
            write_group_file(&directory.join("group.toml"), &group_file)?;
        }
        let hostile = if run.kind == RunKind::Baseline { MemberSet::EMPTY } else { layout.hostile };
        let mut measurements = GroupMeasurements {
            member_count: layout.members.len(),
            hostile: layout.hostile.iter().collect(),
            ..Default::default()
        };
        let (mut replicas, retention) = (BTreeMap::new(), RetentionCheck::new(scenario, layout)?);
        for (id, member) in layout.members.iter().zip(&placement.members) {
            let Some(address) = member.listen_address else { continue };
            let mut config = apply_config_overrides(
                scenario,
                NodeConfig::new(group_file.epochs.get_group_id(), id, address, address),
            )?;
            config.snapshots.retention_s.take_if(|_| retention.archives.contains(id));
            let replica = ReplicaProcess::new(
                id,
                directory.join(format!("replica-{id}")),
                &run.options.stockade_binary,
            );
            if scenario.has_service() {
                fs::create_dir_all(&replica.directory)?;
                scenario.artifacts.iter().try_for_each(|load| load.write_settings(&replica.directory))?;
                scenario.results.iter().try_for_each(|load| load.write_settings(&replica.directory))?;
                let binary = run.options.testbed_binary.clone();
                replica.set_command_line(vec![
                    binary.into(),
                    "member".into(),
                    "--config".into(),
                    replica.get_config_path().into(),
                ]);
            }
            if !replica.get_config_path().exists() {
                write_key_file(
                    &replica.directory.join(&config.key_file),
                    &derive_key(&run, placement.index, id, 0),
                )?;
                match &run.options.previous_binary {
                    Some(binary) => upgrade::initialize_with_previous_binary(binary, &replica, &config)?,
                    None => initialize_replica(&replica.get_config_path(), &config)?,
                }
                if run.is_resumed {
                    // This key may have signed on a disk that is gone, so it must not get a voting disk.
                    disk::empty_directory(&replica.get_data_directory())?;
                    eprintln!(
                        "group {}: --start-at-unix-ms has passed, so replica {id} starts with an empty disk and votes only once a quorum lets it rejoin",
                        placement.index
                    );
                }
            }
            if let Some(binary) = &run.options.previous_binary
                && upgrade::is_upgrade_pending(&replica)
            {
                replica.set_binary(binary);
            }
            let limit = scenario
                .expect
                .max_peer_bytes_per_s
                .unwrap_or(config.peer_bytes_per_s.saturating_add(config.peer_bytes_per_s / 10));
            let bins = vec![ResourceBin::default(); run.bin_edges_s.len() - 1];
            let measured = ReplicaMeasurements { bins, peer_bytes_per_s_limit: limit, ..Default::default() };
            measurements.replicas.insert(id, (!hostile.contains(id)).then_some(measured));
            replicas.insert(id, Arc::new(replica));
        }
        let group = Self {
            client: Client::new(group_file.epochs, ClientConfig::default()),
            leader: Mutex::new(((0, 0), layout.leader_order[0])),
            load: Mutex::new(LoadRecorder::new(
                run.bin_edges_s.clone(),
                run.network.is_some().then(|| scenario.network.clone()),
                scenario.load.charges_failover,
                retention,
            )),
            measurements: Mutex::new(measurements),
            samples: Mutex::default(),
            membership_lock: tokio::sync::Mutex::default(),
            run,
            placement,
            directory,
            hostile,
            replicas,
        };
        start_sampling(&group);
        faults::prepare_faults(&group)?;
        hardware::delay_syncs(&group)?;
        hardware::separate_hostile_cores(&group)?;
        records::open_records(&group)?;
        resume::restore_state(&group)?;
        Ok(group)
    }

    /// Takes the last measurements, and completes the records.
    pub async fn finish(&self, timeline: Timeline) -> anyhow::Result<()> {
        hostile::collect_results(self).await?;
        for replica in self.iter_honest_replicas() {
            let disk_bytes = disk::measure_disk_bytes(&replica.get_data_directory())?;
            let log_bytes = fs::metadata(replica.get_log_path())?.len();
            self.update_replica(replica.id, |measured| {
                (measured.disk_bytes, measured.log_bytes) = (disk_bytes, log_bytes)
            });
        }
        self.measure_artifacts(timeline)?;
        collect_samples(self, timeline)?;
        records::finish_records(self, timeline)
    }

    /// Covers the attack's interval in every run, apart from its end, whose artifacts may still be in transit.
    fn measure_artifacts(&self, timeline: Timeline) -> anyhow::Result<()> {
        let (scenario, honest) = (&self.run.scenario, self.placement.layout.get_honest());
        let Some(artifacts) = &scenario.artifacts else { return Ok(()) };
        let Interval { start_s, end_s } =
            scenario.get_attack_interval().unwrap_or(scenario.get_measured_interval());
        let interval_count =
            (end_s.saturating_sub(start_s + ARTIFACT_TRANSIT_S)) * 1000 / artifacts.interval_ms;
        let start_ms = timeline.start_unix_ms + 1000 * start_s;
        let published_ms = start_ms..start_ms + interval_count * artifacts.interval_ms;
        let mut measurements = lock(&self.measurements);
        for replica in self.replicas.values().filter(|replica| honest.contains(replica.id)) {
            let mut arrivals = read_arrivals(&replica.directory)?;
            arrivals.retain(|arrival| {
                honest.contains(arrival.origin) && published_ms.contains(&arrival.published_unix_ms)
            });
            arrivals
                .iter()
                .for_each(|arrival| measurements.artifact_latency.record_us(1000 * arrival.latency_ms));
            // An origin's first publication may fall just outside the interval.
            let expected_count = interval_count.saturating_sub(1) as usize * (honest.len() - 1);
            (arrivals.len()..expected_count).for_each(|_| measurements.artifact_latency.record_infinite());
        }
        Ok(())
    }
}
