//! A member fetches the results that it lacks or has damaged, with their proofs.

use std::{
    fs,
    ops::Range,
    os::unix::fs::FileExt,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::Value;
use stockade_node::MAX_RESULT_BYTES;
use stockade_replica::{
    CatchUpRequest, Output,
    wire::{Artifact, Frame},
};
use stockade_results::ResultStore;
use stockade_types::ResultProof;

use crate::{
    counter::CounterGroup,
    harness::{enable_retention, wait_until},
    retention::recover_group,
};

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

    /// Starts a group that keeps its further blocks, and in which a new disk must restore a snapshot.
    fn start_with_pruned_log() -> Self {
        let mut counters = Self::start(enable_retention);
        counters.group.write_until_pruned(0..4, 0);
        counters.nodes = Default::default();
        counters.group.configs.iter_mut().for_each(|config| config.snapshots.retention_s = Some(3_600));
        (0..4).for_each(|replica| counters.start_node(replica));
        counters
    }

    /// Waits until a certified snapshot of each of `replicas` includes every message so far.
    pub fn wait_for_snapshots_above_results(&self, replicas: Range<usize>) {
        let height = self.group.get_status(replicas.start)["height"].as_u64();
        wait_until("each certified snapshot includes the messages", || {
            (replicas.clone())
                .all(|replica| self.group.get_status(replica)["certified_snapshot_height"].as_u64() > height)
        });
    }

    pub fn list_result_files(&self, replica: usize, extension: &str) -> Vec<PathBuf> {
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
fn quorum_signs_a_result_that_only_f_plus_one_services_have_computed() {
    let mut counters = CounterGroup::start_with_pruned_log();
    counters.save_with_result(0..4);
    counters.services[2..].iter().for_each(|service| service.lock_state().is_down = true);
    let index = counters.save_with_result(0..2);
    counters.wait_for_snapshots_above_results(0..2);
    counters.nodes[3] = None;
    fs::remove_dir_all(&counters.group.configs[3].data_directory).unwrap();
    counters.reset_service(3, 0);
    counters.start_node(3);
    for replica in [0, 1, 3] {
        wait_until(&format!("replica {replica} has the proof of a quorum"), || {
            let reply = counters.group.get(replica, &format!("/v1/results/{index}")).1;
            reply["result_proof"].as_str().is_some_and(|encoding| {
                let proof: ResultProof =
                    borsh::from_slice(&BASE64_STANDARD.decode(encoding).unwrap()).unwrap();
                proof.proof.certificate.signatures.len() == 3
            })
        });
    }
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
fn results_survive_the_replacement_of_every_disk_on_readiness_alone() {
    let mut counters = CounterGroup::start(|config| config.snapshots.interval_blocks = Some(32));
    counters.services.iter().for_each(|service| service.lock_state().result_bytes = MAX_RESULT_BYTES);
    let indexes = Vec::from_iter((0..50).map(|_| counters.save_with_result(0..4)));
    counters.wait_for_snapshots_above_results(0..4);
    for replica in 0..4 {
        counters.discard_results(replica..replica + 1);
        wait_until("the replica is ready", || counters.group.get(replica, "/readyz").0 == 200);
        counters.nodes[replica] = None;
        let store = ResultStore::open(&counters.group.configs[replica].data_directory, u64::MAX).unwrap();
        let stored_indexes = store.list_stored_indexes(usize::MAX).unwrap();
        assert!(stored_indexes.contains_range(0..=49), "the ready replica {replica} has {stored_indexes:?}");
        counters.start_node(replica);
    }
    for (index, expected) in indexes.iter().zip(1..) {
        assert_eq!(counters.group.wait_for_result(0, index).trim_end(), expected.to_string());
    }
}

/// The store is pruned once per second, here also while the log starts above the restored snapshot.
#[test]
fn member_with_retention_fetches_the_results_of_blocks_that_it_backfills_late() {
    let mut counters = CounterGroup::start_with_pruned_log();
    let index = counters.save_with_result(0..4);
    counters.wait_for_snapshots_above_results(0..4);
    counters.save_with_result(0..4);

    counters.nodes[3] = None;
    fs::remove_dir_all(&counters.group.configs[3].data_directory).unwrap();
    counters.reset_service(3, 0);
    let allows_backfill = Arc::new(AtomicBool::new(false));
    let filter_output = {
        let allows_backfill = allows_backfill.clone();
        move |output| {
            let is_backfill = matches!(&output, Output::Send { frame, .. } if matches!(
                Frame::decode(frame.clone()),
                Ok(Frame::Request { artifact: Artifact::CatchUp(CatchUpRequest::Blocks(_)), .. })
            ));
            (!is_backfill || allows_backfill.load(Ordering::Relaxed)).then_some(output)
        }
    };
    counters.nodes[3] =
        Some(counters.group.start_filtered_node(3, counters.services[3].clone(), filter_output));
    counters.wait_for_held_result(3, &counters.save_with_result(0..3));
    assert!(counters.group.get_status(3)["first_index"].as_u64() > index.as_u64(), "the log has no gap");

    allows_backfill.store(true, Ordering::Relaxed);
    wait_until("replica 3 is ready", || counters.group.get(3, "/readyz").0 == 200);
    counters.nodes[3] = None;
    let store = ResultStore::open(&counters.group.configs[3].data_directory, u64::MAX).unwrap();
    let stored_indexes = store.list_stored_indexes(usize::MAX).unwrap();
    assert!(stored_indexes.contains_height(index.as_u64().unwrap()), "index={index}: {stored_indexes:?}");
}

/// The other members stop before the periodic certification, which is due 4 s after the first one.
#[test]
fn proven_result_survives_the_loss_of_the_other_disks_before_the_periodic_certification() {
    for is_below_snapshot in [false, true] {
        let interval_blocks = is_below_snapshot.then_some(32);
        let mut counters = CounterGroup::start(|config| config.snapshots.interval_blocks = interval_blocks);
        counters.save_with_result(0..4);
        wait_until("replica 0 has stored a certificate", || {
            !counters.list_result_files(0, "certificates").is_empty()
        });
        let index = counters.save_with_result(0..4);
        let height = counters.group.get_status(0)["height"].as_u64();
        let has_snapshot =
            |replica| counters.group.get_status(replica)["certified_snapshot_height"].as_u64() > height;
        wait_until("each certified snapshot includes the message", || {
            counters.group.save_message(0, "add");
            !is_below_snapshot || (0..4).all(has_snapshot)
        });
        // Unlike this stop, a crash stores no recent proofs.
        let path = counters.list_result_files(0, "certificates").remove(0);
        let certificates = fs::read(&path).unwrap();
        counters.nodes = Default::default();
        fs::write(path, certificates).unwrap();
        counters.discard_results(1..4);
        counters.start_node(0);
        (0..4).for_each(|replica| assert_eq!(counters.group.wait_for_result(replica, &index), "2"));
    }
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

#[test]
fn result_that_every_service_fails_to_repeat_is_recomputed_from_an_earlier_state() {
    let mut counters = CounterGroup::create(|_| {});
    counters.services.iter().for_each(|service| service.lock_state().false_repeatable_count = 64);
    (0..4).for_each(|replica| counters.start_node(replica));
    let index = counters.save_with_result(0..4);
    (0..4).for_each(|replica| counters.wait_for_held_result(replica, &index));
    counters.services.iter().for_each(|service| service.lock_state().loses_response = true);
    let index = counters.group.save_message(0, "add")["index"].clone();
    (0..4).for_each(|replica| counters.wait_for_held_result(replica, &index));
    assert_eq!(counters.group.wait_for_result(0, &index), "2");
}

/// The only surviving disk has crashed before it stored the proofs of its last 80 blocks, and the services keep their states.
/// Returns whether the new disks then recompute those results.
fn recover_after_unstored_proofs(mut counters: CounterGroup) -> bool {
    counters.nodes = Default::default();
    counters.group.configs.iter_mut().for_each(|config| config.snapshots.interval_blocks = Some(1 << 20));
    let path = counters.list_result_files(0, "certificates").remove(0);
    let certificates = fs::read(&path).unwrap();
    (0..4).for_each(|replica| counters.start_node(replica));
    recover_after_deleted_proofs(counters, |counters| {
        fs::write(path, certificates).unwrap();
        // A root is stored only after its certificate.
        counters.list_result_files(0, "roots").iter().for_each(|path| fs::remove_file(path).unwrap());
    })
}

fn recover_after_deleted_proofs(
    mut counters: CounterGroup,
    delete_proofs: impl FnOnce(&CounterGroup),
) -> bool {
    let index = counters.save_with_result(0..4);
    let expected = counters.group.wait_for_result(0, &index);
    (0..80).for_each(|_| _ = counters.save_with_result(0..1));
    counters.save_with_result(0..4);
    counters.services.iter().for_each(|service| service.lock_state().is_down = true);
    let height = counters.services.iter().map(|service| service.lock_state().height).max();
    wait_until("the survivor has each applied block", || {
        counters.group.get_status(0)["height"].as_u64() > height
    });
    counters.nodes = Default::default();
    delete_proofs(&counters);
    recover_group(&counters.group, 1, |_| {});

    for service in &counters.services {
        let mut state = service.lock_state();
        (state.is_down, state.restored_height) = (false, None);
    }
    (0..4).for_each(|replica| counters.start_node(replica));
    counters.save_with_result(0..4);
    let is_recomputed =
        counters.services[1..].iter().any(|service| service.lock_state().restored_height.is_some());
    if is_recomputed {
        (0..4).for_each(|replica| counters.wait_for_held_result(replica, &index));
        assert_eq!(counters.group.wait_for_result(3, &index), expected);
    }
    is_recomputed
}

#[test]
fn recovery_recomputes_the_results_whose_proofs_the_survivor_has_not_stored() {
    assert!(recover_after_unstored_proofs(CounterGroup::start_with_old_result().0));
}

/// The deleted certificates stand for those whose keys are retired.
#[test]
fn recovery_keeps_the_results_whose_digests_the_members_have_ordered() {
    let mut counters = CounterGroup::start(|_| {});
    let index = counters.save_with_result(0..4);
    let (key, _) = stockade_node::load_identity(&counters.group.configs[0]).unwrap();
    let storage = counters.group.configs[0].to_storage_config(key.get_public_key());
    wait_until("a backup has the digests of every member", || {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("backup");
        stockade_recovery::create_backup(&storage, &path).unwrap();
        let reader = stockade_storage::open_copy(&path, storage.group_id).unwrap().reader;
        let blocks = (1..=reader.get_certified_height()).map(|height| reader.read_block(height).unwrap());
        let records = blocks.flat_map(|block| block.records.clone());
        let owners =
            records.filter(|(_, entry)| stockade_results::is_digest_entry(entry)).map(|(owner, _)| owner);
        owners.collect::<stockade_types::MemberSet>().len() == 4
    });
    counters.nodes = Default::default();
    counters.list_result_files(0, "certificates").iter().for_each(|path| fs::remove_file(path).unwrap());
    recover_group(&counters.group, 1, |_| {});
    let inspection = stockade_results::inspect_results(&counters.group.configs[3].data_directory).unwrap();
    assert_eq!(inspection.indexes.stored, (0..=0).into());
    (0..4).for_each(|replica| counters.start_node(replica));
    assert_eq!(counters.group.wait_for_result(3, &index), "1");
}

#[test]
fn recovery_recomputes_the_results_whose_predecessors_are_not_stored() {
    let (mut counters, _) = CounterGroup::start_with_old_result();
    counters.nodes = Default::default();
    counters.group.configs.iter_mut().for_each(|config| config.snapshots.interval_blocks = Some(1 << 20));
    (0..4).for_each(|replica| counters.start_node(replica));
    assert!(recover_after_deleted_proofs(counters, |counters| {
        fs::remove_dir_all(counters.group.configs[0].data_directory.join("results")).unwrap();
    }));
}

#[test]
#[should_panic(expected = "the results need a reset of the services")]
fn recovery_before_the_first_snapshot_recomputes_the_results_without_stored_proofs() {
    let counters = CounterGroup::start(|config| config.snapshots.interval_blocks = Some(1 << 20));
    counters.save_with_result(0..4);
    wait_until("replica 0 has stored a certificate", || {
        !counters.list_result_files(0, "certificates").is_empty()
    });
    assert!(recover_after_unstored_proofs(counters), "the results need a reset of the services");
}

/// The other members stop before the periodic certification, which is due 4 s after the first one.
#[test]
fn survivor_stores_the_proof_that_it_has_served_after_a_delay_or_at_its_stop() {
    for is_stopped in [false, true] {
        let mut counters = CounterGroup::start(|_| {});
        counters.save_with_result(0..4);
        wait_until("replica 0 has stored a certificate", || {
            !counters.list_result_files(0, "certificates").is_empty()
        });
        let index = counters.save_with_result(0..4).as_u64().unwrap();
        (usize::from(!is_stopped)..4).rev().for_each(|replica| counters.nodes[replica] = None);
        wait_until("the proof is stored", || {
            let inspection = stockade_results::inspect_results(&counters.group.configs[0].data_directory);
            inspection.unwrap().indexes.proven.contains_height(index)
        });
    }
}

#[test]
fn failed_sync_of_results_stops_the_replica() {
    let mut counters = CounterGroup::start(|_| {});
    counters.wait_for_state(3, "current");
    // `fdatasync` fails on this device, whichever height starts the first segment.
    let directory = counters.group.configs[3].data_directory.join("results");
    fs::create_dir_all(&directory).unwrap();
    for height in 1..10_000 {
        std::os::unix::fs::symlink("/dev/null", directory.join(format!("{height:020}.results"))).unwrap();
    }
    counters.save_with_result(0..3);
    let thread = counters.nodes[3].as_mut().unwrap().thread.as_mut().unwrap();
    wait_until("the replica has stopped", || thread.is_finished());
    let error = std::mem::replace(thread, std::thread::spawn(|| Ok(()))).join().unwrap().unwrap_err();
    assert!(error.to_string().contains("no result can be stored until a restart"), "{error}");
}

#[test]
fn member_prunes_no_result_whose_root_it_cannot_keep() {
    let counters = CounterGroup::start(enable_retention);
    counters.save_with_result(0..4);
    wait_until("replica 3 has kept a root", || !counters.list_result_files(3, "roots").is_empty());
    // The link makes `open` fail, as a lack of file descriptors would. The replica still reads the roots from its cache.
    let path = counters.list_result_files(3, "roots").remove(0);
    let (moved_path, link_path) = (path.with_extension("moved"), path.with_extension("link"));
    fs::hard_link(&path, &moved_path).unwrap();
    std::os::unix::fs::symlink(&path, &link_path).unwrap();
    fs::rename(link_path, &path).unwrap();
    let index = counters.save_with_result(0..4).as_u64().unwrap();
    counters.group.write_until_pruned(0..3, index);
    let first_index = counters.group.get_status(0)["first_index"].as_u64().unwrap();
    counters.group.write_until_pruned(0..3, first_index);
    assert!(counters.group.get_status(3)["first_index"].as_u64() <= Some(index), "the result is pruned");
    fs::rename(moved_path, path).unwrap();
    counters.group.write_until_pruned(0..4, index);
}
