//! State sync while `f` holders withhold or corrupt chunks.

use std::{
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use stockade_key_value::KeyValueStore;
use stockade_replica::{CatchUpRequest, Output, SNAPSHOT_CHUNK_BYTES, ServiceOutput, wire::Frame};
use stockade_types::{Channel, HistoryRequest};

use crate::harness::{Group, enable_retention, wait_until};

#[derive(Clone, Copy, Debug, PartialEq)]
enum HolderBehavior {
    Correct,
    Withhold,
    Corrupt,
}

/// The holders that were asked for a chunk, in the order of their first request, each with its request count.
#[derive(Default)]
struct ChunkRequests(Mutex<Vec<(usize, u64)>>);

impl ChunkRequests {
    /// Returns the position of `holder` in that order.
    fn record_request(&self, holder: usize) -> usize {
        let mut counts = self.0.lock().unwrap();
        let position = counts.iter().position(|(asked, _)| *asked == holder).unwrap_or_else(|| {
            counts.push((holder, 0));
            counts.len() - 1
        });
        counts[position].1 += 1;
        position
    }

    fn get_count(&self, position: usize) -> u64 {
        self.0.lock().unwrap().get(position).map_or(0, |(_, count)| *count)
    }
}

/// The last member catches up. It selects holders by measured cost, so `behaviors` apply to the first holders that it asks
/// for a chunk. Returns the duration of its download, and how many chunk requests each behavior handled.
fn measure_download(
    replica_count: usize,
    behaviors: &[HolderBehavior],
    size_mib: usize,
    interval_blocks: u64,
) -> (Duration, Vec<u64>) {
    let group = Group::create(replica_count, |config| {
        enable_retention(config);
        config.snapshots.interval_blocks = Some(interval_blocks);
    });
    let (late, requests) = (replica_count - 1, Arc::new(ChunkRequests::default()));
    let start_holder = |replica| {
        let (behaviors, requests) = (behaviors.to_vec(), requests.clone());
        group.start_filtered_node(replica, Arc::new(KeyValueStore::default()), move |output| match output {
            Output::ServeHistory {
                peer,
                request_id,
                request: CatchUpRequest::History(HistoryRequest::SnapshotPart { chunk_index: Some(_), .. }),
            } => match behaviors.get(requests.record_request(replica)) {
                Some(HolderBehavior::Withhold) => None,
                Some(HolderBehavior::Corrupt) => {
                    let body = Some(vec![7; SNAPSHOT_CHUNK_BYTES].into());
                    let frame = Frame::Response { request_id, body }.encode();
                    Some(Output::Send { peer, channel: Channel::Sync, frame })
                }
                Some(HolderBehavior::Correct) | None => Some(output),
            },
            output => Some(output),
        })
    };
    let _holders: Vec<_> = (0..late).map(start_holder).collect();
    let create_value = |key: usize| format!("{key:08}").repeat(1 << 17);
    let saved =
        (0..size_mib).map(|key| group.save_message(key % late, &format!("set {key} {}", create_value(key))));
    group.write_until_pruned(0..late, saved.map(|reply| reply["index"].as_u64().unwrap()).max().unwrap());
    assert_eq!(requests.get_count(0), 0, "a chunk was requested before the last member started");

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
    let request_counts = (0..behaviors.len()).map(|position| requests.get_count(position)).collect();
    (instants[instants.len() - 1] - instants[0], request_counts)
}

#[test]
fn restores_a_snapshot_while_f_holders_withhold_and_corrupt_chunks() {
    let (_, attack_counts) = measure_download(7, &[HolderBehavior::Withhold, HolderBehavior::Corrupt], 6, 32);
    assert!(attack_counts.iter().all(|count| *count > 0), "withheld and corrupted: {attack_counts:?}");
}

#[test]
#[ignore = "a measurement; run it with --release --nocapture"]
fn measures_the_download_rate() {
    for behavior in [HolderBehavior::Correct, HolderBehavior::Withhold, HolderBehavior::Corrupt].repeat(3) {
        let (duration, request_counts) = measure_download(7, &[behavior; 2], 128, 512);
        let rate = f64::from(128 << 20) / duration.as_secs_f64() / 1e6;
        println!(
            "{behavior:?}: {duration:.2?}, {rate:.1} MB/s, {request_counts:?} chunk requests to those holders"
        );
    }
}
