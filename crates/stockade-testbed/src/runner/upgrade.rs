//! Starts a replica with an earlier release, which also creates its files, and later replaces that release.
//!
//! Invariant: the upgrade changes only the binary and `config.toml`. The data directory is that of the earlier release.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Context, ensure};
use stockade_node::NodeConfig;

use super::process::ReplicaProcess;

/// The configuration that replaces `config.toml`. It exists until the upgrade.
fn get_pending_config_path(replica: &ReplicaProcess) -> PathBuf {
    replica.directory.join("upgraded.toml")
}

/// Has `binary` write its own default configuration for the addresses of `config`, and the data directory.
pub(super) fn initialize_with_previous_binary(
    binary: &Path,
    replica: &ReplicaProcess,
    config: &NodeConfig,
) -> anyhow::Result<()> {
    let mut command = Command::new(binary);
    command.args(["replica", "init", "--output-directory"]).arg(&replica.directory);
    command.arg("--group").arg(replica.directory.join(&config.group_file));
    command.arg("--key-file").arg(replica.directory.join(&config.key_file));
    command.arg(format!("--peer-listen-address={}", config.peer_listen_address));
    command.arg(format!("--api-listen-address={}", config.api_listen_address));
    if let Some(bytes) = config.transport.max_udp_payload_bytes {
        command.arg(format!("--set=transport.max_udp_payload_bytes={bytes}"));
    }
    let output = command.output().with_context(|| format!("cannot start {}", binary.display()))?;
    ensure!(
        output.status.success(),
        "`{} replica init` failed: {}",
        binary.display(),
        String::from_utf8_lossy(&output.stderr).trim()
    );
    Ok(fs::write(get_pending_config_path(replica), config.to_toml()?)?)
}

pub(super) fn is_upgrade_pending(replica: &ReplicaProcess) -> bool {
    get_pending_config_path(replica).exists()
}

/// Makes the next start of the stopped `replica` use `binary`.
pub(super) fn install_binary(binary: &Path, replica: &ReplicaProcess) -> anyhow::Result<()> {
    if is_upgrade_pending(replica) {
        fs::rename(get_pending_config_path(replica), replica.get_config_path())?;
    }
    replica.set_binary(binary);
    Ok(())
}
