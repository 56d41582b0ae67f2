//! A replica's log output.
//!
//! Invariant: no thread of the replica waits for standard error, which may be a pipe that nobody reads.
//! Memory: at most [`MAX_QUEUED_LINES`] lines wait; further lines are dropped and counted.

use std::{
    io::{self, Write},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
        mpsc,
    },
    time::{Duration, Instant},
};

use tracing_subscriber::{filter::Targets, prelude::*};

const MAX_QUEUED_LINES: usize = 1024;
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);
const FLUSH_POLL_INTERVAL: Duration = Duration::from_millis(1);

#[derive(Default)]
struct LineCounts {
    unwritten: AtomicU64,
    dropped: AtomicU64,
}

/// Passes each write to the thread that writes to standard error.
#[derive(Clone)]
pub struct LogQueue {
    lines: mpsc::SyncSender<Vec<u8>>,
    counts: Arc<LineCounts>,
}

impl LogQueue {
    /// Routes this process's `tracing` events and panic messages through a new queue.
    pub fn install(max_level: tracing::Level, is_json: bool) -> io::Result<Self> {
        let (lines, receiver) = mpsc::sync_channel(MAX_QUEUED_LINES);
        let queue = Self { lines, counts: Arc::default() };
        let (counts, writer, panic_queue) = (queue.counts.clone(), queue.clone(), queue.clone());
        std::thread::Builder::new().name("log".into()).spawn(move || write_lines(&receiver, &counts))?;
        let subscriber = tracing_subscriber::fmt()
            .with_writer(move || writer.clone())
            .log_internal_errors(false)
            .with_max_level(max_level)
            .with_target(false);
        // Libraries warn about each bad frame of a client or peer, so they log only while debugging.
        let library_level = Some(max_level).filter(|&level| level >= tracing::Level::DEBUG);
        let targets = Targets::new().with_default(library_level).with_target("stockade", max_level);
        if is_json {
            subscriber.json().flatten_event(true).finish().with(targets).init()
        } else {
            subscriber.finish().with(targets).init()
        }
        std::panic::set_hook(Box::new(move |panic| {
            tracing::error!(backtrace = %std::backtrace::Backtrace::capture(), "{panic}");
            panic_queue.wait_until_written();
        }));
        Ok(queue)
    }

    pub fn enqueue_line(&self, line: Vec<u8>) {
        self.counts.unwritten.fetch_add(1, Ordering::Relaxed);
        if self.lines.try_send(line).is_err() {
            self.counts.unwritten.fetch_sub(1, Ordering::Relaxed);
            self.counts.dropped.fetch_add(1, Ordering::Relaxed);
        }
    }

    /// Returns after [`FLUSH_TIMEOUT`] at the latest.
    pub fn wait_until_written(&self) {
        let deadline = Instant::now() + FLUSH_TIMEOUT;
        while self.counts.unwritten.load(Ordering::Relaxed) > 0 && Instant::now() < deadline {
            std::thread::sleep(FLUSH_POLL_INTERVAL);
        }
    }
}

impl Write for LogQueue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.enqueue_line(line.into());
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn write_lines(lines: &mpsc::Receiver<Vec<u8>>, counts: &LineCounts) {
    for line in lines {
        // A failure has nowhere to be reported.
        io::stderr().write_all(&line).ok();
        if counts.unwritten.fetch_sub(1, Ordering::Relaxed) == 1 {
            let dropped_line_count = counts.dropped.swap(0, Ordering::Relaxed);
            if dropped_line_count > 0 {
                tracing::warn!(dropped_line_count, "log lines were dropped while standard error was blocked");
            }
        }
    }
}
