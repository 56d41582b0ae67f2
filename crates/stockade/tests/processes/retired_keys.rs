//! Reads of the blocks below a gap of the only archive, after the keys of their certificates have been replaced.

pub mod growth;

use std::fs;

use nix::sys::signal::Signal;
use serde_json::Value;

use crate::{
    backup_ranges::{
        ARCHIVE, save_expiring_message, start_group_with_archive_and_options, wait_until_pruned,
        wait_until_served, wait_until_synced,
    },
    disaster::delete_data,
    harness::*,
    retention::{fetch_status_number, post_expiring_message},
};

/// Returns a group whose archive is stopped and has the returned message. The others have pruned it, and at least
/// `gap_block_count` blocks above the archive's newest one.
fn prune_beyond_the_archive(gap_block_count: u64) -> (Group, Value) {
    let mut group = start_group_with_archive_and_options("--parameter block_interval_ms=10");
    let reply = save_expiring_message(&group, b"archived");
    wait_until_synced(&group, ARCHIVE, &reply);
    assert!(group.stop_replica(ARCHIVE, Signal::SIGTERM));
    let end_height = fetch_status_number(&group, 0, "height") + gap_block_count;
    while fetch_status_number(&group, 0, "height") < end_height {
        wait_until("a message is saved", || post_expiring_message(&group, b"pruned"));
    }
    wait_until_pruned(&group, end_height);
    (group, reply)
}

pub fn replace_key(group: &mut Group, replica: usize) {
    let path = group.get_path().to_owned();
    let public_key = run_command(&path, "keygen --output-file new.key");
    let mut arguments = ("propose", format!("--rekey {replica},{}", public_key.trim()));
    for signer in (0..REPLICA_COUNT).filter(|&signer| signer != replica) {
        let command = format!("member {} --config replica-{signer}/config.toml {}", arguments.0, arguments.1);
        arguments = ("approve", run_json_command(&path, &command)["id"].as_str().unwrap().to_owned());
    }
    run_command(&path, "group update --group group.toml");
    group.stop_replica(replica, Signal::SIGINT);
    fs::rename(path.join("new.key"), path.join(format!("replica-{replica}/replica.key"))).unwrap();
    run_command(&path, &format!("replica adopt-key --config replica-{replica}/config.toml"));
    group.start_replica(replica);
    group.wait_until_ready();
}

/// Starts the archive, and then retires a quorum of the keys that certified its blocks.
fn start_archive_and_replace_keys(group: &mut Group) {
    group.start_replica(ARCHIVE);
    group.wait_until_ready();
    (0..ARCHIVE).for_each(|replica| replace_key(group, replica));
    assert!(fetch_status_number(group, ARCHIVE, "first_height") > 1, "the archive has no gap");
}

fn format_subscription(reply: &Value) -> String {
    format!("subscribe --group group.toml --from-index {} --count 1", reply["index"])
}

/// The gap is longer than any proof, so the client needs summaries without a certificate.
#[test]
fn client_and_new_archive_verify_the_blocks_below_a_gap_after_key_changes() {
    let (mut group, reply) = prune_beyond_the_archive(2_100);
    start_archive_and_replace_keys(&mut group);
    let message = run_json_command(group.get_path(), &format_subscription(&reply));
    assert_eq!(message["message_id"], reply["message_id"]);
    check_new_archive(&mut group, &reply);
}

/// Makes member 2 an archive with an empty disk, which must fetch the message of `reply`.
fn check_new_archive(group: &mut Group, reply: &Value) {
    assert!(group.stop_replica(2, Signal::SIGTERM));
    delete_data(group, 2);
    let path = group.get_path().join("replica-2/config.toml");
    fs::write(&path, fs::read_to_string(&path).unwrap().replace("retention_s = 0", "")).unwrap();
    group.start_replica(2);
    wait_until_served(group, 2, reply);
}

/// The deleted files stand for an outage beyond the summaries that the pruning members keep.
#[test]
fn client_verifies_the_blocks_below_a_gap_whose_summaries_no_member_has() {
    let (mut group, reply) = prune_beyond_the_archive(16);
    for replica in 0..ARCHIVE {
        assert!(group.stop_replica(replica, Signal::SIGTERM));
        fs::remove_file(group.get_path().join(format!("replica-{replica}/data/summaries"))).unwrap();
    }
    (0..ARCHIVE).for_each(|replica| group.start_replica(replica));
    start_archive_and_replace_keys(&mut group);
    let message = run_json_command(group.get_path(), &format_subscription(&reply));
    assert_eq!(message["message_id"], reply["message_id"]);
}

/// No member has the summaries in the middle of the gap. The disks that had the pins are replaced.
#[test]
fn pinned_digests_outlast_every_disk_and_prove_the_blocks_below_a_long_gap() {
    let (mut group, reply) = prune_beyond_the_archive(1_100);
    for replica in 0..ARCHIVE {
        assert!(group.stop_replica(replica, Signal::SIGTERM));
        fs::remove_file(group.get_path().join(format!("replica-{replica}/data/summaries"))).unwrap();
    }
    (0..ARCHIVE).for_each(|replica| group.start_replica(replica));
    start_archive_and_replace_keys(&mut group);
    let summary_offset = 124 * reply["height"].as_u64().unwrap() as usize;
    for replica in 0..ARCHIVE {
        assert!(group.stop_replica(replica, Signal::SIGTERM));
        delete_data(&group, replica);
        group.start_replica(replica);
        group.wait_until_ready();
        let path = group.get_path().join(format!("replica-{replica}/data/pinned-summaries"));
        wait_until("the new disk has the pinned summaries", || {
            fs::read(&path).unwrap_or_default().iter().skip(summary_offset).take(124).any(|&byte| byte != 0)
        });
    }
    let message = run_json_command(group.get_path(), &format_subscription(&reply));
    assert_eq!(message["message_id"], reply["message_id"]);
    check_new_archive(&mut group, &reply);
}
