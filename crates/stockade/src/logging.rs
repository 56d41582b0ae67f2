//! A replica's log output.
//!
//! Invariant: no thread of the replica waits for standard error, which may be a pipe that nobody reads.
//! Memory: at most [`MAX_QUEUED_LINES`] lines wait; further lines are dropped and counted.

use std::{
    fs::File,
    io::{self, BufWriter, Write},
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering},
        mpsc,
    },
    time::{Duration, Instant, UNIX_EPOCH},
};

use stockade_replica::TIMELINE_TARGET;
use tracing_subscriber::{Layer, filter::Targets, fmt, prelude::*, registry::LookupSpan};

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
    pub fn install(max_level: tracing::Level, is_json: bool, timeline: Option<File>) -> io::Result<Self> {
        let (lines, receiver) = mpsc::sync_channel(MAX_QUEUED_LINES);
        let queue = Self { lines, counts: Arc::default() };
        let (counts, writer, panic_queue) = (queue.counts.clone(), queue.clone(), queue.clone());
        std::thread::Builder::new().name("log".into()).spawn(move || write_lines(&receiver, &counts))?;
        let log =
            fmt::layer().with_writer(move || writer.clone()).log_internal_errors(false).with_target(false);
        let log = if is_json { log.json().flatten_event(true).boxed() } else { log.boxed() };
        // Libraries warn about each bad frame of a client or peer, so they log only while debugging.
        let library_level = Some(max_level).filter(|&level| level >= tracing::Level::DEBUG);
        let targets = Targets::new().with_default(library_level).with_target("stockade", max_level);
        tracing_subscriber::registry()
            .with(log.with_filter(targets))
            .with(timeline.map(create_timeline_layer))
            .init();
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

/// The event loop fills the buffer itself, since waking the log's thread for each step would distort the times.
fn create_timeline_layer<S: tracing::Subscriber + for<'a> LookupSpan<'a>>(file: File) -> impl Layer<S> {
    let write_unix_us: fn(&mut fmt::format::Writer<'_>) -> std::fmt::Result =
        |writer| write!(writer, "{}", UNIX_EPOCH.elapsed().unwrap_or_default().as_micros());
    (fmt::layer().json().flatten_event(true).with_timer(write_unix_us).with_level(false).with_target(false))
        .with_writer(Mutex::new(BufWriter::new(file)))
        .log_internal_errors(false)
        .with_filter(Targets::new().with_target(TIMELINE_TARGET, tracing::Level::TRACE))
}
