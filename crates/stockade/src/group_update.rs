//! `group update`: adds the group's newer epochs to a group file.
//!
//! Invariant: the file is replaced atomically, and only by a verified extension of its own chain, or by the chain of a
//! later recovery: one that `f + 1` of its members state, or that a local data directory has.

use std::{
    collections::BTreeMap,
    fs,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use serde_json::json;
use stockade_client::{Client, ClientError, ErrorCode, ReplicaFailure};
use stockade_node::NodeConfig;
use stockade_storage::read_epoch_proofs;
use stockade_types::{EpochChain, GroupFile, MAX_GROUP_FILE_BYTES, RecoveryId};

use crate::{
    client::{TlsOptions, query_groups},
    files::replace_file,
    options::GroupsOption,
    output::OutputFormat,
};

/// Fetch newer epochs from the members, verify them and add them to the group files
#[derive(clap::Args)]
#[command(after_help = "Example:\n  stockade group update --group groups/*.toml")]
pub struct GroupUpdateArguments {
    #[command(flatten)]
    groups: GroupsOption,
    /// First add the epochs in this replica's data directory; use it if no member that a file lists is left
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    #[command(flatten)]
    format: OutputFormat,
    #[command(flatten)]
    tls: TlsOptions,
}

/// A group that is entering an epoch or replacing its leader confirms nothing for a moment.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(5);
const CONFIRMATION_RETRY_DELAY: Duration = Duration::from_millis(200);

/// Orders the chains of a group. A recovery can abandon epochs, and so lower the number.
fn get_chain_rank(epochs: &EpochChain) -> (Option<RecoveryId>, u64) {
    (epochs.get_newest().last_recovery, epochs.get_newest().epoch.number)
}

/// Fails if the text exceeds [`MAX_GROUP_FILE_BYTES`], since no replica would start with that file.
pub fn format_group_file(epochs: EpochChain) -> anyhow::Result<String> {
    let epoch = epochs.get_newest().epoch.number;
    let text = GroupFile { epochs }.to_toml();
    ensure!(
        text.len() as u64 <= MAX_GROUP_FILE_BYTES,
        "a group file with epoch {epoch} would have {} bytes, which exceeds the limit of {MAX_GROUP_FILE_BYTES}; the file is unchanged",
        text.len()
    );
    Ok(text)
}

/// Replaces the file at `path`, which has `known_epochs`, unless those include the `epochs` of an applied plan.
pub fn store_recovered_epochs(
    path: &Path,
    known_epochs: &EpochChain,
    epochs: EpochChain,
) -> anyhow::Result<()> {
    let epoch = epochs.get_newest().epoch.number;
    // Two plans from one backup can give the same epoch, with different closing headers.
    let list_closing_headers = |epochs: &EpochChain| {
        let proofs = epochs.get_proofs().iter().take(epoch as usize);
        proofs.map(|proof| proof.closing_header.compute_digest()).collect::<Vec<_>>()
    };
    if list_closing_headers(known_epochs) != list_closing_headers(&epochs) {
        let path = fs::canonicalize(path)?;
        let text = format_group_file(epochs).with_context(|| {
            format!("the data directory has epoch {epoch}, but group_file {} lacks it", path.display())
        })?;
        replace_file(&path, fs::metadata(&path)?.permissions().mode(), &text)?;
    }
    Ok(())
}

/// Another run may have stored later epochs since the file was read.
pub fn store_newer_epochs(path: &Path, epochs: EpochChain) -> anyhow::Result<()> {
    let path = fs::canonicalize(path)?;
    let directory = fs::File::open(path.parent().unwrap_or(&path))?;
    directory.lock()?;
    if get_chain_rank(&GroupFile::read_from(&path)?.epochs) >= get_chain_rank(&epochs) {
        return Ok(());
    }
    replace_file(&path, fs::metadata(&path)?.permissions().mode(), &format_group_file(epochs)?)
}

/// `client` was created from the file at `path`. Returns the number of the file's previous newest epoch.
pub async fn update_group_file(path: &Path, client: &Client) -> anyhow::Result<u64> {
    let get_rank = || get_chain_rank(&client.get_epochs());
    let (previous_rank @ (_, previous_epoch), deadline) = (get_rank(), Instant::now() + CONFIRMATION_TIMEOUT);
    // The members of a new epoch may need this file to start, so a new epoch is stored without their confirmation.
    while let Err(error) = client.confirm_epochs().await
        && get_rank() == previous_rank
    {
        let is_unready = |failure: &ReplicaFailure| failure.get_code() == ErrorCode::Unavailable;
        let is_transient =
            matches!(&error, ClientError::Unavailable(failures) if failures.iter().any(is_unready));
        ensure!(
            is_transient && Instant::now() < deadline,
            "no quorum of epoch {previous_epoch} confirms that it is the newest: {error}\nIf those members have left, run this \
             command on a current member's host with --config, and copy the file from there"
        );
        tokio::time::sleep(CONFIRMATION_RETRY_DELAY).await;
    }
    if get_rank() > previous_rank {
        store_newer_epochs(path, client.get_epochs())?;
    }
    Ok(previous_epoch)
}

/// Returns `known_epochs` with the verified epochs in the data directory of `config`. If a recovery among those has
/// discarded known epochs, it returns only the directory's.
pub fn read_stored_epochs(known_epochs: &EpochChain, config: &NodeConfig) -> anyhow::Result<EpochChain> {
    let group_id = known_epochs.get_group_id();
    ensure!(group_id == config.group_id, "its group_id is {group_id}, but --config has {}", config.group_id);
    let proofs = read_epoch_proofs(&config.data_directory, group_id)?;
    let append_proofs = |mut epochs: EpochChain| {
        proofs.iter().try_for_each(|proof| epochs.append_proof(proof.clone())).map(|()| epochs)
    };
    let genesis = EpochChain::from_genesis(known_epochs.get_genesis().epoch.clone())?;
    let has_later_recovery =
        |epochs: &EpochChain| epochs.get_newest().last_recovery > known_epochs.get_newest().last_recovery;
    append_proofs(known_epochs.clone())
        .or_else(|error| append_proofs(genesis).ok().filter(has_later_recovery).ok_or(error))
        .with_context(|| format!("data directory {}", config.data_directory.display()))
}

/// Stores the result of [`read_stored_epochs`]. Returns the number of the file's previous newest epoch.
fn add_stored_epochs(path: &Path, config: &NodeConfig) -> anyhow::Result<u64> {
    let epochs = GroupFile::read_from(path)?.epochs;
    store_newer_epochs(path, read_stored_epochs(&epochs, config)?).map(|()| epochs.get_newest().epoch.number)
}

pub async fn run_group_update(arguments: GroupUpdateArguments) -> anyhow::Result<()> {
    let format = arguments.format;
    let mut previous_epochs = BTreeMap::new();
    if let Some(config_path) = &arguments.config {
        let config = NodeConfig::read_from(config_path)?;
        for path in &arguments.groups.groups {
            let epoch =
                add_stored_epochs(path, &config).with_context(|| format!("--group {}", path.display()))?;
            previous_epochs.entry(path).or_insert(epoch);
        }
    }
    let update_group = |previous_epoch: Option<u64>, path: PathBuf, client: Client| async move {
        let stored_epoch =
            update_group_file(&path, &client).await.with_context(|| format!("--group {}", path.display()))?;
        let previous_epoch = previous_epoch.unwrap_or(stored_epoch);
        let (newest, path) = (client.get_epochs().get_newest().clone(), path.display());
        let (epoch, member_count) = (newest.epoch.number, newest.members.len());
        let result = json!({
            "group_file": path.to_string(), "previous_epoch": previous_epoch, "epoch": epoch,
            "thresholds": newest.thresholds, "members": newest.epoch.members,
        });
        let text = format!(
            "{path} had epoch {previous_epoch} and now has epoch {epoch}, with {member_count} members"
        );
        format.print_result(&result, text)
    };
    let start_update = |path, client| update_group(previous_epochs.get(&path).copied(), path, client);
    let results =
        query_groups(&arguments.groups.groups, &arguments.tls.to_client_config()?, start_update).await?;
    let errors: Vec<_> =
        results.into_iter().filter_map(Result::err).map(|error| format!("{error:#}")).collect();
    ensure!(errors.is_empty(), "{}", errors.join("\n"));
    Ok(())
}

#[cfg(test)]
mod tests {
    use stockade_types::{testing::TestGroup, *};

    use super::*;

    #[test]
    fn keeps_a_readable_file_if_the_epochs_exceed_the_size_limit() {
        let (file, group) = (tempfile::NamedTempFile::new().unwrap(), TestGroup::new(MAX_MEMBERS));
        let (mut epochs, mut members) = (group.epochs.clone(), group.membership.epoch.members.clone());
        fs::write(&file, GroupFile { epochs: epochs.clone() }.to_toml()).unwrap();
        for member in &mut members {
            [member.peer_address, member.api_address] = ["a", "b"].map(|text| text.repeat(MAX_NAME_BYTES));
        }
        for number in 1..=MAX_GROUP_FILE_BYTES.div_ceil(2 * encode(&members).len() as u64) {
            let previous = epochs.get_newest().epoch_digest;
            let epoch =
                Epoch { number, previous, members: members.clone(), ..group.membership.epoch.clone() };
            let closing_header = BlockHeader {
                format_version: FORMAT_VERSION,
                group_id: epochs.get_group_id(),
                epoch: number - 1,
                view: 0,
                height: number,
                parent: Digest::ZERO,
                timestamp_ms: 0,
                backlog_bytes: 0,
                cut: Vec::new(),
                next_epoch: Some(epoch.compute_digest()),
            };
            let block = BlockRef {
                epoch: number - 1,
                view: 0,
                height: number,
                digest: closing_header.compute_digest(),
            };
            let certificate = group.create_certificate(block, Digest::ZERO);
            epochs.append_proof(EpochProof { closing_header, certificate, epoch }.into()).unwrap();
        }
        let result = store_newer_epochs(file.path(), epochs.clone());
        GroupFile::read_from(file.path()).unwrap();
        assert!(result.unwrap_err().to_string().contains("exceeds the limit"));

        let error = format!("{:#}", store_recovered_epochs(file.path(), &group.epochs, epochs).unwrap_err());
        assert!(error.contains("lacks it") && error.contains("exceeds the limit"), "{error}");
        assert!(GroupFile::read_from(file.path()).unwrap().epochs.get_proofs().is_empty());
    }

    #[test]
    fn keeps_a_file_that_another_run_has_updated() {
        let (file, epochs) = (tempfile::NamedTempFile::new().unwrap(), TestGroup::new(4).epochs);
        let text = format!("# From another run.\n{}", GroupFile { epochs: epochs.clone() }.to_toml());
        fs::write(&file, &text).unwrap();
        store_newer_epochs(file.path(), epochs).unwrap();
        assert_eq!(fs::read_to_string(&file).unwrap(), text);
    }
}
