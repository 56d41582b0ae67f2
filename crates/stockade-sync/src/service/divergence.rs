//! Compares digests of the services' states, to detect a service that has left the group's state.
//!
//! Invariant: `f` members cannot mark a service as diverged, and cannot clear the mark.
//! Memory: [`MAX_OWN_SAMPLES`] digests, and [`MAX_SENT_SAMPLES`] per member.

use std::collections::{BTreeMap, VecDeque};

use crate::tuning::divergence::{MAX_OWN_SAMPLES, MAX_SENT_SAMPLES};
use borsh::{BorshDeserialize, BorshSerialize};
use stockade_types::{Digest, MemberSet, ReplicaId, Thresholds};

/// The digest of a service's state after the block at `height`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StateSample {
    pub height: u64,
    pub digest: Digest,
}

#[derive(Debug, Default)]
pub(crate) struct DivergenceMonitor {
    /// Oldest first. Heights repeat after a service has restarted from an earlier state.
    own_samples: VecDeque<StateSample>,
    peer_samples: BTreeMap<ReplicaId, Vec<StateSample>>,
    /// The peers that lack the newest own sample.
    pub uninformed: MemberSet,
    has_work: bool,
    diverged_height: Option<u64>,
}

impl DivergenceMonitor {
    /// Returns the lowest compared height at which `f + 1` members had another state, unless a quorum has agreed
    /// with this service since.
    pub fn get_diverged_height(&self) -> Option<u64> {
        self.diverged_height
    }

    /// The service has lost or replaced its state, so the samples no longer describe it.
    pub fn reset_service(&mut self) {
        (self.own_samples, self.uninformed, self.diverged_height) = Default::default();
    }

    pub fn restore_divergence(&mut self, height: u64) {
        self.diverged_height = Some(height);
    }

    pub fn reset_member(&mut self, peer: ReplicaId) {
        self.peer_samples.remove(&peer);
    }

    pub fn add_sample(&mut self, sample: StateSample, peers: MemberSet) {
        if self.own_samples.len() >= MAX_OWN_SAMPLES {
            self.own_samples.pop_front();
        }
        self.own_samples.push_back(sample);
        (self.uninformed, self.has_work) = (peers, true);
    }

    pub fn list_newest_samples(&self) -> Vec<StateSample> {
        self.own_samples.iter().rev().take(MAX_SENT_SAMPLES).copied().collect()
    }

    pub fn handle_samples(&mut self, peer: ReplicaId, samples: &[StateSample]) {
        self.peer_samples.insert(peer, samples.iter().take(MAX_SENT_SAMPLES).copied().collect());
        self.has_work = true;
    }

    pub fn compare_samples(&mut self, peers: MemberSet, thresholds: Thresholds) {
        if !std::mem::take(&mut self.has_work) {
            return;
        }
        for own in &self.own_samples {
            let digests = (self.peer_samples.iter().filter(|(peer, _)| peers.contains(**peer)))
                .filter_map(|(_, samples)| samples.iter().find(|sample| sample.height == own.height));
            let equal_count = digests.clone().filter(|sample| sample.digest == own.digest).count();
            if equal_count + 1 >= thresholds.quorum {
                self.diverged_height.take_if(|height| *height <= own.height);
            } else if digests.count() - equal_count >= thresholds.one_honest {
                self.diverged_height.get_or_insert(own.height);
            }
        }
    }
}
