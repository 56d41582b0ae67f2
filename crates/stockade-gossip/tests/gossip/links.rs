//! Credit and quotas on the link between two of 13 members.

use std::time::Duration;

use bytes::Bytes;
use stockade_gossip::{
    CheckPurpose, CodedBody, CreditHeader, CreditKind, FetchSpec, Frame, Gossip, Grant, INITIAL_CREDIT,
    Limits, Outcome, Received, Transmit, Urgency,
};
use stockade_types::{
    Channel, Instant, LaneId, LaneTip, MemberSet, Parameters, Reason, ReplicaId, Thresholds,
    testing::TestGroup,
};

use crate::{
    fetcher::{at_ms, create_set, create_spec},
    lane_rules::seal_chain,
    network::{Network, SOURCE},
    slices::create_body,
};

pub type Member = Gossip<()>;
pub const INITIAL_SYMBOL_CREDIT: u64 = INITIAL_CREDIT[CreditKind::SymbolBytes as usize];
const INITIAL_BATCH_CREDIT: u64 = INITIAL_CREDIT[CreditKind::BatchBytes as usize];
const INITIAL_FRAME_CREDIT: u64 = INITIAL_CREDIT[CreditKind::Frames as usize];
const PEER: ReplicaId = ReplicaId::from_index(1);

pub fn create_limits(parameters: &Parameters, max_payload_bytes: u64) -> Limits {
    Limits::new(Thresholds::from_member_count(13), parameters, max_payload_bytes)
}

pub fn create_member(index: usize) -> Member {
    Network::new(13).members.swap_remove(index)
}

pub fn drain_transmits(member: &mut Member) -> Vec<Transmit> {
    std::iter::from_fn(|| member.poll_transmit()).collect()
}

fn receive_frame(member: &mut Member, frame: Frame<(), ()>) -> Result<(), Reason> {
    member.handle_frame::<()>(at_ms(0), PEER, frame.encode()).map(drop)
}

/// Returns the credit fields of a status to [`PEER`].
fn issue_header(member: &mut Member, time_ms: u64) -> CreditHeader {
    member.send_control(at_ms(time_ms), PEER, Channel::Datagram, &());
    match Frame::<(), ()>::decode(drain_transmits(member).pop().unwrap().frame).unwrap() {
        Frame::Control { credit, .. } | Frame::Credit(credit) => credit,
        frame => panic!("{frame:?} has no credit fields"),
    }
}

fn create_batch_header(batch_bytes: Grant) -> Frame<(), ()> {
    Frame::Credit(CreditHeader { batch_bytes, ..CreditHeader::default() })
}

/// Returns how many batches of 1,000 B the credit allows.
fn count_sendable_batches(member: &mut Member) -> u64 {
    let encoding = Bytes::from(vec![0; 1_000]);
    (0..100_000).take_while(|_| member.send_batch(PEER, Channel::Batch, &encoding, false)).count() as u64
}

#[test]
fn fragments_spend_no_credit_of_the_main_lane() {
    let fragment = seal_chain(&TestGroup::new(4), LaneTip::empty(LaneId::bulk_of(PEER)), 1, 0).remove(0);
    let (mut sender, mut receiver) = (create_member(0), create_member(0));
    while sender.send_batch(PEER, Channel::Bulk, &fragment.encoding, false) {
        receive_frame(&mut receiver, Frame::Batch(fragment.encoding.clone())).unwrap();
    }
    assert_eq!(count_sendable_batches(&mut sender), INITIAL_BATCH_CREDIT / 1_000);
    for _ in 0..INITIAL_BATCH_CREDIT / 1_000 {
        receive_frame(&mut receiver, Frame::Batch(vec![0; 1_000].into())).unwrap();
    }
    let frame = Frame::Batch(fragment.encoding.clone());
    assert_eq!(receive_frame(&mut receiver, frame), Err(Reason::CreditOverrun));
}

#[test]
fn blames_the_first_frame_beyond_the_credit() {
    let credit = CreditHeader::default();
    for (frame, allowed_count) in [
        (Frame::Control { credit, body: () }, INITIAL_FRAME_CREDIT),
        (
            Frame::Request { credit, request_id: 1, artifact: () },
            INITIAL_CREDIT[CreditKind::Requests as usize],
        ),
        (Frame::Batch(Bytes::new()), INITIAL_BATCH_CREDIT / 512),
        (Frame::OverdueBatch(vec![0; 1_000].into()), INITIAL_BATCH_CREDIT / 1_000),
    ] {
        let mut member = create_member(0);
        (0..allowed_count).for_each(|_| receive_frame(&mut member, frame.clone()).unwrap());
        assert_eq!(receive_frame(&mut member, frame), Err(Reason::CreditOverrun));
    }
}

#[test]
fn blames_an_unrequested_response_and_a_malformed_frame() {
    let mut member = create_member(0);
    let response = Frame::Response { request_id: 1, body: None };
    assert_eq!(receive_frame(&mut member, response), Err(Reason::UnrequestedDelivery));
    let symbol = CodedBody::encode(SOURCE, 12, create_body(100, 0)).unwrap().symbols.remove(0);
    let mut with_large_index = symbol.frame.to_vec();
    let index_offset = 1 + borsh::object_length(&symbol.body).unwrap();
    with_large_index[index_offset] = symbol.layout.get_symbol_count() as u8;
    for frame in [Bytes::from_static(&[99]), with_large_index.into()] {
        assert_eq!(member.handle_frame::<()>(at_ms(0), PEER, frame).err(), Some(Reason::MalformedFrame));
    }
}

#[test]
fn spends_the_highest_grant_and_no_more() {
    let mut member = create_member(0);
    for granted in [900_000, 800_000] {
        receive_frame(&mut member, create_batch_header(Grant { spent: 0, granted })).unwrap();
    }
    assert_eq!(count_sendable_batches(&mut member), 900);
    drain_transmits(&mut member);

    let coded = member.encode_body(Instant(0), &[create_body(1_000_000, 0)]).unwrap();
    (0..10).for_each(|_| member.disperse_body(&coded));
    let sent = drain_transmits(&mut member).into_iter().filter(|transmit| transmit.peer == PEER);
    let unspent_bytes =
        INITIAL_SYMBOL_CREDIT.checked_sub(sent.map(|transmit| transmit.frame.len() as u64).sum());
    let shortest_bytes = coded.slices.symbols[0].frame.len() as u64;
    assert!(unspent_bytes.is_some_and(|bytes| bytes < shortest_bytes), "unspent_bytes={unspent_bytes:?}");
}

#[test]
fn member_without_frame_credit_still_grants() {
    check_exhausted_frame_credit(Channel::Protected, INITIAL_FRAME_CREDIT);
    // `Channel::Control` cannot spend the reserved quarter, but the datagram of `issue_header` can.
    check_exhausted_frame_credit(Channel::Control, INITIAL_FRAME_CREDIT * 3 / 4 + 1);
}

fn check_exhausted_frame_credit(channel: Channel, expected_spent_count: u64) {
    let mut member = create_member(0);
    while member.send_control(at_ms(0), PEER, channel, &()) {}
    drain_transmits(&mut member);
    assert_eq!(issue_header(&mut member, 0).frames.spent, expected_spent_count);
}

#[test]
fn member_without_request_credit_asks_another_holder() {
    let mut member = create_member(0);
    let mut request_count = 0;
    for time_ms in (0..10_000).step_by(20) {
        member.request_artifacts(
            at_ms(time_ms),
            vec![((), create_spec(create_set(1..2), Urgency::Blocking))],
            MemberSet::EMPTY,
        );
        for _ in drain_transmits(&mut member) {
            request_count += 1;
            member.record_outcome(at_ms(time_ms), PEER, request_count, Outcome::Delivered);
        }
    }
    assert_eq!(request_count, INITIAL_CREDIT[CreditKind::Requests as usize]);

    let spec = FetchSpec { fallback: create_set(2..3), ..create_spec(create_set(1..2), Urgency::Early) };
    member.request_artifacts(at_ms(10_000), vec![((), spec)], MemberSet::EMPTY);
    let recipients: MemberSet = drain_transmits(&mut member).iter().map(|transmit| transmit.peer).collect();
    assert_eq!(recipients, create_set(2..3));
}

#[test]
fn new_link_gets_no_frame_of_the_old_one() {
    let mut member = create_member(0);
    count_sendable_batches(&mut member);
    member.replace_link(PEER, true);
    assert!(member.poll_transmit().is_none());
}

/// Per block interval, the source sends the capacity's bytes as one full body and one of minimal size.
#[test]
fn symbol_credit_covers_bodies_at_the_capacity() {
    let parameters = Parameters { capacity_bytes_per_s: 1_000_000, ..Parameters::default() };
    let (mut source, mut relay) = (create_member(0), create_member(1));
    for member in [&mut source, &mut relay] {
        member.set_members(create_set(0..13), create_limits(&parameters, 40_000));
    }
    let bodies =
        [40_000, 1].map(|size_bytes| source.encode_body(Instant(0), &[create_body(size_bytes, 0)]).unwrap());
    for time_ms in (0..40_000).step_by(40) {
        relay.update_credit(at_ms(time_ms), None);
        relay.send_control(at_ms(time_ms), SOURCE, Channel::Datagram, &());
        source.handle_frame::<()>(at_ms(time_ms), PEER, relay.poll_transmit().unwrap().frame).unwrap();
        bodies.iter().for_each(|body| source.disperse_body(body));
        for transmit in drain_transmits(&mut source).into_iter().filter(|transmit| transmit.peer == PEER) {
            relay.handle_frame::<()>(at_ms(time_ms), SOURCE, transmit.frame).unwrap();
        }
    }
    let slice_length: usize = bodies.iter().map(|body| body.slices.symbols[0].layout.slice_length).sum();
    assert_eq!(relay.get_symbol_count(SOURCE), 1_000 * slice_length as u64);
}

/// For 10 s, the leader disperses a body of `body_bytes` per `interval_ms`. Returns the number of symbols that one of
/// four members receives, and that it forwards to each other relay.
fn count_forwarded_symbols(body_bytes: usize, interval_ms: usize) -> (u64, u64) {
    let mut members = Network::new(4).members;
    let [source, relay, other, _] = &mut members[..] else { unreachable!() };
    let (coded, other_id) =
        (source.encode_body(Instant(0), &[create_body(body_bytes, 0)]).unwrap(), ReplicaId::from_index(2));
    for now in (0..10_000).step_by(interval_ms).map(at_ms) {
        let deliver_frames = |sender: &mut Member, sender_id, receiver: &mut Member, receiver_id| {
            for transmit in
                drain_transmits(sender).into_iter().filter(|transmit| transmit.peer == receiver_id)
            {
                receiver.handle_frame::<()>(now, sender_id, transmit.frame).unwrap();
            }
        };
        relay.update_credit(now, None);
        other.update_credit(now, None);
        relay.send_control(now, SOURCE, Channel::Datagram, &());
        deliver_frames(relay, PEER, source, SOURCE);
        other.send_control(now, SOURCE, Channel::Datagram, &());
        deliver_frames(other, other_id, source, SOURCE);
        other.send_control(now, PEER, Channel::Datagram, &());
        deliver_frames(other, other_id, relay, PEER);
        source.disperse_body(&coded);
        for Transmit { peer, frame, .. } in drain_transmits(source) {
            let receiver =
                [(PEER, &mut *relay), (other_id, &mut *other)].into_iter().find(|(id, _)| *id == peer);
            receiver
                .into_iter()
                .for_each(|(_, member)| _ = member.handle_frame::<()>(now, SOURCE, frame.clone()).unwrap());
        }
        relay.forward_slices();
        deliver_frames(relay, PEER, other, other_id);
    }
    assert_eq!(
        other.get_symbol_count(PEER),
        relay.get_forwarded_count(other_id),
        "the relay misstates forwarded_count"
    );
    (relay.get_symbol_count(SOURCE), other.get_symbol_count(PEER))
}

/// The lowest valid `peer_datagrams_per_s` is 300.
#[test]
fn hostile_leader_cannot_make_a_relay_exceed_half_of_the_datagram_quota() {
    for body_bytes in [1, 400] {
        let (received_count, forwarded_count) = count_forwarded_symbols(body_bytes, 1);
        assert_eq!(received_count, 20_000);
        assert!(forwarded_count <= 11 * 150, "body_bytes={body_bytes}, forwarded_count={forwarded_count}");
    }
}

#[test]
fn forwards_all_small_symbols_at_the_highest_block_rate_and_all_large_ones() {
    for (body_bytes, interval_ms) in [(1, 37), (512, 1)] {
        let (received_count, forwarded_count) = count_forwarded_symbols(body_bytes, interval_ms);
        assert!(received_count > 500);
        assert_eq!(forwarded_count, received_count, "body_bytes={body_bytes}");
    }
}

#[test]
fn stream_frames_cannot_exhaust_the_frame_credit_of_statuses() {
    let (mut sender, mut receiver) = (create_member(0), create_member(1));
    for time_ms in (0..20_000).step_by(40) {
        let now = at_ms(time_ms);
        receiver.update_credit(now, None);
        assert!(sender.send_control(now, PEER, Channel::Control, &()), "time_ms={time_ms}");
        while sender.send_control(now, PEER, Channel::Control, &()) {}
        for channel in [Channel::Datagram, Channel::Duplicated, Channel::Duplicated, Channel::Protected] {
            assert!(sender.send_control(now, PEER, channel, &()), "time_ms={time_ms}, channel={channel:?}");
        }
        for transmit in drain_transmits(&mut sender) {
            receiver.handle_frame::<()>(now, SOURCE, transmit.frame).unwrap();
        }
        receiver.send_control(now, SOURCE, Channel::Datagram, &());
        sender.handle_frame::<()>(now, PEER, receiver.poll_transmit().unwrap().frame).unwrap();
    }
}

/// Returns how many requests for 100 kB are served at once.
fn count_responses(member: &mut Member, peer: ReplicaId) -> usize {
    let body = Bytes::from(vec![0; 100_000]);
    (0..100).for_each(|request_id| member.serve_request(at_ms(0), peer, request_id, || Some(body.clone())));
    drain_transmits(member).iter().filter(|transmit| transmit.frame.len() > body.len()).count()
}

#[test]
fn requester_spends_its_own_quota_and_the_shared_one_until_it_is_replaced() {
    let mut member = create_member(0);
    assert_eq!(count_responses(&mut member, PEER), 5 + 10);
    assert_eq!(count_responses(&mut member, ReplicaId::from_index(2)), 5);
    member.replace_link(PEER, true);
    assert_eq!(count_responses(&mut member, PEER), 0);
    member.reset_member(PEER);
    assert_eq!(count_responses(&mut member, PEER), 5);
}

#[test]
fn signature_checks_have_one_quota_per_member_and_purpose() {
    let mut member = create_member(0);
    let mut count_checks = |now, peer, purpose| {
        (0..10_000).take_while(|_| member.charge_signature_checks(now, peer, purpose, 1)).count()
    };
    assert_eq!(count_checks(at_ms(0), PEER, CheckPurpose::Evidence), 256);
    assert_eq!(count_checks(at_ms(0), PEER, CheckPurpose::Consensus), 256);
    assert_eq!(count_checks(at_ms(0), ReplicaId::from_index(2), CheckPurpose::Evidence), 256);
    assert_eq!(count_checks(at_ms(0) + Duration::from_secs(1), PEER, CheckPurpose::Evidence), 100);
}

#[test]
fn successor_of_a_failed_holder_is_asked_and_a_late_response_is_not_blamed() {
    let mut member = create_member(0);
    member.set_round_trip(PEER, Duration::from_millis(1));
    let request_artifact = |member: &mut Member| {
        member.request_artifacts(at_ms(0), Vec::new(), MemberSet::EMPTY);
        let needs = vec![((), create_spec(create_set(1..3), Urgency::Early))];
        member.request_artifacts(at_ms(0), needs, MemberSet::EMPTY);
        drain_transmits(member)[0].peer
    };
    assert_eq!(request_artifact(&mut member), PEER);
    member.record_outcome(at_ms(0), PEER, 1, Outcome::Invalid);
    member.reset_member(PEER);
    assert_eq!(request_artifact(&mut member), PEER);

    member.replace_link(PEER, true);
    let response = Frame::<(), ()>::Response { request_id: 2, body: None }.encode();
    assert!(matches!(member.handle_frame(at_ms(0), PEER, response), Ok(None::<Received<(), ()>>)));
}

#[test]
fn member_that_does_not_lead_grants_few_small_batches() {
    let (mut sender, mut receiver, mut batch_count) = (create_member(0), create_member(1), 0);
    for now in (0..60_000).step_by(20).map(at_ms) {
        batch_count += count_sendable_batches(&mut sender);
        for transmit in drain_transmits(&mut sender) {
            receiver.handle_frame::<()>(now, SOURCE, transmit.frame).unwrap();
        }
        receiver.update_credit(now, None);
        receiver.send_control(now, SOURCE, Channel::Datagram, &());
        sender.handle_frame::<()>(now, PEER, receiver.poll_transmit().unwrap().frame).unwrap();
    }
    assert!((20 * 60..30 * 60).contains(&batch_count), "batch_count={batch_count}");
}
