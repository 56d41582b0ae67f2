//! Honest load beyond `provisioned_bytes_per_s`, with the default parameters.

use stockade_testbed::{measurements::RunKind, scenario::Scenario, simulation::simulate_run};

/// The load is 20 MB/s, which needs both the bulk rate and the lanes' credit to rise.
#[test]
fn large_messages_at_all_members_build_no_lasting_queue() {
    let text = "replicas = 4\nduration_s = 8\nwarmup_s = 4\nnetwork.rtt_ms = 2
        load = { rate_per_s = 200, entry_skew = 0, sizes = [{ bytes = 100000, weight = 1 }] }";
    let outcome = simulate_run(&Scenario::from_toml(text, &[]).unwrap(), RunKind::Baseline).unwrap();
    let [_, max_ms] = outcome.large_message_ms.unwrap();
    assert!(max_ms < 300.0 && outcome.view == 0, "{outcome:?}");
}

/// The first 15 s are without filler in both runs.
#[test]
fn large_messages_keep_their_latency_beside_large_filler() {
    let text = include_str!("../../../../scenarios/large_messages_beside_filler.toml");
    let scenario = Scenario::from_toml(text, &["duration_s=26".into()]).unwrap();
    let [baseline, attack] =
        [RunKind::Baseline, RunKind::Attack].map(|kind| simulate_run(&scenario, kind).unwrap());
    let [expected_ms, actual_ms] = [&baseline, &attack].map(|outcome| outcome.large_message_ms.unwrap());
    assert!(
        actual_ms.iter().zip(expected_ms).all(|(&actual_ms, expected_ms)| actual_ms <= 1.2 * expected_ms),
        "the median and the maximum are {actual_ms:?} ms against {expected_ms:?}"
    );
    assert!(attack.missing_strategies.is_empty() && attack.view == 0, "{attack:?}");
}
