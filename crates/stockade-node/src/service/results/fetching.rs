//! The thread that runs the [`ResultReconciler`], between the event loop and the API.
//!
//! Invariant: nobody waits for this thread, except a client whose result or proof is lacking.
//! Memory: `MAX_DEMANDS` heights, the newest claims, and one response per need that the thread has stated.

use std::{
    io,
    sync::{Arc, atomic::Ordering, mpsc},
    time::{self, Duration},
};

use stockade_replica::{BlockClock, ServiceInput};
use stockade_results::{FinalHead, ReconcilerContext, ResultReconciler};
use stockade_types::{HeightRanges, Instant, MemberSet, ReplicaId, ResultRequest};

use super::{
    Results,
    fetch_queue::{DemandState, FetchEvent, PeerState},
};
use crate::{node_status::get_unix_ms, service::lock};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const ERROR_LOG_INTERVAL: Duration = Duration::from_secs(30);

pub(super) struct FetchThread {
    results: Arc<Results>,
    reconciler: ResultReconciler,
    started_at: time::Instant,
    block_clock: BlockClock,
    group: PeerState,
    /// As last stated to the event loop.
    released_results: (MemberSet, HeightRanges),
    /// As last stated to the event loop, without those that it has answered.
    needs: Vec<(ResultRequest, MemberSet)>,
}

impl FetchThread {
    pub fn new(results: Arc<Results>) -> Self {
        let (mut reconciler, started_at) =
            (ResultReconciler::new(results.prover.clone()), time::Instant::now());
        reconciler.restore_contradiction(lock(&results.progress.health).contradiction);
        Self {
            results,
            reconciler,
            started_at,
            block_clock: BlockClock::default(),
            group: PeerState::default(),
            released_results: Default::default(),
            needs: Vec::new(),
        }
    }

    fn get_now(&self) -> Instant {
        Instant::default() + self.started_at.elapsed()
    }

    /// A follower's own head can be far behind, and its results must not wait for that while the members prune them.
    fn read_final_head(&mut self, now: Instant) -> Option<FinalHead> {
        let reader = &self.results.reader;
        if self.results.prover.get_signer().is_none() {
            let (epoch, started_at) = (*lock(&self.results.confirmed_epoch))?;
            return Some(FinalHead { epoch, age: started_at.elapsed() });
        }
        let block = reader.read_block(reader.get_final_height()).ok()?;
        let age = self.block_clock.measure_age((now, get_unix_ms()), block.header.timestamp_ms);
        Some(FinalHead { epoch: block.header.epoch, age })
    }

    pub fn run_until_stopped(mut self, events: &mpsc::Receiver<FetchEvent>) {
        let (mut timeout, mut logged_at) = (Duration::MAX, None::<time::Instant>);
        loop {
            let first_event = events.recv_timeout(timeout).ok();
            let received = Vec::from_iter(first_event.into_iter().chain(events.try_iter()));
            if received.iter().any(|event| matches!(event, FetchEvent::Stop)) {
                return;
            }
            timeout = self.run_step(received).unwrap_or_else(|error| {
                if logged_at.is_none_or(|logged_at| logged_at.elapsed() >= ERROR_LOG_INTERVAL) {
                    logged_at = Some(time::Instant::now());
                    tracing::error!(%error, "cannot read results, or store those that peers have sent");
                }
                POLL_INTERVAL
            });
        }
    }

    fn update_claims(&mut self) {
        let Some(state) = lock(&self.results.fetch_queue.peers).take() else { return };
        let is_new = |(peer, indexes): (&ReplicaId, &HeightRanges)| {
            self.group
                .claims
                .get(peer)
                .is_none_or(|previous| !indexes.compute_difference(previous).is_empty())
        };
        if state.claims.iter().any(is_new) || !(state.peers.linked - self.group.peers.linked).is_empty() {
            self.reconciler.record_new_claim(self.get_now());
        }
        self.group = state;
    }

    /// Returns the time until the next step.
    fn run_step(&mut self, events: Vec<FetchEvent>) -> io::Result<Duration> {
        self.update_claims();
        let now = self.get_now();
        let (final_head, results) = (self.read_final_head(now), &*self.results);
        let (awaited_heights, held_heights) = (results.list_awaited_heights(), results.list_kept_heights());
        // Stored results need their proofs also while the service is down.
        let applied_height = results.progress.get_applied_height().max(results.store.get_durable_height());
        let context = ReconcilerContext {
            now,
            held_heights: &held_heights,
            applied_height: applied_height.min(results.reader.get_final_height()),
            skipped_height: results.get_skipped_height(),
            awaited_heights: &awaited_heights,
            claims: &self.group.claims,
            peers: self.group.peers,
            has_quorum_claims: self.group.has_quorum_claims,
            is_space_low: results.reader.get_disk_usage().is_space_low,
            final_head,
        };
        let mut outcome = Ok(());
        for event in events {
            if let FetchEvent::Response { peer, request, body } = event {
                self.needs.retain(|need| need.0 != request);
                outcome = outcome.and(self.reconciler.handle_response(&context, peer, request, &body));
            }
        }
        let demanded_height = lock(&results.demanded_comparison).take();
        if let Some(height) =
            demanded_height.filter(|&height| lock(&results.uncompared_heights).contains_height(height))
        {
            self.reconciler.demand_comparison(height);
        }
        outcome = outcome.and(self.reconciler.advance_jobs(&context));
        for heights in self.reconciler.take_compared_heights().iter_ranges() {
            lock(&results.uncompared_heights).remove_range(heights);
            results.arrivals.send_replace(());
        }
        let demands = lock(&results.fetch_queue.demands).clone();
        let mut denials = self.reconciler.take_denials();
        for (&height, &state) in &demands {
            if state == DemandState::Waiting && !denials.contains_key(&height) {
                match self.reconciler.start_demand(&context, height) {
                    Ok(false) => continue,
                    started => outcome = outcome.and(started.map(drop)),
                }
            }
            denials.append(&mut self.reconciler.take_denials());
            match self.reconciler.is_demand_active(height) {
                true => _ = lock(&results.fetch_queue.demands).insert(height, DemandState::Started),
                false => results.fetch_queue.finish_demand(height, denials.remove(&height)),
            }
        }
        let (departing_members, heights) = self.reconciler.get_released_heights();
        if (departing_members, heights) != (self.released_results.0, &self.released_results.1) {
            self.released_results = (departing_members, heights.clone());
            let input = ServiceInput::ReleasedResults { departing_members, heights: heights.clone() };
            results.notifier.send_service_input(input);
        }
        results.record_unobtained_results(&self.reconciler.take_unobtained_indexes());
        lock(&results.settled_heights).extend(self.reconciler.take_settled_heights().iter_ranges());
        results.compared_height.store(self.reconciler.get_compared_height(), Ordering::Relaxed);
        if let Some(height) = self.reconciler.take_contradicted_height() {
            results.report_contradiction(height);
        }
        results.progress.set_contradiction(self.reconciler.get_contradiction());
        if !demands.is_empty() {
            results.arrivals.send_replace(());
        }
        if results.has_new_snapshot.swap(false, Ordering::Relaxed) {
            self.reconciler.repeat_digest_entry();
        }
        if !results.progress.is_disputed() {
            let send_entry = |entry: Vec<u8>| {
                results.notifier.send_service_input(ServiceInput::ResultDigests(entry.into()))
            };
            outcome = outcome.and(
                self.reconciler
                    .take_digest_entry(&context)
                    .map(|entry| entry.into_iter().for_each(send_entry)),
            );
        }
        let needs = self.reconciler.list_needs(&self.group.claims);
        if needs != self.needs {
            self.needs.clone_from(&needs);
            results.notifier.send_service_input(ServiceInput::ResultNeeds(needs));
        }
        let timeout =
            self.reconciler.get_deadline(&context).map_or(POLL_INTERVAL, |at| POLL_INTERVAL.min(at - now));
        outcome.map(|()| if self.reconciler.is_idle(&context) { Duration::MAX } else { timeout })
    }
}
