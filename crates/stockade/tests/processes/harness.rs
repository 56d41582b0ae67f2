//! A local group of four replica processes.

use std::{
    net::SocketAddr,
    ops::{Deref, DerefMut},
    path::{Path, PathBuf},
    process::{Command, Stdio},
    time::Duration,
};

use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::{Value, json};
use stockade_client::load::ConstantLoad;
use stockade_test_support::{Conditions, Launcher, PortReservation, Relay};
pub use stockade_test_support::{TIMEOUT, wait_until};
use stockade_types::{EpochChain, GroupFile};

pub const REPLICA_COUNT: usize = 4;
/// Spread evenly over the members, without an end.
pub const LIGHT_LOAD: ConstantLoad = ConstantLoad {
    rate_per_s: 200.0,
    duration: Duration::MAX,
    payload_bytes: 100,
    zipf_exponent: Some(0.0),
    seed: 1,
};

/// `STOCKADE_TEST_BINARY` selects another build, to confirm that a regression test fails on it.
pub fn get_binary_path() -> PathBuf {
    std::env::var_os("STOCKADE_TEST_BINARY").unwrap_or(env!("CARGO_BIN_EXE_stockade").into()).into()
}

/// Returns a command for the binary. `arguments` is split at spaces.
pub fn create_command(directory: &Path, arguments: &str) -> Command {
    let mut command = Command::new(get_binary_path());
    command.current_dir(directory).args(arguments.split_whitespace());
    command
}

/// Returns the standard output of a command that must succeed.
#[track_caller]
pub fn run_command(directory: &Path, arguments: &str) -> String {
    let output = create_command(directory, arguments).output().unwrap();
    assert!(output.status.success(), "{arguments}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

#[track_caller]
pub fn run_json_command(directory: &Path, arguments: &str) -> Value {
    serde_json::from_str(&run_command(directory, &format!("{arguments} --json"))).unwrap()
}

#[track_caller]
pub fn assert_command_fails(directory: &Path, arguments: &str, expected: &str) {
    let output = create_command(directory, arguments).output().unwrap();
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(matches!(output.status.code(), Some(1 | 2)), "{arguments}: {}: {message}", output.status);
    assert!(message.contains(expected), "{arguments}: expected {expected:?} in {message}");
}

/// Returns the first port of a [`PortReservation`] that lasts until this process ends.
pub fn reserve_base_port() -> u16 {
    PortReservation::reserve_ports().into_base_port()
}

pub fn create_request(payload: &[u8]) -> Value {
    json!({"payload": BASE64_STANDARD.encode(payload)})
}

/// Adds the commands of the `stockade` binary to a [`Launcher`].
pub struct Group {
    launcher: Launcher,
    relay: Option<Relay>,
}

impl Deref for Group {
    type Target = Launcher;

    fn deref(&self) -> &Launcher {
        &self.launcher
    }
}

impl DerefMut for Group {
    fn deref_mut(&mut self) -> &mut Launcher {
        &mut self.launcher
    }
}

impl Group {
    /// Returns a group without files. They will be in memory, because a replica refuses messages if other programs delay
    /// one of its syncs by seconds.
    pub fn new() -> Self {
        Self { launcher: Launcher::new_in_memory(env!("CARGO_TARGET_TMPDIR")), relay: None }
    }

    pub fn initialize(options: &str) -> Self {
        let group = Self::new();
        group.write_files(options);
        group
    }

    fn write_files(&self, options: &str) {
        let base_port = self.base_port;
        run_command(
            self.get_path(),
            &format!("init --replicas 4 --output-directory . --base-port {base_port} {options}"),
        );
    }

    pub fn start(options: &str) -> Self {
        let mut group = Self::initialize(options);
        group.start_all();
        group
    }

    /// `get_delay_ms` returns the one-way delay of the peer traffic from a sender to a receiver.
    pub fn start_with_delay(get_delay_ms: fn(usize, usize) -> u64) -> Self {
        let mut group = Self::new();
        let peer_ports = (group.base_port..).skip(REPLICA_COUNT).take(REPLICA_COUNT);
        let relay = Relay::start(
            peer_ports.map(|port| SocketAddr::from(([127, 0, 0, 1], port))).collect(),
            Conditions { get_pair_delay_ms: Some(get_delay_ms), ..Conditions::default() },
        );
        let addresses: Vec<_> = relay.advertised_addresses.iter().map(SocketAddr::to_string).collect();
        group.write_files(&format!("--advertised-peer-addresses {}", addresses.join(",")));
        group.relay = Some(relay);
        group.start_all();
        group
    }

    pub fn read_epochs(&self) -> EpochChain {
        GroupFile::read_from(&self.get_path().join("group.toml")).unwrap().epochs
    }

    pub fn start_replica(&mut self, replica: usize) {
        self.start_replica_with_stderr(replica, self.open_log(replica).into());
    }

    pub fn start_replica_with_stderr(&mut self, replica: usize, log: Stdio) {
        let arguments = format!("run --stop-on-stdin-close --config replica-{replica}/config.toml");
        let mut command = create_command(self.get_path(), &arguments);
        self.launch_replica(replica, command.stdin(Stdio::piped()).stderr(log));
    }

    pub fn start_all(&mut self) {
        (0..REPLICA_COUNT).for_each(|replica| self.start_replica(replica));
        self.wait_until_ready();
    }

    pub fn wait_until_ready(&self) {
        wait_until("all replicas are ready", || {
            (0..REPLICA_COUNT).all(|replica| self.get(replica, "/readyz").0 == 200)
        });
    }

    #[track_caller]
    pub fn save_message(&self, replica: usize, request: &Value) -> Value {
        let (status, reply) = self.post_message(replica, request);
        assert_eq!(status, 200, "{reply}");
        reply
    }

    /// Checks that `changes` take effect with the approval of the last of `quorum` members, and not before.
    #[track_caller]
    pub fn adopt_changes(&self, changes: &str, quorum: usize) {
        self.adopt_changes_with_options(changes, "", quorum);
    }

    /// Every signer passes `options`.
    #[track_caller]
    pub fn adopt_changes_with_options(&self, changes: &str, options: &str, quorum: usize) {
        let path = self.get_path();
        let mut result = run_json_command(
            path,
            &format!("member propose --config replica-0/config.toml {changes} {options}"),
        );
        for approver in 1..quorum {
            assert_eq!(result["state"], "pending", "{result}");
            let id = result["id"].as_str().unwrap();
            result = run_json_command(
                path,
                &format!("member approve --config replica-{approver}/config.toml {id} {options}"),
            );
        }
        assert_eq!(result["state"], "adopted", "{result}");
    }

    /// Waits until every replica returns `message_count` messages, checks that they are equal, and returns them.
    pub fn read_common_log(&self, message_count: usize) -> Vec<Value> {
        let read_log = |replica| {
            let mut messages = Vec::new();
            wait_until("the replica returns the whole log", || {
                let (_, page) =
                    self.get(replica, &format!("/v1/messages?from_index={}&limit=1000", messages.len()));
                messages.extend(page["messages"].as_array().into_iter().flatten().cloned());
                messages.len() >= message_count
            });
            messages.truncate(message_count);
            messages
        };
        let expected = read_log(0);
        for replica in 1..REPLICA_COUNT {
            assert!(read_log(replica) == expected, "the logs of replicas 0 and {replica} differ");
        }
        expected
    }
}
