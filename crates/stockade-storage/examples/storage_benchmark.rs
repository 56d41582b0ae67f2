//! Measures sync latency, append throughput, reads, id lookups and start-up.
//!
//! `cargo run --release -p stockade-storage --example storage_benchmark -- DIRECTORY [LOG_GIB]`
//!
//! All files are created in a temporary directory below `DIRECTORY`. `LOG_GIB` defaults to 1; 0 measures syncs only.

use std::{
    fs,
    path::Path,
    sync::{Arc, Barrier, mpsc},
    thread,
    time::{Duration, Instant},
};

use bytes::Bytes;
use rustix::fs::{Advice, fadvise};
use stockade_storage::{BACK_PRESSURE_BYTES, IdLookup, Storage, StorageConfig, StorageEvent};
use stockade_types::{testing::TestGroup, *};

const PAYLOAD_BYTES: usize = 512;
const BLOCK_COUNT: u32 = 250;
/// A quarter of the block interval.
const STEP_INTERVAL: Duration = Duration::from_millis(10);
const READ_COUNT: usize = 5000;

/// Generates the records of a group of 40 members.
struct Generator {
    group: TestGroup,
    certificate: Arc<Certificate>,
    lane_tips: Vec<LaneTip>,
    unordered_batches: Vec<Arc<Batch>>,
    batch_count: usize,
    message_count: u64,
    height: u64,
}

impl Generator {
    fn new() -> Self {
        let group = TestGroup::new(40);
        let block = BlockRef { epoch: 0, view: 0, height: 1, digest: Digest::ZERO };
        Self {
            certificate: Arc::new(group.create_certificate(block, Digest::ZERO)),
            lane_tips: (0..40).map(|index| LaneTip::empty(LaneId(2 * index))).collect(),
            group,
            unordered_batches: Vec::new(),
            batch_count: 0,
            message_count: 0,
            height: 0,
        }
    }

    fn create_config(&self, directory: &Path) -> StorageConfig {
        StorageConfig::new(directory, self.group.membership.group_id, self.group.keys[0].get_public_key())
    }

    fn create_message(&self, index: u64) -> Message {
        Message::new(self.group.membership.group_id, &index.to_le_bytes(), 0, &[7; PAYLOAD_BYTES]).unwrap()
    }

    fn create_batch(&mut self, message_count: u64) -> LogRecord {
        let messages =
            (self.message_count..).take(message_count as usize).map(|index| self.create_message(index));
        let content = BatchContent::Messages(messages.collect());
        let tip = &mut self.lane_tips[self.batch_count % 40];
        let batch =
            Arc::new(Batch::seal(self.group.membership.group_id, &self.group.keys[0], 0, *tip, content));
        *tip = batch.to_tip();
        self.batch_count += 1;
        self.message_count += message_count;
        self.unordered_batches.push(batch.clone());
        LogRecord::Batch(batch)
    }

    fn create_block(&mut self) -> [LogRecord; 2] {
        self.height += 1;
        let batches = std::mem::take(&mut self.unordered_batches);
        let tips: Vec<_> = batches.iter().map(|batch| batch.to_tip()).collect();
        let mut messages = Vec::new();
        for (batch_index, batch) in (0..).zip(&batches) {
            messages.extend((0..).zip(&batch.messages).map(|(entry_index, message)| DeliveredMessage {
                id: message.get_id(),
                expires_at_ms: 0,
                batch_index,
                entry_index,
            }));
        }
        let header = BlockHeader {
            format_version: FORMAT_VERSION,
            group_id: self.group.membership.group_id,
            epoch: 0,
            view: 0,
            height: self.height,
            parent: Digest::ZERO,
            timestamp_ms: 0,
            backlog_bytes: 0,
            cut: tips.iter().rev().take(40).copied().collect(),
            next_epoch: None,
        };
        let summary = DeliverySummary {
            previous: Digest::ZERO,
            height: self.height,
            block: Digest::ZERO,
            timestamp_ms: 0,
            first_index: self.message_count - messages.len() as u64,
            message_count: messages.len() as u32,
            root: Digest::ZERO,
        };
        let proposal =
            Proposal { view: 0, header: header.clone(), signature: Signature([1; 64]), digest: Digest::ZERO };
        let certificate = Some(self.certificate.clone());
        let block = FinalBlock {
            header,
            summary,
            certificate,
            batches: tips,
            messages,
            records: Vec::new(),
            next_epoch: None,
        };
        [LogRecord::Proposal(Arc::new(proposal)), LogRecord::Final(Arc::new(block))]
    }

    fn create_state(&self) -> SigningState {
        let signatures =
            self.certificate.signatures.iter().map(|vote| (vote.signer, vote.signature)).collect();
        let prepared = Some(Arc::new(PrepareCertificate { block: self.certificate.block, signatures }));
        SigningState { prepared, ..SigningState::default() }
    }
}

/// Returns the storage and a function that syncs and waits for the completion.
fn open_storage(config: &StorageConfig) -> (Storage, impl Fn(&Storage, SigningState) + use<>) {
    let (sender, events) = mpsc::channel();
    let storage = stockade_storage::open(config, move |event| drop(sender.send(event))).unwrap();
    (storage, move |storage: &Storage, state| {
        storage.writer.sync(0, Some(state));
        let event = events.recv().unwrap();
        assert!(matches!(event, StorageEvent::Synced { .. }), "{event:?}");
    })
}

/// Returns the CPU time of the running threads whose name starts with `prefix`.
fn read_cpu_seconds(prefix: &str) -> f64 {
    let read_thread = |path: &Path| {
        fs::read_to_string(path.join("comm")).ok().filter(|name| name.starts_with(prefix))?;
        fs::read_to_string(path.join("schedstat")).ok()?.split(' ').next()?.parse::<f64>().ok()
    };
    let threads = fs::read_dir("/proc/self/task").unwrap().flatten();
    threads.filter_map(|entry| read_thread(&entry.path())).sum::<f64>() / 1e9
}

fn print_latencies(name: &str, mut latencies: Vec<Duration>) {
    latencies.sort_unstable();
    let [p50, p99] = [50, 99].map(|percent| latencies[latencies.len() * percent / 100]);
    println!("{name}: p50 {p50:.1?}, p99 {p99:.1?}, max {:.1?}", latencies[latencies.len() - 1]);
}

/// Runs 25 blocks per second of 160 messages on each writer. A block has three syncs: for an own batch, for the
/// proposal, and for the body. Its final record follows without one.
fn measure_syncs(directory: &Path, writer_count: u32) {
    let mut generator = Generator::new();
    let create_steps = |_| {
        let own_batch = generator.create_batch(4);
        let body = (1..40).map(|_| generator.create_batch(4)).collect();
        let [proposal, block] = generator.create_block();
        [vec![own_batch], vec![proposal], body, vec![block]]
    };
    let steps: Vec<Vec<LogRecord>> = (0..BLOCK_COUNT).flat_map(create_steps).collect();
    let barrier = Barrier::new(writer_count as usize);
    let run_writer = |writer_index: u32| {
        let directory = tempfile::tempdir_in(directory).unwrap();
        let (storage, sync_state) = open_storage(&generator.create_config(directory.path()));
        barrier.wait();
        let first_time = Instant::now() + STEP_INTERVAL * writer_index / writer_count;
        let run_step = |(step_index, records): (u32, &Vec<LogRecord>)| {
            thread::sleep(
                (first_time + STEP_INTERVAL * step_index).saturating_duration_since(Instant::now()),
            );
            let start_time = Instant::now();
            records.iter().for_each(|record| storage.writer.append(record.clone()));
            (!matches!(records[0], LogRecord::Final(_))).then(|| {
                // An own batch and a commit vote each change more of the state than its prepare vote.
                let lane_tip = LaneTip { sequence: u64::from(step_index / 2), ..LaneTip::empty(LaneId(0)) };
                sync_state(&storage, SigningState { lane_tips: vec![lane_tip], ..generator.create_state() });
                start_time.elapsed()
            })
        };
        let latencies: Vec<_> = (0..).zip(&steps).filter_map(run_step).collect();
        if barrier.wait().is_leader() {
            let cores =
                read_cpu_seconds("storage-") / first_time.elapsed().as_secs_f64() / f64::from(writer_count);
            println!("{writer_count} writers: {cores:.4} cores each");
        }
        barrier.wait();
        latencies
    };
    let latencies = thread::scope(|scope| {
        let threads: Vec<_> = (0..writer_count).map(|index| scope.spawn(move || run_writer(index))).collect();
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    });
    print_latencies(&format!("{writer_count} writers: sync"), latencies);
}

/// Appends blocks of 4,000 messages, with one sync each and checkpoints whose replay range is 720,000 messages.
fn measure_appends(config: &StorageConfig, generator: &mut Generator, log_bytes: u64) {
    let on_event = |event| assert!(matches!(event, StorageEvent::Synced { .. }), "{event:?}");
    let storage = stockade_storage::open(config, on_event).unwrap();
    let start_time = Instant::now();
    while generator.message_count * (PAYLOAD_BYTES as u64) < log_bytes {
        (0..40).for_each(|_| storage.writer.append(generator.create_batch(100)));
        generator.create_block().into_iter().for_each(|record| storage.writer.append(record));
        let height = generator.height;
        if height.is_multiple_of(50) {
            let replay_from_height = height.saturating_sub(180) + 1;
            let checkpoint = Checkpoint { height, replay_from_height, state: Bytes::new() };
            storage.writer.append(LogRecord::Checkpoint(Arc::new(checkpoint)));
        }
        storage.writer.sync(height, Some(generator.create_state()));
        while storage.writer.get_queued_bytes() > BACK_PRESSURE_BYTES {
            thread::sleep(Duration::from_millis(1));
        }
    }
    assert!(storage.reader.wait_for_height(generator.height, Duration::from_secs(600)));
    let (seconds, message_count) = (start_time.elapsed().as_secs_f64(), generator.message_count as f64);
    let megabytes_per_s = storage.reader.get_disk_usage().used_bytes as f64 / 1e6 / seconds;
    println!("append: {:.0} messages/s, {megabytes_per_s:.0} MB/s", message_count / seconds);
    for name in ["storage-writer", "storage-index", "storage-merge"] {
        println!("{name}: {:.0} ns of CPU per message", read_cpu_seconds(name) * 1e9 / message_count);
    }
}

fn evict_page_cache(directory: &Path) {
    for path in fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()) {
        if path.is_dir() {
            evict_page_cache(&path);
        } else {
            fadvise(fs::File::open(path).unwrap(), 0, None, Advice::DontNeed).unwrap();
        }
    }
}

fn measure_reads(config: &StorageConfig, generator: &Generator, cache_state: &str) {
    let start_time = Instant::now();
    let (Storage { replay, reader, writer: _writer, .. }, _) = open_storage(config);
    let block_count = replay.count();
    println!("{cache_state}: start-up with {block_count} replayed blocks: {:.1?}", start_time.elapsed());
    let measure_operation = |name: &str, operation: &dyn Fn(u64, Digest)| {
        let mut rng = fastrand::Rng::with_seed(name.len() as u64);
        let run_operation = |_| {
            let index = rng.u64(..generator.message_count);
            let message_id = generator.create_message(index).get_id();
            let start_time = Instant::now();
            operation(index, message_id);
            start_time.elapsed()
        };
        print_latencies(&format!("{cache_state}: {name}"), (0..READ_COUNT).map(run_operation).collect());
    };
    measure_operation("unknown id", &|_, message_id| {
        let unknown_id = Digest(message_id.0.map(|byte| !byte));
        assert!(matches!(reader.find_message(unknown_id), IdLookup::Absent { .. }));
    });
    measure_operation("known id", &|index, message_id| {
        assert_eq!(reader.find_message(message_id), IdLookup::Found { height: index / 4000 + 1, index });
    });
    measure_operation("message by index", &|index, message_id| {
        let offset = (index % 4000) as usize;
        let messages =
            reader.read_messages(reader.find_height(index).unwrap(), offset..offset + 1, usize::MAX);
        assert_eq!(messages.unwrap()[0].get_id(), message_id);
    });
    let (start_time, heights) = (Instant::now(), 1..=generator.height.min(500));
    let batches = heights.flat_map(|height| reader.read_batches(height, 0..40).unwrap());
    let megabytes = batches.map(|batch| batch.len()).sum::<usize>() as f64 / 1e6;
    println!("{cache_state}: sequential batches: {:.0} MB/s", megabytes / start_time.elapsed().as_secs_f64());
}

fn main() {
    let mut arguments = std::env::args().skip(1);
    let directory = arguments.next().expect("usage: storage_benchmark DIRECTORY [LOG_GIB]");
    let log_gib: u64 = arguments.next().map_or(1, |text| text.parse().expect("LOG_GIB is an integer"));
    let directory = tempfile::tempdir_in(directory).expect("DIRECTORY is a writable directory");
    if log_gib > 0 {
        let mut generator = Generator::new();
        let config = generator.create_config(&directory.path().join("history"));
        measure_appends(&config, &mut generator, log_gib << 30);
        measure_reads(&config, &generator, "warm");
        evict_page_cache(&config.directory);
        measure_reads(&config, &generator, "cold");
        let status = fs::read_to_string("/proc/self/status").unwrap();
        println!("peak RSS: {}", status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap().trim());
    }
    for writer_count in [2, 40] {
        measure_syncs(directory.path(), writer_count);
    }
}
