//! The JSON mapping of the API. Bytes are base64 and digests are hex.
//!
//! Invariant: every failure, including an unknown route, has the documented error shape, and an unknown field or
//! query parameter is an error, so a mistyped name never silently selects a default.

mod input;
mod messages;
mod probes;
mod response;
mod route;
mod router;

pub use input::discard_body;
pub use response::create_error_response;
pub use route::{find_required_role, is_monitoring};
pub use router::{handle_request, refuse_request};
