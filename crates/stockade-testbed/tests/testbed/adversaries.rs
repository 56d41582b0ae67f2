//! Attacks in the simulator, whose checkers also assert that no honest member is blamed. Latencies are simulated
//! time, so they do not depend on the machine.

use std::collections::BTreeMap;

use stockade_testbed::{
    measurements::{MemberState, RunKind},
    scenario::{Scenario, SimulatedClients},
    simulation::{self, Outcome},
};

/// The p99 of the all-honest group below is 260 ms.
const MAX_P99_MS: f64 = 312.0;

/// The clients stay at their entry replicas, so that no hedge or failover conceals a delay.
fn simulate_run(scenario: &Scenario, kind: RunKind) -> anyhow::Result<Outcome> {
    simulation::simulate_run(
        &Scenario { simulated_clients: SimulatedClients::Pinned, ..scenario.clone() },
        kind,
    )
}

fn create_scenario(settings: &str, strategies: &str) -> anyhow::Result<Scenario> {
    let base = "replicas = 7\nnetwork.rtt_ms = 100\nload.rate_per_s = 300\nwarmup_s = 0";
    Scenario::from_toml(&format!("{base}\n{settings}\nhostile.strategies = [{strategies}]"), &[])
}

fn simulate_attack(settings: &str, strategies: &str) -> Outcome {
    simulate_scenario(&create_scenario(settings, strategies).unwrap(), strategies)
}

/// Asserts that every strategy took place and that every message was saved.
fn simulate_scenario(scenario: &Scenario, description: &str) -> Outcome {
    let outcome = simulate_run(scenario, RunKind::Attack).unwrap();
    assert_eq!((&outcome.missing_strategies[..], outcome.saved_share), (&[][..], 1.0), "{description}");
    outcome
}

fn count_expelled(outcome: &Outcome) -> usize {
    outcome.hostile_states.range(MemberState::Disconnected..).map(|(_, count)| count).sum()
}

fn count_slow_seconds(outcome: &Outcome) -> usize {
    outcome.seconds.iter().filter(|second| second.p99_ms > MAX_P99_MS).count()
}

#[test]
fn reports_a_strategy_that_no_member_carried_out() {
    let scenario =
        create_scenario("duration_s = 2", "{ name = 'filler', start_s = 1.9 }, { name = 'slow_leader' }");
    assert_eq!(simulate_run(&scenario.unwrap(), RunKind::Attack).unwrap().missing_strategies, [1]);
}

/// The admission of clients would stop the filler below each `min_message_count`.
#[test]
fn filler_ignores_the_admission_limits_that_protect_other_members() {
    for (settings, payload_bytes, min_message_count) in [
        ("duration_s = 3\nparameters.provisioned_bytes_per_s = 10666666", 2 << 20, 40.0),
        ("duration_s = 3\nparameters.max_live_messages = 30000", 0, 22_000.0),
    ] {
        let strategy = format!("{{ name = 'filler', parameters = {{ payload_bytes = {payload_bytes} }} }}");
        let message_count = simulate_attack(settings, &strategy).counters["0.filler.message_count"];
        assert!(
            message_count >= min_message_count,
            "payload_bytes={payload_bytes}: message_count={message_count}"
        );
    }
}

#[test]
fn names_an_unknown_strategy_or_parameter() {
    for (strategy, expected) in [
        ("{ name = 'advert_flod' }", "expected silent, advert_flood"),
        ("{ name = 'filler', parameters = { bytes = 1 } }", "unknown field `bytes`"),
        ("{ name = 'filler', parameters = { turn_s = 0 } }", "turn_s 0 is not positive"),
    ] {
        let error = format!("{:#}", create_scenario("", strategy).unwrap_err());
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn expels_flooders_and_equivocators() {
    for strategy in [
        "{ name = 'advert_flood', parameters = { adverts_per_s = 20000 } }",
        "{ name = 'delivery_flood', parameters = { deliveries_per_s = 100 } }",
        "{ name = 'invalid_signatures' }",
        "{ name = 'equivocation', targets = 'honest:f', parameters = { kind = 'votes' } }",
    ] {
        assert_eq!(count_expelled(&simulate_attack("duration_s = 4", strategy)), 2, "{strategy}");
    }
}

#[test]
fn expels_nobody_for_false_complaints_or_for_floods_within_quota() {
    let outcome = simulate_attack(
        "duration_s = 4",
        "{ name = 'complaint_abuse', targets = 'busiest' }, { name = 'request_flood', parameters = { kind = 'batches' } }, \
         { name = 'advert_flood', parameters = { within_quota = true } }",
    );
    assert_eq!((count_expelled(&outcome), count_slow_seconds(&outcome)), (0, 0));
}

#[test]
fn replaces_colluding_leaders_in_one_view_change() {
    for strategy in [
        "name = 'slow_leader', parameters = { mode = 'silent' }",
        "name = 'slow_leader', parameters = { delay_ms = 600 }",
        "name = 'slow_leader', targets = 'busiest:f', parameters = { mode = 'censor' }",
        "name = 'equivocation', targets = 'honest:f', parameters = { kind = 'proposals' }",
    ] {
        let outcome = simulate_attack(
            "duration_s = 4\nhostile.leads = true",
            &format!("{{ start_s = 1.2, {strategy} }}"),
        );
        let slowest_ms = outcome.seconds.iter().map(|second| second.p99_ms).fold(0.0, f64::max);
        assert!(
            slowest_ms < 1_000.0 && count_slow_seconds(&outcome) <= 2,
            "{strategy}: {:?}",
            outcome.seconds
        );
    }
}

#[test]
fn relays_proposals_to_members_that_the_leader_skips() {
    let outcome = simulate_attack(
        "duration_s = 6\nhostile.leads = true",
        "{ name = 'slow_leader', votes = false, targets = 'honest:1', parameters = { delay_ms = 300, rotate_s = 1 } }",
    );
    assert!(outcome.p50_ms < MAX_P99_MS, "{outcome:?}");
}

#[test]
fn members_that_serve_only_the_leader_delay_nobody() {
    let outcome = simulate_attack(
        "duration_s = 4",
        "{ name = 'partial_adverts', votes = false, parameters = { turn_s = 2 } }",
    );
    assert_eq!(count_slow_seconds(&outcome), 0, "{:?}", outcome.seconds);
}

#[test]
fn burst_that_only_the_leader_gets_delays_no_other_lane() {
    let outcome = simulate_attack(
        "duration_s = 2",
        "{ name = 'partial_adverts', start_s = 0.5, votes = false, parameters = { burst_bytes = 600000, messages_per_s = 0 } }",
    );
    assert_eq!(count_slow_seconds(&outcome), 0, "{:?}", outcome.seconds);
}

#[test]
fn members_that_skip_rotating_victims_delay_nobody() {
    let outcome = simulate_attack(
        "duration_s = 4",
        "{ name = 'partial_adverts', start_s = 1.2, targets = 'busiest:c-1', votes = false, \
           parameters = { hides_adverts = true, payload_bytes = 5000, rotate_s = 1 } }",
    );
    assert!(outcome.seconds[2..].iter().all(|second| second.p99_ms < 280.0), "{:?}", outcome.seconds);

    let scenario = "replicas = 10\nduration_s = 4\nnetwork.rtt_ms = 100\nload.rate_per_s = 300\nhostile.strategies = [\
        { name = 'partial_adverts', start_s = 1.2, targets = 'busiest:c-1', votes = false, \
          parameters = { hides_adverts = true, payload_bytes = 5000, rotate_s = 1 } }]";
    let outcome = simulate_scenario(&Scenario::from_toml(scenario, &[]).unwrap(), scenario);
    assert!(outcome.seconds[2].p99_ms < 280.0, "{outcome:?}");
}

#[test]
fn hostile_slices_cause_no_repair_and_no_extra_send() {
    let scenario = create_scenario("duration_s = 2", "{ name = 'silent' }").unwrap();
    let baseline = simulate_run(&scenario, RunKind::Baseline).unwrap();
    for (targets, mode) in [
        ("honest", "withhold"),
        ("honest:half", "withhold"),
        ("honest", "corrupt"),
        ("honest", "corrupt_last"),
        ("honest", "repeat"),
        ("honest", "delay"),
    ] {
        let strategy = format!(
            "{{ name = 'hostile_relay', targets = '{targets}', parameters = {{ mode = '{mode}' }} }}"
        );
        let outcome = simulate_attack("duration_s = 2", &strategy);
        assert_eq!((outcome.repair_request_count, count_slow_seconds(&outcome)), (0, 0), "{strategy}");
        // The phase of the last message decides whether a run has one more block, which is 1.6% of its frames.
        let get_frames_per_block = |run: &Outcome| run.sent_frame_count as f64 / run.block_count as f64;
        assert!(
            outcome.block_count <= baseline.block_count + 1
                && get_frames_per_block(&outcome) <= 1.005 * get_frames_per_block(&baseline),
            "{strategy}: {outcome:?}, baseline {baseline:?}"
        );
    }
}

#[test]
fn false_claims_of_overdue_batches_do_not_replace_an_honest_leader() {
    let strategy =
        "{ name = 'partial_adverts', targets = 'leader', votes = false, parameters = { except = 'none' } }";
    let outcome = simulate_attack("duration_s = 4", strategy);
    assert_eq!((outcome.view, count_slow_seconds(&outcome)), (0, 0), "{outcome:?}");
}

/// Beside the withholders every other member is needed, so each pause delays all batches.
#[test]
fn keeps_an_honest_leader_whose_needed_followers_pause_briefly() {
    let pauses: Vec<_> = (0..6)
        .map(|index| {
            let start_s = 3.0 + 1.37 * f64::from(index);
            format!("{{ kind = 'pause', start_s = {start_s}, duration_s = 0.15, targets = [1, 4, 7] }}")
        })
        .collect();
    let text = format!(
        "replicas = 13\nduration_s = 12\nnetwork.rtt_ms = 100\nfaults = [{}]\n\
        load = {{ rate_per_s = 1000, entry_skew = 0, sizes = [{{ bytes = 512, weight = 999 }}, {{ bytes = 2097152, weight = 1 }}] }}\n\
        hostile.strategies = [{{ name = 'withholding', parameters = {{ mode = 'stall' }} }}]",
        pauses.join(", ")
    );
    let outcome = simulate_run(&Scenario::from_toml(&text, &[]).unwrap(), RunKind::Attack).unwrap();
    assert_eq!(outcome.view, 0, "an honest leader was replaced");
}

const DISPERSAL_MODES: [&str; 3] = ["partial", "inconsistent", "invalid"];

fn simulate_hostile_dispersal(mode: &str) -> Outcome {
    let strategy = format!(
        "{{ name = 'hostile_dispersal', start_s = 0.5, targets = 'busiest:f', parameters = {{ mode = '{mode}' }} }}"
    );
    simulate_attack(
        "duration_s = 6\nhostile.leads = true\nload.sizes = [{ bytes = 2000, weight = 1 }]",
        &strategy,
    )
}

#[test]
fn leader_that_chooses_who_can_decode_delays_its_targets_only_briefly() {
    for mode in DISPERSAL_MODES {
        let outcome = simulate_hostile_dispersal(mode);
        // The members tolerate 0.4 s of late batches, so the second after the onset may be slow.
        let is_recovered = outcome.seconds[..2].iter().all(|second| second.p99_ms < 1_000.0)
            && outcome.seconds[1].p50_ms < MAX_P99_MS
            && outcome.seconds[2..].iter().all(|second| second.p99_ms < MAX_P99_MS);
        assert!(outcome.repair_request_count > 0 && is_recovered, "mode={mode}: {outcome:?}");
    }
}

/// The p99 of a minute tolerates 0.6 s of slow messages.
#[test]
#[should_panic(expected = "messages are slow half a second after the onset")]
fn leader_that_chooses_who_can_decode_delays_its_targets_for_at_most_half_a_second() {
    for mode in DISPERSAL_MODES {
        let p99_ms = simulate_hostile_dispersal(mode).seconds[1].p99_ms;
        assert!(
            p99_ms < MAX_P99_MS,
            "messages are slow half a second after the onset: mode={mode}, p99_ms={p99_ms}"
        );
    }
}

#[test]
fn hot_lane_survives_loss_and_colluders_that_fill_the_symbol_buffers() {
    let base = "replicas = 10\nduration_s = 3\nnetwork = { rtt_ms = 100, loss_percent = 1, bandwidth_mbit_per_s = 120 }\n\
        load = { rate_per_s = 150, entry_skew = 9, sizes = [{ bytes = 9000, weight = 1 }] }\n\
        hostile.strategies = [{ name = 'hostile_dispersal', parameters = { mode = 'drain', runs_per_s = 100 } }]";
    let outcome = simulate_run(&Scenario::from_toml(base, &[]).unwrap(), RunKind::Attack).unwrap();
    assert!(outcome.p99_ms < MAX_P99_MS && outcome.max_sent_bytes_per_s < 10e6, "{outcome:?}");
}

#[test]
fn hidden_adverts_and_late_reports_of_f_members_delay_no_lane() {
    for parameters in
        ["", "receivers = 'leader', reports_late = true", "receivers = 'none', reports_late = true"]
    {
        let strategy =
            format!("{{ name = 'hidden_adverts', targets = 'busiest', parameters = {{ {parameters} }} }}");
        let outcome = simulate_attack("duration_s = 2", &strategy);
        assert_eq!((count_expelled(&outcome), count_slow_seconds(&outcome)), (0, 0), "{strategy}");
    }
}

/// With an honest member down, every certificate needs a hostile vote.
const NEEDS_HOSTILE_VOTES: &str = "duration_s = 3\nload.entries = [1, 2]\n\
    faults = [{ kind = 'pause', start_s = 0, targets = 4, tolerated = true }]";

#[test]
fn false_reporters_keep_voting() {
    let outcome = simulate_attack(NEEDS_HOSTILE_VOTES, "{ name = 'false_reports', targets = 'busiest' }");
    assert!(outcome.p99_ms < 1_000.0, "{outcome:?}");
}

#[test]
fn false_full_hosts_that_the_quorum_needs_delay_no_message() {
    let outcome = simulate_attack(NEEDS_HOSTILE_VOTES, "{ name = 'false_full_host' }");
    assert!(outcome.p99_ms < 1_000.0 && outcome.view == 0, "{outcome:?}");
}

const INFLATED_HEIGHT: &str =
    "{ name = 'false_reports', targets = 'busiest', parameters = { inflates_height = true } }";

#[test]
fn inflated_heights_neither_delay_messages_nor_cause_an_expulsion() {
    let outcome = simulate_attack("duration_s = 6", INFLATED_HEIGHT);
    assert_eq!((count_expelled(&outcome), count_slow_seconds(&outcome)), (0, 0), "{outcome:?}");
}

#[test]
fn inflated_heights_do_not_keep_a_paused_member_from_serving() {
    let settings = "duration_s = 8\nexpect.recovery_s = 3\nfaults = [{ kind = 'pause', start_s = 1, duration_s = 2, targets = 2 }]";
    let outcome = simulate_attack(settings, INFLATED_HEIGHT);
    assert!(outcome.seconds[6..].iter().all(|second| second.p99_ms <= MAX_P99_MS), "{outcome:?}");
}

#[test]
fn late_votes_arrive_after_their_delay_and_cost_nothing_beside_an_honest_quorum() {
    let strategy = "{ name = 'late_votes', parameters = { delay_ms = 100 } }";
    let outcome = simulate_attack(NEEDS_HOSTILE_VOTES, strategy);
    assert!((MAX_P99_MS..500.0).contains(&outcome.p50_ms), "{outcome:?}");
    assert_eq!(count_slow_seconds(&simulate_attack("duration_s = 2", strategy)), 0);
}

#[test]
fn replaced_slow_leader_keeps_attacking() {
    let strategy = "{ name = 'slow_leader', start_s = 0.5, parameters = { mode = 'silent' } }";
    let outcome = simulate_attack("duration_s = 3\nhostile.leads = true", strategy);
    assert!(outcome.view > 0 && outcome.counters["0.slow_leader.accusation_count"] > 0.0, "{outcome:?}");
}

#[test]
fn withholding_that_meets_too_few_requests_is_invalid() {
    let strategy = "{ name = 'withholding', parameters = { min_history_fetches = 1000 } }";
    let settings =
        "duration_s = 4\nfaults = [{ kind = 'kill', start_s = 0.5, duration_s = 1.5, targets = 2 }]";
    let outcome = simulate_run(&create_scenario(settings, strategy).unwrap(), RunKind::Attack).unwrap();
    assert_eq!(outcome.missing_strategies, [0], "{outcome:?}");
}

/// Simulates a committed scenario at 300 messages/s, and asserts its limit on the p99 ratio.
fn check_p99_ratio(text: &str, overrides: &[&str]) {
    let overrides: Vec<_> =
        overrides.iter().chain(&["load.rate_per_s=300"]).map(ToString::to_string).collect();
    let scenario = Scenario::from_toml(text, &overrides).unwrap();
    let baseline = simulate_run(&scenario, RunKind::Baseline).unwrap();
    let ratios = simulate_scenario(&scenario, text).compute_p99_ratios(&baseline);
    assert!(
        ratios.0.max(ratios.1) <= scenario.expect.max_p99_ratio,
        "a p99 ratio exceeds its limit: {ratios:?}"
    );
}

/// Open, see `journal/bugs/cpu-cost-of-bursts.md`. The hostile members' large messages fill the links.
#[test]
#[should_panic(expected = "a p99 ratio exceeds its limit")]
fn withholding_beside_large_messages_stays_within_the_bound() {
    check_p99_ratio(
        include_str!("../../../../scenarios/withholding.toml"),
        &[
            "replicas=7",
            "hostile.stage=2",
            "duration_s=12",
            "network.bandwidth_mbit_per_s=100",
            "parameters.capacity_bytes_per_s=4500000",
        ],
    );
}

/// Open, see the same file. A view change and three epoch changes delay more than 1% of the messages.
#[test]
#[should_panic(expected = "a p99 ratio exceeds its limit")]
fn equivocation_stays_within_the_bound() {
    check_p99_ratio(
        include_str!("../../../../scenarios/equivocation.toml"),
        &["replicas=13", "time_scale=0.4"],
    );
}

/// Open, see the same file. The reference is the control, so the cost of the geography itself is excluded.
#[test]
#[should_panic(expected = "the attack costs more than silence")]
fn flooders_on_uneven_geography_stay_within_the_bound_of_silent_members() {
    let text = include_str!("../../../../scenarios/flooders_in_turn.toml");
    let scenario =
        Scenario::from_toml(text, &["load.rate_per_s=300", "time_scale=0.4"].map(String::from)).unwrap();
    let control = simulate_run(&scenario, RunKind::Control).unwrap();
    let ratios = simulate_scenario(&scenario, text).compute_p99_ratios(&control);
    assert!(
        ratios.0.max(ratios.1) <= scenario.expect.max_p99_ratio,
        "the attack costs more than silence: {ratios:?}"
    );
}

/// Returns the counters of an attack whose strategies were all carried out, whatever it cost the honest members.
fn count_attack(settings: &str, strategies: &str) -> BTreeMap<String, f64> {
    let outcome = simulate_run(&create_scenario(settings, strategies).unwrap(), RunKind::Attack).unwrap();
    assert!(outcome.missing_strategies.is_empty(), "{strategies}: {outcome:?}");
    outcome.counters
}

fn assert_invalid(settings: &str, strategy: &str) {
    let outcome = simulate_run(&create_scenario(settings, strategy).unwrap(), RunKind::Attack).unwrap();
    assert_eq!(outcome.missing_strategies, [0], "{strategy}: {outcome:?}");
}

const HOSTILE_LEADER: &str = "duration_s = 2\nhostile.leads = true";

/// The load is about 200,000 bytes per second.
#[test]
fn throttling_leader_is_invalid_unless_it_leads_and_makes_batches_wait() {
    let create_strategy =
        |parameters| format!("{{ name = 'throttling_leader', parameters = {{ {parameters} }} }}");
    count_attack(HOSTILE_LEADER, &create_strategy("bytes_per_s = 50000, onset_s = 1"));
    assert_invalid(HOSTILE_LEADER, &create_strategy("bytes_per_s = 50000, onset_s = 60"));
    assert_invalid(HOSTILE_LEADER, &create_strategy("bytes_per_s = 50000000"));
    assert_invalid("duration_s = 2", &create_strategy("bytes_per_s = 50000"));
}

#[test]
fn false_distance_delays_only_the_attack_run() {
    let strategy = "{ name = 'false_distance', parameters = { added_rtt_ms = 100 } }";
    let scenario = create_scenario(NEEDS_HOSTILE_VOTES, strategy).unwrap();
    let [baseline, attack] =
        [simulate_run(&scenario, RunKind::Baseline).unwrap(), simulate_scenario(&scenario, strategy)];
    assert!(baseline.p50_ms < MAX_P99_MS && attack.p50_ms > MAX_P99_MS, "{attack:?}, baseline {baseline:?}");
}

#[test]
fn false_distance_that_delays_no_member_is_invalid() {
    assert_invalid("duration_s = 1\nhostile.members = 0", "{ name = 'false_distance' }");
}

#[test]
fn starving_leader_withholds_commit_votes_only_if_configured() {
    for withholds_commit_votes in [false, true] {
        let strategy = format!(
            "{{ name = 'slow_leader', targets = 'busiest:f', \
                parameters = {{ mode = 'starve', withholds_commit_votes = {withholds_commit_votes} }} }}"
        );
        let vote_count = count_attack(HOSTILE_LEADER, &strategy)["0.slow_leader.withheld_commit_vote_count"];
        assert_eq!(vote_count > 0.0, withholds_commit_votes, "vote_count={vote_count}");
    }
}

#[test]
fn each_colluder_that_leads_attacks_after_its_own_onset() {
    let strategy = "{ name = 'slow_leader', parameters = { mode = 'silent', onset_s = 2 } }";
    let outcome = simulate_attack("duration_s = 7\nhostile.members = [0, 2]", strategy);
    assert_eq!(outcome.counters["0.slow_leader.attacked_view_count"], 2.0, "{outcome:?}");
    assert!([0, 3].iter().all(|&second| outcome.seconds[second].p50_ms < MAX_P99_MS), "{outcome:?}");
    assert_invalid(HOSTILE_LEADER, "{ name = 'slow_leader', parameters = { onset_s = 60 } }");
}

/// In 3 s, each of two colluders offers 300 messages at the constant rate, and 700 / ln 2 at the growing one.
#[test]
fn filler_follows_its_rate_and_is_invalid_until_a_growing_rate_has_doubled() {
    let create_strategy = |growth| {
        format!("{{ name = 'filler', end_s = 3, parameters = {{ messages_per_s = 100, {growth} }} }}")
    };
    for (growth, expected_count) in [("payload_bytes = 0", 600.0), ("doubling_s = 1", 2_020.0)] {
        let message_count =
            count_attack("duration_s = 3", &create_strategy(growth))["0.filler.message_count"];
        assert!(
            (message_count / expected_count - 1.0).abs() < 0.03,
            "{growth}: message_count={message_count}"
        );
    }
    assert_invalid("duration_s = 3", &create_strategy("doubling_s = 10"));
}

/// The honest load is about 400,000 bytes in all.
#[test]
fn throttling_leader_passes_the_filler_of_its_colluders() {
    let counters = count_attack(
        HOSTILE_LEADER,
        "{ name = 'throttling_leader', end_s = 2, parameters = { bytes_per_s = 100000 } }, \
         { name = 'filler', end_s = 2, parameters = { payload_bytes = 30000, messages_per_s = 20 } }",
    );
    let [released_bytes, filler_bytes] =
        ["0.throttling_leader.released_bytes", "1.filler.payload_bytes"].map(|name| counters[name]);
    assert!(released_bytes < 500_000.0 && filler_bytes > 2_000_000.0, "{counters:?}");
}

/// The clients follow the libraries, which spread when their entry replica refuses, and then return to it.
#[test]
#[should_panic(expected = "p99 alternates")]
fn load_that_prefers_one_entry_replica_has_a_steady_p99_above_its_share() {
    let text = "replicas = 7\nduration_s = 12\nnetwork.rtt_ms = 24\n\
        load = { rate_per_s = 1200, entry_skew = 2.2, client_count = 3, sizes = [{ bytes = 8000, weight = 1 }] }";
    let outcome =
        simulation::simulate_run(&Scenario::from_toml(text, &[]).unwrap(), RunKind::Baseline).unwrap();
    let p99s_ms: Vec<_> = outcome.seconds[3..12].iter().map(|second| second.p99_ms as u64).collect();
    let min_ms = p99s_ms.iter().min().unwrap();
    assert!(p99s_ms.iter().all(|&p99_ms| p99_ms <= min_ms * 120 / 100), "p99 alternates: {p99s_ms:?}");
}
