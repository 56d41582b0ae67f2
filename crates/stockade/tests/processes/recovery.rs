//! Damaged, full, failing and stale disks.

use std::{
    fs::{self, File},
    os::unix::fs::FileExt,
    path::PathBuf,
};

use stockade_types::Digest;

use crate::harness::{Group, REPLICA_COUNT, create_request, wait_until};

fn list_segments(group: &Group, replica: usize) -> Vec<PathBuf> {
    let directory = group.get_path().join(format!("replica-{replica}/data/log"));
    fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()).collect()
}

/// Inverts a byte in every stored copy of `pattern`, and returns the number of copies.
fn damage_pattern(group: &Group, replica: usize, pattern: &[u8]) -> usize {
    let mut copy_count = 0;
    for path in list_segments(group, replica) {
        // The rest of the sparse file is unwritten.
        let mut content = Vec::new();
        std::io::Read::read_to_end(
            &mut std::io::Read::take(File::open(&path).unwrap(), 4 << 20),
            &mut content,
        )
        .unwrap();
        let file = File::options().write(true).open(&path).unwrap();
        for (offset, _) in content.windows(pattern.len()).enumerate().filter(|(_, bytes)| *bytes == pattern) {
            file.write_all_at(&[!pattern[0]], offset as u64).unwrap();
            copy_count += 1;
        }
    }
    copy_count
}

#[test]
fn damage_in_adjacent_blocks_of_every_replica_is_repaired_while_the_group_votes() {
    let group = Group::start("");
    let payloads: Vec<_> = (0..12).map(|index| format!("payload number {index:02}")).collect();
    let receipts: Vec<_> =
        payloads.iter().map(|payload| group.save_message(0, &create_request(payload.as_bytes()))).collect();
    let expected = group.read_common_log(payloads.len());
    for replica in 0..REPLICA_COUNT {
        for index in 3 * replica..3 * replica + 3 {
            assert!(damage_pattern(&group, replica, payloads[index].as_bytes()) > 0);
            // Only the final record contains the id.
            let id: Digest = serde_json::from_value(receipts[index]["message_id"].clone()).unwrap();
            assert!(damage_pattern(&group, replica, &id.0) > 0);
        }
        let (status, reply) = group.get(replica, &format!("/v1/messages?from_index={}", 3 * replica));
        assert!(status >= 500 && reply.to_string().contains("damaged"), "{status}: {reply}");
    }
    wait_until("every replica returns the whole log", || {
        (0..REPLICA_COUNT).all(|replica| {
            let (_, page) = group.get(replica, "/v1/messages?from_index=0&limit=1000");
            page["messages"].as_array() == Some(&expected)
        })
    });
    group.save_message(1, &create_request(b"after the repair"));
    assert_eq!(group.get(0, "/v1/status").1["epoch"], 0);
}
