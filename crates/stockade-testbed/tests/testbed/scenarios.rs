//! Runs real replicas, so the `stockade` binary must have been built, as `cargo test --workspace` does.

use std::{
    fs,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    process::{Command, Output, Stdio},
};

use nix::sys::statfs::{TMPFS_MAGIC, statfs};
use serde_json::Value;
use stockade_testbed::{
    clock::get_unix_ms,
    ports::{DEFAULT_BASE_PORT, reserve_ports},
    scenario::{GroupLayout, Scenario},
};

fn get_scenario_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios")
}

fn create_command(directory: &Path, arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_stockade-testbed"));
    // The runner checks that its work directory is of the scenario's `storage`.
    let is_tmpfs = statfs(directory).unwrap().filesystem_type() == TMPFS_MAGIC;
    command
        .current_dir(directory)
        .args(arguments.split_whitespace())
        .args(is_tmpfs.then_some("--set=storage=tmpfs"))
        .stdout(Stdio::piped())
        .stderr(Stdio::piped());
    command
}

fn create_directory() -> tempfile::TempDir {
    tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap()
}

/// Returns the standard output.
fn expect_exit_code(output: Output, expected: i32) -> String {
    let [stdout, stderr] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    assert_eq!(output.status.code(), Some(expected), "{stderr}\n{stdout}");
    stdout
}

#[test]
fn every_scenario_file_is_valid() {
    for entry in fs::read_dir(get_scenario_directory()).unwrap() {
        let scenario = Scenario::read_from(&entry.unwrap().path(), &[]).unwrap();
        let layout = GroupLayout::new(&scenario, 0, None).unwrap();
        for strategy in scenario.get_strategies() {
            assert!(!layout.select_initially(&strategy.targets).unwrap().is_empty(), "{}", scenario.name);
        }
    }
}

#[test]
fn group_survives_faults_and_only_a_planted_limit_is_violated() {
    let directory = create_directory();
    fs::copy(get_scenario_directory().join("ci.toml"), directory.path().join("ci.toml")).unwrap();
    let arguments = "run ci.toml --set expect.max_rss_bytes=1000 --report ci.json --records records --work-directory work";
    let text = expect_exit_code(create_command(directory.path(), arguments).output().unwrap(), 1);
    let read_file = |name: &str| fs::read(directory.path().join(name)).unwrap();
    let report: Value = serde_json::from_slice(&read_file("ci.json")).unwrap();
    let promises: Vec<_> =
        report["violations"].as_array().unwrap().iter().map(|violation| &violation["promise"]).collect();
    assert_eq!(promises, ["resources"], "{text}");
    let run = &report["runs"]["baseline"];
    assert_eq!(run["groups"][0]["audited_replica_count"], 4, "{text}");
    assert_eq!(run["groups"][0]["disturbances"].as_array().unwrap().len(), 3, "{text}");
    assert!(run["peak_peer_bytes_per_s"].as_u64().unwrap() > 0, "{text}");
    let recorded_count =
        read_file("records/baseline/group-0/messages.jsonl").iter().filter(|&&byte| byte == b'\n').count();
    assert_eq!(run["message_count"], recorded_count);
    assert!(read_file("ci.html").starts_with(b"<!doctype html>"));
    assert_eq!(fs::read_dir(directory.path().join("work")).unwrap().count(), 0);
}

#[test]
fn hosts_run_their_shares_of_an_upgrade_and_merge_notices_a_missing_host() {
    let (directory, ports) = (create_directory(), reserve_ports(DEFAULT_BASE_PORT, 1).unwrap());
    let scenario = "duration_s = 3\nsettle_s = 10\nload = { rate_per_s = 100, timeout_s = 4 }\nexpect.check_performance = false\n\
        faults = [{ kind = 'upgrade', start_s = 1, duration_s = 1, targets = 2 }]";
    // The previous release is the current one behind a script that records its subcommands.
    let binary = Path::new(env!("CARGO_BIN_EXE_stockade-testbed")).with_file_name("stockade");
    let script = format!("#!/bin/sh\necho $1 >> previous.log\nexec '{}' \"$@\"\n", binary.display());
    fs::write(directory.path().join("previous"), script).unwrap();
    fs::set_permissions(directory.path().join("previous"), fs::Permissions::from_mode(0o755)).unwrap();
    fs::write(directory.path().join("fleet.toml"), scenario).unwrap();
    fs::write(directory.path().join("hosts.txt"), "a 127.0.0.2\nb 127.0.0.3\nc 127.0.0.4\nd 127.0.0.5")
        .unwrap();
    let (start_unix_ms, port) = (get_unix_ms() + 8000, ports[0].listen_port);
    let hosts = ["a", "b", "c", "d"].map(|host| {
        let arguments = format!(
            "run fleet.toml --inventory hosts.txt --host {host} --start-at-unix-ms {start_unix_ms} --base-port {port} \
             --output-directory output/{host} --work-directory work --previous-binary previous"
        );
        create_command(directory.path(), &arguments).spawn().unwrap()
    });
    hosts.into_iter().for_each(|host| drop(expect_exit_code(host.wait_with_output().unwrap(), 0)));
    let subcommands = fs::read_to_string(directory.path().join("previous.log")).unwrap();
    assert_eq!(["replica", "run"].map(|name| subcommands.matches(name).count()), [4, 4], "{subcommands}");
    let merge = |options: &str| {
        create_command(directory.path(), &format!("merge fleet.toml output {options}")).output().unwrap()
    };
    let report: Value = serde_json::from_str(&expect_exit_code(merge("--json"), 0)).unwrap();
    assert_eq!(report["runs"]["baseline"]["groups"][0]["audited_replica_count"], 4);
    assert_eq!(report["runs"]["baseline"]["entry_replicas"].as_array().unwrap().len(), 4);
    assert_eq!(report["runs"]["baseline"]["windows"][0]["hosts"].as_array().unwrap().len(), 4);
    expect_exit_code(merge("--set seed=2"), 2);
    fs::remove_dir_all(directory.path().join("output/c")).unwrap();
    assert!(expect_exit_code(merge(""), 3).contains("the measurements of 1 members are missing"));
}

#[test]
fn timeline_splits_a_message_into_stages_that_include_the_link_delays() {
    let directory = create_directory();
    let scenario = "duration_s = 4\nwarmup_s = 1\nnetwork.rtt_ms = 40\nload.rate_per_s = 400\nexpect.check_performance = false";
    fs::write(directory.path().join("timed.toml"), scenario).unwrap();
    let arguments = "run timed.toml --timeline --output-directory output --work-directory work";
    let run = create_command(directory.path(), arguments).output().unwrap();
    let summary = Command::new(Path::new(env!("CARGO_MANIFEST_DIR")).join("summarize_timeline.py"))
        .current_dir(directory.path())
        .args(["timed.toml", "output", "--run", "baseline"])
        .output();
    let text = expect_exit_code(summary.unwrap(), 0);
    let get_row = |name: &str| -> Vec<f64> {
        let line = text.lines().find_map(|line| line.strip_prefix(&format!("| {name} |")));
        line.expect(&text).split('|').filter_map(|cell| cell.trim().parse().ok()).collect()
    };
    // The third column is the time of the last member, and the fourth its limit.
    for (step, limit_ms) in [("Proposal received", 20.0), ("Commit signed", 40.0), ("Final", 60.0)] {
        assert!(get_row(step)[2] >= limit_ms && get_row(step)[3] == limit_ms, "{text}\n{run:?}");
    }
    assert!(get_row("Receipt")[0] >= 0.0 && get_row("Total")[0] >= get_row("Total")[1], "{text}");
}

#[test]
fn service_artifacts_arrive_while_a_member_withholds_them() {
    let directory = create_directory();
    let scenario = "duration_s = 6\nwarmup_s = 0\nstartup_s = 6\nload.rate_per_s = 20\nexpect.check_performance = false\n\
        artifacts = { bytes = 2000, interval_ms = 500 }\n\
        hostile.strategies = [{ name = 'withholding', parameters = { min_artifact_fetches = 2 } }]";
    fs::write(directory.path().join("artifacts.toml"), scenario).unwrap();
    let arguments = "run artifacts.toml --runs attack --json --work-directory work";
    let output = create_command(directory.path(), arguments).output().unwrap();
    let report: Value = serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{output:?}"));
    let group = &report["runs"]["attack"]["groups"][0];
    assert_eq!(report["violations"], Value::Array(Vec::new()));
    assert!(group["artifact_p50_ms"].as_f64().is_some(), "{group}");
    assert!(
        group["adversary_counters"]["0.withholding.withheld_artifact_fetch_count"].as_f64() > Some(0.0),
        "{group}"
    );
}
