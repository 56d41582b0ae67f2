//! The two-hop dissemination of bodies, and the limits on what members can make each other do.

use bytes::Bytes;
use stockade_gossip::CodedBody;
use stockade_types::{Reason, ReplicaId};

use crate::network::{Network, SOURCE};

pub fn create_body(size_bytes: usize, seed: u64) -> Vec<u8> {
    let mut random = fastrand::Rng::with_seed(seed);
    (0..size_bytes).map(|_| random.u8(..)).collect()
}

pub fn corrupt_frame(frame: &Bytes) -> Bytes {
    let mut altered = frame.to_vec();
    *altered.last_mut().unwrap() ^= 1;
    altered.into()
}

#[test]
fn withholding_or_corrupting_slices_costs_no_decoder_and_no_send() {
    for member_count in [4, 13, 40] {
        let (mut network, is_hostile) = (Network::new(member_count), |sender: usize| sender % 3 == 1);
        let honest = network.disseminate_body(&create_body(30_000, 0), |_, frame| Some(frame));
        let withheld = network.disseminate_body(&create_body(30_000, 1), |sender, frame| {
            (!is_hostile(sender)).then_some(frame)
        });
        let corrupted = network.disseminate_body(&create_body(30_000, 2), |sender, frame| {
            Some(if is_hostile(sender) { corrupt_frame(&frame) } else { frame })
        });
        for outcome in [&honest, &withheld, &corrupted] {
            assert_eq!(
                (outcome.decoder_count, outcome.busiest_sender_bytes),
                (member_count - 1, honest.busiest_sender_bytes)
            );
        }
    }
}

#[test]
fn a_lagging_member_gets_no_slices_and_the_others_decode() {
    let (mut network, lagging) = (Network::new(4), ReplicaId::from_index(3));
    network.members.iter_mut().for_each(|member| member.set_lagging([lagging].into_iter().collect()));
    let outcome = network.disseminate_body(&create_body(30_000, 0), |_, frame| Some(frame));
    assert_eq!(outcome.decoder_count, 2);
    let receiver = &network.members[lagging.to_index()];
    assert_eq!([SOURCE, ReplicaId::from_index(1)].map(|sender| receiver.get_symbol_count(sender)), [0, 0]);
}

#[test]
fn only_the_leader_gets_slices_forwarded_and_f_members_get_nothing_decoded() {
    let mut network = Network::new(13);
    let forger = ReplicaId::from_index(1);
    for source in [forger, SOURCE] {
        let coded = CodedBody::encode(source, 12, create_body(100, 0)).unwrap();
        for (sender, slice) in (1..=4).zip(coded.symbols.chunks(coded.symbols[0].layout.slice_length)) {
            for symbol in slice {
                network.members[9]
                    .handle_frame::<()>(network.now, ReplicaId::from_index(sender), symbol.frame.clone())
                    .unwrap();
            }
        }
        network.members[9].forward_slices();
        assert!(
            network.members[9].poll_transmit().is_none()
                && network.members[9].poll_body(network.now).is_none()
        );
    }
}

#[test]
fn symbols_of_one_member_evict_only_its_own_and_end_at_its_credit() {
    let (mut network, body) = (Network::new(13), create_body(30_000, 0));
    let coded = CodedBody::encode(SOURCE, 12, body.clone()).unwrap();
    let (receiver, now) = (&mut network.members[9], network.now);
    let mut slices =
        (1..=8).map(ReplicaId::from_index).zip(coded.symbols.chunks(coded.symbols[0].layout.slice_length));
    for (sender, slice) in slices.by_ref().take(4) {
        slice
            .iter()
            .for_each(|symbol| _ = receiver.handle_frame::<()>(now, sender, symbol.frame.clone()).unwrap());
    }
    let flood = (0..2_000)
        .map(|seed| CodedBody::encode(SOURCE, 12, create_body(64, seed)).unwrap().symbols[0].frame.clone());
    let mut results = flood
        .map(|frame| receiver.handle_frame::<()>(now, ReplicaId::from_index(12), frame).err())
        .enumerate();
    assert_eq!(
        results.find(|result| result.1.is_some()),
        Some((crate::links::INITIAL_SYMBOL_CREDIT as usize / 512, Some(Reason::CreditOverrun)))
    );
    for (sender, slice) in slices {
        slice
            .iter()
            .for_each(|symbol| _ = receiver.handle_frame::<()>(now, sender, symbol.frame.clone()).unwrap());
    }
    assert!(receiver.poll_body(now) == Some((SOURCE, body.into())));
}
