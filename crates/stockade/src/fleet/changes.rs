//! The changes that turn a group's newest epoch into what the manifest states.
//!
//! Invariant: the result depends only on the manifest's files and the epochs, so every host computes the same proposal.
//! It never brings back a key that the group has removed, since that may be a proven-faulty member's or a retired one.

use anyhow::{Context, bail, ensure};
use stockade_node::MemberSpec;
use stockade_types::{Change, EpochChain, MAX_MEMBERS, ReplicaId};

use super::manifest::Manifest;

/// Members are identified by key. A new key takes the id of a member that leaves, or else the lowest unused id.
fn list_member_changes(specs: &[MemberSpec], epochs: &EpochChain) -> anyhow::Result<Vec<Change>> {
    for (index, spec) in specs.iter().enumerate() {
        if let Some(other) = specs[..index].iter().find(|other| other.public_key == spec.public_key) {
            bail!(
                "the files in hosts/ publish the key {} for both {} and {}",
                spec.public_key,
                other.peer_address,
                spec.peer_address
            );
        }
    }
    let current = &epochs.get_newest().epoch;
    let leaving =
        current.members.iter().filter(|member| specs.iter().all(|spec| spec.public_key != member.public_key));
    let mut leaving_ids = leaving.map(|member| member.replica);
    let mut unused_ids =
        (0..MAX_MEMBERS).map(ReplicaId::from_index).filter(|&id| current.get_member(id).is_none());
    let mut changes = Vec::new();
    for MemberSpec { public_key, peer_address, api_address } in specs.iter().cloned() {
        if let Some(member) = current.members.iter().find(|member| member.public_key == public_key) {
            if (&member.peer_address, &member.api_address) != (&peer_address, &api_address) {
                changes.push(Change::SetAddresses { replica: member.replica, peer_address, api_address });
            }
            continue;
        }
        let earlier_memberships = (0..current.number).filter_map(|number| epochs.get_membership(number));
        let mut earlier_members = earlier_memberships.flat_map(|membership| &membership.epoch.members);
        ensure!(
            earlier_members.all(|member| member.public_key != public_key),
            "the key {public_key} at {peer_address} was removed from the group. Remove that host from the manifest, \
             run `stockade fleet keygen` there if it has a new key, or use `stockade member propose --reinstate`"
        );
        changes.push(match leaving_ids.next() {
            Some(replica) => Change::Replace { replica, public_key, peer_address, api_address },
            None => {
                let replica = unused_ids.next().context("no replica id is unused")?;
                Change::Add { replica, public_key, peer_address, api_address }
            }
        });
    }
    changes.extend(leaving_ids.map(|replica| Change::Remove { replica }));
    Ok(changes)
}

/// Parameters and a leader order that the manifest does not state stay as they are.
pub fn list_changes(
    manifest: &Manifest,
    group_name: &str,
    epochs: &EpochChain,
) -> anyhow::Result<Vec<Change>> {
    let (group, membership) = (&manifest.groups[group_name], epochs.get_newest());
    let mut changes = list_member_changes(&manifest.read_member_specs(group_name)?, epochs)?;
    let parameters = group.override_parameters(&membership.epoch.parameters)?;
    if parameters != membership.epoch.parameters {
        changes.push(Change::SetParameters { parameters });
    }
    // A proposal without an order rotates it to the current leader.
    if !group.leader_order.is_empty()
        && (!changes.is_empty() || group.leader_order != membership.epoch.leader_order)
    {
        changes.push(Change::SetLeaderOrder { leader_order: group.leader_order.clone() });
    }
    // Only a group that merely grows can wait for its new members, so they catch up as learners.
    if changes.iter().all(|change| matches!(change, Change::Add { .. } | Change::SetLeaderOrder { .. })) {
        for change in &mut changes {
            if let Change::Add { replica, public_key, peer_address, api_address } = change.clone() {
                *change = Change::AddLearner { replica, public_key, peer_address, api_address };
            }
        }
    }
    Ok(changes)
}

#[cfg(test)]
mod tests {
    use stockade_types::{SecretKey, testing::TestGroup};

    use super::*;

    #[test]
    fn new_keys_take_the_ids_of_leaving_members_before_unused_ids() {
        let epochs = TestGroup::new(5).epochs;
        let members = epochs.get_newest().epoch.members.iter().cloned();
        let mut specs: Vec<_> = members
            .map(|member| MemberSpec {
                public_key: member.public_key,
                peer_address: member.peer_address,
                api_address: member.api_address,
            })
            .collect();
        let describe_changes = |specs: &[MemberSpec]| -> Vec<_> {
            let changes = list_member_changes(specs, &epochs).unwrap().into_iter();
            let describe_change = |change| match change {
                Change::Add { replica, .. } => format!("add {replica}"),
                Change::Replace { replica, .. } => format!("replace {replica}"),
                Change::Remove { replica } => format!("remove {replica}"),
                Change::SetAddresses { replica, .. } => format!("move {replica}"),
                other => format!("{other:?}"),
            };
            changes.map(describe_change).collect()
        };
        specs.reverse();
        assert!(describe_changes(&specs).is_empty());
        let removed = specs.remove(1);
        specs[0].peer_address = "moved:1".into();
        assert_eq!(describe_changes(&specs), ["move 4", "remove 3"]);
        for seed in [200, 201] {
            specs.push(MemberSpec {
                public_key: SecretKey::from_seed([seed; 32]).get_public_key(),
                ..removed.clone()
            });
        }
        assert_eq!(describe_changes(&specs), ["move 4", "replace 3", "add 5"]);
    }
}
