//! The figures and verdicts of the targets, from synthetic measurements and from the simulator.

use std::process::Command;

use stockade_testbed::{
    measurements::{GroupMeasurements, LoadBin, ObservedLeader, RunKind},
    report::{ComparedRuns, Miss, TargetSummary, Verdict},
    scenario::Scenario,
    simulation::simulate_run,
};
use stockade_types::ReplicaId;

/// Member 3 is hostile. `get_latency_ms(entry, time_ms)` returns a message's latency and its failover delay.
fn create_run(leaders: &[usize], get_latency_ms: impl Fn(usize, u64) -> (u64, u64)) -> GroupMeasurements {
    let mut group = GroupMeasurements { hostile: [ReplicaId::from_index(3)].into(), ..Default::default() };
    for entry in 0..3 {
        let mut bins = vec![LoadBin::default(); 60];
        for time_ms in (0..60_000).step_by(10) {
            let (latency_ms, delay_ms) = get_latency_ms(entry, time_ms);
            bins[time_ms as usize / 1000].record_saved_message(latency_ms * 1000, delay_ms * 1000);
        }
        group.load.entries.insert(ReplicaId::from_index(entry), bins);
    }
    for (&leader, view) in leaders.iter().zip(0..) {
        group.record_leader(ObservedLeader {
            epoch: 0,
            view,
            second: view,
            leader: ReplicaId::from_index(leader),
        });
    }
    group
}

/// The baseline has 200 ms.
fn summarize_attack(attack: &GroupMeasurements, control_ms: u64) -> TargetSummary {
    let text = "load.charges_failover = false\nhostile.strategies = [{ name = 'silent' }]";
    let (baseline, control) = (create_run(&[0], |_, _| (200, 0)), create_run(&[0], |_, _| (control_ms, 0)));
    let runs = ComparedRuns {
        kind: RunKind::Attack,
        bin_edges_s: &(0..=60).collect::<Vec<_>>(),
        run: attack,
        baseline: Some(&baseline),
        control: Some(&control),
    };
    TargetSummary::create(&Scenario::from_toml(text, &[]).unwrap(), runs)
}

#[test]
fn control_raises_the_limit_only_if_it_exceeds_the_promise() {
    let miss = Verdict::Missed(vec![Miss::Ratio]);
    for (attack_ms, control_ms, expected) in
        [(235, 200, &Verdict::Met), (250, 235, &miss), (325, 300, &Verdict::Met), (335, 300, &miss)]
    {
        let summary = summarize_attack(&create_run(&[3], |_, _| (attack_ms, 0)), control_ms);
        assert_eq!(&summary.verdict, expected, "attack_ms={attack_ms}, control_ms={control_ms}");
    }
}

#[test]
fn located_clients_have_their_own_limit() {
    for (delay_ms, expected) in [(100, Verdict::Met), (130, Verdict::Missed(vec![Miss::Ratio]))] {
        let summary =
            summarize_attack(&create_run(&[3], |entry, _| (200, delay_ms * u64::from(entry == 1))), 200);
        let ratios = [summary.near, summary.located].map(|ratios| ratios.unwrap().worst_entry);
        assert!(
            ratios[0] == 1.0 && (ratios[1] - (200 + delay_ms) as f64 / 200.0).abs() < 0.02,
            "{summary:?}"
        );
        assert_eq!(summary.verdict, expected);
    }
}

#[test]
fn only_a_replaced_hostile_leader_excuses_late_messages() {
    for (leaders, late_ms, expected) in [
        (&[3, 0][..], 1_200, Verdict::MetAfterOnset),
        (&[3, 0], 1_400, Verdict::Missed(vec![Miss::LateTime])),
        (&[3], 1_200, Verdict::Missed(vec![Miss::Ratio])),
        (&[0, 1], 0, Verdict::Met),
        (&[0, 1, 2], 0, Verdict::Missed(vec![Miss::HonestLeaders])),
    ] {
        let is_late = |entry, time_ms| entry == 1 && (10_000..10_000 + late_ms).contains(&time_ms);
        let attack =
            create_run(leaders, |entry, time_ms| (if is_late(entry, time_ms) { 900 } else { 200 }, 0));
        let summary = summarize_attack(&attack, 200);
        assert_eq!(
            (&summary.verdict, summary.get_late_s()),
            (&expected, Some(late_ms as f64 / 1e3)),
            "{leaders:?}"
        );
    }
}

#[test]
fn simulated_clients_leave_a_paused_entry_replica_unless_they_are_pinned() {
    for (mode, expected_all_saved) in [("routing", true), ("pinned", false)] {
        let text = format!(
            "duration_s = 4\nwarmup_s = 0\nsimulated_clients = '{mode}'\nnetwork.rtt_ms = 100\nload.rate_per_s = 300\n\
             faults = [{{ kind = 'pause', start_s = 1, targets = 2, tolerated = true }}]"
        );
        let outcome = simulate_run(&Scenario::from_toml(&text, &[]).unwrap(), RunKind::Baseline).unwrap();
        assert_eq!(outcome.saved_share == 1.0, expected_all_saved, "{mode}: {outcome:?}");
        // The default charges the round trip to the other replica.
        assert!(!expected_all_saved || (300.0..400.0).contains(&outcome.seconds[2].p99_ms), "{outcome:?}");
    }
}

#[test]
fn slower_syncs_lengthen_the_simulated_latency() {
    let [normal_ms, slower_ms] = [0, 30].map(|delay_ms| {
        let text = format!("duration_s = 3\nsync_delay_ms = {delay_ms}\nload.rate_per_s = 100");
        simulate_run(&Scenario::from_toml(&text, &[]).unwrap(), RunKind::Baseline).unwrap().p50_ms
    });
    assert!(slower_ms > normal_ms + 25.0, "normal_ms={normal_ms}, slower_ms={slower_ms}");
}

#[test]
fn search_prints_scenarios_that_do_not_depend_on_the_thread_count() {
    let [first, second] = ["1", "3"].map(|thread_count| {
        let arguments = "search --replicas 4 --duration-s 10 --rate-per-s 20 --candidates 16 --geographies uniform \
                         --objectives honest-leaders,ratio --json --threads";
        let mut command = Command::new(env!("CARGO_BIN_EXE_stockade-testbed"));
        let output = command.args(arguments.split_whitespace()).arg(thread_count).output().unwrap();
        assert!(matches!(output.status.code(), Some(0 | 1)), "{output:?}");
        serde_json::from_slice::<serde_json::Value>(&output.stdout).unwrap()
    });
    assert_eq!(first, second);
    Scenario::from_toml(first[0]["scenario"].as_str().unwrap(), &[]).unwrap();
}
