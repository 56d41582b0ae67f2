//! Decides when a request of the fetcher may become a call.
//!
//! Invariants:
//! - At most [`MAX_SHARED_CALLS`] calls are open, and one more per source.
//! - `f` members and any number of upstreams delay a duplicate only in proportion to the fastest recent response.
//!
//! Rationale: the fetcher forgets a late request, but its call still occupies the link. On a slow link each chunk would
//! otherwise arrive from every source.
//! Memory: constant.

use std::{collections::VecDeque, time::Duration};

use stockade_gossip::REQUEST_TIMEOUT;
use stockade_sync::{BlockContent, CatchUpRequest};
use stockade_types::{HistoryRequest, MemberSet, Membership, ReplicaId, ResultRequest, is_bug_planted};

const MAX_SHARED_CALLS: usize = 48;
const SAMPLE_COUNT: usize = 8;
/// Stands for the fastest response until one has arrived, and bounds it.
const INITIAL_RESPONSE_TIME: Duration = Duration::from_secs(2);
const MAX_RESPONSE_TIME: Duration = Duration::from_secs(10);

#[derive(Clone, Copy)]
pub struct OpenCall {
    pub holder: ReplicaId,
    pub request: CatchUpRequest,
    pub age: Duration,
}

#[derive(Default)]
pub struct CallLimits {
    /// Of the newest responses to bulk requests.
    response_times: VecDeque<Duration>,
}

/// Returns whether the response can have the size of a chunk.
fn is_bulk(request: CatchUpRequest) -> bool {
    match request {
        CatchUpRequest::Blocks(request) => matches!(request.content, BlockContent::Items { .. }),
        CatchUpRequest::Results(ResultRequest::Results { .. }) => true,
        request => matches!(
            request,
            CatchUpRequest::History(HistoryRequest::SnapshotPart { chunk_index: Some(_), .. })
        ),
    }
}

impl CallLimits {
    pub fn record_response(&mut self, request: CatchUpRequest, duration: Duration) {
        if is_bulk(request) {
            self.response_times.push_front(duration.min(MAX_RESPONSE_TIME));
            self.response_times.truncate(SAMPLE_COUNT);
        }
    }

    pub fn allows_call(
        &self,
        calls: &[OpenCall],
        (holder, request): (ReplicaId, CatchUpRequest),
        membership: &Membership,
    ) -> bool {
        if calls.len() >= MAX_SHARED_CALLS && calls.iter().any(|call| call.holder == holder) {
            return false;
        } else if !is_bulk(request) || is_bug_planted("follower_floods_a_slow_link") {
            return true;
        }
        let late_calls = calls.iter().filter(|call| is_bulk(call.request) && call.age >= REQUEST_TIMEOUT);
        let late_holders: MemberSet = late_calls.map(|call| call.holder).collect();
        let is_link_full = (late_holders & membership.members).len() >= membership.thresholds.one_honest;
        let response_time = self.response_times.iter().min().copied().unwrap_or(INITIAL_RESPONSE_TIME);
        let is_awaited = calls.iter().any(|call| call.request == request && call.age < 2 * response_time);
        !(is_link_full || late_holders.contains(holder) || is_awaited)
    }
}

#[cfg(test)]
mod tests {
    use stockade_types::{Digest, testing::TestGroup};

    use super::*;

    fn create_request(index: u32) -> CatchUpRequest {
        HistoryRequest::SnapshotPart { digest: Digest::ZERO, chunk_index: Some(index) }.into()
    }

    /// `calls` has the holder, the chunk and the age in ms of each open call. The new one asks member 3 for chunk 0.
    fn allows_call(response_ms: &[u64], calls: &[(usize, u32, u64)]) -> bool {
        let mut limits = CallLimits::default();
        response_ms
            .iter()
            .for_each(|&ms| limits.record_response(create_request(9), Duration::from_millis(ms)));
        let calls = calls.iter().map(|&(holder, index, age_ms)| OpenCall {
            holder: ReplicaId::from_index(holder),
            request: create_request(index),
            age: Duration::from_millis(age_ms),
        });
        limits.allows_call(
            &Vec::from_iter(calls),
            (ReplicaId::from_index(3), create_request(0)),
            &TestGroup::new(4).membership,
        )
    }

    #[test]
    fn slow_link_gets_no_duplicates_and_a_withholder_delays_no_other_source() {
        assert!(!allows_call(&[7_000], &[(0, 0, 9_000)]), "a chunk was duplicated in its usual time");
        assert!(!allows_call(&[20], &[(0, 1, 3_000), (1, 2, 3_000)]), "a full link got another call");
        assert!(!allows_call(&[20], &[(3, 1, 3_000)]), "a late source got another call");
        assert!(allows_call(&[20, 9_000], &[(0, 0, 50)]), "a slow response delayed a duplicate");
        assert!(
            allows_call(&[], &[(0, 0, 4_000), (126, 1, 9_000), (127, 2, 9_000)]),
            "withholders blocked a member"
        );
    }

    #[test]
    fn sources_that_never_answer_hold_a_bounded_number_of_calls() {
        let calls = Vec::from_iter((1..=MAX_SHARED_CALLS as u32).map(|index| (0, index, 0)));
        assert!(allows_call(&[], &calls));
        assert!(!allows_call(&[], &[&calls[..], &[(3, 99, 0)]].concat()));
    }
}
