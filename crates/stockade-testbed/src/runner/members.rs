//! Membership changes and drains, made with the command line as operators would make them.
//!
//! Every key derives from the seed, so the host of the affected member acts for the operators of all the others.

use std::{fs, path::PathBuf, process::Stdio};

use anyhow::{Context, ensure};
use stockade_node::{NodeConfig, write_group_file, write_key_file};
use stockade_types::{GroupFile, Member, ReplicaId, SecretKey};

use super::{disk, group::Group, join_tasks, process::ReplicaProcess};
use crate::measurements::Promise;

/// `generation` is 0 for a member's first key, and one more than the index of the fault that replaced it.
pub(super) fn derive_key(run: &super::Run, group: usize, id: ReplicaId, generation: usize) -> SecretKey {
    SecretKey::from_seed(run.scenario.derive_seed(&format!("key {generation}"), group, id.to_index()))
}

pub(super) async fn remove_member(group: &Group, replica: &ReplicaProcess) {
    change_membership(group, replica, "--remove", replica.id.to_string()).await;
}

pub(super) async fn reinstate_member(group: &Group, replica: &ReplicaProcess) {
    change_membership(group, replica, "--reinstate", replica.id.to_string()).await;
}

pub(super) async fn drain_member(group: &Group, replica: &ReplicaProcess) {
    let binary = group.run.options.stockade_binary.clone();
    if let Err(error) = run_command(binary, replica.get_config_path(), vec!["drain".into()]).await {
        group.record_violation(Promise::Expectation, format!("{error:#}"));
    }
}

/// Gives the id of the stopped `replica` to a new key, and starts that with an empty disk.
pub(super) async fn replace_member(
    group: &Group,
    replica: &ReplicaProcess,
    fault_index: usize,
) -> anyhow::Result<()> {
    let (id, addresses) = (replica.id, &group.placement.members[replica.id.to_index()]);
    let key = derive_key(&group.run, group.placement.index, id, fault_index + 1);
    let value = format!("{id},{},{},{}", key.get_public_key(), addresses.peer_address, addresses.api_address);
    if change_membership(group, replica, "--replace", value).await {
        let (config, temporary_path) =
            (NodeConfig::read_from(&replica.get_config_path())?, replica.directory.join("group.new"));
        write_group_file(&temporary_path, &GroupFile { epochs: group.client.refresh_epochs().await? })?;
        fs::rename(temporary_path, &config.group_file)?;
        fs::remove_file(&config.key_file)?;
        write_key_file(&config.key_file, &key)?;
        disk::empty_directory(&config.data_directory)?;
    }
    replica.start()
}

/// Returns whether the group adopted the change. If it did not, that is a violation.
async fn change_membership(group: &Group, replica: &ReplicaProcess, option: &str, value: String) -> bool {
    // The adoption of one proposal cancels the others.
    let _turn = group.membership_lock.lock().await;
    let result = collect_approvals(group, replica, [option.into(), value.clone()]).await;
    result
        .map_err(|error| {
            group.record_violation(Promise::Expectation, format!("member {option} {value}: {error:#}"))
        })
        .is_ok()
}

async fn collect_approvals(
    group: &Group,
    replica: &ReplicaProcess,
    change: [String; 2],
) -> anyhow::Result<()> {
    let group_file = GroupFile { epochs: group.client.refresh_epochs().await? };
    let (membership, directory) = (
        group_file.epochs.get_newest(),
        replica.directory.join(format!("operators-{}", rand::random::<u32>())),
    );
    write_group_file(&directory.join("group.toml"), &group_file)?;
    let write_operator_files = |member: &Member| {
        let mut keys = (0..=group.run.scenario.faults.len())
            .map(|generation| derive_key(&group.run, group.placement.index, member.replica, generation));
        let key = keys
            .find(|key| key.get_public_key() == member.public_key)
            .context("a member has an unknown key")?;
        let (unused_address, config_path) =
            ("127.0.0.1:1".parse()?, directory.join(format!("{}/config.toml", member.replica)));
        let config = NodeConfig::new(membership.group_id, member.replica, unused_address, unused_address);
        write_key_file(&config_path.with_file_name(&config.key_file), &key)?;
        fs::write(&config_path, config.to_toml()?)?;
        anyhow::Ok(config_path)
    };
    let mut signers: Vec<_> =
        membership.epoch.members.iter().filter(|member| !group.hostile.contains(member.replica)).collect();
    signers.sort_by_key(|member| member.replica == replica.id);
    let config_paths: Vec<_> = signers
        .into_iter()
        .take(membership.thresholds.quorum)
        .map(write_operator_files)
        .collect::<Result<_, _>>()?;
    let binary = &group.run.options.stockade_binary;
    let [option, value] = change;
    let proposal = run_command(
        binary.clone(),
        config_paths[0].clone(),
        vec!["member".into(), "propose".into(), "--allow-unreachable".into(), option, value],
    )
    .await?;
    let proposal_id = proposal["id"].as_str().context("`member propose` printed no id")?;
    let approvals = config_paths[1..].iter().map(|path| {
        let approval = run_command(
            binary.clone(),
            path.clone(),
            vec!["member".into(), "approve".into(), "--allow-unreachable".into(), proposal_id.into()],
        );
        async { approval.await.map(drop) }
    });
    join_tasks(approvals.collect()).await?;
    let epoch = membership.epoch.number;
    let wait_for_epoch = async {
        while group.client.refresh_epochs().await?.get_newest().epoch.number == epoch {
            tokio::time::sleep(super::POLL_INTERVAL).await;
        }
        anyhow::Ok(())
    };
    let timeout = std::time::Duration::from_secs_f64(group.run.scenario.settle_s);
    tokio::time::timeout(timeout, wait_for_epoch)
        .await
        .with_context(|| format!("a quorum approved, but epoch {epoch} did not end"))?
}

async fn run_command(
    binary: PathBuf,
    config_path: PathBuf,
    arguments: Vec<String>,
) -> anyhow::Result<serde_json::Value> {
    let mut command = tokio::process::Command::new(binary);
    command.args(&arguments).arg("--json").arg("--config").arg(config_path);
    let output = command.stdin(Stdio::null()).kill_on_drop(true).output().await?;
    ensure!(
        output.status.success(),
        "`{}` failed: {}",
        arguments.join(" "),
        String::from_utf8_lossy(&output.stderr).trim()
    );
    Ok(serde_json::from_slice(&output.stdout)?)
}
