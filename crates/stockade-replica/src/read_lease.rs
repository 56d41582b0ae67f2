//! Decides until when the replica may serve its log, although a recovery from backups can abandon blocks.
//!
//! Invariant: a lease ends at most [`READ_LEASE_DURATION`] after a time at which each member of a quorum was running and
//! had signed no recovery of this history. A member signs only while it is stopped, and the plan is complete only that
//! long after a quorum has signed. The two quorums share a correct member, so every lease has ended by then.
//! Rationale: the evidence is the echo in each status, so a lease costs no packet. An echo states a time of this
//! replica's own clock, so a delayed status extends nothing.
//! Memory: one grant per replica id.

use std::time::Duration;

use stockade_consensus::select_largest;
use stockade_types::{
    EpochChain, Instant, MAX_MEMBERS, Member, Membership, PublicKey, READ_LEASE_DURATION, RECOVERY_VIEW,
    RecoveryId, ReplicaId, SigningState,
};

/// Covers the rounding of stamps, and clocks whose rates differ by up to 2%.
const CLOCK_TOLERANCE: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug)]
struct Grant {
    public_key: PublicKey,
    /// The newest recovery that both replicas knew.
    last_recovery: Option<RecoveryId>,
    expiry: Instant,
}

/// The replica whose lease is computed.
pub(crate) struct LeaseHolder<'a> {
    pub public_key: PublicKey,
    pub height: u64,
    pub delivered_epochs: &'a EpochChain,
    pub known_epochs: &'a EpochChain,
}

#[derive(Debug)]
pub(crate) struct ReadLease {
    /// Indexed by replica id.
    grants: Vec<Option<Grant>>,
}

impl Default for ReadLease {
    fn default() -> Self {
        Self { grants: vec![None; MAX_MEMBERS] }
    }
}

/// Returns whether the replica has signed a recovery that `known_epochs` lack, and has not rejoined since. It then
/// neither grants nor holds a lease, because that plan may be complete.
pub(crate) fn has_signed_pending_recovery(state: &SigningState, known_epochs: &EpochChain) -> bool {
    let signed =
        state.last_prepare.filter(|block| block.view >= RECOVERY_VIEW && state.incarnation.is_none());
    signed.is_some_and(|block| known_epochs.get_proofs().iter().all(|proof| proof.certificate.block != block))
}

impl ReadLease {
    /// Records that the holder of `public_key` was running `age` before `now`, and knew `last_recovery`.
    pub fn record_echo(
        &mut self,
        now: Instant,
        (peer, public_key): (ReplicaId, PublicKey),
        last_recovery: Option<RecoveryId>,
        age: Duration,
    ) {
        let remainder = (now + READ_LEASE_DURATION) - (Instant(0) + age + CLOCK_TOLERANCE);
        self.grants[peer.to_index()] =
            Some(Grant { public_key, last_recovery, expiry: Instant(0) + remainder });
    }

    /// Returns the end of the lease, which can be in the past.
    pub fn compute_expiry(&self, holder: &LeaseHolder) -> Instant {
        let (delivered, known) = (holder.delivered_epochs, holder.known_epochs.get_newest());
        // The log may end in blocks that the known recovery has abandoned.
        if delivered.get_newest().last_recovery != known.last_recovery {
            return Instant(0);
        }
        // A recovery of a later epoch keeps every block of the head's epoch, so that epoch's quorum suffices while the
        // links to new members start.
        let head_epoch =
            delivered.get_proofs().partition_point(|proof| proof.closing_header.height < holder.height);
        let memberships = delivered.get_membership(head_epoch as u64).into_iter().chain([known]);
        let expiries = memberships.map(|membership| self.compute_quorum_expiry(holder, membership));
        expiries.max().unwrap_or_default()
    }

    fn compute_quorum_expiry(&self, holder: &LeaseHolder, membership: &Membership) -> Instant {
        let last_recovery = holder.known_epochs.get_newest().last_recovery;
        let get_expiry = |member: &Member| match self.grants[member.replica.to_index()] {
            _ if member.public_key == holder.public_key => Some(Instant(u64::MAX)),
            Some(grant) if (grant.public_key, grant.last_recovery) == (member.public_key, last_recovery) => {
                Some(grant.expiry)
            }
            _ => None,
        };
        select_largest(membership.epoch.members.iter().filter_map(get_expiry), membership.thresholds.quorum)
            .unwrap_or_default()
    }
}
