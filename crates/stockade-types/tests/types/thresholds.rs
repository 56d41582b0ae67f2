use stockade_types::{MAX_MEMBERS, MIN_MEMBERS, Thresholds};

#[test]
fn thresholds_are_safe_live_and_minimal_for_every_group_size() {
    for member_count in MIN_MEMBERS..=MAX_MEMBERS {
        let Thresholds { max_faulty, one_honest, majority, quorum, complaint, .. } =
            Thresholds::from_member_count(member_count);
        let find_smallest =
            |is_enough: &dyn Fn(usize) -> bool| (0..).find(|&count| is_enough(count)).unwrap();
        assert_eq!(one_honest, find_smallest(&|count| 3 * count >= member_count), "n={member_count}");
        assert_eq!(one_honest, max_faulty + 1, "n={member_count}");
        assert_eq!(majority, find_smallest(&|count| 2 * count > member_count), "n={member_count}");
        assert_eq!(quorum, find_smallest(&|count| 3 * count > 2 * member_count), "n={member_count}");
        assert_eq!(complaint, find_smallest(&|count| 3 * count > member_count), "n={member_count}");

        let honest_count = member_count - max_faulty;
        assert!(
            2 * quorum - member_count > max_faulty,
            "two quorums share no honest member, n={member_count}"
        );
        assert!(quorum <= honest_count, "honest members are no quorum, n={member_count}");
        assert!((one_honest..=honest_count).contains(&complaint), "complaint={complaint}, n={member_count}");
        assert!(majority >= max_faulty + 2, "a majority has fewer than two honest members, n={member_count}");
    }
}
