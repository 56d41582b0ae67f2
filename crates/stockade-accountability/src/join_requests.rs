//! The requests of members that rejoin and of learners, under the current rules.
//!
//! Invariant: an epoch starts an incarnation only for a process that has recently seen a final block from after its
//! request was due. The first record opens a request, and a repeat with such a block time confirms it. A process that
//! has ended confirms nothing, and neither do `f + 1` members that stop the group by not voting.
//! Memory: one request per replica id.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use stockade_types::{Digest, JoinStatement, MemberSet, PublicKey, ReplicaId};

/// A request ends this long after the block time that its newest record states.
pub(crate) const JOIN_LIFETIME_MS: u64 = 15_000;
/// Minimum block time between two records that only renew a request.
const RENEWAL_INTERVAL_MS: u64 = 5_000;
/// Time for which a confirmed rejoin waits for further requests.
const COALESCING_MS: u64 = 500;
/// Time for which it waits for the confirmation of another due request. Colluders that confirm first could otherwise
/// take every epoch that the rate limit allows. A renewal must not postpone its end.
const CONFIRMATION_TIMEOUT_MS: u64 = RENEWAL_INTERVAL_MS;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct JoinRequest {
    public_key: PublicKey,
    nonce: Option<Digest>,
    /// The end of the member's backoff, or the time of the block that opened the request if that is later.
    eligible_at_ms: u64,
    /// The `block_time_ms` of the newest record.
    stated_at_ms: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct JoinRequests(BTreeMap<ReplicaId, JoinRequest>);

impl JoinRequest {
    fn is_confirmed(&self, earliest_ms: u64) -> bool {
        self.stated_at_ms >= self.eligible_at_ms.max(earliest_ms)
    }
}

/// `earliest_ms` is the block time before which no request of the given replicas can be confirmed.
impl JoinRequests {
    pub fn get_requesters(&self) -> MemberSet {
        self.0.keys().copied().collect()
    }

    fn select_requests(&self, replicas: MemberSet) -> impl Iterator<Item = (ReplicaId, &JoinRequest)> {
        (self.0.iter().map(|(&replica, request)| (replica, request)))
            .filter(move |(replica, _)| replicas.contains(*replica))
    }

    /// Returns whether `statement` would open, replace, confirm or renew a request.
    pub fn is_useful(&self, statement: &JoinStatement, earliest_ms: u64) -> bool {
        let Some(request) = self.0.get(&statement.replica) else { return true };
        let repeated = JoinRequest { stated_at_ms: statement.block_time_ms, ..*request };
        statement.block_time_ms > request.stated_at_ms
            && (statement.nonce != request.nonce
                || repeated.is_confirmed(earliest_ms) != request.is_confirmed(earliest_ms)
                || statement.block_time_ms - request.stated_at_ms >= RENEWAL_INTERVAL_MS)
    }

    /// `eligible_at_ms` applies if the statement opens a request, as it does with another nonce.
    pub fn insert_statement(&mut self, statement: JoinStatement, public_key: PublicKey, eligible_at_ms: u64) {
        let JoinStatement { replica, nonce, block_time_ms: stated_at_ms, .. } = statement;
        let open = self.0.get(&replica).filter(|open| (open.public_key, open.nonce) == (public_key, nonce));
        let eligible_at_ms = open.map_or(eligible_at_ms, |open| open.eligible_at_ms);
        self.0.insert(replica, JoinRequest { public_key, nonce, eligible_at_ms, stated_at_ms });
    }

    /// Erases the requests that have ended at `time_ms`, and those whose key is not the result of `get_key`.
    pub fn erase_outdated(&mut self, time_ms: u64, get_key: impl Fn(ReplicaId) -> Option<PublicKey>) {
        self.0.retain(|&replica, request| {
            time_ms < request.stated_at_ms.saturating_add(JOIN_LIFETIME_MS)
                && get_key(replica) == Some(request.public_key)
        });
    }

    pub fn get_next_expiry_ms(&self) -> u64 {
        let oldest_ms = self.0.values().map(|request| request.stated_at_ms).min();
        oldest_ms.map_or(u64::MAX, |oldest_ms| oldest_ms.saturating_add(JOIN_LIFETIME_MS))
    }

    /// Returns when the last of the requests of `replicas` became eligible.
    pub fn get_last_eligibility_ms(&self, replicas: MemberSet) -> u64 {
        self.select_requests(replicas).map(|(_, request)| request.eligible_at_ms).max().unwrap_or(0)
    }

    /// Returns the nonce of each of `replicas` whose request is confirmed.
    pub fn list_confirmed(
        &self,
        replicas: MemberSet,
        earliest_ms: u64,
    ) -> BTreeMap<ReplicaId, Option<Digest>> {
        let confirmed =
            self.select_requests(replicas).filter(|(_, request)| request.is_confirmed(earliest_ms));
        confirmed.map(|(replica, request)| (replica, request.nonce)).collect()
    }

    /// Returns the block time at which an epoch adopts the confirmed requests of `members`.
    pub fn get_adoption_time_ms(&self, members: MemberSet, earliest_ms: u64) -> Option<u64> {
        let (confirmed, unconfirmed): (Vec<&JoinRequest>, Vec<_>) = (self.select_requests(members))
            .map(|(_, request)| request)
            .partition(|request| request.is_confirmed(earliest_ms));
        let first_ms = confirmed.iter().map(|request| request.stated_at_ms).min()?;
        let coalesced_ms = first_ms.saturating_add(COALESCING_MS);
        let is_awaited = unconfirmed.iter().any(|request| request.eligible_at_ms <= coalesced_ms);
        Some(if is_awaited { first_ms.saturating_add(CONFIRMATION_TIMEOUT_MS) } else { coalesced_ms })
    }
}
