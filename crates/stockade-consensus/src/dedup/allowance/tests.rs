//! Clients at several members, which learn of each other's messages only when those are ordered.

use std::{collections::VecDeque, ops::Range};

use stockade_types::{Digest, Parameters, testing::TestGroup};

use super::*;
use crate::dedup::DedupEntry;

const STEP_MS: u64 = 100;
const STEPS_PER_S: u64 = 1_000 / STEP_MS;
const MAX_LIFETIME_MS: u64 = 150_000;
const UNLIMITED: f64 = f64::INFINITY;

#[derive(Clone, Debug)]
enum Expiry {
    /// Drawn for each message.
    LifetimeMs(Range<u64>),
    CommonMs(u64),
}

#[derive(Clone, Debug)]
struct Client {
    member: usize,
    messages_per_s: f64,
    expiry: Expiry,
    precedence: f64,
    active_s: Range<u64>,
    /// By second.
    admitted_counts: Vec<u64>,
    refused_counts: Vec<u64>,
}

impl Client {
    /// Returns a client with the lowest precedence.
    fn new(member: usize, messages_per_s: f64, lifetime_s: u64, active_s: Range<u64>) -> Self {
        let expiry = Expiry::LifetimeMs(1_000 * lifetime_s..1_000 * lifetime_s + 1);
        let (admitted_counts, refused_counts) = (Vec::new(), Vec::new());
        Self { member, messages_per_s, expiry, precedence: 0.0, active_s, admitted_counts, refused_counts }
    }

    fn to_light(&self) -> Self {
        Self { precedence: 0.9, ..self.clone() }
    }

    fn count_refusals(&self) -> u64 {
        self.refused_counts.iter().sum()
    }
}

fn create_shares(member_count: usize, max_live_messages: u64) -> TableShares {
    let parameters =
        Parameters { max_live_messages, max_lifetime_ms: MAX_LIFETIME_MS, ..Parameters::default() };
    TableShares::from_epoch(&TestGroup::with_parameters(member_count, parameters).membership.epoch)
}

struct Model {
    table: DedupTable,
    shares: TableShares,
    allowances: Vec<TableAllowance>,
    clients: Vec<Client>,
    /// The admitted messages of each of the last steps, as the member and the expiry.
    unordered: VecDeque<Vec<(usize, u64)>>,
    ordering_step_count: usize,
    /// The naive table: the number of messages by second of expiry and member.
    counts: Vec<[u64; 16]>,
    /// By second and member, the least room of the naive table, in parts of the member's reserve.
    rooms: Vec<[f64; 16]>,
    message_count: u64,
    rng: fastrand::Rng,
}

impl Model {
    fn new(shares: TableShares, clients: impl IntoIterator<Item = Client>) -> Self {
        Self {
            table: DedupTable::new(),
            shares,
            allowances: (0..16).map(|_| TableAllowance::default()).collect(),
            clients: clients.into_iter().collect(),
            unordered: VecDeque::new(),
            ordering_step_count: 2,
            counts: vec![[0; 16]; 600],
            rooms: Vec::new(),
            message_count: 0,
            rng: fastrand::Rng::with_seed(0),
        }
    }

    fn order_messages(&mut self, now_ms: u64, remaining_step_count: usize) {
        while self.unordered.len() > remaining_step_count {
            for (member, expires_at_ms) in self.unordered.pop_front().unwrap() {
                let owner = ReplicaId::from_index(member);
                if expires_at_ms >= now_ms {
                    assert!(
                        self.table.has_capacity_for(owner, &self.shares),
                        "now_ms={now_ms}, owner={owner}"
                    );
                    self.message_count += 1;
                    let bytes = self.message_count.to_le_bytes();
                    let id = Digest(std::array::from_fn(|index| bytes[index % 8]));
                    assert!(self.table.insert_entry(DedupEntry { id, expires_at_ms, owner }, 0, 1));
                    self.counts[(expires_at_ms / 1_000) as usize][member] += 1;
                }
            }
        }
    }

    /// The leader orders the messages of the old epoch first.
    fn change_epoch(&mut self, shares: TableShares) {
        self.order_messages(1_000 * self.rooms.len() as u64, 0);
        self.shares = shares;
    }

    fn offer_messages(&mut self, step: u64) {
        let (now_ms, second, mut unordered_counts) = (step * STEP_MS, step / STEPS_PER_S, [0; 16]);
        self.unordered.iter().flatten().for_each(|&(member, _)| unordered_counts[member] += 1);
        let (mut admitted, mut is_updated) = (Vec::new(), [false; 16]);
        for client in self.clients.iter_mut().filter(|client| client.active_s.contains(&second)) {
            let (allowance, unordered_count) =
                (&mut self.allowances[client.member], &mut unordered_counts[client.member]);
            if !std::mem::replace(&mut is_updated[client.member], true) {
                let owner = (ReplicaId::from_index(client.member), *unordered_count);
                allowance.update_from_table(
                    (Instant(1_000 * now_ms), now_ms),
                    &self.table,
                    owner,
                    &[self.shares],
                );
            }
            let count_offers = |step: u64| (client.messages_per_s * step as f64 / STEPS_PER_S as f64) as u64;
            let mut offer_count = if client.messages_per_s == UNLIMITED {
                u64::MAX
            } else {
                count_offers(step + 1) - count_offers(step)
            };
            while offer_count > 0 {
                let expires_at_ms = match &client.expiry {
                    Expiry::LifetimeMs(lifetimes_ms) => now_ms + self.rng.u64(lifetimes_ms.clone()),
                    Expiry::CommonMs(expires_at_ms) => *expires_at_ms,
                };
                if !allowance.try_admit_message(expires_at_ms, client.precedence, *unordered_count) {
                    client.refused_counts[second as usize] += offer_count.min(1_000);
                    break;
                }
                admitted.push((client.member, expires_at_ms));
                client.admitted_counts[second as usize] += 1;
                (*unordered_count, offer_count) = (*unordered_count + 1, offer_count - 1);
            }
        }
        self.unordered.push_back(admitted);
    }

    /// Compares the table with the naive one, and returns what each member's reserve and half of the pool leave it.
    fn compute_rooms(&self, second: usize) -> [f64; 16] {
        let mut counts = [0; 16];
        for bucket in &self.counts[second..=second + MAX_LIFETIME_MS as usize / 1_000] {
            (0..16).for_each(|member| counts[member] += bucket[member]);
        }
        assert_eq!(counts.iter().sum::<u64>(), self.table.get_live_count());
        let TableShares { reserved_count, pool_count, max_count, .. } = self.shares;
        let pooled_count: u64 = counts.iter().map(|count| count.saturating_sub(reserved_count)).sum();
        counts.map(|count| {
            let pool_room =
                pool_count.saturating_sub(pooled_count + count.saturating_sub(reserved_count)) / 2;
            let table_room = max_count.saturating_sub(self.table.get_live_count());
            (reserved_count.saturating_sub(count) + pool_room).min(table_room) as f64 / reserved_count as f64
        })
    }

    fn run_until(&mut self, end_s: u64) -> &[Client] {
        for second in self.rooms.len() as u64..end_s {
            for client in &mut self.clients {
                client.admitted_counts.push(0);
                client.refused_counts.push(0);
            }
            for step in second * STEPS_PER_S..(second + 1) * STEPS_PER_S {
                self.table.set_time(step * STEP_MS);
                self.table.drop_expired(step * STEP_MS);
                self.order_messages(step * STEP_MS, self.ordering_step_count - 1);
                self.offer_messages(step);
            }
            // Within a second, the room only falls.
            self.rooms.push(self.compute_rooms(second as usize));
        }
        &self.clients
    }

    /// Asserts that no member refused all offers for 3 s while it had room for a quarter of its reserve.
    fn assert_no_stop(&self, label: &str) {
        for (member, second) in
            (0..16).flat_map(|member| (3..self.rooms.len()).map(move |second| (member, second)))
        {
            let clients = || self.clients.iter().filter(|client| client.member == member);
            let is_stopped = (second - 3..second).all(|second| {
                self.rooms[second][member] >= 0.25
                    && clients().any(|client| client.refused_counts[second] > 0)
                    && clients().all(|client| client.admitted_counts[second] == 0)
            });
            assert!(!is_stopped, "member {member} admitted nothing before second {second}, {label}");
        }
    }
}

fn sum_admitted_counts(clients: &[Client]) -> Vec<u64> {
    let sum_second = |second| clients.iter().map(|client| client.admitted_counts[second]).sum();
    (0..clients[0].admitted_counts.len()).map(sum_second).collect()
}

#[test]
fn overload_is_admitted_at_85_percent_of_the_sustainable_rate_in_every_second() {
    for active_count in [1, 3, 13] {
        let clients = (0..active_count).map(|member| Client::new(member, UNLIMITED, 30, 0..100));
        let mut model = Model { ordering_step_count: 1, ..Model::new(create_shares(13, 260_000), clients) };
        let entry_count = active_count as u64 * (10_000 + 130_000 / (active_count as u64 + 1));
        // An entry stays until the end of its bucket.
        let (rate, counts) = (entry_count / 31, sum_admitted_counts(model.run_until(100)));
        assert!(counts.iter().all(|count| count * 100 >= rate * 85), "rate={rate}, counts={counts:?}");
        assert!(counts[..90].iter().sum::<u64>() * 100 >= 90 * rate * 97, "rate={rate}, counts={counts:?}");
    }
}

#[test]
fn steady_load_that_nearly_fills_the_share_is_never_refused() {
    // The share is 12,000 entries, and the load keeps up to 11,470.
    let mut model = Model::new(create_shares(4, 32_000), [Client::new(0, 370.0, 30, 0..100)]);
    assert_eq!(model.run_until(100)[0].count_refusals(), 0);
}

#[test]
fn steady_mix_of_lifetimes_that_nearly_fills_the_share_is_never_refused() {
    // The loads keep up to 3,650, 3,720 and 3,600 of 12,000 entries.
    let clients = [(25.0, 145), (120.0, 30), (600.0, 5)];
    let clients = clients.map(|(rate, lifetime_s)| Client::new(0, rate, lifetime_s, 0..200));
    let mut model = Model::new(create_shares(4, 32_000), clients);
    assert_eq!(Vec::from_iter(model.run_until(200).iter().map(Client::count_refusals)), [0; 3]);
}

#[test]
fn short_lifetimes_are_admitted_after_long_ones() {
    // Each share is 9,000 entries, which sustains 61 long messages per second.
    for (long_messages_per_s, short_messages_per_s) in [(20.0, 200.0), (UNLIMITED, 40.0)] {
        let create_clients = |member| {
            [
                Client::new(member, long_messages_per_s, 145, 0..75),
                Client::new(member, short_messages_per_s, 30, 76..200),
            ]
        };
        let mut model = Model::new(create_shares(4, 40_000), (0..4).flat_map(create_clients));
        for client in model.run_until(200).iter().filter(|client| client.active_s.start > 0) {
            assert_eq!(client.count_refusals(), 0, "{client:?}");
        }
    }
}

#[test]
fn batch_with_a_common_expiry_gets_the_share_evenly_and_stops_no_other_client() {
    let batch = Client { expiry: Expiry::CommonMs(100_000), ..Client::new(0, UNLIMITED, 0, 0..100) };
    let mut model =
        Model::new(create_shares(4, 32_000), [batch, Client::new(0, 10.0, 30, 0..120).to_light()]);
    let [batch, light] = model.run_until(120) else { unreachable!() };
    assert!(batch.admitted_counts[..100].iter().all(|&count| count >= 80), "{batch:?}");
    assert!(batch.admitted_counts.iter().sum::<u64>() > 11_000, "{batch:?}");
    assert_eq!(light.count_refusals(), 0);
}

#[test]
fn bursts_with_different_lifetimes_take_one_eighth_of_the_share_together() {
    let clients = (1..15).rev().map(|step| Client::new(0, UNLIMITED, 75 + 5 * step, 0..1));
    let admitted_count = sum_admitted_counts(Model::new(create_shares(4, 32_000), clients).run_until(1))[0];
    assert!((1_300..1_500).contains(&admitted_count), "admitted_count={admitted_count}");
}

#[test]
fn light_clients_are_admitted_beside_a_greedy_one() {
    for (member_count, greedy_count) in [(4, 1), (4, 4), (13, 13)] {
        for (greedy_lifetime_s, light_lifetime_s) in [(140, 30), (30, 30), (10, 140)] {
            let end_s = 2 * greedy_lifetime_s + 20;
            let greedy =
                (0..greedy_count).map(|member| Client::new(member, UNLIMITED, greedy_lifetime_s, 3..end_s));
            let light = (0..member_count)
                .map(|member| Client::new(member, 5.0, light_lifetime_s, 0..end_s).to_light());
            let shares = create_shares(member_count, 5_000 * member_count as u64);
            for client in &Model::new(shares, greedy.chain(light)).run_until(end_s)[greedy_count..] {
                assert_eq!(
                    client.count_refusals(),
                    0,
                    "{member_count} members, {greedy_lifetime_s} s, {client:?}"
                );
            }
        }
    }
}

#[test]
fn long_lived_entries_of_other_members_count_once() {
    // The others keep 3,000 entries each within their reserves, so the share stays 12,000.
    let others = (1..4).map(|member| Client::new(member, 25.0, 145, 0..120));
    let mut model = Model::new(create_shares(4, 32_000), others.chain([Client::new(0, 1_000.0, 10, 0..120)]));
    assert_eq!(Vec::from_iter(model.run_until(120).iter().map(Client::count_refusals)), [0; 4]);
}

#[test]
fn steady_load_is_never_refused_beside_members_whose_load_comes_in_bursts() {
    // The steady load keeps 8,370 entries, and the share is never below 9,000.
    let bursts = (0..60)
        .map(|index| Client::new(1 + index % 3, 700.0, 30, index as u64 / 3 * 6..index as u64 / 3 * 6 + 1));
    let mut model =
        Model::new(create_shares(4, 40_000), [Client::new(0, 270.0, 30, 0..120)].into_iter().chain(bursts));
    assert_eq!(model.run_until(120)[0].count_refusals(), 0);
}

#[test]
fn member_above_its_projected_share_continues_when_the_others_start() {
    let clients =
        (0..4).map(|member| Client::new(member, UNLIMITED, 30, if member == 0 { 0..120 } else { 60..120 }));
    let mut model =
        Model::new(create_shares(4, 40_000), clients.chain([Client::new(0, 5.0, 30, 0..120).to_light()]));
    let clients = model.run_until(120);
    assert!(clients[0].admitted_counts.iter().all(|&count| count > 0), "{:?}", clients[0]);
    assert_eq!(clients[4].count_refusals(), 0, "{:?}", clients[4]);
}

#[test]
fn admission_continues_after_the_table_is_lowered_or_the_group_grows() {
    // The loads keep 6,200 entries per member. The shares fall from 9,000 to 6,750 and to 6,857.
    for shares in [create_shares(4, 30_000), create_shares(7, 40_000)] {
        let mut model =
            Model::new(create_shares(4, 40_000), (0..4).map(|member| Client::new(member, 200.0, 30, 0..90)));
        model.run_until(45);
        model.change_epoch(shares);
        assert_eq!(Vec::from_iter(model.run_until(90).iter().map(Client::count_refusals)), [0; 4]);
    }
}

fn draw_client(rng: &mut fastrand::Rng, member_count: usize) -> Client {
    let start_s = rng.u64(..100);
    let (active_s, lifetime_s) =
        (start_s..start_s + rng.u64(1..100), rng.choice([2, 10, 30, 30, 100, 145]).unwrap());
    let messages_per_s = rng.choice([10.0, 100.0, 500.0, UNLIMITED]).unwrap();
    let client = Client::new(rng.usize(..member_count), messages_per_s, lifetime_s, active_s.clone());
    let expiry = match rng.u8(..4) {
        0 => Expiry::CommonMs(1_000 * (active_s.end + rng.u64(..45))),
        1 => Expiry::LifetimeMs(1_000..1_000 * lifetime_s),
        _ => return client,
    };
    Client { expiry, ..client }
}

#[test]
fn random_mixes_never_overflow_the_table_or_stop_a_member_that_has_room() {
    for seed in 0..24 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let member_count = rng.choice([4, 7, 13]).unwrap();
        let heavy = Vec::from_iter((0..rng.usize(1..20)).map(|_| draw_client(&mut rng, member_count)));
        let light = (0..member_count).map(|member| Client::new(member, 2.0, 30, 0..200).to_light());
        let mut model = Model::new(create_shares(member_count, 40_000), heavy.iter().cloned().chain(light));
        model.ordering_step_count = rng.usize(1..5);
        let change_s = rng.u64(50..250);
        model.run_until(change_s.min(200));
        for client in &model.clients[heavy.len()..] {
            // Other members can take so much of the pool that this one has no room.
            let mut seconds = client.refused_counts.iter().zip(&model.rooms);
            assert!(
                seconds.all(|(&count, rooms)| count == 0 || rooms[client.member] < 0.01),
                "seed={seed}, {client:?}"
            );
        }
        let shares = [create_shares(member_count + 3, 40_000), create_shares(member_count, 20_000)];
        model.change_epoch(shares[rng.usize(..2)]);
        model.run_until(200);
        model.assert_no_stop(&format!("seed={seed}"));
    }
}
