//! Adverts, hedged requests and quotas. The crate performs no I/O and knows nothing of consensus.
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

mod adverts;
mod credit;
mod fetcher;
mod token_bucket;

pub use adverts::*;
pub use credit::*;
pub use fetcher::*;
pub use token_bucket::*;
