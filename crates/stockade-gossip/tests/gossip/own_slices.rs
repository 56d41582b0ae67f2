//! Which symbols from the leader count as the own slice of the last of 13 members.

use bytes::Bytes;
use stockade_gossip::CodedBody;
use stockade_types::{Instant, ReplicaId};

use crate::{
    fetcher::at_ms,
    network::{Network, SOURCE},
    slices::{corrupt_frame, create_body},
};

const OWN_RANK: usize = 11;
const DECODED_MS: u64 = 200;

fn encode_slices(relay_count: usize, body_bytes: usize) -> Vec<Vec<Bytes>> {
    let symbols = CodedBody::encode(SOURCE, relay_count, create_body(body_bytes, 0)).unwrap().symbols;
    let slices = symbols.chunks(symbols[0].layout.slice_length);
    slices.map(|slice| slice.iter().map(|symbol| symbol.frame.clone()).collect()).collect()
}

/// The leader sends `frames` at 0 ms, and ten relays send their `slices` at [`DECODED_MS`].
fn get_own_slice_time(leader_index: usize, frames: &[Bytes], slices: &[Vec<Bytes>]) -> Option<Instant> {
    let leader = ReplicaId::from_index(leader_index);
    let mut member = Network::new(13).members.swap_remove(12);
    member.set_leader(leader);
    let relayed = (0..12).filter(|&index| index != leader_index).zip(&slices[..10]);
    let relayed = relayed.map(|(index, slice)| (DECODED_MS, index, slice.as_slice()));
    for (time_ms, sender_index, frames) in [(0, leader_index, frames)].into_iter().chain(relayed) {
        for frame in frames {
            // The second byte names the source, which the root does not cover.
            let mut frame = frame.to_vec();
            frame[1] = leader_index as u8;
            let sender = ReplicaId::from_index(sender_index);
            member.handle_frame::<()>(at_ms(time_ms), sender, frame.into()).unwrap();
        }
    }
    member.poll_body(at_ms(DECODED_MS)).unwrap();
    member.get_own_slice_time()
}

#[test]
fn only_own_distinct_valid_symbols_count_as_the_own_slice() {
    let (slices, slices_of_larger_group) = (encode_slices(12, 100_000), encode_slices(13, 100_000));
    let own_slice = &slices[OWN_RANK];
    let mut corrupt_slice = own_slice.clone();
    corrupt_slice.iter_mut().skip(own_slice.len() / 2).for_each(|frame| *frame = corrupt_frame(frame));
    let repeated_symbol = vec![own_slice.last().unwrap().clone(); own_slice.len()];
    let cases = [
        ("complete", &own_slice[..], &slices, 0),
        ("one symbol lost", &own_slice[1..], &slices, 0),
        ("other rank", &slices[0], &slices, DECODED_MS),
        ("repeated symbol", &repeated_symbol, &slices, DECODED_MS),
        ("corrupt", &corrupt_slice, &slices, DECODED_MS),
        ("other relay count", &slices_of_larger_group[OWN_RANK], &slices_of_larger_group, DECODED_MS),
    ];
    // Decoding verifies the slices in the order of their senders, and so omits that of leader 11.
    for leader_index in [0, 11] {
        for (name, frames, slices, expected_ms) in cases {
            let actual = get_own_slice_time(leader_index, frames, slices);
            assert_eq!(actual, Some(at_ms(expected_ms)), "{name}, leader_index={leader_index}");
        }
    }
}
