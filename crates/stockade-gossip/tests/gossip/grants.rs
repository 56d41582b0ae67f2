//! The rates and windows that one of 40 members grants to senders that spend all their credit.

use std::{ops::Range, time::Duration};

use stockade_gossip::{
    CREDIT_KIND_COUNT, CreditHeader, CreditKind, Frame, Grant, INITIAL_CREDIT, LaneAllowances, Limits,
};
use stockade_types::{
    BULK_WINDOW_BYTES, Channel, MAX_DATAGRAM_FRAME_BYTES, Parameters, ReplicaId, Thresholds,
};

use crate::{
    fetcher::{at_ms, create_set},
    links::Member,
    network::{Network, SOURCE},
};

const MEMBER_COUNT: usize = 40;
const HOSTILE: Range<usize> = 27..40;
const RECEIVER: usize = 1;
const STEP_MS: u64 = 20;
const ROUND_TRIP_STEPS: usize = 5;
const LIMIT_BYTES_PER_S: u64 = 5_000_000;

/// The links to the receiver, for one kind of credit. A grant takes one round trip to return as spending.
struct Senders {
    receiver: Member,
    kind: usize,
    allowances: Option<LaneAllowances>,
    time_ms: u64,
    /// By sender: the grants of the last round trip, oldest first.
    grants: Vec<[u64; ROUND_TRIP_STEPS]>,
    spent: Vec<u64>,
    /// What each sender would have spent with unlimited credit.
    demands: Vec<u64>,
}

impl Senders {
    fn new(kind: CreditKind, limit_bytes_per_s: Option<u64>) -> Self {
        let (mut receiver, members) =
            (Network::new(MEMBER_COUNT).members.swap_remove(RECEIVER), create_set(0..MEMBER_COUNT));
        members.iter().for_each(|peer| receiver.set_round_trip(peer, Duration::from_millis(100)));
        let allowances = limit_bytes_per_s.map(|limit_bytes_per_s| LaneAllowances {
            limit_bytes_per_s,
            guaranteed_bytes_per_s: members
                .iter()
                .map(|peer| (peer, limit_bytes_per_s / MEMBER_COUNT as u64))
                .collect(),
            waiting_bytes: Vec::new(),
        });
        let (kind, zeros) = (kind as usize, vec![0; MEMBER_COUNT]);
        let grants = vec![[INITIAL_CREDIT[kind]; ROUND_TRIP_STEPS]; MEMBER_COUNT];
        Self { receiver, kind, allowances, time_ms: 0, grants, spent: zeros.clone(), demands: zeros }
    }

    /// Returns what each sender spends in `duration_ms`, if its demand grows at `get_rate_per_s`.
    fn run_for(&mut self, duration_ms: u64, get_rate_per_s: impl Fn(usize) -> u64) -> Vec<u64> {
        let first_spent = self.spent.clone();
        for _ in 0..duration_ms / STEP_MS {
            self.time_ms += STEP_MS;
            let now = at_ms(self.time_ms);
            self.receiver.update_credit(now, self.allowances.as_ref());
            for index in (0..MEMBER_COUNT).filter(|&index| index != RECEIVER) {
                let peer = ReplicaId::from_index(index);
                self.demands[index] += get_rate_per_s(index) * STEP_MS / 1_000;
                self.spent[index] = self.demands[index].min(self.grants[index][0]);
                let mut grants = [Grant::default(); CREDIT_KIND_COUNT];
                grants[self.kind].spent = self.spent[index];
                let frame = Frame::<(), ()>::Credit(CreditHeader::from_grants(grants)).encode();
                self.receiver.handle_frame::<()>(now, peer, frame).unwrap();
                self.receiver.send_control(now, peer, Channel::Datagram, &());
                let frame = Frame::<(), ()>::decode(self.receiver.poll_transmit().unwrap().frame).unwrap();
                let (Frame::Control { credit, .. } | Frame::Credit(credit)) = frame else {
                    panic!("{frame:?}")
                };
                self.grants[index].rotate_left(1);
                self.grants[index][ROUND_TRIP_STEPS - 1] = credit.to_grants()[self.kind].granted;
            }
        }
        self.spent.iter().zip(first_spent).map(|(spent, first)| spent - first).collect()
    }

    fn assert_honest_demands_are_met(&self) {
        assert_eq!(self.spent[..HOSTILE.start], self.demands[..HOSTILE.start]);
    }
}

/// Returns the demand of hostile members that flood, beside honest ones with `honest_rate_per_s`.
fn flood_beside(honest_rate_per_s: u64) -> impl Fn(usize) -> u64 {
    move |index| if HOSTILE.contains(&index) { 1 << 40 } else { honest_rate_per_s }
}

#[test]
fn floods_of_f_members_get_little_more_than_honest_links_use() {
    for (kind, honest_rate, max_hostile_rate) in [
        (CreditKind::Frames, 50, 90),
        (CreditKind::Requests, 0, 8),
        (CreditKind::Requests, 100, 135),
        (CreditKind::SymbolBytes, 110_000, 140_000),
        (CreditKind::BatchBytes, 0, 20_000),
    ] {
        let mut senders = Senders::new(kind, None);
        senders.run_for(2_000, flood_beside(honest_rate));
        let hostile_rate = senders.run_for(10_000, flood_beside(honest_rate))[HOSTILE.start] / 10;
        assert!(
            (max_hostile_rate / 2..=max_hostile_rate).contains(&hostile_rate),
            "{kind:?}: {hostile_rate}/s"
        );
        senders.assert_honest_demands_are_met();
    }
}

#[test]
fn single_sender_of_overdue_batches_gets_the_whole_base_rate() {
    let mut senders = Senders::new(CreditKind::BatchBytes, None);
    senders.run_for(20_000, |index| if index == 2 { 240_000 } else { 0 });
    senders.assert_honest_demands_are_met();
}

#[test]
fn relay_regains_its_window_of_symbols_when_the_leader_changes() {
    let mut senders = Senders::new(CreditKind::SymbolBytes, None);
    let get_rate = |index| if index == 2 { 1 << 40 } else { 0 };
    let window_bytes = senders.run_for(2_000, get_rate)[2];
    assert_eq!(senders.run_for(2_000, get_rate)[2], 0);
    senders.receiver.set_leader(ReplicaId::from_index(3));
    assert!(senders.run_for(2_000, get_rate)[2] > window_bytes / 3);
}

#[test]
fn control_frame_spends_credit_for_each_packet() {
    let mut sender = Network::new(MEMBER_COUNT).members.swap_remove(RECEIVER);
    let body = vec![0u8; 10 * MAX_DATAGRAM_FRAME_BYTES - 100];
    let sent_count =
        (0..200).take_while(|_| sender.send_control(at_ms(0), SOURCE, Channel::Protected, &body)).count();
    assert_eq!(sent_count as u64, INITIAL_CREDIT[CreditKind::Frames as usize] / 10);
}

#[test]
fn symbol_credit_follows_a_step_to_the_capacity_without_a_gap() {
    let mut senders = Senders::new(CreditKind::SymbolBytes, None);
    senders.run_for(2_000, |_| 100_000);
    for _ in 0..500 {
        senders.run_for(STEP_MS, flood_beside(1_400_000));
        senders.assert_honest_demands_are_met();
    }
}

#[test]
fn single_relay_may_forward_all_that_the_leader_sends() {
    let mut senders = Senders::new(CreditKind::SymbolBytes, None);
    senders.run_for(20_000, |index| if [SOURCE.to_index(), 2].contains(&index) { 1_400_000 } else { 0 });
    senders.assert_honest_demands_are_met();
}

#[test]
fn reconnecting_adds_only_the_initial_credit() {
    let (mut senders, index) = (Senders::new(CreditKind::SymbolBytes, None), HOSTILE.start);
    senders.run_for(1_000, flood_beside(0));
    senders.receiver.replace_link(ReplicaId::from_index(index), true);
    let initial = INITIAL_CREDIT[CreditKind::SymbolBytes as usize];
    (senders.grants[index], senders.spent[index]) = ([initial; ROUND_TRIP_STEPS], 0);
    let spent = senders.run_for(500, flood_beside(0))[index];
    assert!(spent < initial + 50_000, "spent={spent}");
}

#[test]
fn frame_credit_follows_a_shorter_block_interval() {
    let mut senders = Senders::new(CreditKind::Frames, None);
    let parameters = Parameters { block_interval_ms: 10, ..Parameters::default() };
    let limits = Limits::new(Thresholds::from_member_count(MEMBER_COUNT), &parameters, 4_000_000);
    senders.receiver.set_members(create_set(0..MEMBER_COUNT), limits);
    senders.run_for(10_000, |_| 400);
    senders.assert_honest_demands_are_met();
}

/// A queue of 50 ms at 1 Gbit/s holds 6.25 MB.
#[test]
fn onset_of_filler_fits_the_queue_of_the_leaders_link() {
    let mut senders = Senders::new(CreditKind::BatchBytes, Some(LIMIT_BYTES_PER_S));
    senders.run_for(10_000, |_| 100_000);
    for _ in 0..50 {
        let hostile_bytes: u64 = senders.run_for(100, flood_beside(100_000))[HOSTILE].iter().sum();
        assert!(hostile_bytes < 6_250_000, "hostile_bytes={hostile_bytes} in a round trip");
        senders.assert_honest_demands_are_met();
    }
}

/// Each member has saved the tokens for a large message, which are 30 MB in all.
#[test]
fn onset_of_filler_spends_one_shared_burst() {
    let mut senders = Senders::new(CreditKind::BatchBytes, Some(LIMIT_BYTES_PER_S));
    senders.run_for(10_000, |_| 100_000);
    let hostile_bytes: u64 = senders.run_for(1_000, flood_beside(100_000))[HOSTILE].iter().sum();
    assert!(hostile_bytes < 22_000_000, "hostile_bytes={hostile_bytes}");
}

#[test]
fn lane_gets_no_credit_while_the_leader_holds_its_backlog() {
    let mut senders = Senders::new(CreditKind::BatchBytes, Some(LIMIT_BYTES_PER_S));
    let set_waiting_bytes = |senders: &mut Senders, size_bytes| {
        let backlogs = HOSTILE.map(|index| (ReplicaId::from_index(index), size_bytes));
        senders.allowances.as_mut().unwrap().waiting_bytes = backlogs.collect();
    };
    senders.run_for(1_000, flood_beside(100_000));
    set_waiting_bytes(&mut senders, 1_000_000);
    senders.run_for(200, flood_beside(100_000));
    assert_eq!(senders.run_for(1_000, flood_beside(100_000))[HOSTILE], [0; 13]);
    set_waiting_bytes(&mut senders, 100_000);
    assert!(senders.run_for(1_000, flood_beside(100_000))[HOSTILE.start] > LIMIT_BYTES_PER_S / 13);
    senders.assert_honest_demands_are_met();
}

#[test]
fn one_lane_gets_the_whole_limit() {
    for limit_bytes_per_s in [LIMIT_BYTES_PER_S, 32_000_000, 300_000_000] {
        let mut senders = Senders::new(CreditKind::BatchBytes, Some(limit_bytes_per_s));
        senders.run_for(5_000, |index| if index == 2 { limit_bytes_per_s } else { 0 });
        senders.assert_honest_demands_are_met();
    }
}

#[test]
fn lanes_with_skewed_load_get_the_whole_limit() {
    let mut senders = Senders::new(CreditKind::BatchBytes, Some(32_000_000));
    // The harmonic sum of 40 terms is 4.28.
    senders
        .run_for(5_000, |index| 32_000_000 * 100 / 428 / (index as u64 + 1) * u64::from(index != RECEIVER));
    senders.assert_honest_demands_are_met();
}

#[test]
fn large_message_leaves_within_a_round_trip_of_its_first_fragments() {
    let mut senders = Senders::new(CreditKind::BatchBytes, Some(LIMIT_BYTES_PER_S));
    for _ in 0..10 {
        senders.run_for(860, |_| 0);
        senders.demands[2] += BULK_WINDOW_BYTES;
        senders.run_for(140, |_| 0);
        senders.assert_honest_demands_are_met();
    }
}

#[test]
fn fragments_get_credit_for_a_large_message_and_for_the_whole_limit() {
    let mut senders = Senders::new(CreditKind::FragmentBytes, Some(LIMIT_BYTES_PER_S));
    for _ in 0..10 {
        senders.run_for(860, |_| 0);
        senders.demands[2] += BULK_WINDOW_BYTES;
        senders.run_for(140, |_| 0);
        senders.assert_honest_demands_are_met();
    }
    senders.run_for(5_000, |index| if index == 2 { LIMIT_BYTES_PER_S } else { 0 });
    senders.assert_honest_demands_are_met();
}

#[test]
fn member_that_does_not_lead_renews_no_credit_for_fragments() {
    let mut senders = Senders::new(CreditKind::FragmentBytes, None);
    senders.run_for(2_000, flood_beside(0));
    assert_eq!(senders.run_for(5_000, flood_beside(0))[HOSTILE], [0; 13]);
}

#[test]
fn new_leader_grants_a_backlog_at_once() {
    let mut senders = Senders::new(CreditKind::BatchBytes, Some(LIMIT_BYTES_PER_S));
    let allowances = senders.allowances.take();
    senders.run_for(5_000, |_| 0);
    (senders.allowances, senders.demands[2]) = (allowances, 2_000_000);
    senders.run_for(140, |_| 0);
    senders.assert_honest_demands_are_met();
}
