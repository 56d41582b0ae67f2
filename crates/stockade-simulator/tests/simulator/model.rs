//! The model checks at bounds that take about a second. Larger bounds run from the command line.

use clap::ValueEnum;
use stockade_simulator::model::*;

const TWO_VIEWS: Bounds = Bounds { view_count: 2, max_height: 2 };
const THREE_BLOCKS: Bounds = Bounds { view_count: 1, max_height: 3 };

#[test]
fn rules_keep_agreement() {
    for bounds in [TWO_VIEWS, THREE_BLOCKS] {
        assert_eq!(check_model(bounds, None).counterexample, None, "{bounds:?}");
    }
}

#[test]
fn weakened_rules_have_counterexamples() {
    let cases = [
        (TWO_VIEWS, Weakening::SmallQuorum),
        (TWO_VIEWS, Weakening::FewReports),
        (TWO_VIEWS, Weakening::UncheckedViewChange),
        (TWO_VIEWS, Weakening::UnrecordedCommit),
        (TWO_VIEWS, Weakening::FixedAnchor),
        (THREE_BLOCKS, Weakening::LowerCertificate),
        (TWO_VIEWS, Weakening::ChildOfClosingBlock),
        (TWO_VIEWS, Weakening::EarlyEpochStart),
        (TWO_VIEWS, Weakening::VoteAfterDiskLoss),
    ];
    for (bounds, weakening) in cases {
        assert!(check_model(bounds, Some(weakening)).counterexample.is_some(), "{weakening:?}");
    }
}

/// Two forks, and an upgrade after the first view.
fn create_upgrade_bounds() -> AvailabilityBounds {
    AvailabilityBounds {
        parents: vec![0, 0, 1],
        view_count: 2,
        legacy_view_count: 1,
        pipeline_bound: 1,
        reserved_height_count: 0,
    }
}

#[test]
fn voter_keeps_agreement_durability_and_liveness() {
    assert_eq!(check_availability_model(create_upgrade_bounds(), None).counterexample, None);
}

/// Two forks at a height that the prepare of the first block reserves.
fn create_reservation_bounds() -> AvailabilityBounds {
    let parents = vec![0, 1, 1];
    AvailabilityBounds {
        parents,
        view_count: 1,
        legacy_view_count: 0,
        pipeline_bound: 3,
        reserved_height_count: 1,
    }
}

#[test]
fn voter_keeps_agreement_and_signs_no_proof_although_it_forgets_reserved_prepares() {
    assert_eq!(check_availability_model(create_reservation_bounds(), None).counterexample, None);
}

#[test]
fn weakened_availability_rules_have_counterexamples() {
    for &weakening in AvailabilityWeakening::value_variants() {
        let bounds = match weakening {
            AvailabilityWeakening::IgnoreReservation => create_reservation_bounds(),
            _ => create_upgrade_bounds(),
        };
        let report = check_availability_model(bounds, Some(weakening));
        assert!(report.counterexample.is_some(), "{weakening:?}");
    }
}
