//! Divides the uplink among the queued frames of all members.
//!
//! Invariant: channels are served in priority order, and within a channel members get equal bytes (start-time fair
//! queueing). A member that had nothing queued is served first, so it does not wait for those that request without end.
//!
//! Duplicated frames never wait. Control frames come next, then the other datagrams, in whole sends and round robin.
//!
//! Queueing in the local uplink delays every link, so the median delay over the links drives one more [`Pacer`].
//! A hostile minority cannot move a median.

use std::time::{Duration, Instant};

use stockade_types::Channel;

use crate::{
    Limits,
    catch_up_budget::CatchUpBudget,
    context::Context,
    index_set::IndexSet,
    live_share::select_typical_bytes,
    pacing::{MIN_ROUND, Pacer, Round},
    peer::Peer,
    stream::{self, STREAM_CHANNELS, STREAM_COUNT},
};

const QUANTUM_BYTES: usize = 32 * 1024;
/// Smaller grants would produce partly filled packets.
const MIN_GRANT_BYTES: f64 = 2048.0;
const MIN_UPLINK_BYTES_PER_S: f64 = 2_000_000.0;
/// With fewer links, their own pacers suffice and a median is not robust.
const MIN_LINKS_FOR_MEDIAN: usize = 3;

pub(crate) struct Scheduler {
    pacer: Pacer,
    round_start: Instant,
    /// Of the last rounds, newest first. Together they cover the rounds of the links, which are not aligned.
    queue_delays: [Duration; 3],
    pub catch_up_budget: CatchUpBudget,
    /// For each stream, the virtual time at which its last grant started.
    virtual_bytes: [u64; STREAM_COUNT],
    /// The member whose datagrams are served first.
    next_datagram_index: usize,
    backlogged_indexes: Vec<usize>,
    round_robin_indexes: Vec<usize>,
}

impl Scheduler {
    pub fn new(limits: &Limits, now: Instant) -> Self {
        Self {
            pacer: Pacer::new(MIN_UPLINK_BYTES_PER_S, limits.uplink_bytes_per_s, limits, now),
            round_start: now,
            queue_delays: Default::default(),
            catch_up_budget: CatchUpBudget::new(limits, now),
            virtual_bytes: [0; STREAM_COUNT],
            next_datagram_index: 0,
            backlogged_indexes: Vec::new(),
            round_robin_indexes: Vec::new(),
        }
    }

    /// Sends datagrams and grants stream bytes to the links. Returns when to call it again, if a frame stays queued.
    ///
    /// Only the `active` peers can have stream data or due feedback, and only they and the `addressed` ones datagrams.
    /// A peer stays addressed while its datagrams stay queued.
    pub fn serve_queues(
        &mut self,
        peers: &mut [Peer],
        (active, addressed): (IndexSet, &mut IndexSet),
        context: &mut Context,
        now: Instant,
    ) -> Option<Instant> {
        if now >= self.round_start + MIN_ROUND {
            self.finish_round(peers, now);
        }
        let has_queued_streams =
            |peer: &Peer| peer.link.as_ref().is_some_and(|link| link.has_queued_streams());
        self.backlogged_indexes.clear();
        self.backlogged_indexes.extend(active.iter().filter(|index| has_queued_streams(&peers[*index])));
        // Stream bytes are charged to the uplink only when they leave, after this call.
        let mut granted_bytes = self.grant_stream(0, 0, peers, context, now);
        *addressed = self.send_datagrams(granted_bytes, peers, active | *addressed, context, now);
        for stream_index in 1..STREAM_COUNT {
            granted_bytes += self.grant_stream(stream_index, granted_bytes, peers, context, now);
        }
        self.grant_live_shares(granted_bytes, peers, context, now);
        let backlogged = self
            .backlogged_indexes
            .iter()
            .map(|index| &peers[*index])
            .filter(|peer| has_queued_streams(peer));
        // A member can keep history queued without end, which must not wake the event loop at every tick.
        let get_due_time = |peer: &Peer| {
            let share = &peer.account.live_share;
            let has_other_data =
                |&channel: &Channel| channel != Channel::Sync && get_queued_bytes(peer, channel) > 0;
            if STREAM_CHANNELS.iter().any(has_other_data) || share.credit_bytes as f64 >= MIN_GRANT_BYTES {
                return now;
            }
            now + self.catch_up_budget.get_history_delay(share, QUANTUM_BYTES, now)
        };
        backlogged.map(get_due_time).chain(addressed.iter().map(|_| now)).min()
    }

    /// Returns the `candidates` whose datagrams stay queued.
    fn send_datagrams(
        &mut self,
        granted_bytes: usize,
        peers: &mut [Peer],
        candidates: IndexSet,
        context: &mut Context,
        now: Instant,
    ) -> IndexSet {
        let indexes = &mut self.round_robin_indexes;
        indexes.clear();
        indexes.extend(candidates.iter());
        let served_count = indexes.partition_point(|index| *index < self.next_datagram_index);
        indexes.rotate_left(served_count);
        let mut backlogged = IndexSet::default();
        while !indexes.is_empty() {
            indexes.retain(|index| {
                let Peer { link: Some(link), account, .. } = &mut peers[*index] else { return false };
                if !link.has_queued_datagrams() && !link.is_feedback_due(now) {
                    return false;
                }
                let is_uplink_available = context.uplink.get_tokens(now) > granted_bytes as f64
                    && self.pacer.get_available_bytes(true, now) > 0.0;
                let size_bytes = link.send_datagrams(is_uplink_available, account, context, now);
                self.pacer.charge_bytes(size_bytes, true, now);
                if is_uplink_available {
                    self.next_datagram_index = index + 1;
                }
                if size_bytes == 0 && link.has_queued_datagrams() {
                    backlogged.insert_index(*index);
                }
                size_bytes > 0 && link.has_queued_datagrams()
            });
        }
        backlogged
    }

    /// Returns the bytes that it granted to one stream of all links, after `granted_bytes` to higher priorities.
    fn grant_stream(
        &mut self,
        stream_index: usize,
        granted_bytes: usize,
        peers: &mut [Peer],
        context: &mut Context,
        now: Instant,
    ) -> usize {
        if self.backlogged_indexes.is_empty() {
            return 0;
        }
        let (channel, is_urgent) = (STREAM_CHANNELS[stream_index], stream::is_urgent(stream_index));
        let reserved_bytes = if is_urgent { 0.0 } else { context.uplink.get_burst() / 2.0 };
        let uplink_bytes = context.uplink.get_tokens(now) - granted_bytes as f64 - reserved_bytes;
        let mut budget_bytes = self.pacer.get_available_bytes(is_urgent, now).min(uplink_bytes);
        let uses_catch_up_budget = matches!(channel, Channel::Repair | Channel::Sync);
        if uses_catch_up_budget {
            budget_bytes = budget_bytes.min(self.catch_up_budget.get_available_bytes(now));
        }
        // Members can request repairs without end, so repair leaves a quarter to the channels below it.
        let has_lower_priority_data = |index: &usize| {
            get_queued_bytes(&peers[*index], Channel::Bulk) + get_queued_bytes(&peers[*index], Channel::Sync)
                > 0
        };
        if channel == Channel::Repair && self.backlogged_indexes.iter().any(has_lower_priority_data) {
            budget_bytes *= 0.75;
        }
        if budget_bytes < MIN_GRANT_BYTES {
            return 0;
        }
        let size_bytes = self.write_channel(stream_index, budget_bytes as usize, peers, &context.limits, now);
        self.pacer.charge_bytes(size_bytes, is_urgent, now);
        if uses_catch_up_budget {
            self.catch_up_budget.charge_bytes(size_bytes);
        }
        size_bytes
    }

    /// Grants history outside the pacers, from the part of the uplink that urgent frames leave.
    fn grant_live_shares(
        &mut self,
        granted_bytes: usize,
        peers: &mut [Peer],
        context: &mut Context,
        now: Instant,
    ) {
        let Some(stream_index) = stream::get_stream_index(Channel::Sync) else { return };
        let has_credit =
            |index: &&usize| peers[**index].account.live_share.credit_bytes as f64 >= MIN_GRANT_BYTES;
        let credited_count = self.backlogged_indexes.iter().filter(has_credit).count();
        let max_share_bytes = self.catch_up_budget.get_live_share_bytes(now) / credited_count.max(1) as f64;
        for &index in &self.backlogged_indexes {
            let Peer { link: Some(link), account, .. } = &mut peers[index] else { continue };
            let spare_bytes =
                context.uplink.get_tokens(now) - granted_bytes as f64 - context.uplink.get_burst() / 2.0;
            let share_bytes = max_share_bytes.min(spare_bytes / self.backlogged_indexes.len() as f64);
            if share_bytes.min(account.live_share.credit_bytes as f64) >= MIN_GRANT_BYTES {
                let size_bytes =
                    link.write_live_share(stream_index, share_bytes as usize, account, &context.limits, now);
                self.pacer.record_unpaced_bytes(size_bytes);
                self.catch_up_budget.charge_live_share(size_bytes);
            }
        }
    }

    fn write_channel(
        &mut self,
        stream_index: usize,
        budget_bytes: usize,
        peers: &mut [Peer],
        limits: &Limits,
        now: Instant,
    ) -> usize {
        let channel = STREAM_CHANNELS[stream_index];
        let virtual_bytes = &mut self.virtual_bytes[stream_index];
        let indexes = &mut self.round_robin_indexes;
        indexes.clear();
        indexes.extend(
            self.backlogged_indexes.iter().filter(|index| get_queued_bytes(&peers[**index], channel) > 0),
        );
        indexes.sort_unstable_by_key(|index| {
            peers[*index].link.as_ref().map(|link| link.served_bytes[stream_index])
        });
        let mut total_bytes = 0;
        while !indexes.is_empty() {
            indexes.retain(|index| {
                let Peer { link: Some(link), account, .. } = &mut peers[*index] else { return false };
                let quantum_bytes = QUANTUM_BYTES.min(budget_bytes.saturating_sub(total_bytes));
                if channel == Channel::Sync {
                    let history_bytes = self.catch_up_budget.get_history_bytes(&account.live_share, now);
                    // The base rate is low, and a send for each few packets would cost several times their bytes.
                    if history_bytes < QUANTUM_BYTES as f64 {
                        return false;
                    }
                }
                if quantum_bytes == 0 {
                    return false;
                }
                let size_bytes = link.write_stream(stream_index, quantum_bytes, account, limits, now);
                total_bytes += size_bytes;
                if channel == Channel::Sync {
                    self.catch_up_budget.charge_history(&mut account.live_share, size_bytes);
                }
                if size_bytes > 0 {
                    let served_bytes = &mut link.served_bytes[stream_index];
                    *virtual_bytes = (*virtual_bytes).max(*served_bytes);
                    *served_bytes = *virtual_bytes + size_bytes as u64;
                }
                size_bytes >= quantum_bytes
            });
        }
        total_bytes
    }

    fn finish_round(&mut self, peers: &mut [Peer], now: Instant) {
        let duration = now - std::mem::replace(&mut self.round_start, now);
        let mut rounds: Vec<&Round> =
            peers.iter().filter_map(|peer| peer.link.as_ref()?.monitor.get_current_round(now)).collect();
        let mut uplink_round = Round { duration, ..Round::default() };
        // Idle links have no current round and count as free of delay.
        let link_count = peers.iter().filter(|peer| peer.link.is_some()).count();
        if link_count >= MIN_LINKS_FOR_MEDIAN && rounds.len() > link_count / 2 {
            rounds.sort_unstable_by_key(|round| std::cmp::Reverse(round.queue_delay));
            uplink_round.queue_delay = rounds[link_count / 2].queue_delay;
            uplink_round.delivered_bytes_per_s = rounds.iter().map(|round| round.delivered_bytes_per_s).sum();
            rounds.sort_unstable_by_key(|round| round.base_rtt);
            uplink_round.base_rtt = rounds[rounds.len() / 2].base_rtt;
        }
        self.pacer.handle_round(&uplink_round, now);
        self.queue_delays.rotate_right(1);
        self.queue_delays[0] = uplink_round.queue_delay;
        let queue_delay = self.queue_delays.into_iter().fold(Duration::ZERO, Duration::max);
        let linked = peers.iter().filter(|peer| peer.link.is_some());
        let typical_bytes =
            select_typical_bytes(linked.map(|peer| peer.account.live_share.round_bytes).collect());
        for peer in peers {
            let queued_bytes = get_queued_bytes(peer, Channel::Sync);
            peer.account.live_share.finish_round(duration, typical_bytes, queued_bytes);
            peer.link.iter_mut().for_each(|link| link.uplink_queue_delay = queue_delay);
        }
    }
}

fn get_queued_bytes(peer: &Peer, channel: Channel) -> usize {
    peer.link.as_ref().map_or(0, |link| link.get_queued_bytes(channel))
}
