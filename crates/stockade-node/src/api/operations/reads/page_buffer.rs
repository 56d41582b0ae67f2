//! The part of an encoded page that the HTTP library has not taken yet.
//!
//! Invariant: slow readers exclude nobody. A page that does not fit keeps only a window, and while others lack capacity,
//! one that is not read keeps only the chunks that the HTTP library has taken. The rest is read again when it is needed.
//! Memory: at most one page, charged to its client.

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use bytes::Bytes;
use futures_util::{
    StreamExt,
    stream::{self, BoxStream},
};
use stockade_proto::ErrorCode;
use stockade_types::Digest;
use tokio::{
    task::JoinSet,
    time::{Instant, sleep},
};

use crate::{
    api::limits::{ApiError, Charge, ClientQuota},
    mutex::lock,
};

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
/// Bounds how often a page is read again.
const MIN_WINDOW_BYTES: usize = 2 * CHUNK_BYTES;
/// Pause of a started response while not even a window fits.
const RELOAD_DELAY: Duration = Duration::from_millis(200);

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

/// Returns how much of `remaining_bytes` the client may keep. A window leaves half of its capacity to its other responses.
pub fn choose_window_bytes(client: &ClientQuota, remaining_bytes: usize) -> Result<usize, ApiError> {
    let budget = &client.unsent_bytes;
    budget.check_shared_capacity(remaining_bytes).map(|()| remaining_bytes).or_else(|error| {
        Some(budget.get_shared_capacity() / 2).filter(|&bytes| bytes >= MIN_WINDOW_BYTES).ok_or(error)
    })
}

struct Window {
    /// Can be shared with other subscribers.
    bytes: Bytes,
    /// The offset of `bytes` in the page.
    start: usize,
    loaded_at: Instant,
    used_at: Instant,
    _charges: [Charge; 2],
}

#[derive(Default)]
struct Content {
    window: Option<Window>,
    /// Of the whole page. `None` while the window is the whole page.
    digest: Option<Digest>,
}

impl Content {
    fn load_window(&mut self, client: &ClientQuota, mut page: Bytes, start: usize, charge: Charge) {
        let remaining_bytes = page.len() - start;
        let size_bytes =
            choose_window_bytes(client, remaining_bytes).unwrap_or(MIN_WINDOW_BYTES).min(remaining_bytes);
        if size_bytes < page.len() {
            self.digest.get_or_insert_with(|| hash_page(&page));
            page = Bytes::copy_from_slice(&page[start..][..size_bytes]);
        }
        let (now, _charges) = (Instant::now(), [charge, client.unsent_bytes.force_charge(size_bytes)]);
        self.window = Some(Window { bytes: page, start, loaded_at: now, used_at: now, _charges });
    }

    fn evict_window(&mut self) {
        if let Some(window) = self.window.take() {
            self.digest.get_or_insert_with(|| hash_page(&window.bytes));
        }
    }
}

async fn evict_when_stalled(client: Arc<ClientQuota>, content: Arc<Mutex<Content>>) {
    loop {
        sleep(EVICTION_CHECK_INTERVAL).await;
        let mut content = lock(&content);
        let Some(Window { used_at, .. }) = content.window else { return };
        let budgets = [&client.subscription_bytes, &client.unsent_bytes];
        let active_at = lock(&client.slow_page_read_at).map_or(used_at, |read_at| read_at.max(used_at));
        let is_stalled = active_at.elapsed() >= CLIENT_IDLE_TIMEOUT || used_at.elapsed() >= PAGE_IDLE_TIMEOUT;
        if is_stalled && budgets.iter().any(|budget| budget.is_used_beyond(EVICTION_PERCENT)) {
            content.evict_window();
        }
    }
}

pub struct PageBuffer {
    client: Arc<ClientQuota>,
    content: Arc<Mutex<Content>>,
    size_bytes: usize,
    taken_bytes: usize,
    eviction_task: JoinSet<()>,
}

impl PageBuffer {
    /// `charge` is that of `page` to the client's `subscription_bytes`. The caller has checked [`choose_window_bytes`].
    pub fn new(client: Arc<ClientQuota>, page: Bytes, charge: Charge) -> Self {
        let (size_bytes, mut content) = (page.len(), Content::default());
        content.load_window(&client, page, 0, charge);
        Self {
            client,
            content: Arc::new(content.into()),
            size_bytes,
            taken_bytes: 0,
            eviction_task: JoinSet::new(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.taken_bytes == self.size_bytes
    }

    /// Returns `None` if the page must be loaded again.
    pub fn take_chunk(&mut self) -> Option<Bytes> {
        let mut content = lock(&self.content);
        let window = content.window.as_mut()?;
        let remainder = &window.bytes[self.taken_bytes - window.start..];
        let bytes = remainder[..remainder.len().min(CHUNK_BYTES)].to_vec();
        let is_last = bytes.len() == remainder.len();
        window.used_at = Instant::now();
        if window.loaded_at.elapsed() >= SLOW_PAGE_AGE {
            *lock(&self.client.slow_page_read_at) = Some(window.used_at);
        }
        self.taken_bytes += bytes.len();
        if is_last {
            content.window = None;
        } else if self.eviction_task.is_empty() {
            self.eviction_task.spawn(evict_when_stalled(self.client.clone(), self.content.clone()));
        }
        let charge = self.client.subscription_bytes.force_charge(bytes.len());
        Some(Bytes::from_owner(Chunk { bytes, _charge: charge }))
    }

    /// Fails unless `page` equals the one whose first chunks are already sent.
    pub fn reload_page(&mut self, page: Bytes, charge: Charge) -> Result<(), ApiError> {
        let mut content = lock(&self.content);
        if content.digest != Some(hash_page(&page)) {
            return Err(ApiError::new(
                ErrorCode::Unavailable,
                "the stored page changed while it was being sent",
            ));
        }
        content.load_window(&self.client, page, self.taken_bytes, charge);
        self.eviction_task = JoinSet::new();
        Ok(())
    }
}

async fn read_window(
    read: impl Future<Output = Result<impl Into<Bytes>, ApiError>>,
    client: &ClientQuota,
) -> Result<(Bytes, Charge), ApiError> {
    let page: Bytes = read.await?.into();
    choose_window_bytes(client, page.len()).map(|_| (page, client.subscription_bytes.force_charge(0)))
}

/// The response to a read whose first message does not fit `max_unsent_bytes`.
pub struct WindowedPage {
    pub size_bytes: usize,
    pub chunks: BoxStream<'static, Result<Bytes, ApiError>>,
}

impl WindowedPage {
    /// Returns whether `error` says that a page does not fit.
    pub fn is_needed(error: &ApiError) -> bool {
        error.get_cause() == Some("max_unsent_bytes")
    }

    /// For a read at the end of the log, which was refused for the same limit.
    pub fn create_empty_page_error() -> ApiError {
        ApiError::new(ErrorCode::Busy, "the limit max_unsent_bytes is reached").with_cause("max_unsent_bytes")
    }

    /// `read` returns the same encoding each time.
    pub async fn start<Read: Future<Output = Result<impl Into<Bytes>, ApiError>> + Send>(
        client: Arc<ClientQuota>,
        read: impl Fn() -> Read + Send + Sync + 'static,
    ) -> Result<Self, ApiError> {
        let (page, charge) = read_window(read(), &client).await?;
        let size_bytes = page.len();
        let buffer = PageBuffer::new(client, page, charge);
        let chunks = stream::try_unfold((buffer, read), move |(mut buffer, read)| async move {
            while !buffer.is_empty() {
                if let Some(chunk) = buffer.take_chunk() {
                    return Ok(Some((chunk, (buffer, read))));
                }
                match read_window(read(), &buffer.client).await {
                    Err(error) if error.code == ErrorCode::Busy => sleep(RELOAD_DELAY).await,
                    result => result.and_then(|(page, charge)| buffer.reload_page(page, charge))?,
                }
            }
            Ok(None)
        });
        Ok(Self { size_bytes, chunks: chunks.boxed() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::limits::{ApiConfig, Quotas};

    fn create_buffer(quotas: &Quotas, host: u8, page_bytes: usize) -> PageBuffer {
        let client = quotas.get_address_client([127, 0, 0, host].into());
        PageBuffer::new(
            client.clone(),
            vec![0; page_bytes].into(),
            client.subscription_bytes.force_charge(page_bytes),
        )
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
