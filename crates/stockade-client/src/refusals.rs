//! The refusals of one submission, and what they establish. No I/O.
//!
//! Invariant: only claims that arrived during one epoch are counted together.
//! Memory: one entry per member and error code; nothing for a message without a refusal.

use stockade_types::{MemberSet, Membership, Message, ReplicaId};

use crate::{ClientError, ErrorCode, Failures, Rejection, ReplicaFailure};

/// Returns whether `code` describes the message, so that correct replicas agree on it.
pub(crate) fn is_about_message(code: ErrorCode) -> bool {
    matches!(code, ErrorCode::Expired | ErrorCode::Invalid | ErrorCode::TooLarge | ErrorCode::Pruned)
}

/// Returns whether a correct replica that replies `code` has not admitted the message.
pub(crate) fn is_unadmitted(code: ErrorCode) -> bool {
    !matches!(code, ErrorCode::Unspecified | ErrorCode::OutcomeUnknown)
}

#[derive(Default)]
pub(crate) struct Refusals {
    /// Distinct, in order of arrival.
    history: Vec<(ReplicaId, ErrorCode)>,
    is_last_busy: bool,
    /// Whether an attempt has ended without a statement that it was not admitted.
    may_be_admitted: bool,
    /// The refusals that are about the message, with the epoch in which they arrived.
    claims: Option<Box<(u64, Failures)>>,
}

impl Refusals {
    pub fn record_refusal(&mut self, epoch: u64, failure: &ReplicaFailure, may_be_admitted: bool) {
        let code = failure.get_code();
        if !self.history.contains(&(failure.replica, code)) {
            self.history.push((failure.replica, code));
        }
        self.is_last_busy = code == ErrorCode::Busy;
        self.may_be_admitted |= may_be_admitted;
        if is_about_message(code) {
            self.claims.take_if(|claims| claims.0 != epoch);
            let claims = self.claims.get_or_insert_with(|| Box::new((epoch, Failures::default())));
            claims.1.record_failure(failure.clone());
        }
    }

    pub fn discard_claims(&mut self) {
        self.claims = None;
    }

    pub fn may_be_admitted(&self) -> bool {
        self.may_be_admitted
    }

    pub fn is_last_busy(&self) -> bool {
        self.is_last_busy
    }

    pub fn list_refusers(&self) -> MemberSet {
        self.history.iter().map(|&(replica, _)| replica).collect()
    }

    /// Returns the members that replied `unavailable`, or whose attempt failed without a reply.
    pub fn list_unavailable_members(&self) -> MemberSet {
        self.history
            .iter()
            .filter(|(_, code)| matches!(code, ErrorCode::Unavailable | ErrorCode::Unspecified))
            .map(|&(replica, _)| replica)
            .collect()
    }

    pub fn list_expiry_claimants(&self) -> MemberSet {
        self.history
            .iter()
            .filter(|(_, code)| *code == ErrorCode::Expired)
            .map(|&(replica, _)| replica)
            .collect()
    }

    pub fn get_claims(&self, epoch: u64) -> Option<&Failures> {
        self.claims.as_deref().filter(|(claim_epoch, _)| *claim_epoch == epoch).map(|(_, claims)| claims)
    }

    /// Returns the members whose refusal in `epoch` is about the message.
    pub fn list_claimants(&self, epoch: u64) -> MemberSet {
        self.get_claims(epoch).into_iter().flat_map(Failures::iter).map(|claim| claim.replica).collect()
    }

    /// Returns the error that the claims establish if `membership` is the current one.
    pub fn find_final_error(&self, membership: &Membership, message: &Message) -> Option<ClientError> {
        let (claims, thresholds) = (self.get_claims(membership.epoch.number)?, membership.thresholds);
        let select = |code, min_count| {
            (claims.count_refusals(code) >= min_count).then(|| claims.select_refusals(code))
        };
        let select_rejection = |code| select(code, thresholds.one_honest).map(Rejection::Members);
        if claims.count_refusals(ErrorCode::Expired) >= thresholds.one_honest {
            return Some(ClientError::Expired {
                message_id: message.get_id(),
                expires_at_ms: message.get_expiry_ms(),
            });
        }
        (select_rejection(ErrorCode::Invalid).map(ClientError::Invalid))
            .or_else(|| select_rejection(ErrorCode::TooLarge).map(ClientError::TooLarge))
            .or_else(|| select(ErrorCode::Pruned, thresholds.quorum).map(ClientError::Pruned))
    }

    pub fn into_history(self) -> Vec<(ReplicaId, ErrorCode)> {
        self.history
    }
}
