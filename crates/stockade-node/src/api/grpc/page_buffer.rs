//! The part of a subscription's page that the HTTP library has not taken yet.
//!
//! Invariant: while other subscriptions lack capacity, one that is not read keeps only the chunks that the HTTP library has
//! taken. The rest of its page is evicted, and read again when the subscriber continues.
//! Memory: one page per subscription, charged to its client.

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use bytes::Bytes;
use prost::Message as _;
use stockade_proto::{self as proto, ErrorCode};
use stockade_types::Digest;
use tokio::{
    task::JoinSet,
    time::{Instant, sleep},
};

use crate::api::limits::{ApiError, Charge, ClientQuota, lock};

/// The HTTP library holds at most two chunks of a stream.
const CHUNK_BYTES: usize = 16 << 10;
/// A page can be evicted once its client has taken no chunk of a slow page for this long. While the client's link is busy,
/// an eviction would only admit another page to share it, until no page arrives within the subscriber's timeout.
const CLIENT_IDLE_TIMEOUT: Duration = Duration::from_secs(1);
/// A page is slow from this long after it was loaded. Earlier chunks are no evidence of a busy link: an idle link carries
/// a whole page in that time, and the library takes the first chunks of a page that nobody reads.
const SLOW_PAGE_AGE: Duration = Duration::from_millis(500);
/// A page can also be evicted once no chunk of it was taken for this long.
const PAGE_IDLE_TIMEOUT: Duration = Duration::from_secs(10);
const EVICTION_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// Pages are evicted while a limit of unsent bytes is used beyond this share.
const EVICTION_PERCENT: usize = 50;

/// Returns a length-prefixed gRPC message.
fn encode_page(page: &proto::Page) -> Vec<u8> {
    let length = page.encoded_len();
    let mut message = Vec::with_capacity(5 + length);
    message.push(0);
    message.extend((length as u32).to_be_bytes());
    page.encode(&mut message).expect("a Vec grows as needed");
    message
}

fn hash_page(message: &[u8]) -> Digest {
    Digest::of_parts("stockade/api/page", [message])
}

struct Chunk {
    bytes: Vec<u8>,
    /// To `subscription_bytes`. The response body charges `unsent_bytes`.
    _charge: Charge,
}

impl AsRef<[u8]> for Chunk {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

enum Content {
    Loaded { message: Vec<u8>, loaded_at: Instant, used_at: Instant, _charges: [Charge; 2] },
    Evicted(Digest),
}

impl Content {
    fn new(client: &ClientQuota, message: Vec<u8>, subscription_charge: Charge) -> Self {
        let _charges = [subscription_charge, client.unsent_bytes.force_charge(message.len())];
        Self::Loaded { message, loaded_at: Instant::now(), used_at: Instant::now(), _charges }
    }
}

async fn evict_when_stalled(client: Arc<ClientQuota>, content: Arc<Mutex<Content>>) {
    loop {
        sleep(EVICTION_CHECK_INTERVAL).await;
        let mut content = lock(&content);
        let Content::Loaded { message, used_at, .. } = &*content else { return };
        let budgets = [&client.subscription_bytes, &client.unsent_bytes];
        let active_at = lock(&client.slow_page_read_at).map_or(*used_at, |read_at| read_at.max(*used_at));
        let is_stalled = active_at.elapsed() >= CLIENT_IDLE_TIMEOUT || used_at.elapsed() >= PAGE_IDLE_TIMEOUT;
        if is_stalled && budgets.iter().any(|budget| budget.is_used_beyond(EVICTION_PERCENT)) {
            *content = Content::Evicted(hash_page(message));
        }
    }
}

pub struct PageBuffer {
    client: Arc<ClientQuota>,
    pub message_count: u32,
    pub from_index: u64,
    content: Arc<Mutex<Content>>,
    remaining_bytes: usize,
    eviction_task: JoinSet<()>,
}

impl PageBuffer {
    /// `charge` is that of `page` to the client's `subscription_bytes`.
    pub fn new(client: Arc<ClientQuota>, page: &proto::Page, charge: Charge) -> Self {
        let message_count = page.sections.iter().map(|section| section.messages.len() as u32).sum();
        let message = encode_page(page);
        Self {
            message_count,
            from_index: page.first_index,
            remaining_bytes: message.len(),
            content: Arc::new(Mutex::new(Content::new(&client, message, charge))),
            client,
            eviction_task: JoinSet::new(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.remaining_bytes == 0
    }

    /// Returns `None` if the page is evicted.
    pub fn take_chunk(&mut self) -> Option<Bytes> {
        let mut content = lock(&self.content);
        let Content::Loaded { message, loaded_at, used_at, .. } = &mut *content else { return None };
        let remainder = &message[message.len() - self.remaining_bytes..];
        let bytes = remainder[..remainder.len().min(CHUNK_BYTES)].to_vec();
        *used_at = Instant::now();
        if loaded_at.elapsed() >= SLOW_PAGE_AGE {
            *lock(&self.client.slow_page_read_at) = Some(*used_at);
        }
        self.remaining_bytes -= bytes.len();
        if !self.is_empty() && self.eviction_task.is_empty() {
            self.eviction_task.spawn(evict_when_stalled(self.client.clone(), self.content.clone()));
        }
        let charge = self.client.subscription_bytes.force_charge(bytes.len());
        Some(Bytes::from_owner(Chunk { bytes, _charge: charge }))
    }

    /// Fails unless `page` equals the evicted page, whose first chunks are already sent.
    pub fn reload_page(&mut self, page: &proto::Page, charge: Charge) -> Result<(), ApiError> {
        let (message, mut content) = (encode_page(page), lock(&self.content));
        if !matches!(*content, Content::Evicted(digest) if digest == hash_page(&message)) {
            let from_index = self.from_index;
            let message =
                format!("the stored page at from_index {from_index} changed while it was being sent");
            return Err(ApiError::new(ErrorCode::Unavailable, message));
        }
        *content = Content::new(&self.client, message, charge);
        self.eviction_task = JoinSet::new();
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::limits::{ApiConfig, Quotas};

    fn create_buffer(quotas: &Quotas, host: u8, page_bytes: usize) -> PageBuffer {
        let client = quotas.get_address_client([127, 0, 0, host].into());
        let page = proto::Page { block_proof: vec![0; page_bytes].into(), ..Default::default() };
        PageBuffer::new(client.clone(), &page, client.subscription_bytes.force_charge(page_bytes))
    }

    #[tokio::test(start_paused = true)]
    async fn pages_that_share_a_slow_link_are_kept_unless_they_are_not_read() {
        let quotas = Quotas::new(&ApiConfig::default());
        let mut buffers: Vec<_> = (0..6).map(|_| create_buffer(&quotas, 1, 1 << 20)).collect();
        assert!(buffers[5].take_chunk().is_some());
        for index in (0..5).cycle().take(30) {
            assert!(buffers[index].take_chunk().is_some());
            sleep(Duration::from_millis(500)).await;
        }
        assert!(buffers[5].take_chunk().is_none());
    }

    #[tokio::test(start_paused = true)]
    async fn page_that_an_eviction_admits_does_not_postpone_the_next_eviction() {
        let quotas = Quotas::new(&ApiConfig::default());
        let mut buffers = Vec::new();
        for index in 0..6 {
            buffers.push(create_buffer(&quotas, 1, 1 << 20));
            assert!(buffers[index].take_chunk().is_some());
        }
        sleep(2 * CLIENT_IDLE_TIMEOUT).await;
        let mut admitted_buffer = create_buffer(&quotas, 1, 3 << 20);
        assert!(admitted_buffer.take_chunk().is_some());
        sleep(2 * EVICTION_CHECK_INTERVAL).await;
        assert_eq!(buffers.iter_mut().filter_map(PageBuffer::take_chunk).count(), 0);
    }

    async fn check_eviction_beside_live_pages(live_page_bytes: usize) {
        let quotas = Quotas::new(&ApiConfig::default());
        let mut paused_buffer = create_buffer(&quotas, 1, 6 << 20);
        assert!(paused_buffer.take_chunk().is_some());
        for _ in 0..10 {
            let mut live_buffer = create_buffer(&quotas, 1, live_page_bytes);
            while !live_buffer.is_empty() {
                assert!(live_buffer.take_chunk().is_some());
            }
            sleep(CLIENT_IDLE_TIMEOUT / 2).await;
        }
        assert!(paused_buffer.take_chunk().is_none(), "live pages prevent the eviction");
    }

    #[tokio::test(start_paused = true)]
    async fn paused_page_is_evicted_beside_small_live_pages() {
        check_eviction_beside_live_pages(1_000).await;
    }

    #[tokio::test(start_paused = true)]
    async fn paused_page_is_evicted_beside_large_live_pages() {
        check_eviction_beside_live_pages(100_000).await;
    }

    #[tokio::test(start_paused = true)]
    async fn stalled_pages_within_the_basic_share_are_evicted() {
        let quotas = Quotas::new(&ApiConfig::default());
        let mut buffers: Vec<_> = (0..80).map(|host| create_buffer(&quotas, host, 200_000)).collect();
        assert_eq!(buffers.iter_mut().filter_map(PageBuffer::take_chunk).count(), 80);
        sleep(Duration::from_secs(2)).await;
        let kept_count = buffers.iter_mut().filter_map(PageBuffer::take_chunk).count();
        assert_eq!(kept_count, ApiConfig::default().max_unsent_bytes / 2 / 200_000);
    }
}
