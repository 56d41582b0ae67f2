//! The thread that writes and deletes snapshots.
//!
//! Invariant: a failure loses only derived data, so it is logged and the replica continues. A failed creation is a
//! warning until one succeeds. A snapshot's signatures cannot be derived, so their write is repeated until it succeeds.
//! Memory: one snapshot in creation, a certification per held snapshot, and the replica's window of downloaded chunks.

mod retention;
mod schedule;
mod service_reader;
mod store;

use std::{
    collections::BTreeMap,
    fmt::Display,
    io::{self, Read},
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, AtomicUsize, Ordering},
        mpsc,
    },
    thread::JoinHandle,
    time::{Duration, Instant},
};

use stockade_replica::{
    ServiceOutput, SnapshotCertification, SnapshotId, SnapshotSource, StorageInput, write_replica_state,
};
use stockade_storage::Reader;
use stockade_types::Digest;

pub(super) use self::retention::Retention;
pub(crate) use self::store::{PartialSnapshot, SNAPSHOT_DIRECTORY, SnapshotStore};
use self::{schedule::SnapshotSchedule, service_reader::ServiceReader};
use super::{lock, spawn_thread};
use crate::notifier::Notifier;

/// Storage makes a delivered block readable within milliseconds, unless the disk has stalled.
const STORAGE_TIMEOUT: Duration = Duration::from_secs(10);
const CERTIFICATION_RETRY_INTERVAL: Duration = Duration::from_secs(1);

type ServiceBytes = Option<Box<dyn Read + Send>>;

enum Job {
    Create(Arc<SnapshotSource>, ServiceBytes),
    /// `completion` is dropped at the job's end.
    StoreLocalSnapshot {
        store: Arc<SnapshotStore>,
        block: (u64, Digest),
        state: Box<dyn Read + Send>,
        completion: mpsc::Sender<()>,
    },
    Output(ServiceOutput),
    Stop,
}

#[derive(Clone)]
pub(super) struct SnapshotJobs {
    sender: mpsc::Sender<Job>,
    store: Arc<SnapshotStore>,
    /// The snapshots that are queued or being written.
    pending_count: Arc<AtomicUsize>,
    pub schedule: Arc<Mutex<SnapshotSchedule>>,
    notifier: Notifier,
    is_stopping: Arc<AtomicBool>,
    thread: Arc<Mutex<Option<JoinHandle<()>>>>,
}

impl SnapshotJobs {
    /// Starts the thread, which ends at [`Self::stop_thread`], or when the last clone is dropped.
    pub fn start(store: Arc<SnapshotStore>, reader: Reader, notifier: Notifier) -> io::Result<Self> {
        let ((sender, jobs), pending_count) = (mpsc::channel(), Arc::<AtomicUsize>::default());
        let (schedule, is_stopping) = (Arc::<Mutex<_>>::default(), Arc::<AtomicBool>::default());
        let worker = Worker {
            store: store.clone(),
            reader,
            notifier: notifier.clone(),
            schedule: schedule.clone(),
            is_stopping: is_stopping.clone(),
            download: None,
            unwritten_certifications: BTreeMap::new(),
        };
        let shared_count = pending_count.clone();
        let thread = spawn_thread("snapshots", move || worker.run_jobs(&jobs, &shared_count))?;
        Ok(Self {
            sender,
            store,
            pending_count,
            schedule,
            notifier,
            is_stopping,
            thread: Arc::new(Some(thread).into()),
        })
    }

    /// Abandons a snapshot that waits for the service, and returns once the thread no longer accesses the directory.
    pub fn stop_thread(&self) {
        self.is_stopping.store(true, Ordering::Relaxed);
        self.sender.send(Job::Stop).ok();
        lock(&self.thread).take().map(JoinHandle::join);
    }

    pub fn is_creating(&self) -> bool {
        self.pending_count.load(Ordering::Relaxed) > 0
    }

    /// Skips a snapshot that is not required if the previous one is still being written. Only one thread calls it.
    /// The peers learn of the snapshot before `open_service_state` is called, which can take most of the time.
    pub fn create_snapshot<E: Display>(
        &self,
        source: Arc<SnapshotSource>,
        open_service_state: impl FnOnce() -> Result<ServiceBytes, E>,
    ) -> Result<(), E> {
        if source.is_required || !self.is_creating() {
            let report_height =
                |height| self.notifier.send_storage_input(StorageInput::SnapshotInProgress(height));
            report_height(Some(source.height));
            let service_state = open_service_state().inspect_err(|error| {
                self.store.record_creation_error(source.height, error);
                report_height(None);
            })?;
            self.pending_count.fetch_add(1, Ordering::Relaxed);
            self.sender.send(Job::Create(source, service_state)).ok();
        }
        Ok(())
    }

    /// Writes the service's `state` after `block`, a height and its summary's digest, in place of the other snapshots of
    /// `store`. The returned channel closes once that has ended.
    pub fn store_local_snapshot(
        &self,
        store: Arc<SnapshotStore>,
        block: (u64, Digest),
        state: Box<dyn Read + Send>,
    ) -> mpsc::Receiver<()> {
        let (completion, receiver) = mpsc::channel();
        self.pending_count.fetch_add(1, Ordering::Relaxed);
        self.sender.send(Job::StoreLocalSnapshot { store, block, state, completion }).ok();
        receiver
    }

    pub fn execute_output(&self, output: ServiceOutput) {
        self.sender.send(Job::Output(output)).ok();
    }
}

struct Worker {
    store: Arc<SnapshotStore>,
    reader: Reader,
    notifier: Notifier,
    schedule: Arc<Mutex<SnapshotSchedule>>,
    is_stopping: Arc<AtomicBool>,
    download: Option<PartialSnapshot>,
    unwritten_certifications: BTreeMap<SnapshotId, SnapshotCertification>,
}

impl Worker {
    fn run_jobs(mut self, jobs: &mpsc::Receiver<Job>, pending_count: &AtomicUsize) {
        while let Some(job) = self.receive_job(jobs) {
            match job {
                Job::Create(source, service_state) => {
                    if let Err(error) = self.create_snapshot(&source, service_state) {
                        tracing::warn!(height = source.height, %error, "cannot create a snapshot");
                        self.store.record_creation_error(source.height, &error);
                    }
                    self.notifier.send_storage_input(StorageInput::SnapshotInProgress(None));
                    pending_count.fetch_sub(1, Ordering::Relaxed);
                }
                Job::StoreLocalSnapshot { store, block: (height, summary_digest), state, completion } => {
                    let write_digest =
                        |output: &mut dyn io::Write| output.write_all(&summary_digest.0).map(|()| 0);
                    let result = ServiceReader::start(state, self.is_stopping.clone())
                        .and_then(|state| store.create_snapshot(height, write_digest, Some(Box::new(state))));
                    match result.map(|manifest| manifest.compute_id()) {
                        Ok(new_id) => (store.list_ids().into_iter().filter(|&id| id != new_id))
                            .for_each(|id| store.delete_snapshot(id)),
                        Err(error) => tracing::warn!(height, %error, "cannot store the service's state"),
                    }
                    pending_count.fetch_sub(1, Ordering::Relaxed);
                    drop(completion);
                }
                Job::Stop => return,
                Job::Output(output) => {
                    let manifest = match &output {
                        ServiceOutput::OpenDownload(manifest) => Some(manifest.clone()),
                        _ => self.download.as_ref().map(|download| download.manifest.clone()),
                    };
                    if let Err(error) = self.execute_output(output) {
                        tracing::warn!(%error, "cannot store a downloaded snapshot");
                        self.download = None;
                        let needs_older_space =
                            matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
                                && manifest.is_some_and(|manifest| self.store.discard_download(&manifest));
                        self.notifier.send_storage_input(StorageInput::DownloadFailed { needs_older_space });
                    }
                }
            }
        }
    }

    /// Repeats the failed writes of certifications while it waits.
    fn receive_job(&mut self, jobs: &mpsc::Receiver<Job>) -> Option<Job> {
        loop {
            self.unwritten_certifications
                .retain(|_, certification| self.store.write_certification(certification).is_err());
            if self.unwritten_certifications.is_empty() {
                return jobs.recv().ok();
            }
            match jobs.recv_timeout(CERTIFICATION_RETRY_INTERVAL) {
                Err(mpsc::RecvTimeoutError::Timeout) => {}
                result => return result.ok(),
            }
        }
    }

    fn create_snapshot(&self, source: &SnapshotSource, service_state: ServiceBytes) -> io::Result<()> {
        let started_at = Instant::now();
        self.reader.wait_for_height(source.height, STORAGE_TIMEOUT);
        let earlier_states = self.store.open_replica_states(source.height);
        let write_state =
            |output: &mut dyn io::Write| write_replica_state(source, &self.reader, earlier_states, output);
        let start_reader = |state| ServiceReader::start(state, self.is_stopping.clone());
        let service_state = service_state.map(start_reader).transpose()?.map(|reader| Box::new(reader) as _);
        let manifest = self.store.create_snapshot(source.height, write_state, service_state)?;
        lock(&self.schedule).record_snapshot(started_at, Instant::now());
        let (size_bytes, duration_ms) = (manifest.get_total_bytes(), started_at.elapsed().as_millis() as u64);
        tracing::info!(height = manifest.height, size_bytes, duration_ms, "created a snapshot");
        self.notifier.send_storage_input(StorageInput::from_new_snapshot(&manifest));
        Ok(())
    }

    fn execute_output(&mut self, output: ServiceOutput) -> io::Result<()> {
        match output {
            ServiceOutput::DeleteSnapshot(id) => {
                self.unwritten_certifications.remove(&id);
                self.store.delete_snapshot(id);
            }
            ServiceOutput::StoreCertification(certification) => {
                self.unwritten_certifications.remove(&certification.offer.id);
                if let Err(error) = self.store.write_certification(&certification) {
                    tracing::warn!(height = certification.offer.id.height, %error, "cannot store a snapshot's signatures yet");
                    self.unwritten_certifications.insert(certification.offer.id, certification);
                }
            }
            ServiceOutput::StoreInheritedInterval(interval_blocks) => {
                if let Err(error) = self.store.write_inherited_interval(interval_blocks) {
                    tracing::warn!(%error, "cannot store the inherited snapshot interval, so a restart forgets it");
                }
            }
            ServiceOutput::OpenDownload(manifest) => {
                let download = self.download.insert(self.store.open_download(manifest)?);
                let (digest, missing_chunks) = (download.id.digest, download.list_missing_chunks());
                tracing::info!(missing_chunk_count = missing_chunks.len(), "opened the snapshot's file");
                self.notifier.send_storage_input(StorageInput::DownloadOpened { digest, missing_chunks });
            }
            ServiceOutput::StoreChunk { index, chunk } => {
                let result =
                    self.download.as_ref().map_or(Ok(()), |download| download.write_chunk(index, &chunk));
                self.notifier.send_storage_input(StorageInput::ChunkStored);
                result?;
            }
            ServiceOutput::FinishDownload => {
                let download = self.download.take().ok_or_else(|| io::Error::other("no download is open"))?;
                let replica_state = self.store.finish_download(&download)?;
                self.notifier.send_storage_input(StorageInput::from_new_snapshot(&download.manifest));
                let digest = download.id.digest;
                self.notifier.send_storage_input(StorageInput::DownloadFinished { digest, replica_state });
            }
            _ => {}
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use stockade_storage::StorageConfig;
    use stockade_types::{PublicKey, encode};

    use super::*;

    /// Reports its first read, which then blocks until the test ends.
    struct BlockedState(mpsc::Sender<()>, mpsc::Receiver<()>);

    impl Read for BlockedState {
        fn read(&mut self, _: &mut [u8]) -> io::Result<usize> {
            self.0.send(()).ok();
            self.1.recv().map(|()| 0).map_err(io::Error::other)
        }
    }

    #[test]
    fn stop_ends_a_write_that_waits_for_the_service() {
        let directory = tempfile::tempdir().unwrap();
        let store = SnapshotStore::open(directory.path().into()).unwrap();
        let ((read_sender, reads), (_release, released)) = (mpsc::channel(), mpsc::channel());
        let is_stopping = Arc::<AtomicBool>::default();
        let reader = ServiceReader::start(Box::new(BlockedState(read_sender, released)), is_stopping.clone());
        let writer =
            std::thread::spawn(move || store.create_snapshot(64, |_| Ok(0), Some(Box::new(reader?))));
        reads.recv().unwrap();
        is_stopping.store(true, Ordering::Relaxed);
        assert_eq!(writer.join().unwrap().unwrap_err().to_string(), "the replica stops");
        assert_eq!(directory.path().read_dir().unwrap().count(), 0);
    }

    #[test]
    fn repeats_the_failed_write_of_a_certification() {
        let directory = tempfile::tempdir().unwrap();
        let config = StorageConfig::new(directory.path(), Digest::ZERO, PublicKey([0; 32]));
        let storage = stockade_storage::open(&config, drop).unwrap();
        let store = Arc::new(SnapshotStore::open(directory.path().join(SNAPSHOT_DIRECTORY)).unwrap());
        let manifest = store.create_snapshot(64, |output| output.write_all(b"replica").map(|()| 0), None);
        let (sender, notifications) = mpsc::channel();
        let notifier = Notifier { sender, waker: Arc::default(), latencies: Default::default() };
        let jobs = SnapshotJobs::start(store.clone(), storage.reader, notifier).unwrap();

        // A directory in place of the temporary file makes the write fail.
        let temporary_path = directory.path().join(SNAPSHOT_DIRECTORY).join("new.standing");
        fs::create_dir(&temporary_path).unwrap();
        let (signature_count, certified_tag) = (0u32, 1u8);
        let encoding = encode(&(manifest.unwrap().compute_id(), signature_count, certified_tag));
        jobs.execute_output(ServiceOutput::StoreCertification(borsh::from_slice(&encoding).unwrap()));
        // The notification of the next job shows that the write has been attempted.
        jobs.execute_output(ServiceOutput::FinishDownload);
        notifications.recv().unwrap();
        let is_stored = || {
            matches!(
                store.describe_snapshots().unwrap()[..],
                [StorageInput::SnapshotStored { certification: Some(_), .. }]
            )
        };
        assert!(!is_stored());

        fs::remove_dir(&temporary_path).unwrap();
        let deadline = Instant::now() + Duration::from_secs(30);
        while !is_stored() {
            assert!(Instant::now() < deadline, "the write of the certification is not repeated");
            std::thread::sleep(Duration::from_millis(10));
        }
    }
}
