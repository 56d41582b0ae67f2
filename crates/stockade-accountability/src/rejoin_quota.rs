//! Bounds the epochs that `f` members can add by rejoining, since every epoch is kept.
//!
//! A rejoin increments its member's count. While more than `f` counts are positive, all are decremented, as in the
//! Misra-Gries summary. A member whose count is [`MAX_EXCESS_REJOINS`] cannot rejoin.
//! Invariant: at most `f` members are refused, and no member of a group whose members lose their disks in turn. Each
//! decrement includes a correct member, so a hostile one gets [`MAX_EXCESS_REJOINS`] and one per correct member's rejoin.
//! Memory: at most `f` counts.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use stockade_types::{Membership, ReplicaId};

use crate::{RecordError, record_error::MAX_EXCESS_REJOINS};

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct RejoinQuota {
    excess_counts: BTreeMap<ReplicaId, u32>,
}

impl RejoinQuota {
    pub fn check_member(&self, replica: ReplicaId) -> Result<(), RecordError> {
        let is_available = self.excess_counts.get(&replica).is_none_or(|&count| count < MAX_EXCESS_REJOINS);
        is_available.then_some(()).ok_or(RecordError::RejoinQuota(replica))
    }

    /// Counts the rejoins of `next`. An incarnation that operators started resets its member's count.
    pub fn enter_epoch(&mut self, next: &Membership) {
        self.excess_counts.retain(|&replica, _| next.members.contains(replica));
        for member in next.epoch.members.iter().filter(|member| member.incarnation == next.epoch.number) {
            let count = self.excess_counts.remove(&member.replica).unwrap_or(0);
            if member.rejoin_nonce.is_some() {
                self.excess_counts.insert(member.replica, count.saturating_add(1));
            }
        }
        while self.excess_counts.len() > next.thresholds.max_faulty {
            self.excess_counts.retain(|_, count| {
                *count = count.saturating_sub(1);
                *count > 0
            });
        }
    }
}
