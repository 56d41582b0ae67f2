//! Merkle trees over the ids of a block's delivered messages.
//!
//! Leaves are the ids themselves, whose hash domain differs from the domain of inner nodes. A node without a
//! sibling is promoted unchanged. The root of an empty tree is zero.

use crate::{Digest, bulk_hash::hash_inputs};

const NODE_DOMAIN: &str = "stockade/node";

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

impl MerkleTree {
    pub fn from_leaves(leaves: Vec<Digest>) -> Self {
        let mut levels = vec![leaves];
        while let Some(level) = levels.last().filter(|level| level.len() > 1) {
            let (pairs, unpaired) = level.as_chunks();
            let mut parents = hash_pairs(pairs.iter().map(<[Digest; 2]>::each_ref));
            parents.reserve_exact(unpaired.len());
            parents.extend_from_slice(unpaired);
            levels.push(parents);
        }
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
