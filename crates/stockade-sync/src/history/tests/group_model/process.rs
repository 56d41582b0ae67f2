//! A running member: its [`CatchUp`], fetcher and storage, and the driver between them. Each write is followed by a barrier.

use std::{num::NonZeroU64, sync::Arc};

use bytes::Bytes;
use stockade_gossip::{Fetcher, Outcome};
use stockade_storage::{Reader, Storage, StorageEvent, Writer};
use stockade_types::*;

use super::{
    member::{Disk, SnapshotBehavior},
    network::{DELAY, Payload},
};
use crate::{
    history::tests::fixture::{History, serve_body},
    *,
};

const SNAPSHOT_INTERVAL_BLOCKS: NonZeroU64 = NonZeroU64::new(25).unwrap();
/// Slow writers take the same snapshots, as the node's schedule makes them do.
const SLOW_WINDOW_BLOCKS: u64 = 4 * SNAPSHOT_INTERVAL_BLOCKS.get();

pub struct Process {
    pub catch_up: CatchUp,
    pub reader: Reader,
    pub height: u64,
    replica: ReplicaId,
    retained_block_count: Option<u64>,
    pub writer: Writer,
    fetcher: Fetcher<CatchUpRequest>,
    linked: MemberSet,
    download: Option<Arc<SnapshotManifest>>,
    pub prunable_height: u64,
    snapshot_behavior: SnapshotBehavior,
    /// The height of the snapshot that is being written, and when it is complete.
    written_snapshot: Option<(u64, Instant)>,
}

/// The state after a block is its height.
pub fn create_checkpoint(height: u64) -> Checkpoint {
    Checkpoint { height, replay_from_height: height + 1, state: encode(&height).into() }
}

fn create_manifest(height: u64) -> SnapshotManifest {
    let state = create_checkpoint(height).state;
    SnapshotManifest {
        format_version: SNAPSHOT_FORMAT_VERSION,
        height,
        epoch: 0,
        replica_bytes: state.len() as u64,
        service_bytes: None,
        chunk_digests: vec![compute_chunk_digest(&state)],
    }
}

impl Process {
    pub fn start(
        now: Instant,
        history: &History,
        replica: ReplicaId,
        retained_block_count: Option<u64>,
        snapshot_behavior: SnapshotBehavior,
        disk: &mut Disk,
    ) -> Self {
        let read_snapshot = |heights: std::ops::RangeInclusive<u64>| {
            Ok(disk
                .snapshots
                .keys()
                .rfind(|id| heights.contains(&id.height))
                .map(|id| create_checkpoint(id.height)))
        };
        let check_event = |event| assert!(!matches!(event, StorageEvent::Failed(_)), "{event:?}");
        let Storage { recovered, replay, writer, reader } =
            stockade_storage::open_with_snapshots(&disk.create_config(history), read_snapshot, check_event)
                .unwrap();
        let replayed_height = replay.last().map(|block| block.header.height);
        let mut fetcher = Fetcher::new(replica.to_index() as u64);
        fetcher.set_paced_keys(|request: &CatchUpRequest| request.is_paced());
        let mut process = Self {
            catch_up: CatchUp::new(replica),
            height: replayed_height
                .max(recovered.checkpoint.map(|checkpoint| checkpoint.height))
                .unwrap_or(0),
            reader,
            replica,
            retained_block_count,
            writer,
            fetcher,
            linked: MemberSet::EMPTY,
            download: None,
            prunable_height: 0,
            snapshot_behavior,
            written_snapshot: None,
        };
        // These reads are the scrub.
        super::checks::read_items(&process.reader);
        let policy = match snapshot_behavior.inherits_interval {
            true => SnapshotPolicy::from_inherited_interval(disk.inherited_interval),
            false => {
                SnapshotPolicy::Configured { interval_blocks: SNAPSHOT_INTERVAL_BLOCKS, has_service: false }
            }
        };
        let settings =
            SnapshotSettings { policy, has_retention: retained_block_count.is_some(), ..Default::default() };
        process.report_input(now, history, StorageInput::Settings(settings));
        for (id, certification) in disk.snapshots.clone() {
            process.report_input(
                now,
                history,
                StorageInput::SnapshotStored { id, size_bytes: 8, certification },
            );
        }
        process.report_input(now, history, StorageInput::Scrub { is_pending: false });
        process
    }

    fn call_catch_up<T>(
        &mut self,
        now: Instant,
        history: &History,
        operation: impl FnOnce(&mut CatchUp, &CatchUpContext) -> T,
    ) -> T {
        let (group, lane_tips) = (&history.group, history.compute_lane_tips(self.height));
        let digest = history
            .read_final_block(self.height)
            .map_or(group.epochs.get_group_id(), |block| block.summary.block);
        let context = CatchUpContext {
            now,
            key: &group.keys[self.replica.to_index() % group.keys.len()],
            position: HistoryPosition {
                height: self.height,
                digest,
                lane_tips: &lane_tips,
                epochs: &group.epochs,
            },
            delivered_epochs: &group.epochs,
            signing_epoch: 0,
            peers: group.membership.members.without(self.replica),
            former_members: MemberSet::EMPTY,
            round_trip: 2 * DELAY,
        };
        operation(&mut self.catch_up, &context)
    }

    pub fn report_input(&mut self, now: Instant, history: &History, input: StorageInput) {
        self.call_catch_up(now, history, |catch_up, context| catch_up.handle_storage_input(context, input));
    }

    pub fn reset_link(&mut self, now: Instant, peer: ReplicaId, is_connected: bool) {
        self.catch_up.reset_link(now, peer, is_connected);
        self.linked = if is_connected { self.linked.with(peer) } else { self.linked.without(peer) };
        if is_connected {
            self.fetcher.handle_connected(peer)
        } else {
            self.fetcher.handle_disconnected(peer)
        }
    }

    pub fn serve_request(&self, request: CatchUpRequest, disk: &Disk) -> Option<Bytes> {
        let CatchUpRequest::History(HistoryRequest::SnapshotPart { digest, chunk_index }) = request else {
            return serve_body(&self.reader, request);
        };
        let height = disk.snapshots.keys().find(|id| id.digest == digest)?.height;
        Some(chunk_index.map_or(encode(&create_manifest(height)).into(), |_| create_checkpoint(height).state))
    }

    /// Returns `None` for a late response.
    pub fn handle_response(
        &mut self,
        now: Instant,
        history: &History,
        peer: ReplicaId,
        request_id: u64,
        body: Option<Bytes>,
    ) -> Option<Outcome> {
        let request = self.fetcher.match_response(peer, request_id).ok()?;
        let outcome = body.map_or(Outcome::Missing, |body| {
            self.call_catch_up(now, history, |catch_up, context| {
                catch_up.handle_response(context, peer, request, body)
            })
        });
        self.fetcher.record_outcome(now, peer, request_id, outcome);
        Some(outcome)
    }

    /// Appends the next block of `history`.
    pub fn deliver_block(
        &mut self,
        now: Instant,
        history: &History,
        certificate: Option<Arc<Certificate>>,
        disk: &mut Disk,
    ) {
        let (block, batches) = &history.blocks[self.height as usize];
        self.append_block(
            now,
            history,
            FinalBlock { certificate, ..FinalBlock::clone(block) },
            batches,
            disk,
        );
    }

    fn append_block(
        &mut self,
        now: Instant,
        history: &History,
        block: FinalBlock,
        batches: &[Bytes],
        disk: &mut Disk,
    ) {
        for encoding in batches {
            self.writer.append(LogRecord::Batch(Arc::new(
                Batch::decode(block.header.group_id, encoding.clone()).unwrap(),
            )));
        }
        let is_snapshot_due = self.catch_up.is_snapshot_due(&block, block.header.timestamp_ms);
        self.height += 1;
        self.writer.append(LogRecord::Final(Arc::new(block)));
        if is_snapshot_due {
            self.writer.append(LogRecord::Checkpoint(Arc::new(create_checkpoint(self.height))));
            disk.checkpoint_height = self.height;
            let is_selected = self.snapshot_behavior.write_duration.is_zero()
                || self.height.is_multiple_of(SLOW_WINDOW_BLOCKS);
            if is_selected && self.written_snapshot.is_none() {
                self.written_snapshot = Some((self.height, now + self.snapshot_behavior.write_duration));
                self.report_input(now, history, StorageInput::SnapshotInProgress(Some(self.height)));
            }
            self.finish_due_snapshot(now, history, disk);
        }
        assert!(self.writer.flush_items());
    }

    fn finish_due_snapshot(&mut self, now: Instant, history: &History, disk: &mut Disk) {
        if let Some((height, _)) = self.written_snapshot.take_if(|(_, finished_at)| *finished_at <= now) {
            self.store_snapshot(now, history, &create_manifest(height), disk);
            self.report_input(now, history, StorageInput::SnapshotInProgress(None));
        }
    }

    fn store_snapshot(
        &mut self,
        now: Instant,
        history: &History,
        manifest: &SnapshotManifest,
        disk: &mut Disk,
    ) {
        disk.snapshots.entry(manifest.compute_id()).or_default();
        self.report_input(now, history, StorageInput::from_new_snapshot(manifest));
    }

    /// Returns what to send.
    pub fn run_step(
        &mut self,
        now: Instant,
        history: &History,
        disk: &mut Disk,
    ) -> Vec<(ReplicaId, Payload)> {
        self.finish_due_snapshot(now, history, disk);
        self.execute_events(now, history, disk);
        while let Some(fetched) = self.call_catch_up(now, history, CatchUp::poll_block) {
            let block = &history.blocks[self.height as usize].0;
            assert_eq!(fetched.header, block.header);
            self.writer.store_items(Vec::from_iter(fetched.proof.map(Arc::new).map(HistoryItem::Proof)));
            let batches: Vec<_> = fetched.batches.iter().map(|batch| batch.encoding.clone()).collect();
            self.append_block(
                now,
                history,
                FinalBlock { certificate: fetched.certificate, ..FinalBlock::clone(block) },
                &batches,
                disk,
            );
        }
        self.prune_log(now);
        self.report_input(now, history, StorageInput::History(self.describe_history()));
        self.call_catch_up(now, history, CatchUp::run_tick);
        self.execute_events(now, history, disk);
        let needs = self.call_catch_up(now, history, CatchUp::collect_needs);
        self.fetcher.set_needs(now, needs);
        self.execute_events(now, history, disk);

        let mut packets: Vec<_> = self.linked.iter().map(|peer| (peer, Payload::Head(self.height))).collect();
        self.catch_up.send_frames(now, |peer, frame| {
            packets.push((peer, Payload::Frame(frame)));
            true
        });
        while let Some((peer, request_id, request)) = self.fetcher.poll_request(now) {
            packets.push((peer, Payload::Request(request_id, request)));
        }
        packets
    }

    pub fn get_expired_height(&self) -> u64 {
        self.retained_block_count.map_or(0, |block_count| self.height.saturating_sub(block_count))
    }

    pub fn prune_log(&self, now: Instant) {
        let expired_height = self.get_expired_height();
        if expired_height.min(self.prunable_height) > self.reader.get_lowest_height()
            && now.0.is_multiple_of(1_000_000)
        {
            self.writer.prune_below(expired_height.min(self.prunable_height));
            assert!(self.writer.flush_items());
        }
    }

    pub fn describe_history(&self) -> StoredHistory {
        StoredHistory {
            first_height: self.reader.get_first_height(),
            final_height: self.reader.get_final_height(),
            stored_height: self.reader.get_stored_height(),
            held_ranges: self.reader.get_held_ranges(),
            damaged_ranges: self.reader.get_damaged_ranges(),
            unconfirmed_ranges: self.reader.get_unconfirmed_ranges(),
            expired_height: self.get_expired_height(),
            min_pinned_height: self
                .retained_block_count
                .map_or(0, |count| self.height.saturating_sub(2 * count)),
            is_space_low: false,
        }
    }

    pub fn install_checkpoint(&mut self, history: &History, checkpoint: Checkpoint, disk: &mut Disk) {
        (self.height, disk.checkpoint_height) = (checkpoint.height, checkpoint.height);
        let first_index = history.blocks[self.height as usize - 1].0.summary.get_end_index();
        self.writer.install_checkpoint(Arc::new(checkpoint), Vec::new(), first_index);
        assert!(self.writer.flush_items());
    }

    fn execute_events(&mut self, now: Instant, history: &History, disk: &mut Disk) {
        while let Some(event) = self.catch_up.poll_event() {
            match event {
                CatchUpEvent::Service(output) => self.execute_output(now, history, output, disk),
                CatchUpEvent::StoreItems(items) => self.writer.store_items(items),
                CatchUpEvent::QueryDisk(query) => {
                    assert!(self.writer.flush_items());
                    self.report_input(now, history, StorageInput::Report(query.read_report(&self.reader)));
                }
                CatchUpEvent::Restored { checkpoint, .. } => {
                    self.install_checkpoint(history, checkpoint, disk)
                }
                CatchUpEvent::EpochProof(_) | CatchUpEvent::HistoryAbandoned => {
                    panic!("unexpected event {event:?}")
                }
            }
        }
    }

    fn execute_output(&mut self, now: Instant, history: &History, output: ServiceOutput, disk: &mut Disk) {
        match output {
            ServiceOutput::DeleteSnapshot(id) => _ = disk.snapshots.remove(&id),
            ServiceOutput::StoreCertification(certification) => {
                _ = disk.snapshots.insert(certification.offer.id, Some(certification))
            }
            ServiceOutput::StoreInheritedInterval(interval_blocks) => {
                disk.inherited_interval = interval_blocks
            }
            ServiceOutput::AllowPruning { height } => self.prunable_height = height,
            ServiceOutput::OpenDownload(manifest) => {
                let digest = self.download.insert(manifest).compute_id().digest;
                self.report_input(
                    now,
                    history,
                    StorageInput::DownloadOpened { digest, missing_chunks: vec![0] },
                );
            }
            ServiceOutput::StoreChunk { .. } => self.report_input(now, history, StorageInput::ChunkStored),
            ServiceOutput::FinishDownload => {
                let manifest = self.download.take().unwrap();
                self.store_snapshot(now, history, &manifest, disk);
                let (digest, replica_state) =
                    (manifest.compute_id().digest, create_checkpoint(manifest.height).state);
                self.report_input(now, history, StorageInput::DownloadFinished { digest, replica_state });
            }
            _ => {}
        }
    }
}
