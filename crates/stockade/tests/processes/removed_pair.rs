//! Two replicas that have missed their removal, and still link with each other.

use nix::sys::signal::Signal;

use crate::harness::{Group, create_request, run_command, run_json_command, wait_until};

#[test]
fn two_removed_replicas_report_not_voter_and_drain() {
    let mut group = Group::new();
    let base_port = group.base_port;
    run_command(group.get_path(), &format!("init --replicas 7 --output-directory . --base-port {base_port}"));
    (0..7).for_each(|replica| group.start_replica(replica));
    wait_until("all replicas are ready", || (0..7).all(|replica| group.get(replica, "/readyz").0 == 200));
    for replica in [5, 6] {
        group.save_message(replica, &create_request(b"before the removal"));
        assert!(group.stop_replica(replica, Signal::SIGTERM));
    }
    group.adopt_changes("--remove 5 --remove 6", 5);
    [5, 6].into_iter().for_each(|replica| group.start_replica(replica));
    wait_until("replica 5 hears replica 6, and knows of its removal", || {
        let status = group.get(5, "/v1/status").1;
        status["peers"][5]["silence_ms"].is_u64() && status["problem"]["cause"] == "not_voter"
    });
    for replica in [5, 6] {
        assert_eq!(group.get(replica, "/v1/status").1["epoch"], 0);
        let arguments = format!("drain --config replica-{replica}/config.toml --timeout-s 60");
        assert_eq!(run_json_command(group.get_path(), &arguments)["is_safe_to_stop"], true);
    }
}
