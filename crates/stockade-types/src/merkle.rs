//! Merkle trees over the ids of a block's delivered messages.
//!
//! Leaves are the ids themselves, whose hash domain differs from the domain of inner nodes. A node without a
//! sibling is promoted unchanged. The root of an empty tree is zero.

use crate::{Digest, bulk_hash::hash_inputs, map_in_parallel};

const NODE_DOMAIN: &str = "stockade/node";
/// The subtrees of this height are built independently.
const SUBTREE_HEIGHT: usize = 10;
/// SHA-256 reads two blocks for a node.
const NODE_INPUT_BYTES: usize = 128;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MerkleTree {
    /// The leaves first; the last level has at most one node.
    pub(crate) levels: Vec<Vec<Digest>>,
}

fn hash_children(left: &Digest, right: &Digest) -> Digest {
    Digest::of_parts(NODE_DOMAIN, [&left.0[..], &right.0[..]])
}

/// Like [`hash_children`] for each pair, but faster.
pub(crate) fn hash_pairs<'a>(pairs: impl Iterator<Item = [&'a Digest; 2]>) -> Vec<Digest> {
    let inputs: Vec<_> = pairs.map(|pair| pair.map(|child| &child.0[..])).collect();
    hash_inputs(NODE_DOMAIN, &[], &inputs)
}

/// Returns the levels above `nodes`, up to one with a single node.
fn build_levels(nodes: &[Digest]) -> Vec<Vec<Digest>> {
    let mut levels: Vec<Vec<Digest>> = Vec::new();
    while let level @ [_, _, ..] = levels.last().map_or(nodes, Vec::as_slice) {
        let (pairs, unpaired) = level.as_chunks();
        let mut parents = hash_pairs(pairs.iter().map(<[Digest; 2]>::each_ref));
        parents.reserve_exact(unpaired.len());
        parents.extend_from_slice(unpaired);
        levels.push(parents);
    }
    levels
}

impl MerkleTree {
    pub fn from_leaves(leaves: Vec<Digest>) -> Self {
        Self::from_lower_levels(vec![leaves])
    }

    /// Like [`Self::from_leaves`], on the event loop's workers. See [`map_in_parallel`].
    pub fn from_leaves_in_parallel(leaves: Vec<Digest>) -> Self {
        let chunks = leaves.chunks(1 << SUBTREE_HEIGHT);
        if chunks.len() < 2 {
            return Self::from_leaves(leaves);
        }
        let subtrees = map_in_parallel(chunks, leaves.len() * NODE_INPUT_BYTES, build_levels);
        let last_leaf = vec![leaves[leaves.len() - 1]];
        // The root of the last subtree is promoted, if that subtree is lower.
        let join_level = |depth: usize| {
            let parts =
                subtrees.iter().map(|levels| &levels.get(depth).or(levels.last()).unwrap_or(&last_leaf)[..]);
            parts.collect::<Vec<_>>().concat()
        };
        Self::from_lower_levels(std::iter::once(leaves).chain((0..SUBTREE_HEIGHT).map(join_level)).collect())
    }

    fn from_lower_levels(mut levels: Vec<Vec<Digest>>) -> Self {
        levels.extend(build_levels(&levels[levels.len() - 1]));
        Self { levels }
    }

    pub fn get_root(&self) -> Digest {
        self.levels.last().and_then(|level| level.first()).copied().unwrap_or(Digest::ZERO)
    }

    /// Returns the siblings on the path from the leaf at `leaf_index` to the root, lowest first.
    pub fn get_path(&self, leaf_index: usize) -> Vec<Digest> {
        let siblings =
            self.levels.iter().enumerate().map(|(depth, level)| level.get((leaf_index >> depth) ^ 1));
        siblings.flatten().copied().collect()
    }
}

/// Returns the root that `path` leads to, or `None` if its length does not fit `leaf_index` and `leaf_count`.
pub fn compute_root_from_path(
    leaf: Digest,
    leaf_index: u64,
    leaf_count: u64,
    path: &[Digest],
) -> Option<Digest> {
    let (mut node, mut node_index, mut level_width, mut siblings) =
        (leaf, leaf_index, leaf_count, path.iter());
    while level_width > 1 {
        if node_index % 2 == 1 {
            node = hash_children(siblings.next()?, &node);
        } else if node_index + 1 < level_width {
            node = hash_children(&node, siblings.next()?);
        }
        (node_index, level_width) = (node_index / 2, level_width.div_ceil(2));
    }
    (leaf_index < leaf_count && siblings.next().is_none()).then_some(node)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn joined_subtrees_equal_a_tree_that_is_built_level_by_level() {
        for leaf_count in [1_024, 1_025, 1_026, 1_537, 2_048, 2_049, 9_000, 9_217_u32] {
            let leaves: Vec<_> = (0..leaf_count).map(|index| Digest::of_value("test", &index)).collect();
            let tree = MerkleTree::from_leaves_in_parallel(leaves.clone());
            assert!(tree == MerkleTree::from_leaves(leaves.clone()), "leaf_count={leaf_count}");
            for index in [0, leaves.len() - 1] {
                let root = compute_root_from_path(
                    leaves[index],
                    index as u64,
                    leaf_count.into(),
                    &tree.get_path(index),
                );
                assert_eq!(root, Some(tree.get_root()), "leaf_count={leaf_count}, index={index}");
            }
        }
    }
}
