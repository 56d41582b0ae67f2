//! The worst attacks that `stockade-testbed search` has found, reduced to seven members. See `journal/attack-search.md`.

use stockade_testbed::{
    measurements::RunKind,
    report::{MAX_LATE_S_PER_LEADER, TargetSummary, Verdict},
    scenario::Scenario,
    simulation::simulate_run,
};

const UNIFORM: &str = "network.rtt_ms = 100";
const UNEVEN: &str = "network.regions = ['west', 'central', 'east', 'far']
    network.rtt_matrix_ms = [[2, 20, 35, 260], [20, 2, 25, 250], [35, 25, 2, 230], [260, 250, 230, 2]]";

/// The load has the bytes of the reference load.
fn summarize_attack(settings: &str, strategies: &str) -> TargetSummary {
    let text = format!(
        "replicas = 7\nload = {{ rate_per_s = 500, sizes = [{{ bytes = 4096, weight = 1 }}], charges_failover = false }}
        {settings}\nhostile.strategies = [{strategies}]"
    );
    let scenario = Scenario::from_toml(&text, &[]).unwrap();
    let [baseline, attack] =
        [RunKind::Baseline, RunKind::Attack].map(|kind| simulate_run(&scenario, kind).unwrap());
    assert!(attack.missing_strategies.is_empty(), "{attack:?}");
    attack.summarize_targets(RunKind::Attack, Some(&baseline), None)
}

/// A leader that stays must keep the ratio, and one that is replaced must not have made messages late for long.
fn check_hostile_leader(duration_s: u32, strategies: &str) {
    let summary =
        summarize_attack(&format!("{UNIFORM}\nduration_s = {duration_s}\nhostile.leads = true"), strategies);
    let near = summary.near.unwrap();
    let is_within_target = match summary.replaced_hostile_leader_count {
        0 => near.of_target <= 1.0,
        _ => summary.get_late_s().unwrap() <= MAX_LATE_S_PER_LEADER,
    };
    assert!(is_within_target && summary.unsaved_count == 0, "the leader exceeds the target: {summary:?}");
}

#[test]
fn leader_that_throttles_beside_filler_is_replaced_in_time() {
    check_hostile_leader(
        8,
        "{ name = 'throttling_leader', start_s = 3, parameters = { bytes_per_s = 300000 } },
         { name = 'filler', start_s = 3, parameters = { payload_bytes = 200000 } }",
    );
}

#[test]
fn leader_that_holds_all_batches_causes_no_refusal() {
    check_hostile_leader(
        7,
        "{ name = 'throttling_leader', start_s = 3, parameters = { bytes_per_s = 1000000000, delay_ms = 750 } }",
    );
}

#[test]
fn leader_that_drops_some_proposals_stays_within_the_target() {
    check_hostile_leader(
        14,
        "{ name = 'selective_delay', start_s = 3, \
           parameters = { frames = ['proposal', 'response'], period_s = 0.24, burst_s = 0.02, leader = 'hostile' } }",
    );
}

#[test]
fn leader_that_delays_blocks_by_80_ms_stays_within_the_target() {
    check_hostile_leader(10, "{ name = 'slow_leader', start_s = 3, parameters = { delay_ms = 80 } }");
}

#[test]
fn leader_that_is_distant_from_f_members_stays_within_the_target() {
    check_hostile_leader(
        10,
        "{ name = 'false_distance', targets = 'busiest:f', parameters = { added_rtt_ms = 139, includes_first_leader = true } }",
    );
}

#[test]
fn colluders_that_withhold_their_votes_replace_at_most_one_honest_leader_on_uneven_links() {
    let strategy = "{ name = 'false_lateness', start_s = 3, votes = false, parameters = { is_late = true } }";
    let summary = summarize_attack(&format!("{UNEVEN}\nduration_s = 10"), strategy);
    assert!(summary.replaced_honest_leader_count <= 1, "honest leaders were replaced: {summary:?}");
}

#[test]
fn leaders_that_hold_batches_beside_filler_cause_no_refusal() {
    let summary = summarize_attack(
        &format!("{UNEVEN}\nduration_s = 9\nhostile.members = 'in_turn:f'"),
        "{ name = 'filler', start_s = 3, parameters = { payload_bytes = 30000 } },
         { name = 'throttling_leader', start_s = 3, parameters = { bytes_per_s = 1000000000, delay_ms = 650 } }",
    );
    assert!(summary.unsaved_count == 0, "honest messages were refused: {summary:?}");
}

/// The distant region hides the false distance of the colluders, so the members allow their leader the longer round trip.
#[test]
#[should_panic(expected = "the leader exceeds the limit of the control")]
fn leader_that_fakes_its_distance_on_uneven_links_stays_within_the_limit_of_the_control() {
    let overrides =
        ["replicas=7", "hostile.stage=2", "duration_s=12", "load.phases=[]", "load.rate_per_s=500"];
    let text = include_str!("../../../../scenarios/false_distance_uneven.toml");
    let scenario = Scenario::from_toml(text, &overrides.map(String::from)).unwrap();
    let [baseline, control, attack] = [RunKind::Baseline, RunKind::Control, RunKind::Attack]
        .map(|kind| simulate_run(&scenario, kind).unwrap());
    let summary = attack.summarize_targets(RunKind::Attack, Some(&baseline), Some(&control));
    assert!(
        !matches!(summary.verdict, Verdict::Missed(_)),
        "the leader exceeds the limit of the control: {summary:?}"
    );
}

/// Returns the last view of `nearby_withholders.toml`, with its bytes in fewer messages.
fn get_view_beside_nearby_withholders(loss_percent: u8) -> u64 {
    let loss = format!("network.loss_percent={loss_percent}");
    let overrides =
        ["duration_s=11", "load.rate_per_s=375", "load.sizes=[{ bytes = 2048, weight = 1 }]", &loss];
    let text = include_str!("../../../../scenarios/nearby_withholders.toml");
    let scenario = Scenario::from_toml(text, &overrides.map(String::from)).unwrap();
    simulate_run(&scenario, RunKind::Attack).unwrap().view
}

#[test]
fn keeps_a_leader_beside_nearby_withholders() {
    assert_eq!(get_view_beside_nearby_withholders(0), 0);
}

/// A member cannot tell a slice that was lost from one that the leader has withheld.
#[test]
#[should_panic(expected = "an honest leader was replaced")]
fn keeps_a_leader_beside_nearby_withholders_on_lossy_links() {
    assert_eq!(get_view_beside_nearby_withholders(1), 0, "an honest leader was replaced");
}

#[test]
fn replaces_a_leader_that_sends_several_relays_the_same_slice() {
    let text = include_str!("../../../../scenarios/duplicate_slices.toml");
    let report = simulate_run(&Scenario::from_toml(text, &[]).unwrap(), RunKind::Attack).unwrap();
    assert!(report.view > 0, "the hostile leader stayed: {report:?}");
}
