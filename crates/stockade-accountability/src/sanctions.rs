//! Complaint tallies, proven faults and demotions.
//!
//! Invariant: every tallied complaint is unexpired and is between two current incarnations, neither proven faulty.
//! Statistical complaints only demote. At most `f` members are disconnected or demoted, so sanctions alone never
//! cost the group its quorum or its last leader candidate.
//! Service complaints only limit lanes, of at most `f` members, so faulty services cannot stop the group.
//! Memory: one complaint per (accused, class, accuser), and one proven fault and one demotion per replica id.

use std::{cmp::Reverse, collections::BTreeMap, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use stockade_types::{
    Class, Complaint, ComplaintCertificate, ComplaintStatement, Evidence, MemberSet, Membership, Proof,
    ReplicaId, Thresholds, is_bug_planted,
};

/// A first demotion ends this long after the observations that justify it.
const BASE_DEMOTION_MS: u64 = 20_000;
/// Each repeat doubles the duration, at most this many times.
const MAX_DEMOTION_DOUBLINGS: u32 = 5;
/// Only observations from this last part of a demotion, or later, can extend or repeat it.
const RENEWAL_WINDOW_MS: u64 = 10_000;
/// A demotion that follows the last within this time continues it, so one long outage counts once.
const CONTINUATION_MS: u64 = 5_000;
/// A demotion that follows the last by more than this time counts as a first one.
const REPEAT_MEMORY_MS: u64 = 600_000;

/// Provable or blamable misbehavior, kept until operators reinstate the member or reuse its id.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ProvenFault {
    pub since_ms: u64,
    pub evidence: Arc<Evidence>,
}

/// A member's newest demotion, which may have ended.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Demotion {
    pub since_ms: u64,
    pub expires_at_ms: u64,
    pub repeat_count: u32,
    pub evidence: Arc<Evidence>,
}

/// Complaints by accuser. Shared, so that copying the state for a reader copies only the tallies that change.
type Tally = Arc<BTreeMap<ReplicaId, Complaint>>;

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Sanctions {
    /// By accused and class.
    pub tallies: BTreeMap<(ReplicaId, Class), Tally>,
    pub proven_faults: BTreeMap<ReplicaId, ProvenFault>,
    pub demotions: BTreeMap<ReplicaId, Demotion>,
    /// The `f` earliest proven-faulty members.
    pub disconnected: MemberSet,
    pub demoted: MemberSet,
}

impl Sanctions {
    pub fn has_proof(&self, signer: ReplicaId) -> bool {
        self.proven_faults
            .get(&signer)
            .is_some_and(|proven_fault| proven_fault.evidence.get_class() == Class::Provable)
    }

    pub fn is_redundant(&self, statement: &ComplaintStatement) -> bool {
        let &ComplaintStatement { accuser, accused, class, reason, timestamp_ms, .. } = statement;
        let is_covered_by_demotion = class == Class::Statistical
            && (self.demotions.get(&accused)).is_some_and(|demotion| {
                timestamp_ms.saturating_add(RENEWAL_WINDOW_MS) <= demotion.expires_at_ms
            });
        let tallied = self.tallies.get(&(accused, class)).and_then(|tally| tally.get(&accuser));
        let has_recent_entry = tallied.is_some_and(|entry| {
            timestamp_ms.saturating_sub(entry.statement.timestamp_ms) < reason.get_lifetime_ms() / 2
        });
        self.proven_faults.contains_key(&accused) || is_covered_by_demotion || has_recent_entry
    }

    pub fn insert_complaint(&mut self, complaint: Complaint) {
        let ComplaintStatement { accuser, accused, class, .. } = complaint.statement;
        Arc::make_mut(self.tallies.entry((accused, class)).or_default()).insert(accuser, complaint);
    }

    pub fn insert_proof(&mut self, proof: Proof, time_ms: u64) {
        self.record_proven_fault(Evidence::Proof(Box::new(proof)), time_ms);
    }

    fn record_proven_fault(&mut self, evidence: Evidence, time_ms: u64) {
        let replica = evidence.get_accused();
        let since_ms = self.proven_faults.get(&replica).map_or(time_ms, |earlier| earlier.since_ms);
        self.proven_faults.insert(replica, ProvenFault { since_ms, evidence: Arc::new(evidence) });
        self.demoted.remove(replica);
        self.erase_complaints(replica);
    }

    pub fn lift_sanctions(&mut self, replica: ReplicaId) {
        self.proven_faults.remove(&replica);
        self.demotions.remove(&replica);
        self.demoted.remove(replica);
    }

    /// Erases the complaints by and about `replica`.
    pub fn erase_complaints(&mut self, replica: ReplicaId) {
        self.erase_matching(|statement| statement.accuser == replica || statement.accused == replica);
    }

    pub fn erase_expired(&mut self, time_ms: u64) {
        self.erase_matching(|statement| statement.expires_at_ms <= time_ms);
        self.demoted = self.demoted.iter().filter(|id| self.demotions[id].expires_at_ms > time_ms).collect();
    }

    fn erase_matching(&mut self, is_erased: impl Fn(&ComplaintStatement) -> bool) {
        self.tallies.retain(|_, tally| {
            if tally.values().any(|complaint| is_erased(&complaint.statement)) {
                Arc::make_mut(tally).retain(|_, complaint| !is_erased(&complaint.statement));
            }
            !tally.is_empty()
        });
    }

    pub fn get_next_expiry_ms(&self) -> u64 {
        let complaints = self.tallies.values().flat_map(|tally| tally.values());
        let demotion_expiries = self.demoted.iter().map(|replica| self.demotions[&replica].expires_at_ms);
        let complaint_expiries = complaints.map(|complaint| complaint.statement.expires_at_ms);
        complaint_expiries.chain(demotion_expiries).min().unwrap_or(u64::MAX)
    }

    /// Imposes every sanction whose threshold is met.
    pub fn evaluate_thresholds(&mut self, membership: &Membership, time_ms: u64) {
        let max_faulty = membership.thresholds.max_faulty;
        for accused in membership.members.iter() {
            if let Some(certificate) = self.build_certificate(membership, accused, Class::Blamable, time_ms) {
                self.record_proven_fault(Evidence::ComplaintCertificate(certificate), time_ms);
            }
        }
        let mut proven_faulty: Vec<_> = (self.proven_faults.iter())
            .filter(|(replica, _)| membership.members.contains(**replica))
            .map(|(&replica, proven_fault)| {
                (!self.disconnected.contains(replica), proven_fault.since_ms, replica)
            })
            .collect();
        proven_faulty.sort_unstable();
        let disconnection_limit = max_faulty + usize::from(is_bug_planted("more_than_f_disconnected"));
        self.disconnected =
            proven_faulty.into_iter().take(disconnection_limit).map(|(.., replica)| replica).collect();

        let demotion_limit = disconnection_limit - self.disconnected.len();
        let mut demoted: Vec<_> = (self.demoted & membership.members).iter().collect();
        demoted.sort_by_key(|replica| Reverse(self.demotions[replica].expires_at_ms));
        self.demoted = demoted.into_iter().take(demotion_limit).collect();
        for accused in membership.members.iter() {
            if self.demoted.with(accused).len() <= demotion_limit
                && let Some(certificate) =
                    self.build_certificate(membership, accused, Class::Statistical, time_ms)
            {
                self.demote_member(certificate, time_ms);
            }
        }
    }

    /// Returns the members with `c` service complaints; of more than `f`, those with the most.
    pub fn select_limited_members(&self, thresholds: Thresholds) -> MemberSet {
        let mut candidates: Vec<_> = (self.tallies.iter())
            .filter(|((_, class), tally)| *class == Class::Service && tally.len() >= thresholds.complaint)
            .map(|(&(accused, _), tally)| (Reverse(tally.len()), accused))
            .collect();
        candidates.sort_unstable();
        candidates.into_iter().take(thresholds.max_faulty).map(|(_, accused)| accused).collect()
    }

    /// Returns the `c` newest complaints, newest first, if there are that many.
    pub fn build_certificate(
        &self,
        membership: &Membership,
        accused: ReplicaId,
        class: Class,
        time_ms: u64,
    ) -> Option<ComplaintCertificate> {
        let threshold =
            membership.thresholds.complaint - usize::from(is_bug_planted("sanction_with_too_few_complaints"));
        let tally = self.tallies.get(&(accused, class)).filter(|tally| tally.len() >= threshold)?;
        let mut complaints: Vec<_> = tally.values().copied().collect();
        complaints.sort_by_key(|complaint| Reverse(complaint.statement.timestamp_ms));
        complaints.truncate(threshold);
        let epoch = membership.epoch.number;
        Some(ComplaintCertificate { epoch, timestamp_ms: time_ms, accused, class, complaints })
    }

    fn demote_member(&mut self, certificate: ComplaintCertificate, time_ms: u64) {
        let accused = certificate.accused;
        // The oldest timestamp is no later than an honest accuser's, so colluders cannot prolong the demotion by
        // delaying, postdating or replaying complaints.
        let timestamps = certificate.complaints.iter().map(|complaint| complaint.statement.timestamp_ms);
        let observed_at_ms = timestamps.fold(time_ms, u64::min);
        let previous = self.demotions.get(&accused);
        let (since_ms, repeat_count) =
            match previous.map(|last| (last, observed_at_ms.saturating_sub(last.expires_at_ms))) {
                Some((last, 0..=CONTINUATION_MS)) => (last.since_ms, last.repeat_count),
                Some((last, ..=REPEAT_MEMORY_MS)) => (time_ms, last.repeat_count.saturating_add(1)),
                _ => (time_ms, 0),
            };
        let expires_at_ms =
            observed_at_ms.saturating_add(BASE_DEMOTION_MS << repeat_count.min(MAX_DEMOTION_DOUBLINGS));
        let evidence = Arc::new(Evidence::ComplaintCertificate(certificate));
        self.demotions.insert(accused, Demotion { since_ms, expires_at_ms, repeat_count, evidence });
        self.demoted.insert(accused);
        self.tallies.remove(&(accused, Class::Statistical));
    }
}
