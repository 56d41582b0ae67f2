//! Retained blocks across lost disks, and retention on a full disk.

use std::{fs, sync::Arc};

use stockade_key_value::KeyValueStore;

use crate::harness::{Group, Node, create_request, enable_retention, wait_until};

fn start_nodes(group: &Group) -> Vec<Node> {
    (0..4).map(|replica| group.start_node(replica, Arc::new(KeyValueStore::default()))).collect()
}

#[test]
fn replica_with_an_empty_disk_is_ready_only_with_the_retained_blocks() {
    let mut group = Group::create(4, enable_retention);
    let nodes = start_nodes(&group);
    group.write_until_pruned(0..4, 0);
    drop(nodes);
    group.configs.iter_mut().for_each(|config| config.snapshots.retention_s = Some(3_600));
    let mut nodes = start_nodes(&group);
    let payloads = ["set small value".into(), format!("set large {}", "x".repeat(1_500_000))];
    let saved =
        payloads.each_ref().map(|payload| group.post_until_answered(0, &create_request(payload, 60_000)).1);
    wait_until("every snapshot includes the messages", || {
        group.save_message(0, "delete filler");
        (0..4).all(|replica| {
            group.get_status(replica)["snapshot_heights"][0].as_u64() > saved[1]["height"].as_u64()
        })
    });
    let path = format!("/v1/messages?from_index={}&limit=2", saved[0]["index"]);
    let list_payloads = |replica| {
        let (status, page) = group.get(replica, &path);
        assert_eq!(status, 200, "{page}");
        Vec::from_iter(page["messages"].as_array().unwrap().iter().map(|message| message["payload"].clone()))
    };
    let expected = list_payloads(0);

    for replica in [3, 2] {
        drop(nodes.remove(replica));
        fs::remove_dir_all(&group.configs[replica].data_directory).unwrap();
        nodes.insert(replica, group.start_node(replica, Arc::new(KeyValueStore::default())));
        wait_until("the replica is ready", || group.get(replica, "/readyz").0 == 200);
        assert!(list_payloads(replica) == expected);
        for message in &saved {
            let path = format!("/v1/messages/{}", message["message_id"].as_str().unwrap());
            wait_until("the message has a receipt", || {
                group.get(replica, &path).1["index"] == message["index"]
            });
        }
    }
}

/// A group with full disks is idle, and can free them only behind new snapshots.
#[test]
fn idle_group_prunes_without_reaching_the_snapshot_interval() {
    const INTERVAL_BLOCKS: u64 = 250;
    let group = Group::create(4, |config| {
        enable_retention(config);
        config.snapshots.interval_blocks = Some(INTERVAL_BLOCKS);
    });
    let _nodes = start_nodes(&group);
    for _ in 0..4 {
        group.save_message(0, &format!("set large {}", "x".repeat(600_000)));
    }
    wait_until("the replica has pruned", || group.get_status(0)["first_index"].as_u64() > Some(0));
    assert!(group.get_status(0)["height"].as_u64() < Some(INTERVAL_BLOCKS));
}
