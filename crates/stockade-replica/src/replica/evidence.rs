//! Reports misbehavior, and queues proofs and governance records for the own lane.

use stockade_types::{Instant, Now, Proof, Reason, Record, ReplicaId};

use super::Replica;
use crate::{Output, RecordRejection, Role};

impl Replica {
    /// An observation alone never disconnects a member. It lowers the member's quota and rank here, and the sanction
    /// follows from the log.
    pub(super) fn report_member(&mut self, member: ReplicaId, reason: Reason) {
        tracing::debug!(%member, ?reason, "reported a member");
        if reason.get_class() == stockade_types::Class::Blamable {
            if self.group.violators.insert(member) {
                tracing::warn!(%member, ?reason, "a member violated the protocol");
                self.collector.reset_member(member);
            }
            let is_due = self.misbehavior_detector.record_violation(self.group.now.instant, member);
            self.outputs.extend(is_due.then_some(Output::Throttle { peer: member }));
        }
        self.reporter.report_misbehavior(self.get_record_time(), member, reason);
    }

    /// Returns the time for complaints. They expire by block time, which can be ahead of the clock.
    pub(super) fn get_record_time(&self) -> Now {
        let block_time_ms = self.orderer.get_ledger().get_head().timestamp_ms;
        Now { unix_ms: self.group.now.unix_ms.max(block_time_ms), ..self.group.now }
    }

    pub(super) fn file_proofs(&mut self, proofs: impl IntoIterator<Item = Proof>) {
        for proof in proofs {
            if self.group.proven_faulty.insert(proof.get_culprit()) {
                self.reporter.queue_record(self.group.id, Record::Proof(proof));
                // A proven-faulty leader is suspected at once.
                self.ticked_at = Instant::default();
            }
        }
    }

    pub(super) fn admit_record(&mut self, source: ReplicaId, encoding: &[u8]) -> Result<(), RecordRejection> {
        if self.group.role != Role::Voter {
            return Err(RecordRejection(format!("replica {} is not a voter", self.group.id)));
        }
        let record = Record::decode(encoding).map_err(|error| RecordRejection(error.to_string()))?;
        (self.group.governance.check_record(&self.group.delivered_epochs, &record))
            .map_err(|error| RecordRejection(error.to_string()))?;
        self.reporter.queue_record(source, record);
        Ok(())
    }
}
