//! Members that get whole bodies from the leader instead of slices.

use std::time::Duration;

use bytes::Bytes;
use stockade_gossip::{CodedBody, Coding, EXEMPTION_TIMEOUT, Frame, SlotHolder, get_max_exempt_count};
use stockade_types::{ReplicaId, Thresholds};

use crate::{
    network::{Network, SOURCE},
    slices::create_body,
};

/// Gives the slots to members 1 to `count`, whose hosts are full, and tells all members which slots those state.
fn exempt_members(network: &mut Network, count: usize, is_revoked: bool) {
    let ids = || (1..=count).map(ReplicaId::from_index);
    let get_slot =
        |id: ReplicaId| Some((id, network.members[id.to_index()].get_exemption_slot(network.now)?));
    let stated_slots: Vec<_> = ids().filter_map(get_slot).collect();
    for (index, member) in network.members.iter_mut().enumerate() {
        let holders = ids().filter(|_| index == 0).map(|member| Some(SlotHolder { member, is_revoked }));
        member.set_exemptions((1..=count).contains(&index), stated_slots.clone(), holders.collect());
    }
}

fn start_exempt_network(member_count: usize, exempt_count: usize) -> Network {
    let mut network = Network::new(member_count);
    exempt_members(&mut network, exempt_count, false);
    let outcome = network.disseminate_body(&create_body(30_000, 100), |_, frame| Some(frame));
    assert_eq!(outcome.decoder_count, member_count - 1);
    network.members.iter_mut().for_each(|member| _ = member.poll_body(network.now));
    exempt_members(&mut network, exempt_count, false);
    network
}

fn get_coding(frame: &Bytes) -> Coding {
    let Ok(Frame::<(), ()>::Symbol(symbol)) = Frame::decode(frame.clone()) else { panic!("not a symbol") };
    symbol.body.coding
}

#[test]
fn exempt_members_exchange_no_slices_and_all_decode_despite_f_withholders() {
    for member_count in [7, 13, 40] {
        let thresholds = Thresholds::from_member_count(member_count);
        let exempt_count = get_max_exempt_count(thresholds);
        let mut network = start_exempt_network(member_count, exempt_count);
        let relay = ReplicaId::from_index(exempt_count + 1);
        let relayed_count = network.members[1].get_symbol_count(relay);
        for (size_bytes, seed) in [1, 961, 30_000, 270_000].into_iter().zip(0..) {
            let outcome = network.disseminate_body(&create_body(size_bytes, seed), |sender, frame| {
                assert!(!(1..=exempt_count).contains(&sender), "exempt member {sender} forwarded a symbol");
                (sender < member_count - thresholds.max_faulty).then_some(frame)
            });
            assert_eq!(outcome.decoder_count, member_count - 1, "n={member_count}, size_bytes={size_bytes}");
        }
        assert_eq!(network.members[1].get_symbol_count(relay), relayed_count);
    }
}

#[test]
fn whole_copy_survives_lost_packets() {
    let (mut network, count) = (start_exempt_network(13, 2), std::cell::Cell::new(0));
    let outcome = network.disseminate_body(&create_body(270_000, 0), |_, frame| {
        let is_whole = matches!(get_coding(&frame), Coding::Whole { .. });
        (!is_whole || count.replace(count.get() + 1) % 25 != 0).then_some(frame)
    });
    assert_eq!(outcome.decoder_count, 12);
}

#[test]
fn slots_beyond_the_budget_and_long_bodies_use_slices() {
    let mut network = start_exempt_network(40, 8);
    for (size_bytes, expected_count) in [(1_100_000, 7), (1_400_000, 0)] {
        let outcome = network.disseminate_body(&create_body(size_bytes, 0), |_, frame| {
            match get_coding(&frame) {
                Coding::Relayed { exempt_count } => assert_eq!(exempt_count, expected_count),
                coding => assert!(coding < Coding::Whole { slot: expected_count }, "{coding:?}"),
            }
            Some(frame)
        });
        assert_eq!(outcome.decoder_count, 39, "size_bytes={size_bytes}");
    }
}

#[test]
fn exemption_ends_with_its_revocation_the_view_or_the_whole_bodies() {
    let get_slot = |network: &Network, delay| network.members[1].get_exemption_slot(network.now + delay);
    let mut network = start_exempt_network(13, 1);
    assert_eq!([Duration::ZERO, EXEMPTION_TIMEOUT].map(|delay| get_slot(&network, delay)), [Some(0), None]);
    exempt_members(&mut network, 1, true);
    assert_eq!(network.disseminate_body(&create_body(30_000, 0), |_, frame| Some(frame)).decoder_count, 12);
    assert_eq!(get_slot(&network, Duration::ZERO), None);
    let mut network = start_exempt_network(13, 1);
    network.members[1].set_leader(SOURCE);
    assert_eq!(get_slot(&network, Duration::ZERO), None);
}

#[test]
fn only_a_full_host_accepts_a_whole_copy_and_only_from_its_leader() {
    for (is_host_full, sender, is_expected) in [(true, 0, true), (false, 0, false), (true, 2, false)] {
        let (mut network, sender) = (Network::new(13), ReplicaId::from_index(sender));
        let receiver = &mut network.members[1];
        receiver.set_exemptions(is_host_full, Vec::new(), Vec::new());
        let copy = CodedBody::encode_with(SOURCE, 12, Coding::Whole { slot: 0 }, create_body(5_000, 0));
        for symbol in copy.unwrap().symbols {
            receiver.handle_frame::<()>(network.now, sender, symbol.frame).unwrap();
        }
        receiver.forward_slices();
        assert!(receiver.poll_transmit().is_none());
        assert_eq!(receiver.poll_body(network.now).is_some(), is_expected);
    }
}

#[test]
fn mutated_symbols_of_any_coding_cause_no_panic() {
    let mut random = fastrand::Rng::with_seed(1);
    for _ in 0..2_000 {
        let (mut network, value) = (Network::new(random.usize(7..12)), random.u8(..4));
        let coding =
            [Coding::Whole { slot: value }, Coding::Relayed { exempt_count: value }][random.usize(..2)];
        let body = create_body(random.usize(1..6_000), 0);
        let Some(coded) = CodedBody::encode_with(SOURCE, random.usize(3..15), coding, body) else { continue };
        let (receiver, index, byte) = (&mut network.members[1], random.usize(1..24), random.u8(..16));
        receiver.set_exemptions(true, Vec::new(), Vec::new());
        let is_uniform = random.bool();
        for symbol in coded.symbols {
            let mut frame = symbol.frame.to_vec();
            frame[index] ^= if is_uniform || random.bool() { byte } else { 0 };
            _ = receiver.handle_frame::<()>(network.now, SOURCE, frame.into());
        }
        receiver.forward_slices();
        while receiver.poll_body(network.now).is_some() {}
    }
}
