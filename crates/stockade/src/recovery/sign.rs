//! `recovery sign` and `recovery merge`: add signatures to a plan.
//!
//! Invariant: a complete plan is written only after every read lease of the old epoch has ended.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, bail};
use stockade_client::{Client, ClientConfig, FailureKind};
use stockade_node::generate_seed;
use stockade_recovery::{Plan, Recovery, sign_plan};
use stockade_types::{Change, Digest, EpochChain, Membership, READ_LEASE_DURATION};
use tokio::{net::TcpStream, task::JoinSet};

use super::{PlanFiles, report::print_recovery};
use crate::{
    backup::load_member,
    client::{TlsOptions, block_on},
    output::print_progress,
    resources::check_epoch_limits,
};

/// Fails if a reachable member proves a recovery that the planner did not know, or cannot be asked. A signer that has lost
/// its disk and its updated group file has no other record of the plan that it signed.
/// Up to `f` members may be silent, like unreachable ones. Any other failure may come from the signer's own TLS options.
async fn check_running_members(
    epochs: &EpochChain,
    addresses: &[String],
    plan: &Plan,
    tls: &TlsOptions,
    has_api_tls: bool,
) -> anyhow::Result<()> {
    let client_config = tls.to_client_config()?;
    let (members, timeout) = (epochs.get_newest().members, client_config.request_timeout);
    if has_api_tls && client_config.tls.is_none() {
        return list_listeners(addresses.iter(), timeout).await.first().map_or(Ok(()), |address| {
            bail!("a member is listening at api_address {address}; stop every replica, or pass --tls-ca-file and any client certificate so that it can be asked for a later recovery")
        });
    }
    // A client has one address per member. A chain is verified from the genesis, so the id of its sender is irrelevant.
    let start_fetch = |addresses: &[String]| {
        let api_addresses: BTreeMap<_, _> = members.iter().zip(addresses.iter().cloned().cycle()).collect();
        let config = ClientConfig { api_addresses: api_addresses.clone(), ..client_config.clone() };
        let client = Client::new(epochs.clone(), config);
        async move { (api_addresses, client.fetch_recovered_chains().await) }
    };
    let fetches: JoinSet<_> = addresses.chunks(members.len()).map(start_fetch).collect();
    let mut failures_by_address = BTreeMap::new();
    for (api_addresses, (chains, failures)) in fetches.join_all().await {
        for epochs in chains {
            plan.check_known_recovery(&epochs)
                .context("a running member has other epochs, which its group file lists")?;
        }
        failures_by_address.extend(
            failures.iter().map(|failure| (api_addresses[&failure.replica].clone(), failure.clone())),
        );
    }
    // Normally every replica is stopped, so each call fails and no address accepts a connection.
    let listeners = list_listeners(failures_by_address.keys(), timeout).await;
    let is_silent = |address: &&String| failures_by_address[*address].kind == FailureKind::Timeout;
    let has_too_many = listeners.len() >= epochs.get_newest().thresholds.one_honest;
    if let Some(address) = listeners.iter().find(|address| has_too_many || !is_silent(address)) {
        let failure = &failures_by_address[address].detail;
        bail!(
            "a member is listening at api_address {address}, but could not be asked for a later recovery ({failure}); stop it, or correct --tls-ca-file, --tls-certificate-file and --tls-key-file. If it is hostile, pass --ignore-address {address}"
        )
    }
    for address in listeners {
        print_progress(format_args!(
            "The member at api_address {address} accepts connections, but does not answer; it counts as stopped"
        ));
    }
    Ok(())
}

/// Returns each `api_address` that the plan, or the newest epoch of its backup or of `known_epochs`, gives a member.
fn list_api_addresses(recovery: &Recovery, known_epochs: &EpochChain) -> Vec<String> {
    let memberships =
        [recovery.get_base_membership(), recovery.get_epochs().get_newest(), known_epochs.get_newest()];
    let epochs =
        memberships.into_iter().map(|membership| &membership.epoch).chain(recovery.get_proposed_epoch());
    let addresses = epochs.flat_map(|epoch| &epoch.members).map(|member| member.api_address.clone());
    // No epoch has the changes while the round of a pending epoch precedes their approval.
    let changed_addresses = recovery.build_report().changes.into_iter().filter_map(|change| match change {
        Change::Add { api_address, .. }
        | Change::Replace { api_address, .. }
        | Change::SetAddresses { api_address, .. } => Some(api_address),
        _ => None,
    });
    addresses.chain(changed_addresses).collect::<BTreeSet<_>>().into_iter().collect()
}

/// Returns those of `addresses` that accept a TCP connection within `timeout`.
async fn list_listeners(addresses: impl Iterator<Item = &String>, timeout: Duration) -> Vec<String> {
    let start_connection = |address: String| {
        tokio::time::timeout(timeout, async move { TcpStream::connect(&address).await.map(|_| address) })
    };
    let connections: JoinSet<_> = addresses.cloned().map(start_connection).collect();
    connections.join_all().await.into_iter().flatten().flatten().collect()
}

/// Writes the plan of `recovery`, which has gained a signature.
///
/// A lease needs the echoes of a quorum, and the signers of a complete plan have stopped. After the wait, no member of the
/// old epoch therefore answers a plain read, wherever it runs.
fn write_signed_plan(recovery: &Recovery, path: &Path) -> anyhow::Result<()> {
    if recovery.get_round().is_none() {
        print_progress(format_args!(
            "Waiting {READ_LEASE_DURATION:?} for the read leases of the old epoch to end"
        ));
        std::thread::sleep(READ_LEASE_DURATION);
    }
    Ok(recovery.get_plan().write_to(path)?)
}

pub fn run_sign(
    config_path: &Path,
    files: &PlanFiles,
    is_forced: bool,
    ignored_addresses: &[String],
    tls: &TlsOptions,
) -> anyhow::Result<()> {
    let (config, member) = load_member(config_path)?;
    let (backup, mut recovery) = files.resume_recovery(&member.known_epochs)?;
    if let Some(next) = recovery.get_proposed_epoch() {
        let current = recovery.get_epochs().get_newest();
        check_epoch_limits(&config, current, &Membership::new(current.group_id, next.clone())?)?;
    }
    if !is_forced && recovery.get_round().is_some() {
        let mut addresses = list_api_addresses(&recovery, &member.known_epochs);
        if let Some(address) = ignored_addresses.iter().find(|address| !addresses.contains(address)) {
            bail!("--ignore-address {address} is not the api_address of a member");
        }
        addresses.retain(|address| !ignored_addresses.contains(address));
        let has_api_tls = config.api.tls.is_some();
        block_on(check_running_members(
            backup.get_epochs(),
            &addresses,
            recovery.get_plan(),
            tls,
            has_api_tls,
        ))?;
    }
    if sign_plan(&mut recovery, &backup, &member, Digest(generate_seed()), is_forced)? {
        write_signed_plan(&recovery, &files.plan)?;
    }
    print_recovery(&recovery, files.format)
}

pub fn run_merge(epochs: &EpochChain, files: &PlanFiles, copies: &[PathBuf]) -> anyhow::Result<()> {
    let (_, mut recovery) = files.resume_recovery(epochs)?;
    let was_complete = recovery.get_round().is_none();
    for path in copies {
        recovery
            .merge_signatures(&Plan::read_from(path)?)
            .with_context(|| format!("COPY {}", path.display()))?;
    }
    if !was_complete {
        write_signed_plan(&recovery, &files.plan)?;
    }
    print_recovery(&recovery, files.format)
}
