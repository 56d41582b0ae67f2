//! What one relay among 13 members forwards, keeps and decodes.

use bytes::Bytes;
use stockade_gossip::{CodedBody, PathState, Symbol};
use stockade_types::{Channel, Instant, MemberSet, Parameters, ReplicaId};

use crate::{
    fetcher::{at_ms, create_set},
    links::{Member, create_limits, create_member, drain_transmits},
    network::SOURCE,
    slices::{corrupt_frame, create_body},
};

const RELAY_INDEX: usize = 12;
/// Two per block at the default interval, and two more.
const BODIES_PER_S: u64 = 52;

fn encode_body(size_bytes: usize, seed: u64) -> CodedBody {
    CodedBody::encode(SOURCE, 12, create_body(size_bytes, seed)).unwrap()
}

fn get_slice(body: &CodedBody, index: usize) -> &[Symbol] {
    body.symbols.chunks(body.symbols[0].layout.slice_length).nth(index).unwrap()
}

fn receive_frame(relay: &mut Member, sender_index: usize, frame: Bytes) {
    relay.handle_frame::<()>(at_ms(0), ReplicaId::from_index(sender_index), frame).unwrap();
}

fn receive_symbols(relay: &mut Member, sender_index: usize, symbols: &[Symbol]) {
    symbols.iter().for_each(|symbol| receive_frame(relay, sender_index, symbol.frame.clone()));
}

/// Each member of `senders` sends the slice with its own index.
fn receive_slices(relay: &mut Member, body: &CodedBody, senders: impl IntoIterator<Item = usize>) {
    senders.into_iter().for_each(|index| receive_symbols(relay, index, get_slice(body, index)));
}

fn count_bodies(relay: &mut Member) -> u64 {
    std::iter::from_fn(|| relay.poll_body(at_ms(0))).count() as u64
}

/// Returns a symbol of a body that is coded while `bad_path_count` paths have the given MTU and loss.
fn encode_for_paths(bad_path_count: usize, bad_path: (usize, u8)) -> Symbol {
    let create_path = |index| {
        let (udp_payload_bytes, loss_percent) = if index <= bad_path_count { bad_path } else { (1472, 0) };
        PathState { peer: ReplicaId::from_index(index), udp_payload_bytes, loss_percent }
    };
    let mut source = create_member(0);
    source.set_paths(&(1..13).map(create_path).collect::<Vec<_>>());
    source.encode_body(Instant(0), &[create_body(85_000, 0)]).unwrap().slices.symbols.remove(0)
}

#[test]
fn codes_for_smaller_packets_once_over_f_paths_need_them() {
    let get_frame_bytes = |bad_path_count| {
        let symbol = encode_for_paths(bad_path_count, (1252, 0));
        [symbol.frame.len(), symbol.layout.get_frame_bytes()]
    };
    assert_eq!([0, 4, 5].map(get_frame_bytes), [[1235, 1315], [1235, 1315], [1043, 1131]]);
}

#[test]
fn adds_spare_symbols_once_over_f_paths_are_lossy() {
    let count_spare_symbols = |bad_path_count| {
        let layout = encode_for_paths(bad_path_count, (1472, 3)).layout;
        8 * layout.slice_length - layout.source_count
    };
    assert_eq!([0, 4, 5].map(count_spare_symbols), [10, 10, 18]);
}

#[test]
fn forwards_only_the_slice_from_the_leader_within_a_quarter_of_the_block_interval() {
    let (mut relay, body) = (create_member(RELAY_INDEX), encode_body(100, 0));
    receive_slices(&mut relay, &body, [1]);
    assert_eq!(relay.get_forwarding_deadline(), None);
    receive_slices(&mut relay, &body, [0]);
    assert_eq!(relay.get_forwarding_deadline(), Some(at_ms(10)));
    relay.forward_slices();
    let transmits = drain_transmits(&mut relay);
    assert_eq!(transmits.iter().map(|transmit| transmit.peer).collect::<MemberSet>(), create_set(1..12));
    assert!(transmits.iter().all(|transmit| transmit.channel == Channel::Datagram));
}

#[test]
fn slice_that_ends_just_after_the_prepare_vote_is_due_at_once_but_only_one() {
    let (mut relay, body) = (create_member(RELAY_INDEX), encode_body(30_000, 0));
    let (last, others) = get_slice(&body, 0).split_last().unwrap();
    relay.record_prepare(at_ms(0));
    for expected_ms in [0, 10] {
        receive_symbols(&mut relay, 0, others);
        assert_eq!(relay.get_forwarding_deadline(), Some(at_ms(10)));
        receive_symbols(&mut relay, 0, std::slice::from_ref(last));
        assert_eq!(relay.get_forwarding_deadline(), Some(at_ms(expected_ms)));
        relay.forward_slices();
    }
}

#[test]
fn streamed_body_needs_enough_symbols_at_each_position_of_the_slices() {
    let (mut relay, body) = (create_member(RELAY_INDEX), encode_body(1_400_000, 0));
    (0..12).for_each(|index| receive_symbols(&mut relay, index, &get_slice(&body, index)[..2]));
    (4..11).for_each(|index| receive_symbols(&mut relay, index, &get_slice(&body, index)[2..]));
    assert_eq!(relay.poll_body(at_ms(0)), None);
    receive_symbols(&mut relay, 11, &get_slice(&body, 11)[2..]);
    assert!(relay.poll_body(at_ms(0)) == Some((SOURCE, create_body(1_400_000, 0).into())));
}

#[test]
fn sends_large_symbols_on_a_stream() {
    let mut source = create_member(0);
    let dispersal = source.encode_body(Instant(0), &[create_body(1_400_000, 0)]).unwrap();
    source.disperse_body(&dispersal);
    assert_eq!(source.poll_transmit().unwrap().channel, Channel::Batch);
}

#[test]
fn drops_symbols_of_former_members_and_of_bodies_above_the_limit() {
    let mut relay = create_member(RELAY_INDEX);
    relay.set_members(
        create_set(0..13).without(ReplicaId::from_index(1)),
        create_limits(&Parameters::default(), 0),
    );
    receive_slices(&mut relay, &encode_body(100, 0), [1]);
    receive_slices(&mut relay, &encode_body(100_000, 0), [2]);
    assert_eq!([1, 2].map(|index| relay.get_symbol_count(ReplicaId::from_index(index))), [0, 0]);
}

#[test]
fn decodes_once_after_a_slice_from_the_leader_or_from_f_plus_1_members() {
    for senders in [0..1, 1..6] {
        let (mut relay, body) = (create_member(RELAY_INDEX), encode_body(100, 0));
        receive_slices(&mut relay, &body, senders);
        assert_eq!(count_bodies(&mut relay), 1);
        receive_slices(&mut relay, &body, 6..12);
        assert_eq!(count_bodies(&mut relay), 0);
    }
}

#[test]
fn copies_of_an_honest_slice_do_not_prevent_decoding() {
    let (mut relay, body) = (create_member(RELAY_INDEX), encode_body(30_000, 0));
    (0..4).for_each(|index| receive_symbols(&mut relay, index, get_slice(&body, 4)));
    receive_slices(&mut relay, &body, 4..12);
    assert_eq!(count_bodies(&mut relay), 1);
}

#[test]
fn takes_one_slice_from_a_member() {
    let (mut relay, body) = (create_member(RELAY_INDEX), encode_body(30_000, 0));
    receive_symbols(&mut relay, 0, &body.symbols);
    assert_eq!(count_bodies(&mut relay), 0);
}

#[test]
fn takes_no_symbol_after_a_corrupt_one() {
    let (mut relay, body) = (create_member(RELAY_INDEX), encode_body(100, 0));
    for frame in [corrupt_frame(&body.symbols[0].frame), body.symbols[0].frame.clone()] {
        receive_frame(&mut relay, 0, frame);
        assert_eq!(count_bodies(&mut relay), 0);
    }
}

/// Returns a body with 10 symbols per slice, and a relay that lacks four of its symbols.
fn prepare_last_slice() -> (Member, CodedBody) {
    let (mut relay, body) = (create_member(RELAY_INDEX), encode_body(89_000, 0));
    let layout = body.symbols[0].layout;
    assert_eq!((layout.slice_length, layout.pathless_count, layout.source_count), (10, 3, 70));
    receive_slices(&mut relay, &body, 0..6);
    receive_symbols(&mut relay, 6, &get_slice(&body, 6)[4..]);
    (relay, body)
}

#[test]
fn pathless_symbols_count_once_any_other_of_their_slice_arrives() {
    for positions in [[0, 1, 2, 3], [0, 1, 2, 9], [5, 2, 0, 1], [1, 7, 0, 2]] {
        let (mut relay, body) = prepare_last_slice();
        receive_symbols(&mut relay, 8, &get_slice(&body, 8)[..3]);
        for position in positions {
            assert_eq!(count_bodies(&mut relay), 0, "positions={positions:?}");
            receive_frame(&mut relay, 7, get_slice(&body, 7)[position].frame.clone());
        }
        assert!(
            relay.poll_body(at_ms(0)) == Some((SOURCE, create_body(89_000, 0).into())),
            "positions={positions:?}"
        );
    }
}

#[test]
fn pathless_symbols_count_toward_the_length_of_a_slice() {
    for (copy_count, expected_body_count) in [(6, 1), (7, 0)] {
        let (mut relay, body) = prepare_last_slice();
        let slice = get_slice(&body, 7);
        (0..copy_count).for_each(|_| receive_symbols(&mut relay, 7, &slice[..1]));
        receive_symbols(&mut relay, 7, &slice[..4]);
        assert_eq!(count_bodies(&mut relay), expected_body_count, "copy_count={copy_count}");
    }
}

#[test]
fn forged_pathless_symbols_are_rejected() {
    let (_, body) = prepare_last_slice();
    let frames: Vec<_> = get_slice(&body, 7)[..4].iter().map(|symbol| symbol.frame.to_vec()).collect();
    let header_bytes = frames[0].len() - body.symbols[0].layout.symbol_bytes;
    let hashes_end = frames[3].len() - body.symbols[0].layout.symbol_bytes;
    type Frames = [Vec<u8>];
    let forgeries: [&dyn Fn(&mut Frames); 3] = [
        // Other data.
        &|frames| frames[1][header_bytes] ^= 1,
        // The index of the same position in the next slice.
        &|frames| frames[1][header_bytes - 2] += 10,
        // Two symbols swap their data, and their hashes in the carrier.
        &|frames| {
            frames[3][hashes_end - 16..hashes_end].rotate_left(8);
            frames[1][header_bytes - 2] += 1;
            frames[2][header_bytes - 2] -= 1;
        },
    ];
    for (forgery_index, forge_frames) in forgeries.into_iter().enumerate() {
        let ((mut relay, _), mut frames) = (prepare_last_slice(), frames.clone());
        forge_frames(&mut frames);
        frames.into_iter().for_each(|frame| receive_frame(&mut relay, 7, frame.into()));
        assert_eq!(count_bodies(&mut relay), 0, "forgery_index={forgery_index}");
        receive_slices(&mut relay, &body, [9]);
        assert!(
            relay.poll_body(at_ms(0)) == Some((SOURCE, create_body(89_000, 0).into())),
            "forgery_index={forgery_index}"
        );
    }
}

/// Returns whether a member's slice still completes its body after `run_between`.
fn is_slice_kept(run_between: impl FnOnce(&mut Member)) -> bool {
    let (mut relay, body) = (create_member(RELAY_INDEX), encode_body(100, 0));
    relay.set_members(create_set(0..13), create_limits(&Parameters::default(), 0));
    receive_slices(&mut relay, &body, [1]);
    run_between(&mut relay);
    receive_slices(&mut relay, &body, 2..6);
    count_bodies(&mut relay) == 1
}

#[test]
fn keeps_a_bounded_number_of_bodies_and_bytes_per_member() {
    for (size_bytes, max_count) in [(1, BODIES_PER_S - 1), (78_000, 5)] {
        for body_count in [max_count, max_count + 1] {
            let is_kept = is_slice_kept(|relay| {
                let bodies = (0..body_count).map(|seed| encode_body(size_bytes + seed as usize, seed));
                bodies.for_each(|body| receive_slices(relay, &body, [1]));
            });
            assert_eq!(is_kept, body_count == max_count, "size_bytes={size_bytes} body_count={body_count}");
        }
    }
    assert!(!is_slice_kept(|relay| relay.reset_member(ReplicaId::from_index(1))));
}

#[test]
fn decodes_a_bounded_number_of_bodies_per_second() {
    let mut relay = create_member(RELAY_INDEX);
    let decode_body = |seed| {
        receive_slices(&mut relay, &encode_body(100, seed), [0]);
        count_bodies(&mut relay)
    };
    assert_eq!((0..100).map(decode_body).sum::<u64>(), BODIES_PER_S);
}

#[test]
fn recoded_slices_of_q_minus_f_members_restore_the_body_and_are_not_forwarded() {
    let (mut relay, requesters) = (create_member(RELAY_INDEX), create_set(RELAY_INDEX..13));
    for index in 1..6 {
        let mut holder = create_member(index);
        holder.send_recoded_slice(at_ms(0), requesters, create_body(30_000, 0));
        for transmit in drain_transmits(&mut holder) {
            receive_frame(&mut relay, index, transmit.frame.clone());
            receive_frame(&mut relay, 0, transmit.frame);
        }
    }
    assert_eq!(count_bodies(&mut relay), 1);
    assert_eq!(relay.get_forwarding_deadline(), None);
}

#[test]
fn sends_no_recoded_slice_to_a_lagging_member_or_beyond_the_quota() {
    let mut holder = create_member(1);
    holder.set_lagging(create_set(2..3));
    while holder.charge_response(at_ms(0), ReplicaId::from_index(3), 1_000) {}
    holder.send_recoded_slice(at_ms(0), create_set(2..5), create_body(30_000, 0));
    let recipients: MemberSet = drain_transmits(&mut holder).iter().map(|transmit| transmit.peer).collect();
    assert_eq!(recipients, create_set(4..5));
}

#[test]
fn names_the_relays_whose_symbols_restored_a_body() {
    let (mut relay, body) = (create_member(RELAY_INDEX), encode_body(100, 0));
    receive_frame(&mut relay, 1, corrupt_frame(&body.symbols[0].frame));
    receive_slices(&mut relay, &body, 2..6);
    assert_eq!(count_bodies(&mut relay), 1);
    assert_eq!(relay.take_needed_relays(), create_set(2..6));
}
