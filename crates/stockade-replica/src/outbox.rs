//! The votes and adverts that status datagrams carry.
//!
//! Invariant: each item has a version, and each link remembers the versions of its last statuses. An item is
//! therefore repeated in a fixed number of consecutive statuses without any per-item acknowledgement.
//! Memory: three votes per phase and two adverts per lane.

use std::collections::{BTreeMap, VecDeque};

use stockade_consensus::{Phase, Vote};
use stockade_types::{LaneId, LaneTip};

use crate::wire::MAX_STATUS_VOTES;

pub(crate) const VOTES_PER_PHASE: usize = MAX_STATUS_VOTES / 2;

#[derive(Debug, Default)]
pub(crate) struct Outbox {
    version: u64,
    /// The version of the newest item that peers should get at once.
    urgent_version: u64,
    /// The same without commit votes. A lost commit vote delays its receiver only, and any other item the group.
    critical_version: u64,
    /// Indexed by phase.
    votes: [VecDeque<(u64, Vote)>; 2],
    /// The newest tip and the one before it, because a proposal may name either.
    adverts: BTreeMap<LaneId, [Option<(u64, LaneTip)>; 2]>,
}

impl Outbox {
    pub fn get_version(&self) -> u64 {
        self.version
    }

    pub fn get_urgent_version(&self) -> u64 {
        self.urgent_version
    }

    pub fn get_critical_version(&self) -> u64 {
        self.critical_version
    }

    /// Requests an immediate status to every peer.
    pub fn mark_urgent(&mut self) {
        self.version += 1;
        (self.urgent_version, self.critical_version) = (self.version, self.version);
    }

    pub fn push_vote(&mut self, vote: Vote) {
        self.version += 1;
        self.urgent_version = self.version;
        if vote.phase == Phase::Prepare {
            self.critical_version = self.version;
        }
        let votes = &mut self.votes[usize::from(vote.phase == Phase::Commit)];
        votes.retain(|(_, stored)| stored.height != vote.height);
        votes.insert(votes.partition_point(|(_, stored)| stored.height < vote.height), (self.version, vote));
        if votes.len() > VOTES_PER_PHASE {
            votes.pop_front();
        }
    }

    pub fn clear_votes(&mut self) {
        self.votes.iter_mut().for_each(VecDeque::clear);
    }

    pub fn push_advert(&mut self, tip: LaneTip) {
        let slots = self.adverts.entry(tip.lane).or_default();
        if !slots.iter().flatten().any(|(_, stored)| *stored == tip) {
            self.version += 1;
            *slots = [Some((self.version, tip)), slots[0]];
        }
    }

    pub fn retain_adverts(&mut self, is_kept: impl Fn(&LaneTip) -> bool) {
        self.adverts.retain(|_, slots| slots[0].is_some_and(|(_, tip)| is_kept(&tip)));
    }

    /// Makes the newest vote of each phase and the newest advert of each lane due again.
    pub fn repeat_newest(&mut self) {
        let votes = self.votes.iter_mut().filter_map(|votes| votes.back_mut().map(|(version, _)| version));
        let adverts =
            self.adverts.values_mut().filter_map(|slots| slots[0].as_mut().map(|(version, _)| version));
        for version in votes.chain(adverts) {
            self.version += 1;
            *version = self.version;
        }
    }

    /// Returns the votes newer than `version` for blocks above `height`.
    pub fn get_votes_after(&self, version: u64, height: u64) -> Vec<Vote> {
        let votes = self.votes.iter().flatten().filter(|item| item.0 > version && item.1.height > height);
        votes.map(|item| item.1).collect()
    }

    /// A lane's older advert comes first, so that it cannot retract the newer one.
    pub fn get_adverts_after(&self, version: u64) -> impl Iterator<Item = &(u64, LaneTip)> {
        self.adverts
            .values()
            .flat_map(|slots| slots.iter().rev())
            .flatten()
            .filter(move |item| item.0 > version)
    }
}
