//! Random schedules of colluders, honest timing complaints, replays and delayed closing blocks.

use std::sync::Arc;

use proptest::{prelude::*, test_runner::RngSeed};
use stockade_accountability::MemberState;
use stockade_types::*;

use crate::harness::{Log, to_replica};

const MEMBER_COUNT: usize = 10;
/// Members below this id collude.
const HOSTILE_COUNT: usize = 3;

fn create_records(log: &Log, history: &[Record], (kind, author, subject): (u8, usize, usize)) -> Vec<Record> {
    let members = log.get_membership().members;
    let colluders = || (0..HOSTILE_COUNT).filter(|&index| members.contains(to_replica(index)));
    let is_member = members.contains(to_replica(author));
    match kind {
        0 if is_member && author < HOSTILE_COUNT => vec![log.create_vote_proof(author)],
        1 => colluders()
            .map(|accuser| log.create_complaint(accuser, subject, Reason::WrongDigest, log.time_ms))
            .collect(),
        2 if is_member && subject < HOSTILE_COUNT => {
            vec![log.create_complaint(author, subject, Reason::WrongDigest, log.time_ms)]
        }
        3 => (members.iter().take(author))
            .map(|accuser| {
                log.create_complaint(accuser.to_index(), subject, Reason::Withholding, log.time_ms)
            })
            .collect(),
        4 if is_member && log.governance.has_version_2_rules() => {
            let (epoch, nonce) = (log.get_epoch().number, Some(Digest([subject as u8 / 8; 32])));
            let statement =
                JoinStatement { epoch, replica: to_replica(author), nonce, block_time_ms: log.time_ms };
            vec![Record::create_join(log.get_key(author), log.epochs.get_group_id(), statement)]
        }
        4 if is_member => vec![log.create_rejoin(author)],
        5 if is_member && author < HOSTILE_COUNT => {
            let proposal = log.create_proposal(author, vec![Change::Remove { replica: to_replica(subject) }]);
            log.create_approvals([author].into_iter().chain(colluders()), &proposal)
        }
        6 => history.to_vec(),
        7 => (members.iter().take(author))
            .map(|accuser| {
                log.create_complaint(accuser.to_index(), subject, Reason::InadmissibleMessages, log.time_ms)
            })
            .collect(),
        8 => vec![Record::RemovalRequest { epoch: log.get_epoch().number }],
        _ => Vec::new(),
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 120, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn honest_members_are_never_expelled_and_checkpoints_lose_nothing(
        steps in prop::collection::vec(((0..10u8, 0..MEMBER_COUNT, 0..MEMBER_COUNT), 0..6_000u64, any::<bool>()), 100),
        activation_step in 0..120usize,
    ) {
        let (mut log, mut history) = (Log::with_version_1_rules(MEMBER_COUNT), Vec::new());
        let genesis_chain = log.epochs.clone();
        for (step, (action, delay_ms, closes_epoch)) in steps.into_iter().enumerate() {
            if step == activation_step {
                log.activate_current_rules();
            }
            let frozen = log.governance.get_pending_epoch().cloned();
            let records = create_records(&log, &history, action);
            log.time_ms += delay_ms;
            log.append_records(&records);
            if records.len() <= MEMBER_COUNT {
                history.extend(records);
            }
            prop_assert!(frozen.is_none() || frozen.as_ref() == log.governance.get_pending_epoch());
            if closes_epoch {
                log.close_epoch();
            }
            let (demoted, disconnected) = (log.governance.get_demoted(), log.governance.get_disconnected());
            prop_assert!(demoted.len() + disconnected.len() <= log.get_membership().thresholds.max_faulty);
            prop_assert!(log.governance.get_limited().len() <= log.get_membership().thresholds.max_faulty);
            for honest in HOSTILE_COUNT..MEMBER_COUNT {
                prop_assert!(matches!(log.get_state(honest), MemberState::Active | MemberState::Demoted));
            }
            let restored = Arc::new(borsh::from_slice(&encode(&log.governance)).unwrap());
            prop_assert_eq!(&restored, &log.governance);
        }
        let report = log.governance.build_evidence_report(&log.epochs);
        for sanction in report.sanctions.iter().chain(&report.ended_demotions) {
            prop_assert_eq!(sanction.document.verify(&genesis_chain).map(|verdict| verdict.replica), Ok(sanction.replica));
        }
    }
}
