//! State sync while `f` holders withhold or corrupt chunks.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::{Duration, Instant},
};

use stockade_key_value::KeyValueStore;
use stockade_replica::{Output, SNAPSHOT_CHUNK_BYTES, ServiceOutput, SyncRequest, wire::Frame};
use stockade_types::{Channel, HistoryRequest};

use crate::harness::{Group, enable_retention, wait_until};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Conduct {
    Correct,
    Withhold,
    Corrupt,
}

/// The first members behave as `conducts` says, and the last one syncs. Returns the duration of its download, and
/// how many chunk requests got no correct response.
fn run_state_sync(
    replica_count: usize,
    conducts: &[Conduct],
    size_mib: usize,
    interval_blocks: u64,
) -> (Duration, u64) {
    let group = Group::create(replica_count, |config| {
        enable_retention(config);
        config.snapshots.interval_blocks = Some(interval_blocks);
    });
    let (late, attack_count) = (replica_count - 1, Arc::new(AtomicU64::new(0)));
    let start_holder = |replica| {
        let (conduct, attack_count) =
            (conducts.get(replica).map_or(Conduct::Correct, |conduct| *conduct), attack_count.clone());
        group.start_filtered_node(replica, Arc::new(KeyValueStore::default()), move |output| match output {
            Output::ServeHistory {
                peer,
                request_id,
                request: SyncRequest::History(HistoryRequest::SnapshotPart { chunk_index: Some(_), .. }),
            } if conduct != Conduct::Correct => {
                attack_count.fetch_add(1, Ordering::Relaxed);
                let frame =
                    Frame::Response { request_id, body: Some(vec![7; SNAPSHOT_CHUNK_BYTES].into()) }.encode();
                (conduct == Conduct::Corrupt).then_some(Output::Send { peer, channel: Channel::Sync, frame })
            }
            output => Some(output),
        })
    };
    let _holders: Vec<_> = (0..late).map(start_holder).collect();
    let create_value = |key: usize| format!("{key:08}").repeat(1 << 17);
    let saved =
        (0..size_mib).map(|key| group.save_message(key % late, &format!("set {key} {}", create_value(key))));
    group.write_until_pruned(0..late, saved.map(|reply| reply["index"].as_u64().unwrap()).max().unwrap());

    let (store, (sender, instants)) = (Arc::new(KeyValueStore::default()), std::sync::mpsc::channel());
    let _late = group.start_filtered_node(late, store.clone(), move |output| {
        if matches!(output, Output::Service(ServiceOutput::OpenDownload(_) | ServiceOutput::FinishDownload)) {
            sender.send(Instant::now()).ok();
        }
        Some(output)
    });
    group.save_message(late, "set last write");
    wait_until("the store has caught up", || store.get_value("last").is_some());
    assert!(
        (0..size_mib).all(|key| store.get_value(&key.to_string()).as_deref() == Some(&create_value(key)))
    );
    let instants: Vec<_> = instants.try_iter().collect();
    (instants[instants.len() - 1] - instants[0], attack_count.load(Ordering::Relaxed))
}

#[test]
fn restores_a_snapshot_while_f_holders_withhold_and_corrupt_chunks() {
    let (_, attack_count) = run_state_sync(7, &[Conduct::Withhold, Conduct::Corrupt], 6, 32);
    assert!(attack_count > 0);
}

#[test]
#[ignore = "a measurement; run it with --release --nocapture"]
fn measures_the_download_rate() {
    for conduct in [Conduct::Correct, Conduct::Withhold, Conduct::Corrupt].repeat(3) {
        let (duration, attack_count) = run_state_sync(7, &[conduct; 2], 128, 512);
        let rate = f64::from(128 << 20) / duration.as_secs_f64() / 1e6;
        println!("{conduct:?}: {duration:.2?}, {rate:.1} MB/s, {attack_count} chunk requests attacked");
    }
}
