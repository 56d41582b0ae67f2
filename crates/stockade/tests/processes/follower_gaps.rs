//! Followers whose next block the members have pruned.

use std::{
    fs,
    io::{self, Read},
    ops::RangeInclusive,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use nix::sys::signal::Signal;
use serde_json::{Value, json};
use stockade_client::{Client, ClientConfig, proto::InventoryRequest};
use stockade_node::{
    Application, FollowerConfig, FollowerSettings, ServiceBlock, ServiceError, ServiceHandle, run_follower,
};
use stockade_types::{LaneTip, ReplicaId};

use crate::{
    backup_ranges::{save_expiring_message, wait_until_served},
    disaster::delete_data,
    followers::{FOLLOWER, SECOND_FOLLOWER},
    harness::*,
    hostile_upstream::{Falsification, MOCK, start_mock},
    retention::{SNAPSHOT_OPTIONS, fetch_status_number, post_expiring_message, post_large_message},
    retired_keys::replace_key,
};

const KEEP_ITEMS: Falsification = |_| Duration::ZERO;

/// Returns a pruning group whose only archive is [`FOLLOWER`], and the reply for a message that it has.
fn start_group_with_follower() -> (Group, Value) {
    let options = format!("--set snapshots.retention_s=0 {SNAPSHOT_OPTIONS} --parameter block_interval_ms=5");
    let mut group = Group::start(&options);
    group.start_follower(FOLLOWER, "");
    let reply = save_expiring_message(&group, b"archived");
    wait_until_served(&group, FOLLOWER, &reply);
    (group, reply)
}

fn append_and_prune_blocks(group: &Group, block_count: u64) {
    let end_height = fetch_status_number(group, 0, "height") + block_count;
    while fetch_status_number(group, 0, "height") < end_height {
        wait_until("a message is saved", || post_expiring_message(group, b"pruned"));
    }
    wait_until("every member has pruned the blocks", || {
        post_large_message(group);
        (0..REPLICA_COUNT).all(|replica| fetch_status_number(group, replica, "first_height") > end_height)
    });
}

/// Leaves [`SECOND_FOLLOWER`] stopped, with a gap from height 1 on.
fn create_follower_with_gap(group: &mut Group) {
    group.start_follower(SECOND_FOLLOWER, "");
    wait_until_served(group, SECOND_FOLLOWER, &save_expiring_message(group, b"above the gap"));
    assert!(group.stop_replica(SECOND_FOLLOWER, Signal::SIGTERM));
}

/// The gap is longer than any proof, so its summaries cannot replace the stream's proof.
#[test]
fn follower_has_or_obtains_a_proof_of_the_blocks_below_a_gap() {
    let (mut group, reply) = start_group_with_follower();
    append_and_prune_blocks(&group, 1_100);
    let (mock, _runtime) = start_mock(&group, FOLLOWER, KEEP_ITEMS);
    let (height, options) =
        (reply["height"].as_u64().unwrap(), format!("--upstream {}", group.get_address(MOCK)));
    let start_with_gap = |group: &mut Group, variables: &[(&str, &str)]| {
        *mock.refused_heights.lock().unwrap() = height + 1..u64::MAX;
        group.launch_follower_with_environment(SECOND_FOLLOWER, &options, variables);
        wait_until("the follower has the block", || {
            group.get(SECOND_FOLLOWER, "/v1/status").1["height"].as_u64() >= Some(height)
        });
        *mock.refused_heights.lock().unwrap() = 1..u64::MAX;
        wait_until_served(group, SECOND_FOLLOWER, &save_expiring_message(group, b"above the gap"));
        group.stop_replica(SECOND_FOLLOWER, Signal::SIGKILL);
        group.start_follower(SECOND_FOLLOWER, "");
    };
    start_with_gap(&mut group, &[]);
    wait_until_served(&group, SECOND_FOLLOWER, &reply);

    // The planted bug leaves the directory as earlier releases did.
    group.stop_replica(SECOND_FOLLOWER, Signal::SIGKILL);
    delete_data(&group, SECOND_FOLLOWER);
    start_with_gap(&mut group, &[("STOCKADE_PLANTED_BUG", "follower_stores_no_proof")]);
    assert!(group.stop_replica(SECOND_FOLLOWER, Signal::SIGTERM));
    *mock.refused_heights.lock().unwrap() = height + 1..u64::MAX;
    group.start_follower(SECOND_FOLLOWER, &options);
    wait_until_served(&group, SECOND_FOLLOWER, &reply);
}

#[test]
fn follower_fills_a_gap_around_heights_that_its_source_refuses() {
    let (mut group, _) = start_group_with_follower();
    append_and_prune_blocks(&group, 300);
    create_follower_with_gap(&mut group);
    let (mock, _runtime) = start_mock(&group, FOLLOWER, KEEP_ITEMS);
    *mock.refused_heights.lock().unwrap() = 280..290;
    group.start_follower(SECOND_FOLLOWER, &format!("--upstream {}", group.get_address(MOCK)));
    wait_until("only the refused heights are missing", || {
        group.get_follower_status(SECOND_FOLLOWER)["missing_ranges"] == json!([[280, 289]])
    });
}

#[test]
fn member_keeps_the_snapshot_that_a_follower_states() {
    let (group, _) = start_group_with_follower();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = runtime.block_on(async { Client::new(group.read_epochs(), ClientConfig::default()) });
    let list_heights = |replica| -> Vec<u64> {
        serde_json::from_value(group.get(replica, "/v1/status").1["snapshot_heights"].take())
            .unwrap_or_default()
    };
    let mut snapshot_height = None;
    wait_until("only member 0 has the stated snapshot", || {
        post_expiring_message(&group, b"filler");
        let heights = list_heights(0);
        snapshot_height =
            snapshot_height.filter(|height| heights.contains(height)).or(heights.last().copied());
        let request = InventoryRequest { snapshot_height, ..Default::default() };
        runtime.block_on(client.get_inventory(ReplicaId::from_index(0), request)).unwrap();
        snapshot_height.is_some_and(|height| {
            list_heights(1).first() > Some(&(height + 100)) && list_heights(0).contains(&height)
        })
    });
}

/// It has only the height of its last block.
#[derive(Default)]
struct HeightService(AtomicU64);

impl Application for HeightService {
    fn get_applied_height(&self) -> Result<u64, ServiceError> {
        Ok(self.0.load(Ordering::Relaxed))
    }

    fn apply_block(&self, block: &ServiceBlock) -> Result<(), ServiceError> {
        self.0.store(block.height, Ordering::Relaxed);
        Ok(())
    }

    fn create_snapshot(&self, _: u64) -> Result<Box<dyn Read + Send>, ServiceError> {
        Ok(Box::new(io::empty()))
    }

    fn restore_snapshot(&self, height: u64, _: u64, _: &mut dyn Read) -> Result<(), ServiceError> {
        self.0.store(height, Ordering::Relaxed);
        Ok(())
    }
}

/// The members have no service, and only an upstream has the first blocks.
#[test]
fn pruning_follower_gains_a_service_beside_a_snapshot_without_its_state() {
    let (mut group, _) = start_group_with_follower();
    append_and_prune_blocks(&group, 16);
    let (settings, path) = ("[snapshots]\nretention_s = 0", group.get_path().to_owned());
    fs::write(path.join("settings.toml"), settings).unwrap();
    group.start_follower(SECOND_FOLLOWER, "--config settings.toml");
    let reply = group.save_message(0, &create_request(b"after the snapshot"));
    wait_until_served(&group, SECOND_FOLLOWER, &reply);
    assert!(group.stop_replica(SECOND_FOLLOWER, Signal::SIGTERM));
    let config = FollowerConfig {
        group_file: path.join("group.toml"),
        data_directory: path.join(format!("replica-{SECOND_FOLLOWER}/data")),
        api_listen_address: group.get_address(SECOND_FOLLOWER).parse().unwrap(),
        upstreams: vec![group.get_address(FOLLOWER)],
        upstream_tls: None,
        settings: FollowerSettings::from_toml(settings).unwrap(),
    };
    let (service, handle) = (Arc::<HeightService>::default(), ServiceHandle::default());
    let embedded = Some((service.clone() as Arc<dyn Application>, handle.clone()));
    let thread = std::thread::spawn(move || run_follower(&config, embedded));
    wait_until("the service has replayed the log", || {
        service.get_applied_height().ok() >= reply["height"].as_u64()
    });
    handle.stop_node();
    thread.join().unwrap().unwrap();
}

fn count_batches(group: &Group, follower: usize, heights: RangeInclusive<u64>) -> Vec<usize> {
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let config = ClientConfig { followers: vec![group.get_address(follower)], ..Default::default() };
        let (client, mut counts) = (Client::new(group.read_epochs(), config), Vec::new());
        let mut stream = client.subscribe_blocks(client.list_followers()[0], heights.clone()).await.unwrap();
        for _ in heights {
            counts.push(stream.receive_block().await.unwrap().batches.len());
        }
        counts
    })
}

#[test]
fn follower_fills_a_gap_without_the_batches_that_a_source_repeats() {
    let (mut group, _) = start_group_with_follower();
    append_and_prune_blocks(&group, 40);
    create_follower_with_gap(&mut group);
    let (mock, _runtime) = start_mock(&group, FOLLOWER, KEEP_ITEMS);
    // Adds the parent of the first batch. That changes no message, and no digest of the header.
    *mock.record_falsification.lock().unwrap() = |record, batches, parent_batches| {
        let Some(&first) = record.batches.first() else { return };
        let is_parent = |tip: LaneTip| (tip.lane, tip.sequence + 1) == (first.lane, first.sequence);
        if let Some(parent) = parent_batches.iter().find(|batch| is_parent(batch.to_tip())) {
            record.batches.insert(0, parent.to_tip());
            batches.insert(0, parent.encoding.clone());
            record.messages.iter_mut().for_each(|message| message.batch_index += 1);
        }
    };
    let options = [MOCK, FOLLOWER].map(|id| format!("--upstream {}", group.get_address(id)));
    group.start_follower(SECOND_FOLLOWER, &options.join(" "));
    wait_until("the gap is filled", || fetch_status_number(&group, SECOND_FOLLOWER, "first_height") == 1);
    assert!(mock.falsified_response_count.load(Ordering::Relaxed) > 0, "the mock served no falsified record");
    let heights = 1..=fetch_status_number(&group, SECOND_FOLLOWER, "height");
    assert_eq!(
        count_batches(&group, SECOND_FOLLOWER, heights.clone()),
        count_batches(&group, FOLLOWER, heights)
    );
}

#[test]
fn client_verifies_the_blocks_below_a_followers_gap_with_the_summaries_of_any_source() {
    const SUMMARY_BYTES: usize = 124;
    let (mut group, reply) = start_group_with_follower();
    assert!(group.stop_replica(FOLLOWER, Signal::SIGTERM));
    append_and_prune_blocks(&group, 16);
    let directory = group.get_path().to_owned();
    let get_path = |id: usize| directory.join(format!("replica-{id}/data/summaries"));
    let check_subscription = |group: &Group| {
        let arguments =
            format!("subscribe --group group.toml --count 1 --follower {}", group.get_address(FOLLOWER));
        assert_eq!(run_json_command(&directory, &arguments)["message_id"], reply["message_id"]);
    };
    // With a directory in place of the file, the follower can store no summary of its gap.
    fs::remove_file(get_path(FOLLOWER)).and_then(|()| fs::create_dir(get_path(FOLLOWER))).unwrap();
    group.start_follower(FOLLOWER, "");
    (0..3).for_each(|replica| replace_key(&mut group, replica));
    check_subscription(&group);

    let gap_height = group.get_follower_status(FOLLOWER)["missing_ranges"][0][0].as_u64().unwrap() as usize;
    assert!(group.stop_replica(FOLLOWER, Signal::SIGTERM));
    fs::remove_dir(get_path(FOLLOWER)).unwrap();
    group.start_follower(FOLLOWER, "");
    let read_entry = |id| Some(fs::read(get_path(id)).ok()?.chunks(SUMMARY_BYTES).nth(gap_height)?.to_vec());
    wait_until("the follower has the lowest summary of its gap", || read_entry(FOLLOWER) == read_entry(0));
    for replica in 0..REPLICA_COUNT {
        assert!(group.stop_replica(replica, Signal::SIGTERM));
        fs::remove_file(get_path(replica)).unwrap();
    }
    group.start_all();
    wait_until_served(&group, FOLLOWER, &save_expiring_message(&group, b"after the restart"));
    check_subscription(&group);
}
