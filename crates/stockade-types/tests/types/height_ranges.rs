use std::collections::BTreeSet;

use proptest::prelude::*;
use stockade_types::{HeightRanges, encode};

const HEIGHT_COUNT: u64 = 40;

type Operation = (bool, u64, u64);

fn generate_operations() -> impl Strategy<Value = Vec<Operation>> {
    prop::collection::vec((any::<bool>(), 0..HEIGHT_COUNT, 0..HEIGHT_COUNT), 0..12)
}

fn apply_operations(base: u64, operations: &[Operation]) -> (HeightRanges, BTreeSet<u64>) {
    let (mut set, mut model) = (HeightRanges::default(), BTreeSet::new());
    for &(is_insert, first, last) in operations {
        let heights = base + first..=base + last;
        if is_insert {
            set.insert_range(heights.clone());
            model.extend(heights);
        } else {
            set.remove_range(heights.clone());
            model.retain(|height| !heights.contains(height));
        }
    }
    (set, model)
}

proptest! {
    #[test]
    fn equals_a_set_of_heights_at_both_ends_of_the_domain(
        base in prop::sample::select(vec![0, u64::MAX - (HEIGHT_COUNT - 1)]),
        operations in generate_operations(),
        other_operations in generate_operations(),
    ) {
        let (set, model) = apply_operations(base, &operations);
        let (other, other_model) = apply_operations(base, &other_operations);
        prop_assert_eq!(set.iter_ranges().flatten().collect::<BTreeSet<_>>(), model.clone());
        prop_assert_eq!(set.count_heights(), model.len() as u64);
        prop_assert_eq!(set.compute_union(&other), model.union(&other_model).copied().collect());
        prop_assert_eq!(set.compute_intersection(&other), model.intersection(&other_model).copied().collect());
        prop_assert_eq!(set.compute_difference(&other), model.difference(&other_model).copied().collect());
        for height in (0..HEIGHT_COUNT).map(|offset| base + offset) {
            prop_assert_eq!(set.find_next_height(height), model.range(height..).next().copied());
            let heights = height..=height.saturating_add(2);
            prop_assert_eq!(set.contains_range(heights.clone()), heights.into_iter().all(|height| model.contains(&height)));
        }
        prop_assert_eq!(borsh::from_slice::<HeightRanges>(&encode(&set))?, set);
    }
}

#[test]
fn merges_the_smallest_gaps_first() {
    let mut set = HeightRanges::from_iter([1..=2, 10..=11, 13..=13, 17..=20]);
    set.merge_smallest_gaps(4);
    assert_eq!(set.to_string(), "1 to 2, 10 to 11, 13, 17 to 20");
    set.merge_smallest_gaps(3);
    assert_eq!(set.to_string(), "1 to 2, 10 to 13, 17 to 20");
    set.merge_smallest_gaps(0);
    assert_eq!(set.to_string(), "1 to 20");
}

#[test]
fn refuses_an_encoding_that_is_not_canonical() {
    for pairs in
        [vec![[2, 1]], vec![[1, 2], [3, 4]], vec![[5, 6], [1, 2]], vec![[1, u64::MAX], [u64::MAX; 2]]]
    {
        assert!(borsh::from_slice::<HeightRanges>(&encode(&pairs)).is_err(), "pairs {pairs:?}");
    }
}
