//! Reads of the stored log. They need no submission path.

mod blocks;
mod history;
mod page_buffer;
mod read_pool;
mod requests;
mod results;

pub use blocks::BlockCursor;
pub use history::{
    EncodedProof, Evidence, History, Location, MAX_PAGE_BYTES, Section, choose_page_bytes, create_receipt,
    withhold_pruned,
};
pub use page_buffer::{PageBuffer, WindowedPage, choose_window_bytes};
pub use requests::{BlockRange, Lookup, PendingMessages, Reads};
pub use results::{PinnedProofs, ResultSource};
