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
