//! Derives the next epoch from operator changes.
//!
//! Invariant: a new key, a new holder of an id and a reinstated member all start a new incarnation, which makes
//! all earlier evidence about that id unusable.

use stockade_types::{
    Change, Epoch, EpochChain, EpochError, Member, Membership, PublicKey, ReplicaId, Thresholds,
    is_advertisable,
};

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum ChangeError {
    #[error("the proposal changes nothing")]
    NoEffect,
    #[error("replica {0} is not a member")]
    NotMember(ReplicaId),
    #[error("replica {0} is already a member")]
    AlreadyMember(ReplicaId),
    #[error("replica {0} has never been a member, so it cannot be reinstated")]
    NeverMember(ReplicaId),
    #[error("public_key {public_key} is already the key of replica {replica}")]
    SameKey { replica: ReplicaId, public_key: PublicKey },
    #[error(
        "address {address:?} of replica {replica} is not host:port with a routable host and a nonzero port"
    )]
    MalformedAddress { replica: ReplicaId, address: String },
    #[error("address {address:?} of replica {replica} is also the address of another member")]
    DuplicateAddress { replica: ReplicaId, address: String },
    #[error(
        "learner {0} has the id, the key or the peer address of a member, which keeps it while the learner catches up"
    )]
    LearnerConflict(ReplicaId),
    #[error(
        "a proposal that adds learners is adopted later, so it may only also set the leader order and remove one \
         member per learner"
    )]
    DeferredChange,
    #[error("the resulting epoch is invalid: {0}")]
    Epoch(#[from] EpochError),
}

/// Returns the epoch after `membership` that `changes` produce, applied in order. Empty `changes` are valid: their
/// adoption only cancels the other open proposals.
pub fn apply_changes(
    epochs: &EpochChain,
    membership: &Membership,
    changes: &[Change],
) -> Result<Epoch, ChangeError> {
    check_learners(&membership.epoch, changes)?;
    let unchanged = create_successor(membership);
    let mut next = unchanged.clone();
    for change in changes {
        apply_change(epochs, &mut next, change)?;
    }
    if next == unchanged && !changes.is_empty() {
        return Err(ChangeError::NoEffect);
    }
    let is_changed = |member: &&Member| unchanged.get_member(member.replica) != Some(*member);
    next.members.iter().filter(is_changed).try_for_each(|member| check_addresses(&next, member))?;
    Ok(Membership::new(membership.group_id, next)?.epoch)
}

/// Nobody can check the running members at the time of the adoption. These limits make that unnecessary: the quorum
/// that closes the epoch, less the removed members and with the learners, is a quorum of the next one.
fn check_learners(current: &Epoch, changes: &[Change]) -> Result<(), ChangeError> {
    let (mut learner_count, mut removal_count, mut has_other_change) = (0, 0, false);
    for change in changes {
        match change {
            Change::AddLearner { replica, public_key, peer_address, .. } => {
                let is_conflict = |member: &Member| {
                    member.replica == *replica
                        || member.public_key == *public_key
                        || member.peer_address.eq_ignore_ascii_case(peer_address)
                };
                if current.members.iter().any(is_conflict) {
                    return Err(ChangeError::LearnerConflict(*replica));
                }
                learner_count += 1;
            }
            Change::Remove { replica } if current.get_member(*replica).is_some() => removal_count += 1,
            Change::SetLeaderOrder { .. } => {}
            _ => has_other_change = true,
        }
    }
    let is_safe = learner_count == 0 || (removal_count <= learner_count && !has_other_change);
    is_safe.then_some(()).ok_or(ChangeError::DeferredChange)
}

/// Returns the epoch after `membership` without any change.
pub(crate) fn create_successor(membership: &Membership) -> Epoch {
    Epoch {
        number: membership.epoch.number + 1,
        previous: membership.epoch_digest,
        kept_blocks: Vec::new(),
        ..membership.epoch.clone()
    }
}

fn apply_change(epochs: &EpochChain, next: &mut Epoch, change: &Change) -> Result<(), ChangeError> {
    match change.clone() {
        Change::Add { replica, public_key, peer_address, api_address }
        | Change::AddLearner { replica, public_key, peer_address, api_address } => {
            let incarnation = next.number;
            add_member(
                next,
                Member { replica, public_key, peer_address, api_address, incarnation, rejoin_nonce: None },
            )?;
        }
        Change::Remove { replica } => {
            get_member_mut(next, replica)?;
            remove_member(next, replica);
        }
        Change::Replace { replica, public_key, peer_address, api_address } => {
            apply_change(epochs, next, &Change::Rekey { replica, public_key })?;
            apply_change(epochs, next, &Change::SetAddresses { replica, peer_address, api_address })?;
        }
        Change::Reinstate { replica } => {
            if next.get_member(replica).is_none() {
                let mut newest_first =
                    (0..next.number).rev().filter_map(|number| epochs.get_membership(number));
                let last_membership = newest_first.find(|membership| membership.members.contains(replica));
                let member = last_membership.and_then(|membership| membership.epoch.get_member(replica));
                add_member(next, member.ok_or(ChangeError::NeverMember(replica))?.clone())?;
            }
            start_incarnation(next, replica)?;
        }
        Change::Rekey { replica, public_key } => {
            let member = start_incarnation(next, replica)?;
            if member.public_key == public_key {
                return Err(ChangeError::SameKey { replica, public_key });
            }
            member.public_key = public_key;
        }
        Change::SetAddresses { replica, peer_address, api_address } => {
            let member = get_member_mut(next, replica)?;
            (member.peer_address, member.api_address) = (peer_address, api_address);
        }
        Change::SetParameters { parameters } => next.set_parameters(parameters),
        Change::SetLeaderOrder { leader_order } => next.leader_order = leader_order,
    }
    Ok(())
}

fn get_member_mut(epoch: &mut Epoch, replica: ReplicaId) -> Result<&mut Member, ChangeError> {
    epoch.members.iter_mut().find(|member| member.replica == replica).ok_or(ChangeError::NotMember(replica))
}

fn start_incarnation(epoch: &mut Epoch, replica: ReplicaId) -> Result<&mut Member, ChangeError> {
    let incarnation = epoch.number;
    let member = get_member_mut(epoch, replica)?;
    (member.incarnation, member.rejoin_nonce) = (incarnation, None);
    Ok(member)
}

fn add_member(epoch: &mut Epoch, member: Member) -> Result<(), ChangeError> {
    let Err(index) = epoch.members.binary_search_by_key(&member.replica, |other| other.replica) else {
        return Err(ChangeError::AlreadyMember(member.replica));
    };
    epoch.leader_order.push(member.replica);
    epoch.members.insert(index, member);
    Ok(())
}

/// Removes `replica`, and appends members to the leader order until it again has more than `f` entries.
pub(crate) fn remove_member(epoch: &mut Epoch, replica: ReplicaId) {
    epoch.members.retain(|member| member.replica != replica);
    epoch.leader_order.retain(|&leader| leader != replica);
    let required_length = Thresholds::from_member_count(epoch.members.len()).one_honest;
    let candidates = epoch.get_member_set() - epoch.leader_order.iter().copied().collect();
    let missing_count = required_length.saturating_sub(epoch.leader_order.len());
    epoch.leader_order.extend(candidates.iter().take(missing_count));
}

fn check_addresses(epoch: &Epoch, member: &Member) -> Result<(), ChangeError> {
    let replica = member.replica;
    let mut addresses = [&member.peer_address, &member.api_address].into_iter();
    if let Some(address) = addresses.find(|address| !is_advertisable(address)) {
        return Err(ChangeError::MalformedAddress { replica, address: address.clone() });
    }
    for other in epoch.members.iter().filter(|other| other.replica != replica) {
        let pairs = [(&member.peer_address, &other.peer_address), (&member.api_address, &other.api_address)];
        if let Some((address, _)) = pairs.into_iter().find(|(own, other)| own.eq_ignore_ascii_case(other)) {
            return Err(ChangeError::DuplicateAddress { replica, address: address.clone() });
        }
    }
    Ok(())
}
