//! What each request does, for both encodings.
//!
//! [`reads`] depends only on storage and on [`log_progress`]; [`submissions`] builds on it, never the reverse.

mod api;
mod encoding;
mod governance;
mod latency_recorder;
mod log_progress;
mod monitoring;
mod node_errors;
mod reads;
mod service_calls;
mod submissions;

pub use api::{Api, ApiResources};
pub use encoding::{TextValue, encode_base64, encode_json, parse_value};
pub use log_progress::ReadMode;
pub use monitoring::{PAGE_POLICY, STATUS_PAGE, STATUS_SCRIPT};
pub use reads::{
    BlockCursor, BlockRange, Evidence, History, Lookup, PageBuffer, PinnedProofs, ResultSource, Section,
    WindowedPage, choose_page_bytes, choose_window_bytes, create_receipt,
};
pub use service_calls::{MessageResult, ServiceCalls};
pub use submissions::{Refusals, Reply, SavedMessage, Session, Submissions};
