//! Connects the own lanes to the clients, the log and the leader's collector.

use std::sync::Arc;

use stockade_consensus::{Timeliness, is_large_message};
use stockade_types::{LaneId, LogRecord, Message, Now, is_bug_planted};

use super::Replica;
use crate::{
    Admission, BusyCause, Output, Precedence,
    outbox::Action,
    own_lanes::{OwnLanes, ReplicaCondition},
};

impl Replica {
    pub(super) fn admit_message(&mut self, now: Now, message: Message, precedence: Precedence) -> Admission {
        let is_large = is_large_message(&message);
        let condition = if self.get_unready_cause(now).is_some() {
            ReplicaCondition::Unavailable
        } else if self.group.space_limit.is_space_low() {
            ReplicaCondition::Refusing(BusyCause::GroupDiskSpace)
        } else if self.readiness.is_stalled(now.instant) {
            ReplicaCondition::Unavailable
        } else if self.monitor.get_timeliness() == Timeliness::Refusing
            && self.redirected_messages.record_offer(message.get_id())
        {
            ReplicaCondition::Refusing(BusyCause::Late)
        } else {
            ReplicaCondition::Admitting
        };
        let OwnLanes { admission, sealer, .. } = &mut self.own_lanes;
        let result = admission.admit_message(
            &self.group.to_context(),
            &self.orderer,
            sealer,
            condition,
            message,
            precedence,
        );
        if result == Admission::Admitted && !is_large && sealer.has_unsealed_messages() {
            self.proposal_latencies.record_admission(now.instant);
        }
        result
    }

    pub(super) fn seal_batches(&mut self) {
        let (barrier_sequence, group) = (self.choose_barrier_sequence(), &self.group);
        let record_time = self.get_record_time();
        let may_seal_record = self.ticked_at == group.now.instant && barrier_sequence.is_some();
        let poll_record = || {
            may_seal_record.then(|| {
                self.reporter.poll_record(
                    record_time,
                    &group.governance,
                    &group.delivered_epochs,
                    group.id,
                    &group.key,
                )
            })?
        };
        let batches = self.own_lanes.sealer.seal_batches(
            &group.to_context(),
            &self.orderer,
            &mut self.own_lanes.forwarder,
            barrier_sequence,
            poll_record,
        );
        if let Some((batch, tips)) = batches.first().zip(self.own_lanes.sealer.get_signed_tips()) {
            self.orderer.record_lanes(batch.header.incarnation, tips);
        }
        for batch in batches {
            self.proposal_latencies.record_sealed_batch(&batch);
            self.guard.record_sealed_batch(&self.orderer, batch.to_tip());
            self.read_barrier.record_sealed_batch(self.group.now.instant, batch.to_tip());
            self.read_quorum.record_sealed_batch(batch.to_tip(), self.readiness.get_barrier_sequence());
            self.outputs.push_back(Output::Append(LogRecord::Batch(batch.clone())));
            if is_bug_planted("proposal_with_unsynced_batch") {
                self.collect_own_batch(batch.clone());
            }
            self.outbox.push_action(Action::OwnBatch(batch));
        }
    }

    /// Hashes and stores the other members' batches that have arrived since the last call.
    pub(super) fn collect_queued_batches(&mut self) {
        let is_leader = self.get_leader() == self.group.id;
        let get_base = |lane| {
            if is_leader { self.orderer.get_proposed_tip(lane) } else { self.orderer.get_final_tip(lane) }
        };
        for (member, reason) in self.collector.collect_queued_batches(&self.group.membership, get_base) {
            self.report_member(member, reason);
        }
    }

    /// A proposal can leave without a sync, so `batch` must be one that the outbox has released.
    pub(super) fn collect_own_batch(&mut self, batch: Arc<stockade_types::Batch>) {
        if self.get_leader() == self.group.id {
            let base = self.orderer.get_proposed_tip(batch.header.lane);
            self.collector.insert_batch(batch, base);
        }
    }

    /// Passes every unordered own batch to the collector, if this replica has just become the leader.
    pub(super) fn collect_own_batches(&mut self) {
        let tips = LaneId::both_of(self.group.id).map(|lane| self.orderer.get_final_tip(lane));
        let batches: Vec<_> = tips
            .into_iter()
            .flat_map(|tip| self.own_lanes.forwarder.get_batches_after(tip))
            .cloned()
            .collect();
        batches.into_iter().for_each(|batch| self.collect_own_batch(batch));
    }
}
