//! The credit of all links, and the policy by which it is granted.
//!
//! | Credit | Rate | Window |
//! |---|---|---|
//! | Control frames, in packets | A base rate, and 5/4 of the typical link's packets. The leader's link gets a proposal and four per block instead | At least a second of the leader's rate |
//! | Requests | A base rate, and 5/4 of the typical link's requests | Fixed |
//! | Symbols | 5/4 of the typical link's bytes, and a window per leader. The leader's link gets the capacity instead, and from a full host also the whole copies | Half a second at the capacity |
//! | Batches | At a leader, a base rate and 5/4 of the lanes' allowance. Elsewhere the senders share one base rate | Three batches, and a round trip of that allowance. It closes while a second window waits at the leader |
//! | Fragments | At a leader, the same from what the main lanes leave of that allowance. Elsewhere none | The same, but it does not close |
//!
//! The *typical* link has the `f + 1`-th highest recent usage, so it uses no more than some correct member's link.
//!
//! Invariant: `f` members cannot raise each other's rates. Rates belong to the member, so a new link adds only its
//! initial credit. The shares of the backlogged members sum to at most twice the shared window. Fragments change neither
//! the rate nor the window of any main lane, so a small message never waits for credit behind a large one.
//! Memory: one entry per replica id. `journal/flood-prices.md` has the measurements.

use std::{cmp::Ordering, time::Duration};

use borsh::BorshSerialize;
use stockade_types::{
    BULK_WINDOW_BYTES, Batch, Instant, MAX_DATAGRAM_FRAME_BYTES, MAX_MEMBERS, MemberSet, ReplicaId,
    Thresholds,
};

use crate::{
    CreditHeader, Frame, Limits, TokenBucket,
    credit::{CREDIT_KIND_COUNT, Credit, CreditKind, CreditOverrun},
    limits::CreditLimit,
    tuning::*,
};

/// What a leader orders from the members' lanes, in bytes per second.
#[derive(Clone, Debug, Default)]
pub struct LaneAllowances {
    /// Of all lanes together.
    pub limit_bytes_per_s: u64,
    /// What a member's lanes get whatever the others send.
    pub guaranteed_bytes_per_s: Vec<(ReplicaId, u64)>,
    /// What the leader holds of a member's main lane, and has not proposed.
    pub waiting_bytes: Vec<(ReplicaId, u64)>,
}

pub(crate) fn get_charge(encoding: &[u8]) -> u64 {
    (encoding.len() as u64).max(MIN_FRAME_CHARGE_BYTES)
}

/// Returns the credit that a batch spends on the way from its owner to the leader.
pub(crate) fn get_batch_credit_kind(encoding: &[u8]) -> CreditKind {
    match Batch::decode_header(encoding) {
        Ok(header) if header.lane.is_bulk() => CreditKind::FragmentBytes,
        _ => CreditKind::BatchBytes,
    }
}

/// Returns the frame credit that a control frame with `body` spends: about one per packet, which is what it costs.
pub(crate) fn get_control_charge(body: &impl BorshSerialize) -> u64 {
    1 + (borsh::object_length(body).unwrap_or(0) / MAX_DATAGRAM_FRAME_BYTES) as u64
}

/// Returns the credit that `frame` spends, and the amount.
pub fn get_frame_charge<C: BorshSerialize, A>(frame: &Frame<C, A>) -> Option<(CreditKind, u64)> {
    match frame {
        Frame::Control { body, .. } => Some((CreditKind::Frames, get_control_charge(body))),
        Frame::Request { .. } => Some((CreditKind::Requests, 1)),
        Frame::Batch(encoding) => Some((get_batch_credit_kind(encoding), get_charge(encoding))),
        Frame::OverdueBatch(encoding) => Some((CreditKind::BatchBytes, get_charge(encoding))),
        Frame::Symbol(symbol) => Some((CreditKind::SymbolBytes, get_charge(&symbol.frame))),
        Frame::Credit(_) | Frame::Response { .. } => None,
    }
}

fn get_bytes_in(duration: Duration, bytes_per_s: u64) -> u64 {
    (u128::from(bytes_per_s) * duration.as_micros() / 1_000_000) as u64
}

/// Returns the `f + 1`-th highest of the other members' `values`.
fn select_typical<T: PartialOrd + Copy + Default>(mut values: Vec<T>) -> T {
    values.sort_unstable_by(|left, right| right.partial_cmp(left).unwrap_or(Ordering::Equal));
    values.get(Thresholds::from_member_count(values.len() + 1).max_faulty).copied().unwrap_or_default()
}

/// The grants of one kind to one member.
#[derive(Debug)]
struct Account {
    tokens: TokenBucket,
    window: u64,
    /// What the member has spent, decayed with the time constant [`USAGE_DECAY`].
    usage: f64,
    /// The part of the link's spending that `usage` includes.
    counted: u64,
}

impl Account {
    fn set_limit(&mut self, now: Instant, limit: CreditLimit) {
        self.tokens.set_limit(now, limit.rate_per_s, limit.burst);
        self.window = limit.window;
    }
}

#[derive(Debug)]
struct Member {
    link: Option<[Credit; CREDIT_KIND_COUNT]>,
    accounts: [Account; CREDIT_KIND_COUNT],
    round_trip: Duration,
}

impl Member {
    fn get_usage(&self, kind: CreditKind) -> f64 {
        self.accounts[kind as usize].usage
    }
}

fn create_accounts(limits: &Limits) -> [Account; CREDIT_KIND_COUNT] {
    limits.credit.map(|limit| Account {
        tokens: TokenBucket::new(limit.rate_per_s, limit.burst),
        window: limit.window,
        usage: 0.0,
        counted: 0,
    })
}

#[derive(Debug)]
pub(crate) struct Links {
    /// Indexed by replica id.
    members: Vec<Member>,
    /// Indexed by [`CreditKind`]: the usage at the last update, and the fraction of a token that was left over.
    typical_usages: [(f64, f64); CREDIT_KIND_COUNT],
    updated_at: Instant,
    has_allowances: bool,
    leader: Option<ReplicaId>,
}

impl Links {
    pub fn new(limits: &Limits) -> Self {
        let create_member =
            |_| Member { link: None, accounts: create_accounts(limits), round_trip: TARGET_QUEUE_DELAY };
        Self {
            members: (0..MAX_MEMBERS).map(create_member).collect(),
            typical_usages: Default::default(),
            updated_at: Instant::default(),
            has_allowances: false,
            leader: None,
        }
    }

    /// Starts a new link or ends the link. Returns whether there was one.
    pub fn replace_link(&mut self, peer: ReplicaId, is_connected: bool) -> bool {
        let member = &mut self.members[peer.to_index()];
        let link = std::mem::replace(&mut member.link, is_connected.then(|| INITIAL_CREDIT.map(Credit::new)));
        for ((credit, account), initial) in
            link.iter().flatten().zip(&mut member.accounts).zip(INITIAL_CREDIT)
        {
            // The next link's window is filled from these tokens.
            account.tokens.add_tokens(credit.get_outstanding().saturating_sub(initial));
            (account.usage, account.counted) = (0.0, 0);
        }
        link.is_some()
    }

    pub fn set_round_trip(&mut self, peer: ReplicaId, round_trip: Duration) {
        self.members[peer.to_index()].round_trip = round_trip;
    }

    /// Returns what this member may still send to `peer`; `None` without a link.
    pub fn get_available(&self, peer: ReplicaId, kind: CreditKind) -> Option<u64> {
        Some(self.members[peer.to_index()].link.as_ref()?[kind as usize].get_available())
    }

    /// Spends `amount` if `reserved` remains afterwards, and returns whether it did.
    pub fn try_spend(&mut self, peer: ReplicaId, kind: CreditKind, amount: u64, reserved: u64) -> bool {
        let link = self.members[peer.to_index()].link.as_mut();
        link.is_some_and(|link| link[kind as usize].try_spend(amount, reserved))
    }

    /// Grants the credit that has accrued. `None` without a link.
    pub fn issue_header(&mut self, now: Instant, peer: ReplicaId) -> Option<CreditHeader> {
        let Member { link, accounts, .. } = &mut self.members[peer.to_index()];
        let link = link.as_mut()?;
        Some(CreditHeader::from_grants(std::array::from_fn(|index| {
            link[index].issue_grant(now, accounts[index].window, &mut accounts[index].tokens)
        })))
    }

    /// Charges `frame` to the link of `peer`, and applies its grants.
    pub fn receive_frame<C: BorshSerialize, A>(
        &mut self,
        peer: ReplicaId,
        frame: &Frame<C, A>,
    ) -> Result<(), CreditOverrun> {
        let Member { link: Some(link), accounts, .. } = &mut self.members[peer.to_index()] else {
            return Ok(());
        };
        if let Some((kind, amount)) = get_frame_charge(frame) {
            link[kind as usize].receive_amount(amount)?;
            if kind == CreditKind::BatchBytes && !self.has_allowances {
                // Only a leader needs many small batches. The debt delays later grants, so it is no overrun.
                let surcharge = MIN_FOLLOWER_BATCH_CHARGE_BYTES.saturating_sub(amount);
                accounts[kind as usize].tokens.consume_with_debt(self.updated_at, surcharge);
            }
        }
        let (Frame::Control { credit, .. } | Frame::Request { credit, .. } | Frame::Credit(credit)) = frame
        else {
            return Ok(());
        };
        link.iter_mut().zip(credit.to_grants()).try_for_each(|(credit, grant)| credit.receive_grant(grant))
    }

    /// Sets the rates and windows of `peers`. `allowances` is `None` unless this member leads or may lead soon.
    /// Returns the symbol bytes that it has added for each relay.
    pub fn update_accounts(
        &mut self,
        now: Instant,
        (peers, leader): (MemberSet, ReplicaId),
        limits: &Limits,
        allowances: Option<&LaneAllowances>,
        accepts_whole_bodies: bool,
    ) -> u64 {
        let elapsed = now - std::mem::replace(&mut self.updated_at, now);
        let decay = 1.0 / (1.0 + elapsed.div_duration_f64(USAGE_DECAY));
        let mut linked = MemberSet::EMPTY;
        for (member, peer) in self.members.iter_mut().zip((0..).map(ReplicaId::from_index)) {
            let Some(link) = &member.link else { continue };
            linked.insert(peer);
            for (credit, account) in link.iter().zip(&mut member.accounts) {
                account.usage = decay * account.usage + (credit.get_peer_spent() - account.counted) as f64;
                account.counted = credit.get_peer_spent();
            }
            let credit = if peer == leader { &limits.leader_credit } else { &limits.credit };
            for kind in [CreditKind::Frames, CreditKind::Requests, CreditKind::SymbolBytes] {
                member.accounts[kind as usize].set_limit(now, credit[kind as usize]);
            }
            if peer == leader && accepts_whole_bodies {
                let CreditLimit { rate_per_s, window, .. } = credit[CreditKind::SymbolBytes as usize];
                let (rate_per_s, window) =
                    (rate_per_s + 2 * limits.whole_bytes_per_s, window + WHOLE_WINDOW_BYTES);
                member.accounts[CreditKind::SymbolBytes as usize]
                    .set_limit(now, CreditLimit { rate_per_s, burst: window, window });
            }
        }
        let mut add_typical_spending = |kind: CreditKind, recipients: MemberSet, source| {
            let amount = self.take_typical_spending(kind, peers, source, decay);
            for peer in recipients.iter() {
                self.members[peer.to_index()].accounts[kind as usize].tokens.add_tokens(amount);
            }
            amount
        };
        add_typical_spending(CreditKind::Frames, peers.without(leader), None);
        add_typical_spending(CreditKind::Requests, peers, None);
        // Correct relays forward what the leader sends, even if too few of them are linked to be typical. They forward no whole body.
        let source = Some(leader).filter(|_| !accepts_whole_bodies);
        let slice_bytes = add_typical_spending(CreditKind::SymbolBytes, peers.without(leader), source);
        let no_allowances = LaneAllowances::default();
        let main_allowances = allowances.unwrap_or(&no_allowances);
        self.update_batch_accounts(now, (peers, linked), limits, CreditKind::BatchBytes, main_allowances);
        let bulk_allowances = self.subtract_main_usage(main_allowances);
        self.update_batch_accounts(now, (peers, linked), limits, CreditKind::FragmentBytes, &bulk_allowances);
        if !std::mem::replace(&mut self.has_allowances, allowances.is_some()) && allowances.is_some() {
            // The owners send all their unordered batches to a new leader.
            self.fill_tokens(CreditKind::BatchBytes);
            self.fill_tokens(CreditKind::FragmentBytes);
        }
        if self.leader.replace(leader) != Some(leader) {
            // Only a leader can make a correct relay spend more than the typical link, by sending it longer slices.
            self.fill_tokens(CreditKind::SymbolBytes);
        }
        slice_bytes
    }

    fn fill_tokens(&mut self, kind: CreditKind) {
        self.members.iter_mut().for_each(|member| member.accounts[kind as usize].tokens.add_tokens(u64::MAX));
    }

    /// Returns what the typical link of `peers`, or that of `source`, has spent since the last call, with the margin.
    fn take_typical_spending(
        &mut self,
        kind: CreditKind,
        peers: MemberSet,
        source: Option<ReplicaId>,
        decay: f64,
    ) -> u64 {
        let get_usage = |peer: ReplicaId| self.members[peer.to_index()].get_usage(kind);
        let usage = select_typical(peers.iter().map(get_usage).collect()).max(source.map_or(0.0, get_usage));
        let (previous_usage, fraction) = self.typical_usages[kind as usize];
        let amount = fraction + CREDIT_MARGIN * (usage - decay * previous_usage).max(0.0);
        self.typical_usages[kind as usize] = (usage, amount.fract());
        amount as u64
    }

    /// Returns what the main lanes leave of `allowances` to the bulk lanes, which keep at least half of the limit.
    fn subtract_main_usage(&self, allowances: &LaneAllowances) -> LaneAllowances {
        let mut excess_rate = 0;
        let subtract_usage = |&(member, guaranteed_rate): &(ReplicaId, u64)| {
            let usage = self.members[member.to_index()].get_usage(CreditKind::BatchBytes);
            let used_rate = (usage / USAGE_DECAY.as_secs_f64()) as u64;
            excess_rate += used_rate.saturating_sub(guaranteed_rate);
            (member, guaranteed_rate.saturating_sub(used_rate))
        };
        let guaranteed_bytes_per_s = allowances.guaranteed_bytes_per_s.iter().map(subtract_usage).collect();
        let limit_rate = allowances.limit_bytes_per_s;
        LaneAllowances {
            limit_bytes_per_s: limit_rate - excess_rate.min(limit_rate / 2),
            guaranteed_bytes_per_s,
            waiting_bytes: Vec::new(),
        }
    }

    /// A member is *backlogged* while it sends more than its guaranteed rate. Those members share the limit, equally
    /// or by their usage, whichever gives them more. What one of them leaves unused thus goes to the others.
    fn update_batch_accounts(
        &mut self,
        now: Instant,
        (peers, linked): (MemberSet, MemberSet),
        limits: &Limits,
        kind: CreditKind,
        allowances: &LaneAllowances,
    ) {
        let [guaranteed_rates, waiting_bytes] =
            [&allowances.guaranteed_bytes_per_s, &allowances.waiting_bytes].map(|values| {
                let mut indexed_values = [0; MAX_MEMBERS];
                values.iter().for_each(|&(member, value)| indexed_values[member.to_index()] = value);
                indexed_values
            });
        let get_usage = |peer: ReplicaId| self.members[peer.to_index()].get_usage(kind);
        let is_backlogged = |peer: &ReplicaId| {
            let guaranteed_bytes = get_bytes_in(USAGE_DECAY, guaranteed_rates[peer.to_index()]);
            get_usage(*peer) as u64 >= guaranteed_bytes + RESERVED_BATCH_CREDIT / 2
        };
        let backlogged: MemberSet = peers.iter().filter(is_backlogged).collect();
        let total_usage: f64 = backlogged.iter().map(get_usage).sum();
        let round_trips = peers.iter().map(|peer| self.members[peer.to_index()].round_trip);
        let max_round_trip = select_typical(round_trips.collect()).max(MAX_CREDITED_ROUND_TRIP);
        let mut base = limits.credit[kind as usize];
        if allowances.limit_bytes_per_s == 0 && kind == CreditKind::FragmentBytes {
            base.rate_per_s = 0;
        } else if allowances.limit_bytes_per_s == 0 {
            let is_sending =
                |peer: &ReplicaId| !self.members[peer.to_index()].accounts[kind as usize].tokens.is_full(now);
            base.rate_per_s /= linked.iter().filter(is_sending).count().max(1) as u64;
        }
        for peer in linked.iter() {
            let member = &mut self.members[peer.to_index()];
            let share = if backlogged.contains(peer) {
                (member.get_usage(kind) / total_usage).max(1.0 / backlogged.len() as f64)
            } else {
                0.0
            };
            let (guaranteed_rate, limit_rate) =
                (guaranteed_rates[peer.to_index()], allowances.limit_bytes_per_s);
            let horizon = member.round_trip.min(max_round_trip) + limits.grant_delay;
            // A leader orders a large message only once it has all fragments.
            let shared_bytes =
                if limit_rate > 0 { get_bytes_in(horizon, limit_rate).max(BULK_WINDOW_BYTES) } else { 0 };
            let own_bytes = base.window + get_bytes_in(horizon, guaranteed_rate);
            let window = own_bytes + (share * shared_bytes as f64) as u64;
            let limit = CreditLimit {
                rate_per_s: base.rate_per_s
                    + (CREDIT_MARGIN * (guaranteed_rate as f64 + share * limit_rate as f64)) as u64,
                // Each member saves for a large message, but those that send together share one such burst.
                burst: if backlogged.contains(peer) { window } else { own_bytes + shared_bytes },
                window: window.min((2 * window).saturating_sub(waiting_bytes[peer.to_index()])),
            };
            member.accounts[kind as usize].set_limit(now, limit);
        }
    }
}
