//! Governance records that `f` members sign with their real keys.

use std::sync::Arc;

use arbitrary::{Result, Unstructured};
use bytes::Bytes;
use stockade_accountability::Governance;
use stockade_types::{
    BatchStatement, BlockHeader, BlockRef, Change, ChangeProposal, ComplaintStatement, Digest,
    FORMAT_VERSION, JoinStatement, LaneId, MemberSet, Membership, Parameters, PrepareStatement, Proof,
    RULES_VERSION, Reason, Record, ReplicaId, SecretKey, encode, testing::TestGroup,
};

use super::{draw_near, mutate_bytes};
use crate::START_UNIX_MS;

const MEMBER_COUNT: usize = 7;
const HOSTILE_COUNT: usize = 2;

/// Returns an encoded record that `key` signs, mostly in the name of `author`.
pub(super) fn draw_record(
    input: &mut Unstructured,
    (author, key): (ReplicaId, &SecretKey),
    membership: &Membership,
    unix_ms: u64,
) -> Result<Bytes> {
    let (group_id, epoch) = (membership.group_id, draw_near(input, membership.epoch.number)?);
    let subject = ReplicaId::from_index(input.int_in_range(0..=MEMBER_COUNT)?);
    let author = if input.arbitrary::<u8>()? > 240 { subject } else { author };
    let digests = [Digest([input.arbitrary()?; 32]), Digest([input.arbitrary()?; 32])];
    let time_ms = draw_near(input, unix_ms)?;
    let record = match input.int_in_range(0..=7)? {
        0..=2 => {
            let reason =
                *input.choose(&[Reason::CreditOverrun, Reason::InvalidSignature, Reason::SlowLeading])?;
            let mut statement = ComplaintStatement::new(epoch, author, subject, reason, time_ms);
            statement.expires_at_ms = draw_near(input, statement.expires_at_ms)?;
            Record::Complaint(statement.sign_with(key, membership))
        }
        3 if input.arbitrary()? => Record::create_rejoin(key, membership, author, digests[0]),
        3 => {
            let nonce = input.arbitrary::<bool>()?.then_some(digests[0]);
            Record::create_join(
                key,
                group_id,
                JoinStatement { epoch, replica: author, nonce, block_time_ms: time_ms },
            )
        }
        4 => {
            let (view, height) = (draw_near(input, 0)?, draw_near(input, 1)?);
            let [first, second] = digests.map(|digest| {
                let statement = PrepareStatement { block: BlockRef { epoch, view, height, digest } };
                (statement, key.sign_statement(group_id, &statement))
            });
            Record::Proof(Proof::Prepare { signer: author, first, second })
        }
        5 => {
            let (lane, sequence) = (LaneId::main_of(author), draw_near(input, 1)?);
            let [first, second] = digests.map(|digest| {
                let statement = BatchStatement { lane, incarnation: epoch, start_id: 0, sequence, digest };
                (statement, key.sign_statement(group_id, &statement))
            });
            Record::Proof(Proof::Batch { first, second })
        }
        _ => {
            let changes =
                (0..input.int_in_range(0..=5)?).map(|_| draw_change(input, key)).collect::<Result<_>>()?;
            let proposal =
                ChangeProposal { base_epoch: epoch, proposer: subject, created_at_ms: time_ms, changes };
            Record::create_approval(key, group_id, author, proposal)
        }
    };
    let encoding = encode(&record);
    Ok(if input.arbitrary::<u8>()? > 200 { mutate_bytes(input, &encoding)? } else { encoding }.into())
}

fn draw_change(input: &mut Unstructured, key: &SecretKey) -> Result<Change> {
    let replica = ReplicaId::from_index(input.int_in_range(0..=MEMBER_COUNT + 1)?);
    let mut public_key = key.get_public_key();
    public_key.0[0] ^= input.arbitrary::<u8>()?;
    let [peer_address, api_address] =
        [input.arbitrary()?, format!("127.0.0.1:{}", input.arbitrary::<u16>()?)];
    Ok(match input.int_in_range(0..=5)? {
        0 => Change::Add { replica, public_key, peer_address, api_address },
        1 => Change::Remove { replica },
        2 => Change::Replace { replica, public_key, peer_address, api_address },
        3 => Change::Reinstate { replica },
        4 => Change::SetLeaderOrder { leader_order: vec![replica; input.int_in_range(0..=3)?] },
        _ => {
            let block_interval_ms = draw_near(input, 40)?;
            Change::SetParameters { parameters: Parameters { block_interval_ms, ..Parameters::default() } }
        }
    })
}

/// Checks that no sequence of records by `f` members sanctions another member or changes its entry in the group.
pub fn fuzz_governance(data: &[u8]) {
    thread_local!(static GROUP: TestGroup = TestGroup::new(MEMBER_COUNT));
    GROUP.with(|group| apply_records(&mut Unstructured::new(data), group).ok());
}

fn apply_records(input: &mut Unstructured, group: &TestGroup) -> Result<()> {
    let membership = &group.membership;
    let honest: MemberSet = membership.members.iter().skip(HOSTILE_COUNT).collect();
    let mut governance = Arc::new(Governance::new(membership));
    let mut header = BlockHeader {
        format_version: FORMAT_VERSION,
        group_id: membership.group_id,
        epoch: 0,
        view: 0,
        height: 0,
        parent: Digest::ZERO,
        timestamp_ms: START_UNIX_MS,
        backlog_bytes: 0,
        cut: Vec::new(),
        next_epoch: None,
    };
    let activation_height = input.int_in_range(0..=32)?;
    while !input.is_empty() {
        header.height += 1;
        header.format_version =
            if header.height < activation_height { FORMAT_VERSION } else { RULES_VERSION };
        header.timestamp_ms += u64::from(input.arbitrary::<u8>()?).pow(2);
        let author = ReplicaId::from_index(input.choose_index(HOSTILE_COUNT)?);
        let record =
            draw_record(input, (author, &group.keys[author.to_index()]), membership, header.timestamp_ms)?;
        Governance::apply_block(&mut governance, &group.epochs, &header, &[(author, record)]);
        assert_eq!((governance.get_disconnected() | governance.get_demoted()) & honest, MemberSet::EMPTY);
        if let Some(next) = governance.get_pending_epoch() {
            Membership::new(membership.group_id, next.clone()).expect("the pending epoch is valid");
            assert!(
                honest.iter().all(|member| next.get_member(member) == membership.epoch.get_member(member))
            );
            assert_eq!(next.parameters, membership.epoch.parameters);
        }
    }
    Ok(())
}
