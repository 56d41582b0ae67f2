//! The model of the client libraries in the simulator, as one client at all locations and as one client per entry replica.

use stockade_testbed::{
    measurements::RunKind,
    scenario::Scenario,
    simulation::{Outcome, simulate_run},
};

fn simulate_clients(text: &str, has_client_per_entry: bool, kind: RunKind) -> Outcome {
    let overrides = [format!("load.has_client_per_entry={has_client_per_entry}")];
    simulate_run(&Scenario::from_toml(text, &overrides).unwrap(), kind).unwrap()
}

/// A backoff that doubled during the pause would last until 40 s.
#[test]
fn clients_return_to_a_paused_entry_replica_within_3_seconds_of_the_heal() {
    let text = "replicas = 4\nduration_s = 30\nnetwork.rtt_ms = 100\nload.rate_per_s = 100
        faults = [{ kind = 'pause', start_s = 2, duration_s = 22, targets = 'last:f' }]";
    for has_client_per_entry in [false, true] {
        let outcome = simulate_clients(text, has_client_per_entry, RunKind::Baseline);
        let p99s_ms: Vec<_> = outcome.seconds.iter().map(|second| second.p99_ms).collect();
        let limit_ms = 1.2 * p99s_ms[0];
        assert!(
            p99s_ms[10..24].iter().all(|&p99_ms| p99_ms > limit_ms),
            "no round trip is paid: {p99s_ms:?}"
        );
        assert!(
            p99s_ms[27..].iter().all(|&p99_ms| p99_ms <= limit_ms),
            "{has_client_per_entry}: {p99s_ms:?}"
        );
    }
}

/// The view change and the epoch changes stall the whole group, which must not move the clients to other members.
#[test]
fn equivocation_stays_within_the_bound_for_routing_clients() {
    let text = include_str!("../../../../scenarios/equivocation.toml");
    let overrides = ["replicas=7", "load.rate_per_s=200"].map(String::from);
    let scenario = Scenario::from_toml(text, &overrides).unwrap();
    let [baseline, attack] =
        [RunKind::Baseline, RunKind::Attack].map(|kind| simulate_run(&scenario, kind).unwrap());
    let ratios = attack.compute_p99_ratios(&baseline);
    assert!(
        ratios.0.max(ratios.1) <= scenario.expect.max_p99_ratio,
        "a p99 ratio exceeds its limit: {ratios:?}"
    );
}
