//! The options of `member propose`, and the preview of a proposal.

use anyhow::Context;
use serde_json::{Value, json};
use stockade_accountability::apply_changes;
use stockade_node::MemberSpec;
use stockade_types::{Change, ChangeProposal, Epoch, EpochChain, PublicKey, ReplicaId, Thresholds};

use crate::{
    options::parse_replica_id,
    output::format_replicas,
    parameters::override_parameters,
    setup::{parse_member, parse_public_key},
};

const MEMBER_FIELDS: &str = "ID,KEY,PEER_ADDRESS,API_ADDRESS";

/// Each option can be repeated. They apply in this order.
#[derive(clap::Args)]
#[group(required = true, multiple = true)]
pub struct ChangeOptions {
    /// Remove a member
    #[arg(long, value_name = "ID", value_parser = parse_replica_id)]
    remove: Vec<ReplicaId>,
    /// Add a member with an unused id
    #[arg(long, value_name = MEMBER_FIELDS, value_parser = parse_identified_member)]
    add: Vec<(ReplicaId, MemberSpec)>,
    /// Add a member once it has fetched the log; it can be combined with --remove and --leader-order
    #[arg(long, value_name = MEMBER_FIELDS, value_parser = parse_identified_member)]
    add_learner: Vec<(ReplicaId, MemberSpec)>,
    /// Give a member's id to a new key and host
    #[arg(long, value_name = MEMBER_FIELDS, value_parser = parse_identified_member)]
    replace: Vec<(ReplicaId, MemberSpec)>,
    /// Lift a member's sanctions, or add a removed member again with its last key and addresses
    #[arg(long, value_name = "ID", value_parser = parse_replica_id)]
    reinstate: Vec<ReplicaId>,
    /// Change a member's key
    #[arg(long, value_name = "ID,KEY", value_parser = parse_rekey)]
    rekey: Vec<(ReplicaId, PublicKey)>,
    /// Change a member's advertised addresses
    #[arg(long, value_name = "ID,PEER_ADDRESS,API_ADDRESS", value_parser = parse_addresses)]
    address: Vec<Change>,
    /// Change a group parameter, such as block_interval_ms=10
    #[arg(long, value_name = "KEY=VALUE")]
    parameter: Vec<String>,
    /// Set the order in which members lead; the first leads next
    #[arg(long, value_name = "ID,ID,...", value_delimiter = ',', value_parser = parse_replica_id)]
    leader_order: Vec<ReplicaId>,
}

fn split_replica_id(text: &str) -> anyhow::Result<(ReplicaId, &str)> {
    let (id, rest) = text.split_once(',').context("expected comma-separated fields")?;
    Ok((parse_replica_id(id).context("the first field is not a replica id")?, rest))
}

fn parse_identified_member(text: &str) -> anyhow::Result<(ReplicaId, MemberSpec)> {
    let (replica, rest) = split_replica_id(text)?;
    Ok((replica, parse_member(rest).context("after ID")?))
}

fn parse_rekey(text: &str) -> anyhow::Result<(ReplicaId, PublicKey)> {
    let (replica, public_key) = split_replica_id(text)?;
    Ok((replica, parse_public_key(public_key)?))
}

fn parse_addresses(text: &str) -> anyhow::Result<Change> {
    let (replica, rest) = split_replica_id(text)?;
    let (peer_address, api_address) = rest.split_once(',').context("API_ADDRESS is missing")?;
    Ok(Change::SetAddresses {
        replica,
        peer_address: peer_address.trim().into(),
        api_address: api_address.trim().into(),
    })
}

impl ChangeOptions {
    pub fn into_changes(self, current: &Epoch) -> anyhow::Result<Vec<Change>> {
        let mut changes: Vec<_> = self.remove.into_iter().map(|replica| Change::Remove { replica }).collect();
        for (replica, MemberSpec { public_key, peer_address, api_address }) in self.add {
            changes.push(Change::Add { replica, public_key, peer_address, api_address });
        }
        for (replica, MemberSpec { public_key, peer_address, api_address }) in self.add_learner {
            changes.push(Change::AddLearner { replica, public_key, peer_address, api_address });
        }
        for (replica, MemberSpec { public_key, peer_address, api_address }) in self.replace {
            changes.push(Change::Replace { replica, public_key, peer_address, api_address });
        }
        changes.extend(self.reinstate.into_iter().map(|replica| Change::Reinstate { replica }));
        changes.extend(
            self.rekey.into_iter().map(|(replica, public_key)| Change::Rekey { replica, public_key }),
        );
        changes.extend(self.address);
        if !self.parameter.is_empty() {
            let parameters = override_parameters(&current.parameters, &self.parameter)?;
            changes.push(Change::SetParameters { parameters });
        }
        if !self.leader_order.is_empty() {
            changes.push(Change::SetLeaderOrder { leader_order: self.leader_order });
        }
        Ok(changes)
    }
}

/// Addresses are quoted, because another member chose them.
pub fn describe_change(change: &Change, current: &Epoch) -> String {
    match change {
        Change::Add { replica, public_key, peer_address, api_address } => {
            format!("add replica {replica}: key {public_key}, peer {peer_address:?}, API {api_address:?}")
        }
        Change::AddLearner { replica, public_key, peer_address, api_address } => format!(
            "add replica {replica} once it has caught up as a learner: key {public_key}, peer {peer_address:?}, API {api_address:?}"
        ),
        Change::Remove { replica } => format!("remove replica {replica}"),
        Change::Replace { replica, public_key, peer_address, api_address } => {
            format!("replace replica {replica}: key {public_key}, peer {peer_address:?}, API {api_address:?}")
        }
        Change::Reinstate { replica } => format!("reinstate replica {replica}"),
        Change::Rekey { replica, public_key } => {
            format!("change the key of replica {replica} to {public_key}")
        }
        Change::SetAddresses { replica, peer_address, api_address } => {
            format!("change the addresses of replica {replica}: peer {peer_address:?}, API {api_address:?}")
        }
        Change::SetParameters { parameters } => {
            let differences = (current.parameters.list_values().into_iter().zip(parameters.list_values()))
                .filter(|(old, new)| old != new)
                .map(|((name, old_value), (_, new_value))| format!("{name} {old_value} -> {new_value}"));
            format!("change parameters: {}", differences.collect::<Vec<_>>().join(", "))
        }
        Change::SetLeaderOrder { leader_order } => {
            format!("set the leader order to {}", format_replicas(leader_order))
        }
    }
}

/// What a proposal would do to the newest epoch.
pub struct Preview {
    pub json: Value,
    pub text: String,
}

impl Preview {
    pub fn mark_dry_run(&mut self) {
        self.json["state"] = "not_signed".into();
        self.text += "\nNothing was signed (--dry-run)";
    }

    pub fn add_warning(&mut self, warning: String) {
        self.text += &format!("\nWarning: {warning}");
        if let Some(warnings) = self.json["warnings"].as_array_mut() {
            warnings.push(warning.into());
        }
    }
}

/// Also returns the epoch that the proposal would start.
pub fn build_preview(proposal: &ChangeProposal, epochs: &EpochChain) -> anyhow::Result<(Preview, Epoch)> {
    let (membership, id) = (epochs.get_newest(), proposal.compute_digest());
    let next = apply_changes(epochs, membership, &proposal.changes)
        .with_context(|| format!("the proposal does not apply to epoch {}", membership.epoch.number))?;
    let (before, after) = (membership.thresholds, Thresholds::from_member_count(next.members.len()));
    let mut lines = vec![format!("Proposal {id} of replica {}:", proposal.proposer)];
    lines.extend(
        proposal.changes.iter().map(|change| format!("  {}", describe_change(change, &membership.epoch))),
    );
    if proposal.changes.is_empty() {
        lines.push("  cancel all other open proposals".into());
    }
    lines.push(format!(
        "Members {} -> {}, tolerated faults {} -> {}, quorum {} -> {}, complaint threshold {} -> {}",
        before.member_count,
        after.member_count,
        before.max_faulty,
        after.max_faulty,
        before.quorum,
        after.quorum,
        before.complaint,
        after.complaint,
    ));

    let json = json!({
        "id": id, "proposer": proposal.proposer, "changes": proposal.changes, "expires_at_ms": proposal.get_expiry_ms(),
        "thresholds": before, "new_thresholds": after, "warnings": [],
    });
    let mut preview = Preview { json, text: lines.join("\n") };
    if after.max_faulty < before.max_faulty {
        preview.add_warning(format!(
            "the number of faulty members that the group tolerates falls to {}",
            after.max_faulty
        ));
    }
    Ok((preview, next))
}
