//! Publishes blamable and statistical complaints about every honest member.

use std::time::Duration;

use stockade_replica::Protocol;
use stockade_types::{ComplaintStatement, Instant, Reason, Record, encode};

use super::{Context, Strategy};

#[derive(Default)]
pub(super) struct ComplainFalsely {
    next_complaint: Instant,
}

impl Strategy for ComplainFalsely {
    fn make_progress(&mut self, context: &mut Context) {
        if context.now.instant < self.next_complaint {
            return;
        }
        self.next_complaint = context.now.instant + Duration::from_secs(1);
        let (identity, membership) = (&context.identity, context.identity.epochs.get_newest());
        for accused in context.get_honest_members().iter() {
            for reason in [Reason::CreditOverrun, Reason::Withholding] {
                let statement = ComplaintStatement::new(
                    membership.epoch.number,
                    identity.replica,
                    accused,
                    reason,
                    context.now.unix_ms,
                );
                let record = Record::Complaint(statement.sign_with(&identity.key, membership));
                // Rejected while the log has an equivalent complaint.
                context.replica.submit_record(context.now, encode(&record).into()).ok();
            }
        }
    }
}
