//! Reads, proves and encodes each of the newest pages once for all subscribers that have caught up.
//!
//! Invariant: no subscriber delays another. A shared read runs in its own task and under its own quota, and a subscriber
//! that gets no shared page reads its own.
//! Memory: [`MAX_SHARED_PAGES`] pages of at most [`MAX_SHARED_PAGE_BYTES`]. Each subscriber is also charged for its page.

use std::{
    collections::{HashMap, hash_map::Entry},
    net::Ipv4Addr,
    sync::{Arc, Mutex},
    time::Duration,
};

use bytes::Bytes;
use stockade_proto::{self as proto, ErrorCode};
use tokio::sync::watch;

use crate::api::operations::PinnedProofs;
use crate::{
    api::limits::{ApiConfig, ApiError, ClientQuota, MAX_SHARED_PAGE_BYTES, MAX_SHARED_PAGES, Quotas},
    mutex::lock,
};

/// How long a page is kept for subscribers that are still sending the previous one.
const RETENTION: Duration = Duration::from_millis(200);

#[derive(Clone, Debug, Default)]
pub struct EncodedPage {
    /// A length-prefixed gRPC message.
    pub bytes: Bytes,
    pub message_count: u32,
    /// Of the last message's block, or 0.
    pub last_height: u64,
    /// Whether the last section has all messages of its block.
    pub ends_with_whole_block: bool,
    pub proofs: PinnedProofs,
    /// The size of `proofs`.
    pub proof_bytes: usize,
}

impl PartialEq for EncodedPage {
    /// The other fields follow from the bytes.
    fn eq(&self, other: &Self) -> bool {
        self.bytes == other.bytes
    }
}

/// `from_index`, `results` and `proofs` of a request.
type PageKey = (u64, bool, bool);
/// `None` tells each subscriber to read its own page.
type Outcome = Option<Result<EncodedPage, ApiError>>;

pub struct SharedPages {
    quota: Arc<ClientQuota>,
    /// A value is `None` while its page is being read.
    pages: Mutex<HashMap<PageKey, watch::Receiver<Option<Outcome>>>>,
}

impl SharedPages {
    pub fn new(config: &ApiConfig) -> Self {
        let quota = Quotas::new(config).get_address_client(Ipv4Addr::UNSPECIFIED.into());
        Self { quota, pages: Mutex::default() }
    }

    /// Returns the page of `request`, which `read` reads unless another subscriber's call does.
    pub async fn read_page<Read: Future<Output = Result<EncodedPage, ApiError>> + Send + 'static>(
        self: &Arc<Self>,
        request: proto::ReadRequest,
        read: impl FnOnce(Arc<ClientQuota>) -> Read,
    ) -> Outcome {
        if request.limit != 0 || request.allow_stale {
            return None;
        }
        let key = (request.from_index, request.results, request.results && request.proofs);
        let mut receiver = {
            let mut pages = lock(&self.pages);
            let is_full = pages.len() >= MAX_SHARED_PAGES;
            match pages.entry(key) {
                Entry::Occupied(entry) => entry.get().clone(),
                Entry::Vacant(_) if is_full => return None,
                Entry::Vacant(entry) => {
                    let (sender, receiver) = watch::channel(None);
                    tokio::spawn(self.clone().publish_page(key, read(self.quota.clone()), sender));
                    entry.insert(receiver).clone()
                }
            }
        };
        let outcome = receiver.wait_for(Option::is_some).await.ok()?;
        outcome.clone().flatten()
    }

    async fn publish_page(
        self: Arc<Self>,
        key: PageKey,
        read: impl Future<Output = Result<EncodedPage, ApiError>>,
        sender: watch::Sender<Option<Outcome>>,
    ) {
        let outcome = Some(read.await).filter(|result| match result {
            Ok(page) => page.message_count > 0 && page.bytes.len() <= MAX_SHARED_PAGE_BYTES,
            Err(error) => error.code != ErrorCode::Busy,
        });
        // An error is only for the subscribers that have waited for this read.
        let is_retained = !matches!(outcome, Some(Err(_)));
        sender.send_replace(Some(outcome));
        if is_retained {
            tokio::time::sleep(RETENTION).await;
        }
        lock(&self.pages).remove(&key);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use futures_util::{FutureExt, future::join_all};

    use super::*;

    struct Fixture {
        pages: Arc<SharedPages>,
        read_count: AtomicUsize,
    }

    fn create_page(size_bytes: usize) -> EncodedPage {
        let bytes = vec![0; size_bytes].into();
        EncodedPage {
            bytes,
            message_count: 1,
            last_height: 1,
            ends_with_whole_block: true,
            ..EncodedPage::default()
        }
    }

    fn create_request(from_index: u64) -> proto::ReadRequest {
        proto::ReadRequest { from_index, ..Default::default() }
    }

    impl Fixture {
        fn new() -> Self {
            Self { pages: Arc::new(SharedPages::new(&ApiConfig::default())), read_count: 0.into() }
        }

        async fn read_page(
            &self,
            request: proto::ReadRequest,
            result: Result<EncodedPage, ApiError>,
        ) -> Outcome {
            let read = |_| {
                self.read_count.fetch_add(1, Relaxed);
                tokio::time::sleep(Duration::from_millis(10)).map(|()| result)
            };
            self.pages.read_page(request, read).await
        }
    }

    #[tokio::test(start_paused = true)]
    async fn page_is_read_once_although_its_first_subscriber_is_not_polled() {
        let fixture = Fixture::new();
        let read = || fixture.read_page(create_request(5), Ok(create_page(9)));
        let mut stalled = Box::pin(read());
        assert_eq!((&mut stalled).now_or_never(), None);
        assert_eq!(join_all((0..100).map(|_| read())).await, vec![Some(Ok(create_page(9))); 100]);
        assert_eq!(read().await, Some(Ok(create_page(9))));
        assert_eq!(fixture.read_count.load(Relaxed), 1);
        tokio::time::sleep(2 * RETENTION).await;
        assert!(lock(&fixture.pages.pages).is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn requests_with_other_options_get_other_pages() {
        let (fixture, request) = (Fixture::new(), create_request(5));
        let with_results = proto::ReadRequest { results: true, ..request };
        for (size_bytes, request) in
            [request, create_request(6), with_results, proto::ReadRequest { proofs: true, ..with_results }]
                .into_iter()
                .enumerate()
        {
            let page = create_page(size_bytes);
            assert_eq!(fixture.read_page(request, Ok(page.clone())).await, Some(Ok(page)));
        }
        for request in
            [proto::ReadRequest { limit: 1, ..request }, proto::ReadRequest { allow_stale: true, ..request }]
        {
            assert_eq!(fixture.read_page(request, Ok(create_page(9))).await, None);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn pages_beyond_the_limits_are_not_shared() {
        let fixture = Fixture::new();
        let oversized = Ok(create_page(MAX_SHARED_PAGE_BYTES + 1));
        assert_eq!(fixture.read_page(create_request(0), oversized).await, None);
        let reads = (1..100).map(|index| fixture.read_page(create_request(index), Ok(create_page(9))));
        assert_eq!(join_all(reads).await.into_iter().flatten().count(), MAX_SHARED_PAGES - 1);
    }

    #[tokio::test(start_paused = true)]
    async fn error_is_not_retained() {
        let (fixture, error) = (Fixture::new(), ApiError::new(ErrorCode::Unavailable, "no read lease"));
        assert_eq!(fixture.read_page(create_request(0), Err(error.clone())).await, Some(Err(error)));
        let busy = ApiError::new(ErrorCode::Busy, "the shared quota is spent");
        assert_eq!(fixture.read_page(create_request(0), Err(busy)).await, None);
    }
}
