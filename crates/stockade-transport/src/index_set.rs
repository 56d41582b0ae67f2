//! A set of indexes into the transport's peers.

use std::ops::BitOr;

use stockade_types::{MemberSet, ReplicaId};

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct IndexSet(MemberSet);

impl IndexSet {
    /// Returns the indexes below `count`.
    pub fn from_count(count: usize) -> Self {
        Self((0..count).map(ReplicaId::from_index).collect())
    }

    pub fn insert_index(&mut self, index: usize) {
        self.0.insert(ReplicaId::from_index(index));
    }

    pub fn remove_index(&mut self, index: usize) {
        self.0.remove(ReplicaId::from_index(index));
    }

    /// Yields the indexes in ascending order.
    pub fn iter(self) -> impl Iterator<Item = usize> {
        self.0.iter().map(ReplicaId::to_index)
    }
}

impl BitOr for IndexSet {
    type Output = Self;
    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}
