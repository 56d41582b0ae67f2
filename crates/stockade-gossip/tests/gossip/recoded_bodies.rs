//! A leader that starves a member must not be able to keep it from decoding the other members' recoded slices.

use stockade_gossip::CodedBody;
use stockade_types::{MemberSet, ReplicaId};

use crate::network::{Network, SOURCE};

#[test]
fn decodes_a_recoded_body_after_the_leader_has_spent_its_decoding_budget() {
    let (Network { mut members, now }, victim) = (Network::new(4), ReplicaId::from_index(1));
    for index in 0..200u8 {
        let symbol = CodedBody::encode(SOURCE, 3, vec![index]).unwrap().symbols.remove(0);
        members[1].handle_frame::<()>(now, SOURCE, symbol.frame).unwrap();
    }
    let decoded_count = std::iter::from_fn(|| members[1].poll_body(now)).count();
    for index in 200..=255 {
        let symbol = CodedBody::encode(SOURCE, 3, vec![index]).unwrap().symbols.remove(0);
        members[1].handle_frame::<()>(now, SOURCE, symbol.frame).unwrap();
    }
    assert!(decoded_count > 0 && members[1].poll_body(now).is_none(), "decoded_count={decoded_count}");
    for holder in [2, 3] {
        members[holder].send_recoded_slice(now, MemberSet::EMPTY.with(victim), vec![7; 5_000]);
        while let Some(transmit) = members[holder].poll_transmit() {
            members[1].handle_frame::<()>(now, ReplicaId::from_index(holder), transmit.frame).unwrap();
        }
    }
    assert_eq!(members[1].poll_body(now), Some((SOURCE, vec![7; 5_000].into())));
}

#[test]
fn leader_alone_gets_no_recoded_body_decoded() {
    let Network { mut members, now } = Network::new(4);
    members[2].send_recoded_slice(now, MemberSet::EMPTY.with(ReplicaId::from_index(1)), vec![7]);
    let frame = members[2].poll_transmit().unwrap().frame;
    members[1].handle_frame::<()>(now, SOURCE, frame).unwrap();
    assert_eq!(members[1].poll_body(now), None);
}
