//! Files false complaints of every class about the targets, and offers honest members replayed and forged evidence.

use std::time::Duration;

use serde::Deserialize;
use stockade_consensus::{Phase, Vote};
use stockade_replica::{
    Protocol,
    wire::{Control, Frame},
};
use stockade_types::{
    Complaint, ComplaintStatement, Digest, Instant, PrepareStatement, Proof, Reason, Record, ReplicaId,
    encode,
};

use super::{Achievement, Strategy};
use crate::adversary::context::Context;

const INTERVAL: Duration = Duration::from_millis(500);
const REASONS: [Reason; 10] = [
    Reason::CreditOverrun,
    Reason::UnrequestedDelivery,
    Reason::WrongDigest,
    Reason::InvalidSignature,
    Reason::MalformedFrame,
    Reason::Withholding,
    Reason::PartialAdverts,
    Reason::SlowLeading,
    Reason::MissingVotes,
    Reason::InadmissibleMessages,
];

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct ComplaintAbuse {
    #[serde(skip)]
    next_round_at: Instant,
    /// The newest genuine prepare vote of a target, with its epoch and view.
    #[serde(skip)]
    genuine_vote: Option<(ReplicaId, u64, u64, Vote)>,
    #[serde(skip)]
    first_complaint: Option<Complaint>,
    #[serde(skip)]
    complaint_count: u64,
    #[serde(skip)]
    false_evidence_count: u64,
}

fn create_complaint(context: &Context, accuser: ReplicaId, accused: ReplicaId, reason: Reason) -> Complaint {
    ComplaintStatement::new(context.membership.epoch.number, accuser, accused, reason, context.now.unix_ms)
        .sign_with(&context.key, &context.membership)
}

impl ComplaintAbuse {
    /// Returns a replayed complaint, a complaint in the name of `peer`, and proofs with a repeated or forged half.
    fn create_false_evidence(&self, context: &Context, peer: ReplicaId) -> Vec<Control> {
        let Some((signer, epoch, view, vote)) = self.genuine_vote else { return Vec::new() };
        let altered = Vote { digest: Digest([1; 32]), ..vote };
        let to_half =
            |vote: Vote| (PrepareStatement { block: vote.to_block_ref(epoch, view) }, vote.signature);
        let proofs = [vote, altered].map(|second| {
            Record::Proof(Proof::Prepare { signer, first: to_half(vote), second: to_half(second) })
        });
        let complaints = [create_complaint(context, peer, signer, Reason::CreditOverrun)]
            .into_iter()
            .chain(self.first_complaint)
            .map(Record::Complaint);
        let records = complaints.chain(proofs).map(|record| Control::Record(encode(&record).into()));
        records.chain([Control::ConflictingVote { epoch, view, signer, vote: altered }]).collect()
    }
}

impl Strategy for ComplaintAbuse {
    fn filter_incoming(&mut self, context: &mut Context, peer: ReplicaId, frame: &Frame) -> bool {
        if let Frame::Control { body: Control::Status(status), .. } = frame
            && context.targets.contains(peer)
            && let Some(&vote) = status.votes.iter().find(|vote| vote.phase == Phase::Prepare)
        {
            self.genuine_vote = Some((peer, status.position.epoch, status.position.view, vote));
        }
        true
    }

    fn make_progress(&mut self, context: &mut Context) {
        if context.now.instant < self.next_round_at {
            return;
        }
        self.next_round_at = context.now.instant + INTERVAL;
        for (accused, reason) in
            context.targets.iter().flat_map(|accused| REASONS.map(|reason| (accused, reason)))
        {
            let complaint = create_complaint(context, context.id, accused, reason);
            self.first_complaint.get_or_insert(complaint);
            // The replica refuses a complaint while the log has an equivalent one.
            let result =
                context.replica.submit_record(context.now, encode(&Record::Complaint(complaint)).into());
            self.complaint_count += u64::from(result.is_ok());
        }
        for peer in context.get_honest_members().iter() {
            for evidence in self.create_false_evidence(context, peer) {
                self.false_evidence_count += u64::from(context.send_control(peer, evidence));
            }
        }
    }

    fn get_achievement(&self) -> Achievement {
        Achievement::from_counts(&[
            ("complaint_count", self.complaint_count),
            ("false_evidence_count", self.false_evidence_count),
        ])
    }
}
