//! Tells a replica without links that a recovery has abandoned its newest block.
//!
//! The members do not link with a key that a recovery has dropped. A replica therefore names its newest block with each
//! dial, and a member whose epochs contradict that block replies with its signature. The recovery may have moved the members,
//! so they also send the dropped replicas a recovery notification, which triggers that query.
//! Invariant: the log counts as abandoned only if `f + 1` members of the newest known epoch, and so a correct one, have
//! signed for that very block and for the newest known recovery. A replayed signature is thus true or invalid.
//! Memory: two statements and their signers.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use stockade_types::{
    Digest, EpochChain, MAX_MEMBERS, MemberSet, RecoveryId, ReplicaId, Signature, Statement, encode,
};

use crate::{CatchUpContext, removal::RemovedStatement};

/// The signer knows a recovery later than `known_recovery`, on whose history the block is not. It is signed under the
/// group id, since the two histories share no other signing id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct AbandonedStatement {
    group_id: Digest,
    epoch: u64,
    height: u64,
    digest: Digest,
    /// The newest recovery before `epoch`, on the block's history.
    last_recovery: Option<RecoveryId>,
    known_recovery: Option<RecoveryId>,
}

impl Statement for AbandonedStatement {
    const DOMAIN: &'static str = "stockade/abandoned";
}

impl AbandonedStatement {
    /// Describes the newest delivered block, or returns `None` for an empty log.
    fn from_log_end(context: &CatchUpContext) -> Option<Self> {
        let (position, delivered) = (&context.position, context.delivered_epochs);
        let epoch =
            delivered.get_proofs().partition_point(|proof| proof.closing_header.height < position.height)
                as u64;
        (position.height > 0).then_some(Self {
            group_id: delivered.get_group_id(),
            epoch,
            height: position.height,
            digest: position.digest,
            last_recovery: delivered.get_membership(epoch)?.last_recovery,
            known_recovery: position.epochs.get_newest().last_recovery,
        })
    }

    fn is_proven_by(&self, epochs: &EpochChain) -> bool {
        let membership = epochs.get_membership(self.epoch).unwrap_or(epochs.get_newest());
        self.group_id == epochs.get_group_id()
            && epochs.get_newest().last_recovery > self.known_recovery
            && (membership.last_recovery != self.last_recovery
                || epochs.check_block(self.epoch, self.height, self.digest).is_err())
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
enum Notice {
    Query(AbandonedStatement, RemovedStatement),
    Reply { signer: ReplicaId, signature: Signature },
    RecoveryNotification { group_id: Digest },
    Removal { signer: ReplicaId, signature: Signature },
}

/// The size of the largest query. Every notice is padded to it, because no reply may exceed its notice.
const NOTICE_BYTES: usize = 187;

fn encode_notice(notice: &Notice) -> Vec<u8> {
    let mut encoding = encode(notice);
    encoding.resize(NOTICE_BYTES.max(encoding.len()), 0);
    encoding
}

/// Returns the notice that asks a replica for its query, and the distinct peer addresses at which the recoveries of
/// `epochs` have left a key that the members do not dial. Only the newest [`MAX_MEMBERS`] are returned.
pub fn create_recovery_notification(epochs: &EpochChain) -> (Vec<u8>, Vec<&str>) {
    let proofs = epochs.get_proofs().iter().rev().filter(|proof| proof.closing_header.is_of_recovery());
    let dropped_members = proofs.flat_map(|proof| {
        let closed = epochs.get_membership(proof.closing_header.epoch);
        closed.into_iter().flat_map(|closed| &closed.epoch.members).filter(|member| {
            (proof.epoch.get_member(member.replica)).is_none_or(|next| {
                next.public_key != member.public_key || next.peer_address != member.peer_address
            })
        })
    });
    let recovery_notification = Notice::RecoveryNotification { group_id: epochs.get_group_id() };
    let mut seen_addresses = BTreeSet::new();
    let addresses = dropped_members.map(|member| member.peer_address.as_str());
    (
        encode_notice(&recovery_notification),
        addresses.filter(|&address| seen_addresses.insert(address)).take(MAX_MEMBERS).collect(),
    )
}

/// The members of the newest known epoch that have signed one statement under the group id.
#[derive(Debug, Default)]
struct StatementSigners {
    /// The signed bytes, and the epoch whose members `signers` are.
    subject: (Vec<u8>, u64),
    signers: MemberSet,
}

impl StatementSigners {
    fn create_subject(epochs: &EpochChain, statement: &impl Statement) -> (Vec<u8>, u64) {
        (statement.to_signed_bytes(epochs.get_group_id()), epochs.get_newest().epoch.number)
    }

    fn add_signature(
        &mut self,
        epochs: &EpochChain,
        statement: &impl Statement,
        signer: ReplicaId,
        signature: Signature,
    ) {
        let subject = Self::create_subject(epochs, statement);
        if epochs.get_newest().verify_signature(&(signer, &subject.0, signature)) {
            if self.subject != subject {
                *self = Self { subject, signers: MemberSet::EMPTY };
            }
            self.signers.insert(signer);
        }
    }

    fn has_correct_signer(&self, epochs: &EpochChain, statement: &impl Statement) -> bool {
        self.signers.len() >= epochs.get_newest().thresholds.one_honest
            && self.subject == Self::create_subject(epochs, statement)
    }
}

#[derive(Debug, Default)]
pub(crate) struct RecoveryNotices {
    abandonment_signers: StatementSigners,
    removal_signers: StatementSigners,
}

impl RecoveryNotices {
    /// Returns `None` for an empty log and for a learner, neither of which serves a message.
    pub fn create_query(context: &CatchUpContext, replica: ReplicaId) -> Option<Vec<u8>> {
        let statement = AbandonedStatement::from_log_end(context)?;
        let is_listed = context.position.epochs.has_member_key(replica, context.key.get_public_key());
        is_listed
            .then(|| encode_notice(&Notice::Query(statement, RemovedStatement::from_newest_epoch(context))))
    }

    /// Returns the reply to the unauthenticated `notice`. It creates or verifies at most one signature.
    pub fn handle_notice(
        &mut self,
        context: &CatchUpContext,
        replica: ReplicaId,
        mut notice: &[u8],
    ) -> Option<Vec<u8>> {
        match Notice::deserialize(&mut notice).ok()? {
            Notice::Query(statement, _) if statement.is_proven_by(context.position.epochs) => {
                let signature = context.key.sign_statement(statement.group_id, &statement);
                Some(encode_notice(&Notice::Reply { signer: replica, signature }))
            }
            Notice::Query(_, statement) => statement.is_proven_by(context.position.epochs).then(|| {
                let signature =
                    context.key.sign_statement(context.position.epochs.get_group_id(), &statement);
                encode_notice(&Notice::Removal { signer: replica, signature })
            }),
            Notice::Removal { signer, signature } => {
                let statement = RemovedStatement::from_newest_epoch(context);
                self.removal_signers.add_signature(context.position.epochs, &statement, signer, signature);
                None
            }
            Notice::RecoveryNotification { group_id } => Self::create_query(context, replica)
                .filter(|_| group_id == context.position.epochs.get_group_id()),
            Notice::Reply { signer, signature } => {
                let statement = AbandonedStatement::from_log_end(context)?;
                self.abandonment_signers.add_signature(
                    context.position.epochs,
                    &statement,
                    signer,
                    signature,
                );
                None
            }
        }
    }

    pub fn is_history_abandoned(&self, context: &CatchUpContext) -> bool {
        let is_signed =
            |statement| self.abandonment_signers.has_correct_signer(context.position.epochs, &statement);
        AbandonedStatement::from_log_end(context).is_some_and(is_signed)
    }

    pub fn is_key_removed(&self, context: &CatchUpContext) -> bool {
        self.removal_signers
            .has_correct_signer(context.position.epochs, &RemovedStatement::from_newest_epoch(context))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use stockade_types::testing::TestGroup;

    use super::*;
    use crate::{HistoryPosition, recovery_claims::tests::create_recovered_epochs};

    /// The epochs of a log, and the height and digest of its newest block.
    type LogEnd<'a> = (&'a EpochChain, u64, Digest);

    /// The parent of the closing block in [`create_recovered_epochs`], at height 1.
    const KEPT_DIGEST: Digest = Digest::ZERO;
    const LOST_DIGEST: Digest = Digest([1; 32]);

    fn create_context<'a>(group: &'a TestGroup, index: usize, log_end: LogEnd<'a>) -> CatchUpContext<'a> {
        let (epochs, height, digest) = log_end;
        CatchUpContext {
            now: stockade_types::Instant(0),
            key: &group.keys[index],
            position: HistoryPosition { height, digest, lane_tips: &[], epochs },
            delivered_epochs: epochs,
            signing_epoch: 0,
            peers: MemberSet::EMPTY,
            former_members: MemberSet::EMPTY,
            round_trip: Duration::ZERO,
        }
    }

    /// Returns the replies of `signers`, which know `epochs`, to the query of replica 0 of seven.
    fn collect_replies(log_end: LogEnd, epochs: &EpochChain, signers: &[usize]) -> Vec<Vec<u8>> {
        let group = TestGroup::new(7);
        let query =
            RecoveryNotices::create_query(&create_context(&group, 0, log_end), ReplicaId::from_index(0))
                .unwrap();
        let create_reply = |&index| {
            let context = create_context(&group, index, (epochs, 0, Digest::ZERO));
            RecoveryNotices::default().handle_notice(&context, ReplicaId::from_index(index), &query)
        };
        signers.iter().filter_map(create_reply).inspect(|reply| assert!(reply.len() <= query.len())).collect()
    }

    fn is_abandoned(log_end: LogEnd, replies: &[Vec<u8>]) -> bool {
        let (group, mut notices) = (TestGroup::new(7), RecoveryNotices::default());
        let context = create_context(&group, 0, log_end);
        for reply in replies {
            assert_eq!(notices.handle_notice(&context, ReplicaId::from_index(0), reply), None);
        }
        notices.is_history_abandoned(&context)
    }

    #[test]
    fn member_signs_only_for_a_block_that_a_later_recovery_abandoned() {
        let genesis = TestGroup::new(7).epochs;
        let [earlier, recovered, later] = [50, 100, 200].map(create_recovered_epochs);
        for (case, (log_end, expected_count)) in [
            ((&genesis, 1, KEPT_DIGEST), 0),
            ((&genesis, 1, LOST_DIGEST), 1),
            ((&genesis, 9, LOST_DIGEST), 1),
            ((&earlier, 9, LOST_DIGEST), 1),
            ((&recovered, 9, LOST_DIGEST), 0),
            ((&later, 9, LOST_DIGEST), 0),
        ]
        .into_iter()
        .enumerate()
        {
            assert_eq!(collect_replies(log_end, &recovered, &[1]).len(), expected_count, "case {case}");
        }
    }

    #[test]
    fn key_is_removed_only_if_f_plus_one_members_signed_for_it_and_the_newest_epoch() {
        let (group, mut notices) = (TestGroup::new(7), RecoveryNotices::default());
        let context = create_context(&group, 0, (&group.epochs, 1, KEPT_DIGEST));
        let statement = RemovedStatement::from_newest_epoch(&context);
        // Member 2 signs twice, and then in the name of member 3.
        for (signer_index, key_index) in [(1, 1), (2, 2), (2, 2), (3, 2), (3, 3)] {
            assert!(!notices.is_key_removed(&context));
            let signature = group.keys[key_index].sign_statement(group.epochs.get_group_id(), &statement);
            let reply =
                encode_notice(&Notice::Removal { signer: ReplicaId::from_index(signer_index), signature });
            assert_eq!(notices.handle_notice(&context, ReplicaId::from_index(0), &reply), None);
        }
        assert!(notices.is_key_removed(&context) && !notices.is_history_abandoned(&context));
        assert!(!notices.is_key_removed(&create_context(&group, 1, (&group.epochs, 1, KEPT_DIGEST))));
        let later_epochs = create_recovered_epochs(100);
        assert!(!notices.is_key_removed(&create_context(&group, 0, (&later_epochs, 1, KEPT_DIGEST))));
    }

    #[test]
    fn notification_of_the_own_group_gets_a_query_that_is_no_larger() {
        let (group, recovered) = (TestGroup::new(7), create_recovered_epochs(100));
        let (context, replica) =
            (create_context(&group, 0, (&recovered, 9, LOST_DIGEST)), ReplicaId::from_index(0));
        let (mut recovery_notification, addresses) = create_recovery_notification(&recovered);
        assert_eq!(addresses, [""; 0], "the recovery has dropped no member");
        let query = RecoveryNotices::default().handle_notice(&context, replica, &recovery_notification);
        assert_eq!(query, RecoveryNotices::create_query(&context, replica));
        assert_eq!(query.unwrap().len(), recovery_notification.len());
        // The group id follows the tag.
        recovery_notification[1] ^= 1;
        assert_eq!(RecoveryNotices::default().handle_notice(&context, replica, &recovery_notification), None);
    }

    #[test]
    fn log_is_abandoned_only_if_f_plus_one_members_signed_for_its_newest_block() {
        let (genesis, recovered) = (TestGroup::new(7).epochs, create_recovered_epochs(100));
        let lost_end = (&genesis, 9, LOST_DIGEST);
        let mut replies = collect_replies(lost_end, &recovered, &[1, 2, 2, 3]);
        assert!(is_abandoned(lost_end, &replies));
        assert!(!is_abandoned(lost_end, &replies[..3]));
        assert!(!is_abandoned((&genesis, 1, KEPT_DIGEST), &replies));
        assert!(!is_abandoned((&recovered, 9, LOST_DIGEST), &replies));
        // The second byte is the signer.
        replies[2][1] = 4;
        replies[3][1] = 100;
        replies.push(vec![1, 255]);
        assert!(!is_abandoned(lost_end, &replies));
    }
}
