//! The status page.
//!
//! Invariant: the page is static. Its script writes values as text nodes, and its policy allows no other origin.

pub const STATUS_PAGE: &str = include_str!("status.html");
pub const STATUS_SCRIPT: &str = include_str!("status.js");
pub const PAGE_POLICY: &str =
    "default-src 'none'; script-src 'self'; connect-src 'self'; style-src 'unsafe-inline'; img-src data:";
