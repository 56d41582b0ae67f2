//! Runs the members' [`Fetcher`] over the client API, with the configured upstreams before the members.
//!
//! Invariant: no source is awaited exclusively, and no call ends while its response is needed, so a slow link makes progress.
//! Memory: the responses that [`CallLimits`] allows, of at most 4 MiB each, and one entry per need and source.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use stockade_client::Client;
use stockade_gossip::{FetchSpec, Fetcher, Outcome, REQUEST_TIMEOUT};
use stockade_sync::CatchUpRequest;
use stockade_types::{HistoryRequest, Instant, MemberSet, ReplicaId, encode};
use tokio::task::{AbortHandle, JoinSet};

use super::{
    call_limits::{CallLimits, OpenCall},
    upstream::Upstream,
};

/// Of the limits, while a request is deferred.
const RECHECK_INTERVAL: Duration = Duration::from_millis(50);

struct Call {
    /// The fetcher's newest request for the call's key.
    request_id: u64,
    started_at: Instant,
    task: AbortHandle,
}

/// The caller passes it to [`SourceFetcher::record_outcome`].
pub struct Response {
    pub holder: ReplicaId,
    pub request: CatchUpRequest,
    /// Unverified. `None` if the call has failed.
    pub body: Option<Bytes>,
    request_id: u64,
}

pub struct SourceFetcher {
    upstream: Arc<Upstream>,
    fetcher: Fetcher<CatchUpRequest>,
    /// See [`Upstream::list_holders`].
    sources: BTreeMap<ReplicaId, ReplicaId>,
    calls: BTreeMap<(ReplicaId, CatchUpRequest), Call>,
    /// The ids of the requests that wait for `limits`.
    deferred_requests: BTreeMap<(ReplicaId, CatchUpRequest), u64>,
    limits: CallLimits,
    tasks: JoinSet<(ReplicaId, CatchUpRequest, Option<Bytes>)>,
}

async fn call_source(client: &Client, source: ReplicaId, request: CatchUpRequest) -> Option<Bytes> {
    match request {
        CatchUpRequest::Blocks(request) => {
            client.get_history_part(source, encode(&request).into()).await.ok()
        }
        CatchUpRequest::Results(request) => client.get_result_part(source, request).await.ok(),
        CatchUpRequest::History(HistoryRequest::SnapshotPart { digest, chunk_index }) => {
            client.get_snapshot_part(source, digest, chunk_index).await.ok()
        }
        CatchUpRequest::History(_)
        | CatchUpRequest::PinnedSummaries { .. }
        | CatchUpRequest::EpochProof { .. }
        | CatchUpRequest::Artifact { .. } => None,
    }
}

impl SourceFetcher {
    pub fn new(upstream: Arc<Upstream>) -> Self {
        let (sources, calls, deferred_requests, limits, tasks) = Default::default();
        Self {
            upstream,
            fetcher: Fetcher::new(rand::random()),
            sources,
            calls,
            deferred_requests,
            limits,
            tasks,
        }
    }

    fn get_now(&self) -> Instant {
        self.upstream.clock.get_now().instant
    }

    fn update_sources(&mut self) {
        let sources = self.upstream.list_holders();
        for (&holder, _) in
            self.sources.iter().filter(|&(holder, source)| sources.get(holder) != Some(source))
        {
            self.fetcher.handle_disconnected(holder);
            self.fetcher.reset_rank(holder);
            self.deferred_requests.retain(|key, _| key.0 != holder);
            self.calls.extract_if(.., |key, _| key.0 == holder).for_each(|(_, call)| call.task.abort());
        }
        for (&holder, _) in
            sources.iter().filter(|&(holder, source)| self.sources.get(holder) != Some(source))
        {
            self.fetcher.handle_connected(holder);
        }
        self.sources = sources;
    }

    /// Replaces the requests that should be in flight. They name holders by their ids in [`Upstream::list_holders`].
    pub fn set_needs(&mut self, needs: impl IntoIterator<Item = (CatchUpRequest, FetchSpec)>) {
        self.update_sources();
        let upstreams = self.sources.iter().filter(|(holder, source)| holder != source);
        let upstreams: MemberSet = upstreams.map(|(&holder, _)| holder).collect();
        let prefer_upstreams = |(request, spec): (_, FetchSpec)| match spec.holders & upstreams {
            holders if holders.is_empty() => (request, spec),
            holders => {
                (request, FetchSpec { holders, fallback: spec.fallback | (spec.holders - holders), ..spec })
            }
        };
        self.fetcher.set_needs(self.get_now(), needs.into_iter().map(prefer_upstreams));
    }

    /// An obsolete call gets the time of a request, so that its holder keeps its rank.
    fn cancel_obsolete_calls(&mut self, now: Instant) {
        let is_obsolete = |(_, request): &(_, _), call: &mut Call| {
            !self.fetcher.is_needed(request) && now - call.started_at >= REQUEST_TIMEOUT
        };
        for ((holder, _), call) in Vec::from_iter(self.calls.extract_if(.., is_obsolete)) {
            call.task.abort();
            self.fetcher.record_outcome(now, holder, call.request_id, Outcome::Missing);
        }
    }

    fn start_due_calls(&mut self, now: Instant) {
        while let Some((holder, request_id, request)) = self.fetcher.poll_request(now) {
            match self.calls.get_mut(&(holder, request)) {
                Some(call) => call.request_id = request_id,
                None => _ = self.deferred_requests.insert((holder, request), request_id),
            }
        }
        let membership = self.upstream.client.get_epochs().get_newest().clone();
        let to_open_call = |(&(holder, request), call): (&(_, _), &Call)| OpenCall {
            holder,
            request,
            age: now - call.started_at,
        };
        let mut open_calls = Vec::from_iter(self.calls.iter().map(to_open_call));
        for ((holder, request), request_id) in std::mem::take(&mut self.deferred_requests) {
            if !self.fetcher.is_needed(&request) {
                self.fetcher.record_outcome(now, holder, request_id, Outcome::Missing);
            } else if self.limits.allows_call(&open_calls, (holder, request), &membership) {
                let (client, source) = (self.upstream.client.clone(), self.sources[&holder]);
                let task = self
                    .tasks
                    .spawn(async move { (holder, request, call_source(&client, source, request).await) });
                self.calls.insert((holder, request), Call { request_id, started_at: now, task });
                open_calls.push(OpenCall { holder, request, age: Duration::ZERO });
            } else {
                self.deferred_requests.insert((holder, request), request_id);
            }
        }
    }

    /// Sends the due requests until a call ends. Cancel-safe.
    pub async fn receive_response(&mut self) -> Response {
        loop {
            let now = self.get_now();
            self.cancel_obsolete_calls(now);
            self.start_due_calls(now);
            let delay = self.fetcher.get_deadline().map_or(REQUEST_TIMEOUT, |deadline| deadline - now);
            let delay = if self.deferred_requests.is_empty() { delay } else { delay.min(RECHECK_INTERVAL) };
            tokio::select! {
                Some(result) = self.tasks.join_next() => {
                    if let Ok((holder, request, body)) = result
                        && let Some(Call { request_id, started_at, .. }) = self.calls.remove(&(holder, request))
                    {
                        if body.is_some() {
                            self.limits.record_response(request, self.get_now() - started_at);
                        }
                        return Response { holder, request, body, request_id };
                    }
                }
                () = tokio::time::sleep(delay) => {}
            }
        }
    }

    pub fn record_outcome(&mut self, response: &Response, outcome: Outcome) {
        self.fetcher.record_outcome(self.get_now(), response.holder, response.request_id, outcome);
    }
}
