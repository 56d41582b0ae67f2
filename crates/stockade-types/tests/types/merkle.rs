use stockade_types::{Digest, MerkleTree, compute_root_from_path};

use crate::fixture::create_leaves;

/// The recursive definition: the left subtree has the greatest power of two below the leaf count.
fn compute_reference_root(leaves: &[Digest]) -> Digest {
    if leaves.len() <= 1 {
        return leaves.first().copied().unwrap_or(Digest::ZERO);
    }
    let (left, right) = leaves.split_at(leaves.len().next_power_of_two() / 2);
    let children = [left, right].map(compute_reference_root);
    Digest::of_parts("stockade/node", children.iter().map(|child| &child.0[..]))
}

#[test]
fn a_path_proves_only_its_own_leaf_and_index() {
    for leaf_count in 0..=40 {
        let leaves = create_leaves(leaf_count);
        let tree = MerkleTree::from_leaves(leaves.clone());
        assert_eq!(tree.get_root(), compute_reference_root(&leaves), "leaf_count={leaf_count}");
        let is_proof = |leaf, index, path: &[Digest]| {
            compute_root_from_path(leaf, index, leaf_count, path) == Some(tree.get_root())
        };
        for (leaf_index, &leaf) in (0..).zip(&leaves) {
            let path = tree.get_path(leaf_index as usize);
            let proven_indexes: Vec<_> =
                (0..70).chain([u64::MAX]).filter(|&index| is_proof(leaf, index, &path)).collect();
            assert_eq!(proven_indexes, [leaf_index], "leaf_count={leaf_count}");
            assert!(!is_proof(Digest::ZERO, leaf_index, &path));
            assert!(!is_proof(leaf, leaf_index, &[&path[..], &[leaf]].concat()));
            for depth in 0..path.len() {
                let mut changed_path = path.clone();
                changed_path[depth].0[0] ^= 1;
                assert!(
                    !is_proof(leaf, leaf_index, &changed_path) && !is_proof(leaf, leaf_index, &path[..depth])
                );
            }
        }
    }
}

#[test]
fn extreme_leaf_counts_are_rejected() {
    for (leaf_index, leaf_count) in [(0, 0), (u64::MAX, u64::MAX), (u64::MAX - 1, u64::MAX), (u64::MAX, 2)] {
        assert_eq!(compute_root_from_path(Digest::ZERO, leaf_index, leaf_count, &create_leaves(70)), None);
    }
}
