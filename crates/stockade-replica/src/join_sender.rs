//! Asks for an incarnation in the next epoch: as a member that rejoins, or as a learner, which fetches the log before it
//! is a member.
//!
//! Invariant: a request leaves only once its nonce is synced, and only while the replica has caught up, so the replica can
//! vote as soon as the next epoch begins. Each request states the newest final block's time, and ends unless it is repeated.

use stockade_accountability::RecordError;
use stockade_consensus::Orderer;
use stockade_types::{Digest, Instant, JoinStatement, MemberSet, Record, encode};

use crate::{group::Group, tuning::REJOIN_REQUEST_INTERVAL, wire::Control};

/// Consecutive requests go to consecutive members, so hostile carriers only delay a request.
const CARRIERS_PER_REQUEST: usize = 3;

#[derive(Debug)]
pub(crate) struct JoinSender {
    synced_nonce: Option<Digest>,
    next_request_at: Instant,
    sent_count: usize,
    /// The last epoch in which an exhausted rejoin quota was logged.
    refused_epoch: Option<u64>,
}

impl JoinSender {
    pub fn new(synced_nonce: Option<Digest>) -> Self {
        Self { synced_nonce, next_request_at: Instant::default(), sent_count: 0, refused_epoch: None }
    }

    pub fn record_synced_nonce(&mut self, nonce: Digest) {
        self.synced_nonce = Some(nonce);
    }

    /// Returns a request and the members that should order it, if the log needs one. Call it only while caught up.
    pub fn poll_request(&mut self, group: &Group, orderer: &Orderer) -> Option<(MemberSet, Control)> {
        let (now, nonce) = (group.now.instant, orderer.get_signing_state().rejoin_nonce);
        if now < self.next_request_at || nonce.is_some_and(|nonce| self.synced_nonce != Some(nonce)) {
            return None;
        }
        let statement = JoinStatement {
            epoch: group.membership.epoch.number,
            replica: group.id,
            nonce,
            block_time_ms: orderer.get_ledger().get_head().timestamp_ms,
        };
        if let Err(error) = group.governance.check_join(&group.delivered_epochs, &statement) {
            if matches!(error, RecordError::RejoinQuota(_))
                && self.refused_epoch.replace(statement.epoch) != Some(statement.epoch)
            {
                tracing::error!(%error, "the replica cannot rejoin");
            }
            return None;
        }
        let voters = group.peers.select_members(|peer| peer.is_responsive(now) && peer.position.is_voter);
        let is_able = match group.get_own_member() {
            Some(_) => !voters.is_empty(),
            None => {
                group.is_own_learner()
                    && !group.is_draining
                    && voters.len() >= group.membership.thresholds.quorum
            }
        };
        if !is_able {
            return None;
        }
        let first_index = CARRIERS_PER_REQUEST * self.sent_count % voters.len();
        let carriers = voters.iter().chain(voters.iter()).skip(first_index).take(CARRIERS_PER_REQUEST);
        (self.next_request_at, self.sent_count) = (now + REJOIN_REQUEST_INTERVAL, self.sent_count + 1);
        let record = Record::create_join(&group.key, group.membership.signing_id, statement);
        Some((carriers.collect(), Control::Record(encode(&record).into())))
    }
}
