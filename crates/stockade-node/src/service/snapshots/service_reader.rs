//! Reads a service's snapshot on a thread of its own, so that a service that does not answer cannot delay a stop.
//!
//! Invariant: that thread never accesses the data directory, so it may outlive the node.
//! Memory: three chunks.

use std::{
    io::{self, Read},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
        mpsc,
    },
    time::Duration,
};

use bytes::Bytes;
use stockade_replica::SNAPSHOT_CHUNK_BYTES;

use crate::service::spawn_thread;

const STOP_POLL_INTERVAL: Duration = Duration::from_millis(50);

pub(in crate::service) struct ServiceReader {
    /// An empty chunk ends the state.
    chunks: mpsc::Receiver<io::Result<Bytes>>,
    /// `None` after the end.
    unread: Option<Bytes>,
    is_stopping: Arc<AtomicBool>,
}

impl ServiceReader {
    /// A read fails once `is_stopping` is set.
    pub fn start(mut state: Box<dyn Read + Send>, is_stopping: Arc<AtomicBool>) -> io::Result<Self> {
        let (sender, chunks) = mpsc::sync_channel(1);
        spawn_thread("snapshot-read", move || {
            let mut max_bytes = SNAPSHOT_CHUNK_BYTES;
            loop {
                let mut chunk = Vec::with_capacity(max_bytes);
                let result = state.by_ref().take(max_bytes as u64).read_to_end(&mut chunk);
                // A read at the end of `state` can block until a timeout, so it is not repeated.
                if chunk.len() < max_bytes {
                    max_bytes = 0;
                }
                let is_last = !matches!(result, Ok(1..));
                if sender.send(result.map(|_| chunk.into())).is_err() || is_last {
                    return;
                }
            }
        })?;
        Ok(Self { chunks, unread: Some(Bytes::new()), is_stopping })
    }

    fn receive_chunk(&self) -> io::Result<Bytes> {
        while !self.is_stopping.load(Ordering::Relaxed) {
            match self.chunks.recv_timeout(STOP_POLL_INTERVAL) {
                Err(mpsc::RecvTimeoutError::Timeout) => {}
                result => {
                    return result
                        .map_err(|_| io::Error::other("the read of the service's state has panicked"))?;
                }
            }
        }
        Err(io::Error::other("the replica stops"))
    }
}

impl Read for ServiceReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.unread.as_ref().is_some_and(Bytes::is_empty) {
            self.unread = Some(self.receive_chunk()?).filter(|chunk| !chunk.is_empty());
        }
        let Some(unread) = &mut self.unread else { return Ok(0) };
        unread.split_to(buffer.len().min(unread.len())).as_ref().read(buffer)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicUsize;

    use super::*;

    /// An empty reader that counts its reads.
    struct ReadCounter(Arc<AtomicUsize>);

    impl Read for ReadCounter {
        fn read(&mut self, _: &mut [u8]) -> io::Result<usize> {
            self.0.fetch_add(1, Ordering::Relaxed);
            Ok(0)
        }
    }

    #[test]
    fn end_of_the_state_is_read_once() {
        for size_bytes in [0, 1, SNAPSHOT_CHUNK_BYTES, SNAPSHOT_CHUNK_BYTES + 1] {
            let read_count = Arc::<AtomicUsize>::default();
            let state = io::repeat(7).take(size_bytes as u64).chain(ReadCounter(read_count.clone()));
            let mut reader = ServiceReader::start(Box::new(state), Arc::default()).unwrap();
            assert_eq!(io::copy(&mut reader, &mut io::sink()).unwrap(), size_bytes as u64);
            assert_eq!(read_count.load(Ordering::Relaxed), 1, "size_bytes={size_bytes}");
        }
    }
}
