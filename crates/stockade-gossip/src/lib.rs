//! Advert-request-deliver gossip under per-member quotas. The crate performs no I/O and knows nothing of consensus.
//!
//! # Rules
//!
//! 1. **No byte is delivered without a request.** Control frames, batches and symbols have *standing requests*:
//!    cumulative credit per link, granted in advance. Everything else answers an explicit request. Exceeding either is
//!    blamable.
//! 2. **A body travels in two hops.** Its source codes it into one slice per other member ([`Layout`]), and each of
//!    those forwards its slice to all. Any `n - 1 - f` slices restore it, so the sends and bytes of a body do not
//!    depend on what `f` members do.
//! 3. **Batches go to the leader only** ([`LaneSender`], [`LaneCollector`]), with parity, until it acknowledges them.
//! 4. **What is still missing is requested** from the members that advertise it, ranked by what they have delivered.
//!    Two are asked at once if a vote waits, and otherwise a second after one round trip ([`Fetcher`]).
//! 5. **Every buffer and quota belongs to one member** ([`Limits`]), so no member can evict another's state.
//!
//! # The worst delay that `f` members can cause
//!
//! | Path | Delay |
//! |---|---|
//! | A body from an honest source | None beyond the two hops through the slowest honest relay |
//! | A batch to an honest leader | None, apart from their use of the leader's link within their credit |
//! | A requested artifact | One round trip for each hedge that reaches only withholders. A withholder then ranks last |
//!
//! `examples/withholders.rs` disseminates bodies among 13 members, four of which withhold everything.
//!
//! The [`Fetcher`] asks a second holder when the first does not answer:
//!
//! ```
//! use std::time::Duration;
//!
//! use stockade_gossip::{FetchSpec, Fetcher, Outcome, Urgency};
//! use stockade_types::{Instant, MemberSet, ReplicaId};
//!
//! let holders: MemberSet = (1..3).map(ReplicaId::from_index).collect();
//! let mut fetcher = Fetcher::new(7);
//! holders.iter().for_each(|peer| fetcher.handle_connected(peer));
//! let spec = FetchSpec { holders, fallback: MemberSet::EMPTY, urgency: Urgency::Early, expected_bytes: 1000 };
//! fetcher.set_needs(Instant(0), [("chunk", spec)]);
//! let (first_holder, ..) = fetcher.poll_request(Instant(0)).unwrap();
//!
//! let now = Instant(0) + Duration::from_secs(1);
//! let (second_holder, request_id, _) = fetcher.poll_request(now).unwrap();
//! assert_ne!(second_holder, first_holder);
//! assert_eq!(fetcher.match_response(second_holder, request_id), Ok("chunk"));
//! fetcher.record_outcome(now, second_holder, request_id, Outcome::Delivered);
//! assert!(!fetcher.is_needed(&"chunk"));
//! ```

mod assembly;
mod coding;
mod credit;
mod fetcher;
mod frame;
mod gossip;
mod lane_collector;
mod lane_sender;
mod limits;
mod token_bucket;
mod tuning;

pub use coding::{BodyId, CodedBody, Layout, Symbol, decode_body, verify_paths};
pub use credit::{CreditHeader, Grant};
pub use fetcher::{FetchSpec, Fetcher, HolderCounters, Outcome, ResponseError, Urgency};
pub use frame::{Frame, MalformedFrame};
pub use gossip::{CheckPurpose, Gossip, Received, Transmit};
pub use lane_collector::LaneCollector;
pub use lane_sender::LaneSender;
pub use limits::Limits;
pub use token_bucket::TokenBucket;
pub use tuning::{
    INITIAL_BYTE_CREDIT, INITIAL_FRAME_CREDIT, MAX_BODY_BYTES, MAX_HOLDER_BYTES, MAX_NEEDS_PER_URGENCY,
    MAX_REQUEST_BURST, MAX_REQUESTS_PER_S, MAX_WINDOW_BYTES, REQUEST_TIMEOUT, SLOTS_PER_HOLDER,
};
