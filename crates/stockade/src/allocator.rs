//! mimalloc, with a stack of recently freed blocks per size on the event loop's thread.
//!
//! Invariant: a block of a cached size is always requested and released with the layout of its size class, whichever
//! thread does so. A stack holds only blocks that were freed on its thread.
//! Rationale: mimalloc uses all other free blocks of a page before one that was just freed. After a sleep those are in no
//! cache, so each temporary vector costs a miss. See `journal/cpu-account.md`.
//! Memory: [`MAX_STACK_BYTES`] for each of [`CLASS_COUNT`] classes.

#![expect(unsafe_code, reason = "`GlobalAlloc` is an unsafe trait")]

use std::{
    alloc::{GlobalAlloc, Layout},
    cell::Cell,
    ptr,
};

use mimalloc::MiMalloc;

/// The alignment of every cached block, and the distance between two classes.
const CLASS_STEP_BYTES: usize = 16;
const CLASS_COUNT: usize = 256;
const MAX_STACK_BYTES: usize = 8 << 10;

/// Free blocks of one class. Each starts with the address of the next.
struct Stack {
    top: Cell<*mut u8>,
    /// The bytes that it may still take.
    spare_bytes: Cell<usize>,
}

thread_local! {
    static STACKS: [Stack; CLASS_COUNT] =
        const { [const { Stack { top: Cell::new(ptr::null_mut()), spare_bytes: Cell::new(0) } }; _] };
}

/// Call it once, on a thread that lasts as long as the process, since nothing releases the stacks.
pub fn enable_thread_cache() {
    STACKS.with(|stacks| stacks.iter().for_each(|stack| stack.spare_bytes.set(MAX_STACK_BYTES)));
}

/// Returns the index and the layout of the class of `layout`, if it has one.
fn find_class(layout: Layout) -> Option<(usize, Layout)> {
    let index = layout.size().wrapping_sub(1) / CLASS_STEP_BYTES;
    (index < CLASS_COUNT && layout.align() <= CLASS_STEP_BYTES).then_some(())?;
    Some((index, Layout::from_size_align((index + 1) * CLASS_STEP_BYTES, CLASS_STEP_BYTES).ok()?))
}

pub struct CachingAllocator;

// SAFETY: every block comes from mimalloc with at least the requested size and alignment. A block in a stack has no
// other owner, and has space for an aligned pointer.
unsafe impl GlobalAlloc for CachingAllocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let Some((index, layout)) = find_class(layout) else { return unsafe { MiMalloc.alloc(layout) } };
        STACKS.with(|stacks| {
            let Stack { top, spare_bytes } = &stacks[index];
            if top.get().is_null() {
                return unsafe { MiMalloc.alloc(layout) };
            }
            spare_bytes.set(spare_bytes.get() + layout.size());
            top.replace(unsafe { top.get().cast::<*mut u8>().read() })
        })
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let Some((index, layout)) = find_class(layout) else {
            return unsafe { MiMalloc.dealloc(block, layout) };
        };
        STACKS.with(|stacks| {
            let Stack { top, spare_bytes } = &stacks[index];
            if spare_bytes.get() < layout.size() {
                return unsafe { MiMalloc.dealloc(block, layout) };
            }
            spare_bytes.set(spare_bytes.get() - layout.size());
            unsafe { block.cast::<*mut u8>().write(top.replace(block)) }
        });
    }

    /// mimalloc leaves the fresh pages of a large block untouched.
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { MiMalloc.alloc_zeroed(find_class(layout).map_or(layout, |(_, layout)| layout)) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size_bytes: usize) -> *mut u8 {
        let new_layout = unsafe { Layout::from_size_align_unchecked(size_bytes, layout.align()) };
        if find_class(layout).or(find_class(new_layout)).is_none() {
            return unsafe { MiMalloc.realloc(block, layout, size_bytes) };
        }
        let new_block = unsafe { self.alloc(new_layout) };
        if !new_block.is_null() {
            unsafe { new_block.copy_from_nonoverlapping(block, layout.size().min(size_bytes)) };
            unsafe { self.dealloc(block, layout) };
        }
        new_block
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blocks_keep_their_content_across_sizes_and_threads() {
        enable_thread_cache();
        let create_blocks = || Vec::from_iter((0..1_500).map(|index| vec![index as u8; 3 * index]));
        for round in 0..4 {
            let mut blocks = std::thread::spawn(create_blocks).join().unwrap();
            blocks.extend(create_blocks());
            for (index, block) in blocks.iter_mut().enumerate() {
                block.resize((index * 7 + round) % 5_000, (index % 1_500) as u8);
                block.shrink_to_fit();
                assert!(vec![0; index].iter().all(|&byte: &u8| byte == 0));
            }
            for (index, block) in blocks.iter().enumerate() {
                assert!(block.iter().all(|&byte| byte == (index % 1_500) as u8), "index={index}");
            }
        }
    }

    #[test]
    fn stack_returns_the_newest_block_and_stays_within_its_limit() {
        enable_thread_cache();
        let blocks = [(); 4].map(|()| Vec::<u8>::with_capacity(4_000));
        let addresses = blocks.each_ref().map(Vec::as_ptr);
        drop(blocks);
        let blocks = [3_990, 4_000].map(Vec::<u8>::with_capacity);
        assert_eq!(blocks.each_ref().map(Vec::as_ptr), [addresses[1], addresses[0]]);
    }
}
