//! Decides which services stop while the members have different runtimes.
//!
//! Each member endorses the runtime that a quorum had last, or its own until it knows of one. A service stops if its
//! member, or `f + 1` others, endorse another runtime than it has.
//!
//! Invariants:
//! - Linked correct members run services of only one runtime, since each endorses only one.
//! - Members that upgrade before a quorum has done so stop only their own services, whatever `f` others state.
//!
//! Memory: two digests per member.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use stockade_types::{Digest, MemberSet, ReplicaId};

/// The runtime of a quorum's services after the block at `height`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct GroupRuntime {
    pub height: u64,
    pub digest: Digest,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct RuntimeStatement {
    pub own_digest: Option<Digest>,
    pub group_runtime: Option<GroupRuntime>,
}

#[derive(Debug, Default)]
pub(super) struct RuntimeMonitor {
    /// It outlasts a reset of the service, which an upgrade causes.
    pub group_runtime: Option<GroupRuntime>,
    pub statements: BTreeMap<ReplicaId, RuntimeStatement>,
    /// The height of the first sample with a runtime that the group does not endorse.
    pub diverged_height: Option<u64>,
}

impl RuntimeMonitor {
    pub fn record_group_runtime(&mut self, runtime: GroupRuntime) {
        self.group_runtime = self.group_runtime.max(Some(runtime));
    }

    /// `height` and `own_digest` are those of this service's newest sample.
    pub fn compare_runtimes(
        &mut self,
        (height, own_digest): (u64, Option<Digest>),
        peers: MemberSet,
        one_honest: usize,
    ) {
        let Some(own_digest) = own_digest else { return self.diverged_height = None };
        let statements: Vec<_> = (self.statements.iter().filter(|(peer, _)| peers.contains(**peer)))
            .map(|(_, statement)| *statement)
            .collect();
        let mut stated: Vec<_> = statements.iter().filter_map(|statement| statement.group_runtime).collect();
        stated.sort_unstable_by_key(|runtime| (runtime.digest, runtime.height));
        // One of the `f + 1` members in such a window is correct, and has stated at least its first height.
        for window in
            stated.windows(one_honest).filter(|window| window[0].digest == window[one_honest - 1].digest)
        {
            self.record_group_runtime(window[0]);
        }
        let opposing_count = (statements.iter())
            .filter_map(|statement| {
                statement.group_runtime.map(|runtime| runtime.digest).or(statement.own_digest)
            })
            .filter(|digest| *digest != own_digest)
            .count();
        let is_endorsed = self.group_runtime.map(|runtime| runtime.digest == own_digest);
        if opposing_count >= one_honest || is_endorsed == Some(false) {
            self.diverged_height.get_or_insert(height);
        } else if is_endorsed == Some(true) {
            self.diverged_height = None;
        }
    }
}
