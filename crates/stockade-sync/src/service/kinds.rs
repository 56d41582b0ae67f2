//! The artifact kinds of a service, and the limits that bound their memory and traffic.

use borsh::{BorshDeserialize, BorshSerialize};
use stockade_types::ReplicaId;

pub const MAX_ARTIFACT_BYTES: usize = 2 << 20;
pub const MAX_ARTIFACT_KINDS: usize = 16;
/// Bounds the slots of one member over all kinds.
pub const MAX_ARTIFACT_SLOTS: u64 = 256;
/// Bounds the sum of `slot_count * max_bytes` over all kinds.
pub const MAX_ARTIFACT_BYTES_PER_MEMBER: u64 = 16 << 20;
/// A smaller artifact is charged this much.
pub const MIN_ARTIFACT_CHARGE_BYTES: u64 = 1 << 10;
pub const MAX_ARTIFACT_BYTES_PER_S: u64 = 100_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ArtifactPriority {
    /// Fetched first. An artifact of up to 64 KiB also overtakes large messages and state sync.
    High,
    Low,
}

/// A class of unordered data that the service gossips, such as signature shares.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ArtifactKind {
    /// Chosen by the service; the same on every replica.
    pub id: u16,
    pub max_bytes: usize,
    /// How many artifacts of this kind each member can offer at once.
    pub slot_count: u16,
    pub priority: ArtifactPriority,
    /// The rate at which a replica fetches one member's artifacts of this kind. The burst is one set of full slots.
    pub bytes_per_s: u64,
}

impl ArtifactKind {
    pub(super) fn get_burst_bytes(&self) -> u64 {
        u64::from(self.slot_count) * MIN_ARTIFACT_CHARGE_BYTES.max(self.max_bytes as u64)
    }
}

/// Names one member's slot. It holds at most one artifact.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct SlotId {
    pub kind: u16,
    /// The member that published the artifact.
    pub origin: ReplicaId,
    pub slot: u16,
}

/// The service's judgement of an artifact. No verdict counts against a member.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ArtifactVerdict {
    /// Subscribers get the artifact, and the replica serves it to other members.
    Accept,
    /// The artifact is dropped and not fetched again.
    Reject,
    /// The service cannot judge it yet, and is asked again unless the artifact is replaced.
    Defer,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ArtifactError {
    #[error("{name} {value} is outside the range {minimum} to {maximum}")]
    OutOfRange { name: &'static str, value: u64, minimum: u64, maximum: u64 },
    #[error("kind {0} is listed twice")]
    DuplicateKind(u16),
    #[error("kind {0} is not registered")]
    UnknownKind(u16),
}

fn check_range(name: &'static str, value: u64, minimum: u64, maximum: u64) -> Result<(), ArtifactError> {
    let is_in_range = (minimum..=maximum).contains(&value);
    is_in_range.then_some(()).ok_or(ArtifactError::OutOfRange { name, value, minimum, maximum })
}

/// Kinds that are within the limits, in order of priority.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ArtifactKinds(Vec<ArtifactKind>);

impl ArtifactKinds {
    pub fn new(mut kinds: Vec<ArtifactKind>) -> Result<Self, ArtifactError> {
        check_range("the number of kinds", kinds.len() as u64, 0, MAX_ARTIFACT_KINDS as u64)?;
        for (index, kind) in kinds.iter().enumerate() {
            check_range("max_bytes", kind.max_bytes as u64, 1, MAX_ARTIFACT_BYTES as u64)?;
            check_range("slot_count", kind.slot_count.into(), 1, MAX_ARTIFACT_SLOTS)?;
            check_range(
                "bytes_per_s",
                kind.bytes_per_s,
                MIN_ARTIFACT_CHARGE_BYTES,
                MAX_ARTIFACT_BYTES_PER_S,
            )?;
            if kinds[..index].iter().any(|earlier| earlier.id == kind.id) {
                return Err(ArtifactError::DuplicateKind(kind.id));
            }
        }
        let slot_count = kinds.iter().map(|kind| u64::from(kind.slot_count)).sum();
        check_range("the sum of slot_count", slot_count, 0, MAX_ARTIFACT_SLOTS)?;
        let total_bytes = kinds.iter().map(ArtifactKind::get_burst_bytes).sum();
        check_range("the sum of slot_count * max_bytes", total_bytes, 0, MAX_ARTIFACT_BYTES_PER_MEMBER)?;
        kinds.sort_unstable_by_key(|kind| (kind.priority, kind.id));
        Ok(Self(kinds))
    }

    /// Checks that one member's artifacts fit the memory that the replica has for them.
    pub fn check_memory(&self, max_bytes_per_member: u64) -> Result<(), ArtifactError> {
        let name = "with this max_memory_bytes and member count, the sum of slot_count * max_bytes";
        check_range(name, self.0.iter().map(ArtifactKind::get_burst_bytes).sum(), 0, max_bytes_per_member)
    }

    pub fn as_slice(&self) -> &[ArtifactKind] {
        &self.0
    }

    /// Returns the kind if it has this slot and allows `size_bytes`.
    pub fn check_artifact(
        &self,
        kind: u16,
        slot: u16,
        size_bytes: usize,
    ) -> Result<ArtifactKind, ArtifactError> {
        let kind = *self.0.iter().find(|known| known.id == kind).ok_or(ArtifactError::UnknownKind(kind))?;
        check_range("slot", slot.into(), 0, u64::from(kind.slot_count) - 1)?;
        check_range("the artifact's size", size_bytes as u64, 0, kind.max_bytes as u64)?;
        Ok(kind)
    }
}
