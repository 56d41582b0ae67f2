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
    RecoveryId, ReplicaId, SigningState, is_bug_planted,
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

/// Returns the end of the lease that a quorum grants by running at `time` or later.
pub(crate) fn compute_lease_expiry(time: Instant) -> Instant {
    time + (READ_LEASE_DURATION - CLOCK_TOLERANCE)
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
        let age = if is_bug_planted("lease_from_arrival") { Duration::ZERO } else { age };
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
        select_largest(
            membership.epoch.members.iter().filter_map(get_expiry),
            membership.thresholds.quorum - usize::from(is_bug_planted("lease_without_quorum")),
        )
        .unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use stockade_types::{BlockRef, Digest, testing::TestGroup};

    use super::*;

    const NOW: Instant = Instant(60_000_000);

    /// Returns the lease of member 0 after echoes of these (peer, owner of the key, recovery, age in ms).
    fn compute_remainder(echoes: &[(usize, usize, Option<RecoveryId>, u64)]) -> Duration {
        let (group, mut lease) = (TestGroup::new(4), ReadLease::default());
        for &(peer, owner, last_recovery, age_ms) in echoes {
            let sender = (ReplicaId::from_index(peer), group.keys[owner].get_public_key());
            lease.record_echo(NOW, sender, last_recovery, Duration::from_millis(age_ms));
        }
        let (public_key, epochs) = (group.keys[0].get_public_key(), &group.epochs);
        lease.compute_expiry(&LeaseHolder {
            public_key,
            height: 1,
            delivered_epochs: epochs,
            known_epochs: epochs,
        }) - NOW
    }

    #[test]
    fn lease_ends_with_the_oldest_echo_of_the_quorum() {
        let expected = READ_LEASE_DURATION - CLOCK_TOLERANCE - Duration::from_secs(1);
        assert_eq!(compute_remainder(&[(1, 1, None, 0), (2, 2, None, 1_000), (3, 3, None, 2_000)]), expected);
    }

    #[test]
    fn echo_of_another_key_or_recovery_or_from_before_the_start_does_not_count() {
        let recovery = Some(RecoveryId { timestamp_ms: 1, epoch: 1 });
        for echo in [(2, 3, None, 0), (2, 2, recovery, 0), (2, 2, None, u32::MAX.into())] {
            assert_eq!(compute_remainder(&[(1, 1, None, 0), echo]), Duration::ZERO, "{echo:?}");
        }
    }

    #[test]
    fn signer_of_a_recovery_is_excluded_until_it_rejoins() {
        let is_excluded = |view, incarnation| {
            let last_prepare = Some(BlockRef { epoch: 0, view, height: 1, digest: Digest::ZERO });
            let state = SigningState { last_prepare, incarnation, ..SigningState::default() };
            has_signed_pending_recovery(&state, &TestGroup::new(4).epochs)
        };
        assert!(is_excluded(RECOVERY_VIEW, None));
        assert!(!is_excluded(RECOVERY_VIEW, Some(1)) && !is_excluded(0, None));
    }
}
