//! Runs independent simulations on a bounded number of threads.

use std::{num::NonZeroUsize, sync::Mutex, thread};

/// Returns the results in the order of `items`, so they do not depend on `thread_count`.
pub(crate) fn map_in_parallel<T: Sync, R: Send>(
    items: &[T],
    thread_count: NonZeroUsize,
    compute_result: impl Fn(&T) -> R + Sync,
) -> Vec<R> {
    let mut results: Vec<_> = items.iter().map(|_| None).collect();
    let queue = Mutex::new(items.iter().zip(&mut results));
    let take_item = || queue.lock().expect("taking an item does not panic").next();
    thread::scope(|scope| {
        for _ in 0..thread_count.get().min(items.len()) {
            scope.spawn(|| {
                while let Some((item, result)) = take_item() {
                    *result = Some(compute_result(item));
                }
            });
        }
    });
    results.into_iter().flatten().collect()
}
