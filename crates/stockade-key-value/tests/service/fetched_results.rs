//! A member fetches the results that it lacks or has damaged, with their proofs.

use std::{fs, ops::Range, os::unix::fs::FileExt, path::PathBuf};

use serde_json::Value;

use crate::{counter::CounterGroup, harness::wait_until};

impl CounterGroup {
    /// Starts a group in which a certified snapshot of every member includes the message at the returned index.
    fn start_with_old_result() -> (Self, Value) {
        let counters = Self::start(|config| config.snapshots.interval_blocks = Some(32));
        let index = counters.save_with_result(0..4);
        let height = counters.group.get_status(0)["height"].as_u64();
        wait_until("each certified snapshot includes the message", || {
            counters.save_with_result(0..4);
            (0..4).map(|replica| counters.group.get_status(replica)).all(|status| {
                status["snapshot_heights"][0].as_u64() > height
                    && status["certified_snapshot_height"].as_u64() > height
            })
        });
        (counters, index)
    }

    fn list_result_files(&self, replica: usize, extension: &str) -> Vec<PathBuf> {
        let entries =
            self.group.configs[replica].data_directory.join("results").read_dir().into_iter().flatten();
        let paths = entries.map(|entry| entry.unwrap().path());
        paths.filter(|path| path.extension().is_some_and(|actual| actual == extension)).collect()
    }

    /// Restarts `replicas` without results and without a service state, so that each restores a snapshot.
    fn discard_results(&mut self, replicas: Range<usize>) {
        for replica in replicas.clone() {
            self.nodes[replica] = None;
            fs::remove_dir_all(self.group.configs[replica].data_directory.join("results")).unwrap();
            self.reset_service(replica, 0);
        }
        replicas.for_each(|replica| self.start_node(replica));
    }

    /// It reads only the status, so no read causes the fetch.
    pub fn wait_for_held_result(&self, replica: usize, index: &Value) {
        wait_until(&format!("replica {replica} holds the result at index {index}"), || {
            let ranges = self.group.get_status(replica)["held_results"]["index_ranges"].clone();
            let contains = |range: &Value| (range[0].as_u64()..=range[1].as_u64()).contains(&index.as_u64());
            ranges.as_array().is_some_and(|ranges| ranges.iter().any(contains))
        });
    }
}

#[test]
fn member_that_restored_a_snapshot_fetches_the_results_of_the_retained_blocks() {
    let (mut counters, index) = CounterGroup::start_with_old_result();
    counters.discard_results(3..4);
    counters.save_with_result(0..4);
    wait_until("replica 3 is ready", || counters.group.get_status(3)["is_ready"] == true);
    assert!(counters.read_error(3, &index).is_null(), "the ready member lacks the result");
    assert_eq!(counters.group.wait_for_result(3, &index), "1");
    assert!(!counters.list_result_files(3, "inserted").is_empty(), "the service has replayed the block");
}

#[test]
fn members_fetch_the_results_from_the_only_holder_without_a_read() {
    let (mut counters, index) = CounterGroup::start_with_old_result();
    wait_until("replica 0 has stored a certificate", || {
        !counters.list_result_files(0, "certificates").is_empty()
    });
    counters.discard_results(1..4);
    (1..4).for_each(|replica| counters.wait_for_held_result(replica, &index));
    counters.nodes[0] = None;
    (1..4).for_each(|replica| assert_eq!(counters.group.wait_for_result(replica, &index), "1"));
}

#[test]
fn member_says_that_it_lacks_a_result_that_no_peer_has() {
    let (mut counters, index) = CounterGroup::start_with_old_result();
    counters.discard_results(0..4);
    counters.save_with_result(0..4);
    let error = counters.read_error(3, &index);
    assert!(
        error["code"] == "pruned" && error["message"].as_str().unwrap().contains("other members"),
        "{error}"
    );
}

#[test]
fn read_of_a_damaged_result_repairs_it_from_the_peers() {
    let (counters, index) = CounterGroup::start_with_old_result();
    let file = fs::File::options().write(true).open(&counters.list_result_files(3, "results")[0]).unwrap();
    // The first body follows 8,192 slots of 512 bytes.
    file.write_all_at(b"7", 4 << 20).unwrap();
    let (status, reply) = counters.group.get(3, &format!("/v1/results/{index}"));
    assert_eq!((status, &reply["result"]), (200, &Value::from("MQ==")), "{reply}");
    assert!(!counters.list_result_files(3, "inserted").is_empty(), "the test has damaged another result");
}
