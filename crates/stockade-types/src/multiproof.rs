//! Merkle proofs of many leaves at once.
//!
//! A multiproof lists the nodes that the proven leaves do not determine, level by level from the leaves and
//! left to right. A run of consecutive leaves needs at most two nodes per level and one hash per leaf.

use crate::{Digest, MerkleTree, merkle::hash_pairs};

impl MerkleTree {
    /// Returns the multiproof of `leaf_indexes`, which are in ascending order and may repeat.
    pub fn get_multiproof(&self, leaf_indexes: impl IntoIterator<Item = u32>) -> Vec<Digest> {
        let (mut known, mut siblings) = (leaf_indexes.into_iter().collect::<Vec<_>>(), Vec::new());
        for level in &self.levels {
            known.dedup();
            let single_children =
                known.chunk_by(|left, right| left ^ 1 == *right).filter(|run| run.len() == 1);
            siblings.extend(single_children.filter_map(|run| level.get(run[0] as usize ^ 1)));
            known.iter_mut().for_each(|node_index| *node_index /= 2);
        }
        siblings
    }
}

/// The nodes of a Merkle tree that a multiproof determines.
#[derive(Debug)]
pub struct PartialTree {
    /// The leaves first; each level is in ascending order of node index.
    levels: Vec<Vec<(u32, Digest)>>,
}

impl PartialTree {
    /// Returns `None` unless `leaves` and all of `siblings` lead to `root`. `leaves` holds (leaf index, leaf)
    /// in ascending order; an identical pair may repeat.
    pub fn verify_multiproof(
        root: Digest,
        leaf_count: u32,
        mut leaves: Vec<(u32, Digest)>,
        siblings: impl IntoIterator<Item = Digest>,
    ) -> Option<Self> {
        leaves.dedup();
        if !leaves.is_sorted_by(|left, right| left.0 < right.0) || leaves.last()?.0 >= leaf_count {
            return None;
        }
        let (mut known, mut level_width, mut siblings) = (leaves, leaf_count, siblings.into_iter());
        let mut levels = Vec::new();
        while level_width > 1 {
            let (mut level, mut unpaired) = (Vec::with_capacity(known.len() + 2), None);
            for children in known.chunk_by(|left, right| left.0 ^ 1 == right.0) {
                let (node_index, node) = children[0];
                let sibling = match children.get(1) {
                    Some(&sibling) => sibling,
                    None if node_index ^ 1 < level_width => (node_index ^ 1, siblings.next()?),
                    None => {
                        unpaired = Some((node_index / 2, node));
                        continue;
                    }
                };
                level.extend(if node_index % 2 == 0 {
                    [children[0], sibling]
                } else {
                    [sibling, children[0]]
                });
            }
            let pairs = level.as_chunks::<2>().0.iter();
            let digests = hash_pairs(pairs.clone().map(|[left, right]| [&left.1, &right.1]));
            let parents = pairs.map(|[left, _]| left.0 / 2).zip(digests).chain(unpaired).collect();
            levels.push(level);
            (known, level_width) = (parents, level_width.div_ceil(2));
        }
        (known == [(0, root)] && siblings.next().is_none()).then_some(Self { levels })
    }

    /// Returns the same as [`MerkleTree::get_path`] for a proven leaf.
    pub fn get_path(&self, leaf_index: u32) -> Vec<Digest> {
        let siblings = self.levels.iter().enumerate().filter_map(|(depth, level)| {
            let position = level.binary_search_by_key(&((leaf_index >> depth) ^ 1), |node| node.0).ok()?;
            Some(level[position].1)
        });
        siblings.collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_subset_verifies_and_every_alteration_fails() {
        for leaf_count in 1..=9_u32 {
            let ids: Vec<_> = (0..leaf_count).map(|index| Digest::of_value("test", &index)).collect();
            let tree = MerkleTree::from_leaves(ids.clone());
            for subset in 1..1_u32 << leaf_count {
                let leaves: Vec<_> =
                    (0..).zip(ids.iter().copied()).filter(|(index, _)| subset >> index & 1 == 1).collect();
                let siblings = tree.get_multiproof(leaves.iter().flat_map(|leaf| [leaf.0; 2]));
                let verify = |leaves: &[(u32, Digest)], siblings: &[Digest]| {
                    PartialTree::verify_multiproof(
                        tree.get_root(),
                        leaf_count,
                        leaves.into(),
                        siblings.to_vec(),
                    )
                };
                let partial_tree = verify(&leaves, &siblings).expect("the multiproof is valid");
                for (position, &(index, id)) in leaves.iter().enumerate() {
                    assert_eq!(partial_tree.get_path(index), tree.get_path(index as usize));
                    for altered_leaf in [(index + 1, id), (index, Digest::ZERO)] {
                        let mut altered = leaves.clone();
                        altered[position] = altered_leaf;
                        assert!(verify(&altered, &siblings).is_none());
                        altered.insert(position, (index, id));
                        assert!(verify(&altered, &siblings).is_none());
                    }
                }
                assert!(verify(&leaves, &[&siblings[..], &[Digest::ZERO]].concat()).is_none());
            }
        }
    }
}
