//! Spreads the hashing, copying and coding of a large body over a few threads.
//!
//! Invariant: the result equals that of a serial loop, so callers stay deterministic. The threads start with the first
//! large body, and never on a host with one core. The caller takes tasks too, so a thread that waits for a core delays
//! only the task that it has started. Rationale and measurements: `journal/parallel-bodies.md`.

use std::sync::{LazyLock, Mutex, PoisonError};

use rayon::{ThreadPool, ThreadPoolBuilder};

/// Below this, waking the threads costs over a tenth of the work.
const MIN_PARALLEL_BYTES: usize = 1 << 20;
/// With this many, the caller included, the event loop's serial work takes longer than the parallel work.
const MAX_THREADS: usize = 4;

/// The first caller is one of its threads, so it takes back the jobs of workers that wake too late, and does not wait for them.
static POOL: LazyLock<Option<ThreadPool>> = LazyLock::new(|| {
    let thread_count = std::thread::available_parallelism().ok()?.get().min(MAX_THREADS);
    let builder = ThreadPoolBuilder::new().num_threads(thread_count).thread_name(|_| "body-worker".into());
    (thread_count > 1).then(|| builder.use_current_thread().build().ok())?
});

/// Returns the converted `items` in order. `total_bytes` is the size of the data that the conversions read.
///
/// In a replica only the event loop may call it, since the loop would also run the tasks of other callers.
pub fn map_in_parallel<T: Send, U: Send>(
    items: impl IntoIterator<Item = T>,
    total_bytes: usize,
    convert: impl Fn(T) -> U + Send + Sync,
) -> Vec<U> {
    let Some(pool) = (total_bytes >= MIN_PARALLEL_BYTES).then(|| POOL.as_ref()).flatten() else {
        return items.into_iter().map(convert).collect();
    };
    let items: Vec<_> = items.into_iter().collect();
    if items.len() < 2 {
        return items.into_iter().map(convert).collect();
    }
    let mut results: Vec<_> = items.iter().map(|_| None).collect();
    let tasks = Mutex::new(items.into_iter().zip(&mut results));
    let take_task = || tasks.lock().unwrap_or_else(PoisonError::into_inner).next();
    let run_tasks = || std::iter::from_fn(take_task).for_each(|(item, result)| *result = Some(convert(item)));
    pool.in_place_scope(|scope| {
        (1..pool.current_num_threads()).for_each(|_| scope.spawn(|_| run_tasks()));
        run_tasks();
    });
    drop(tasks);
    results.into_iter().flatten().collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_the_order_and_leaves_small_work_on_the_calling_thread() {
        let caller = std::thread::current().id();
        let results = map_in_parallel(0..1_000, MIN_PARALLEL_BYTES - 1, |index| {
            (index, std::thread::current().id() == caller)
        });
        assert!(results.into_iter().eq((0..1_000).map(|index| (index, true))));
    }

    #[test]
    fn large_work_runs_on_every_thread_at_once_and_keeps_the_order() {
        let thread_count = POOL.as_ref().map_or(1, ThreadPool::current_num_threads);
        let barrier = std::sync::Barrier::new(thread_count);
        let results = map_in_parallel(0..1_000, MIN_PARALLEL_BYTES, |index| {
            if index < thread_count {
                barrier.wait();
            }
            index
        });
        assert!(results.into_iter().eq(0..1_000));
    }
}
