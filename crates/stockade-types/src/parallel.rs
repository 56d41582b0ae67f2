//! Spreads the hashing, copying and coding of a large body over a few threads.
//!
//! Invariant: the result equals that of a serial loop, so callers stay deterministic. The threads start with the first
//! large body, and never on a host with one core. Rationale and measurements: `journal/parallel-bodies.md`.

use std::sync::LazyLock;

use rayon::{ThreadPool, ThreadPoolBuilder, prelude::*};

/// Below this, waking the threads costs over a tenth of the work.
const MIN_PARALLEL_BYTES: usize = 1 << 20;
/// With this many, the event loop's serial work takes longer than the parallel work.
const MAX_THREADS: usize = 4;

static POOL: LazyLock<Option<ThreadPool>> = LazyLock::new(|| {
    let thread_count = std::thread::available_parallelism().ok()?.get().min(MAX_THREADS);
    let builder = ThreadPoolBuilder::new().num_threads(thread_count).thread_name(|_| "body-worker".into());
    (thread_count > 1).then(|| builder.build().ok())?
});

/// Returns the converted `items` in order. `total_bytes` is the size of the data that the conversions read.
pub fn map_in_parallel<T: Send, U: Send>(
    items: impl IntoIterator<Item = T>,
    total_bytes: usize,
    convert: impl Fn(T) -> U + Send + Sync,
) -> Vec<U> {
    let Some(pool) = (total_bytes >= MIN_PARALLEL_BYTES).then(|| POOL.as_ref()).flatten() else {
        return items.into_iter().map(convert).collect();
    };
    let items: Vec<_> = items.into_iter().collect();
    pool.install(|| items.into_par_iter().map(convert).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_the_order_and_leaves_small_work_on_the_calling_thread() {
        let caller = std::thread::current().id();
        for total_bytes in [MIN_PARALLEL_BYTES - 1, MIN_PARALLEL_BYTES] {
            let is_serial = total_bytes < MIN_PARALLEL_BYTES || POOL.is_none();
            let results = map_in_parallel(0..1_000, total_bytes, |index| {
                (index, std::thread::current().id() == caller)
            });
            assert!(
                results.into_iter().eq((0..1_000).map(|index| (index, is_serial))),
                "total_bytes={total_bytes}"
            );
        }
    }
}
