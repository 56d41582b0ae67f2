//! The results of a follower that has no service. All of them come from the reconciler, with their proofs.
//!
//! Invariant: a block counts as applied once it is readable, so a read of its results asks the holders at once.

use std::{sync::Arc, thread::JoinHandle, time::Duration};

use stockade_storage::Reader;
use stockade_types::EpochChain;

use super::{
    ServiceGateway, ServiceSetupError, ServiceStatus, findings::Findings, lock, progress::Progress,
    results::Results, spawn_thread,
};
use crate::{NodeConfig, notifier::Notifier};

/// The longest wait for a block before the thread checks whether it should stop.
const STORAGE_TIMEOUT: Duration = Duration::from_millis(200);

pub(super) struct ResultMirror {
    progress: Arc<Progress>,
    pub results: Arc<Results>,
    threads: Vec<JoinHandle<()>>,
}

impl ResultMirror {
    pub fn start(
        config: &NodeConfig,
        epochs: &EpochChain,
        reader: &Reader,
        notifier: &Notifier,
    ) -> Result<Self, ServiceSetupError> {
        let progress = Arc::new(Progress::new(&config.service, 0, Findings::default()));
        lock(&progress.health).outage = None;
        let (results, mut threads) =
            Results::start(config, (None, epochs), reader.clone(), progress.clone(), notifier.clone())?;
        let (thread_progress, thread_results) = (progress.clone(), results.clone());
        threads.push(spawn_thread("result-mirror", move || {
            track_final_height(&thread_progress, &thread_results)
        })?);
        Ok(Self { progress, results, threads })
    }

    pub fn refresh_status(&self, status: ServiceStatus) -> ServiceStatus {
        self.results.set_expired_height(status.expired_height);
        let (progress, results) = (self.progress.clone(), self.results.clone());
        let gateway = Some(ServiceGateway { progress, results, has_service: false });
        ServiceStatus { held_results: Some(self.results.get_held_results()), gateway, ..status }
    }
}

fn track_final_height(progress: &Progress, results: &Results) {
    while progress.is_running() {
        if results.reader.wait_for_height(progress.get_applied_height() + 1, STORAGE_TIMEOUT) {
            let height = results.reader.get_final_height();
            progress.set_applied_height(height);
            progress.set_delivered_height(height);
            results.changes.send_replace(());
        }
    }
}

impl Drop for ResultMirror {
    fn drop(&mut self) {
        self.progress.stop_applier();
        self.results.stop_threads();
        self.threads.drain(..).for_each(|thread| _ = thread.join());
    }
}
