//! The stored form of the governance state.
//!
//! Invariant: a state under the rules of format version 1 has the encoding that earlier releases gave it, because the
//! digest of a snapshot covers that encoding.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use stockade_types::{FORMAT_VERSION, MemberSet, RULES_VERSION_2};

use crate::Governance;

/// Starts the encoding under [`RULES_VERSION_2`]. The earlier encoding starts with its epoch, which is never this high.
const VERSION_2_TAG: u64 = u64::MAX - RULES_VERSION_2 as u64;

impl BorshSerialize for Governance {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self {
            rules_version: _,
            epoch,
            members,
            removed,
            sanctions,
            schedule,
            check_budgets,
            deadline_ms,
            liable_epochs,
            signing_ids,
            limited: _,
        } = self;
        if self.has_version_2_rules() {
            VERSION_2_TAG.serialize(writer)?;
        }
        (epoch, members, removed, sanctions, schedule, check_budgets, deadline_ms).serialize(writer)?;
        if self.has_version_2_rules() {
            (&schedule.joins, &schedule.newest_learner_proposal, liable_epochs, signing_ids)
                .serialize(writer)?;
            schedule.rejoin_quota.serialize(writer)?;
            schedule.proposals.values().try_for_each(|open| open.confirmations.serialize(writer))?;
        }
        Ok(())
    }
}

impl BorshDeserialize for Governance {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (rules_version, epoch) = match u64::deserialize_reader(reader)? {
            VERSION_2_TAG => (RULES_VERSION_2, u64::deserialize_reader(reader)?),
            epoch => (FORMAT_VERSION, epoch),
        };
        let (members, removed, sanctions, schedule, check_budgets, deadline_ms) =
            BorshDeserialize::deserialize_reader(reader)?;
        let limited = MemberSet::EMPTY;
        let mut state = Self {
            rules_version,
            epoch,
            members,
            removed,
            sanctions,
            schedule,
            check_budgets,
            deadline_ms,
            liable_epochs: Default::default(),
            signing_ids: Default::default(),
            limited,
        };
        if state.has_version_2_rules() {
            (
                state.schedule.joins,
                state.schedule.newest_learner_proposal,
                state.liable_epochs,
                state.signing_ids,
            ) = BorshDeserialize::deserialize_reader(reader)?;
            state.schedule.rejoin_quota = BorshDeserialize::deserialize_reader(reader)?;
            for open in state.schedule.proposals.values_mut() {
                open.confirmations = BorshDeserialize::deserialize_reader(reader)?;
            }
        }
        state.update_limited_members();
        Ok(state)
    }
}
