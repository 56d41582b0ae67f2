//! What a caller passes to the fetcher, and what it gets back.

use stockade_types::MemberSet;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    /// A vote or a delivery waits: two holders are asked at once, unless the duplicates would delay other responses.
    Blocking,
    /// One holder is asked, and another after a round trip without a response.
    Early,
    /// State sync: requests are spread over all holders, under a window that follows the available bandwidth.
    Background,
}

pub(super) const URGENCY_COUNT: usize = Urgency::Background as usize + 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FetchSpec {
    /// The peers that advertised the artifact.
    pub holders: MemberSet,
    /// Peers that may have it. They are asked only when `holders` are exhausted, busy or failing.
    pub fallback: MemberSet,
    pub urgency: Urgency,
    pub expected_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ResponseError {
    #[error("the request is no longer outstanding")]
    Late,
    /// No correct peer causes this.
    #[error("the request id was never issued to this peer, or was already answered")]
    Unrequested,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct HolderCounters {
    pub request_count: u64,
    pub delivered_count: u64,
    /// Requests that timed out or were answered very late, except for paced ones.
    pub stalled_request_count: u64,
    /// The same for paced requests, whose delay is no sign of withholding. See [`crate::Fetcher::set_paced_keys`].
    pub paced_stall_count: u64,
    /// Requests to this holder that became overdue while their artifact was still needed.
    pub hedged_request_count: u64,
}
