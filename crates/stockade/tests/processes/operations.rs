//! Draining, diagnosis, metrics and the files under `deploy/`.

use std::{collections::BTreeSet, fs, os::unix::fs::PermissionsExt, path::Path};

use nix::sys::signal::Signal;
use serde_json::json;

use crate::{
    followers::FOLLOWER,
    harness::{
        Group, REPLICA_COUNT, assert_command_fails, create_command, create_request, run_json_command,
        wait_until,
    },
};

fn fetch_text(group: &Group, replica: u16, path: &str) -> String {
    let agent = ureq::Agent::config_builder().proxy(None).build().new_agent();
    let mut response =
        agent.get(format!("http://127.0.0.1:{}{path}", group.base_port + replica)).call().unwrap();
    response.body_mut().read_to_string().unwrap()
}

/// Returns the metric names that `text` mentions.
fn find_metric_names(text: &str) -> BTreeSet<String> {
    let words = text.split(|character: char| !character.is_ascii_alphanumeric() && character != '_');
    let names = words.filter(|word| word.starts_with("stockade_") || word.starts_with("process_"));
    let strip_suffix = |name: &str| {
        ["_total", "_bucket", "_sum", "_count"]
            .iter()
            .find_map(|suffix| name.strip_suffix(suffix))
            .unwrap_or(name)
            .into()
    };
    names.map(strip_suffix).collect()
}

#[test]
fn drain_hands_over_leadership_and_knows_when_a_stop_is_unsafe() {
    let mut group = Group::start("");
    let path = group.get_path().to_owned();
    let leader = group.get(0, "/v1/status").1["leader"].as_u64().unwrap() as usize;
    let (other, drain) =
        ((leader + 1) % REPLICA_COUNT, format!("drain --config replica-{leader}/config.toml"));
    let socket_path = path.join(format!("replica-{leader}/admin.sock"));
    assert_eq!(fs::metadata(&socket_path).unwrap().permissions().mode() & 0o777, 0o600);

    let report = run_json_command(&path, &drain);
    assert_eq!((&report["is_safe_to_stop"], &report["spare_vote_count"]), (&json!(true), &json!(0)));
    assert_ne!(report["leader"], leader);
    assert_eq!(group.get(leader, "/readyz").0, 503);
    assert_eq!(group.post_message(leader, &create_request(b"refused")).1["error"]["code"], "unavailable");
    group.save_message(other, &create_request(b"during the drain"));
    let second_drain = format!("drain --config replica-{other}/config.toml");
    assert_command_fails(&path, &format!("{second_drain} --timeout-s 0.5"), "would be -1");

    for command in [&drain, &second_drain] {
        assert_eq!(run_json_command(&path, &format!("{command} --undo"))["is_draining"], false);
    }
    group.wait_until_ready();
    group.save_message(leader, &create_request(b"after the drain"));

    // A killed replica leaves its socket behind, and a stopped one does not.
    group.stop_replica(leader, Signal::SIGKILL);
    assert_command_fails(&path, &drain, "is the replica running");
    group.start_replica(leader);
    group.wait_until_ready();
    assert!(group.stop_replica(leader, Signal::SIGTERM) && !socket_path.exists());

    group.stop_replica(other, Signal::SIGKILL);
    let mut missing = [leader, other];
    missing.sort_unstable();
    let expected = format!("a quorum is 3; votes are missing from {}, {}", missing[0], missing[1]);
    assert_command_fails(&path, "doctor --group group.toml --interval-s 1.5", &expected);
}

#[test]
fn metrics_count_messages_and_match_the_dashboard_alerts_and_manual() {
    let mut group = Group::start(r#"--name <b>"a\b""#);
    group.save_message(1, &create_request(b"counted"));
    assert_eq!(group.post_message(1, &json!({"payload": "", "expires_at_ms": 1})).0, 410);
    let labels = r#"group="<b>\"a\\b\"",replica="1""#;
    let mut metrics = String::new();
    wait_until("the latency is counted", || {
        metrics = fetch_text(&group, 1, "/metrics");
        metrics.contains(&format!("stockade_save_latency_seconds_count{{{labels}}} 1\n"))
    });
    for line in [
        format!("stockade_save_latency_seconds_bucket{{{labels},le=\"+Inf\"}} 1"),
        format!("stockade_saved_messages_total{{{labels}}} 1"),
        format!("stockade_refused_messages_total{{{labels},code=\"expired\"}} 1"),
    ] {
        assert!(metrics.contains(&line), "expected {line} in {metrics}");
    }

    group.start_follower(FOLLOWER, "");
    let served_names = find_metric_names(&(metrics + &fetch_text(&group, FOLLOWER as u16, "/metrics")));
    let repository = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let read_names = |path: &str| find_metric_names(&fs::read_to_string(repository.join(path)).unwrap());
    for path in ["deploy/alerts.yml", "deploy/dashboard.json"] {
        let names = read_names(path);
        assert!(names.len() > 10 && names.is_subset(&served_names), "{path}: {:?}", &names - &served_names);
    }
    assert_eq!(read_names("docs/monitoring.md"), served_names);

    assert!(
        fetch_text(&group, 1, "/").contains("status.js")
            && fetch_text(&group, 1, "/status.js").contains("v1/samples")
    );
    let peers = run_json_command(group.get_path(), "peers --group group.toml");
    assert!(peers["peers"][1]["received_bytes"].as_u64() > Some(0), "{peers}");
}

#[test]
fn sighup_reloads_certificates_and_keeps_them_if_the_new_files_are_unusable() {
    let mut group =
        Group::initialize("--set api.tls.certificate_file=../api.pem --set api.tls.key_file=../api.key");
    let path = group.get_path().to_owned();
    let install_certificate = |name: &str| {
        let certified = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
        fs::write(path.join("api.key"), certified.signing_key.serialize_pem()).unwrap();
        for file_name in ["api.pem", name] {
            fs::write(path.join(file_name), format!("\u{feff}{}", certified.cert.pem())).unwrap();
        }
    };
    let is_trusted = |name: &str| {
        let arguments = format!("peers --group group.toml --replica 0 --tls-ca-file {name}");
        create_command(&path, &arguments).output().unwrap().status.success()
    };
    install_certificate("old.pem");
    group.start_replica(0);
    wait_until("the old certificate is served", || is_trusted("old.pem"));

    fs::write(path.join("api.pem"), "").unwrap();
    group.signal_replica(0, Signal::SIGHUP);
    wait_until("the failure is logged", || {
        fs::read_to_string(path.join("replica-0.log")).unwrap().contains("api.pem")
    });
    assert!(is_trusted("old.pem"));

    install_certificate("new.pem");
    assert!(!is_trusted("new.pem"));
    group.signal_replica(0, Signal::SIGHUP);
    wait_until("the new certificate is served", || is_trusted("new.pem"));
    assert!(group.stop_replica(0, Signal::SIGTERM));
}
