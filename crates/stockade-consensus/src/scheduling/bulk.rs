//! Chooses the fragments of a block, so that filler delays neither an occasional large message nor an established rate.
//!
//! A bulk lane is *established* while its reservation exceeds its mean rate. It is *sparse* while it is established, or
//! has waited for less than half of the last seconds. Otherwise it is *backlogged*.
//!
//! Invariants:
//! - The backlogged lanes get the sum of their shares first, and divide their bytes by weighted fair queueing. A lane's
//!   share is at least an equal one of the bulk rate, plus a reservation of up to twice its rate. Reservations are first
//!   come, first served, and grow only while no large message waits.
//! - The sparse lanes get the rest: the established ones first, and then the shortest queue. They may borrow [`MAX_LOAN`]
//!   of the bulk rate, which the saved bytes or the backlogged lanes repay. The mean rate of all is therefore no higher.
//! - Shedding does not shrink the reservations, whose sum then repays the loan. So the load that came first keeps its rate.
//! - While more than `f` main lanes or a quorum of bulk lanes wait, nothing is lent, and only the established lanes go first.
//! - The messages that have begun to travel fit [`MAX_ADVANCE_BYTES`], and backlogged lanes begin one only within half of that.
//! - A large message that lacks space accumulates it. No other is ordered until the capacity's backlog has drained for
//!   it, and later messages leave the next backlogged one space to travel.
//!
//! Memory: seven values per member, and one per block that is not final.

use std::{collections::VecDeque, time::Duration};

use stockade_types::{BULK_WINDOW_BYTES, Instant, LaneTip, MAX_MEMBERS, MemberSet};

use super::{
    allocation::{Allocation, RESERVATION_DURATION, RESERVATION_FACTOR, ReservationPool, update_mean_rate},
    budget::BlockConditions,
    cut::Cut,
};
use crate::tuning::MAX_ADVANCE_BYTES;

/// The time constant of the fraction of the time that a lane waits. A lane thus becomes backlogged after a second of
/// waiting, and sparse again after a second without.
const WAITING_DURATION: Duration = Duration::from_millis(1_500);
const MAX_SPARSE_FRACTION: f64 = 0.5;
/// The time constant of a lane's mean rate. It spans several messages of a lane that needs a reservation.
const RATE_DURATION: Duration = Duration::from_secs(20);
/// It covers the fluctuation of messages of 1 MB that arrive at random at half of the default bulk rate. Only
/// established lanes borrow the last quarter.
const MAX_LOAN: Duration = Duration::from_secs(4);
/// The part of the bulk rate that the equal shares of `f` members leave.
const RESERVED_FRACTION: f64 = 2.0 / 3.0;

/// What the bulk lanes may carry in one block.
#[derive(Clone, Copy, Debug)]
pub(super) struct BulkBudget {
    /// The bulk rate's part of `total_bytes`.
    pub base_bytes: u64,
    /// Includes what the main lanes and earlier blocks have left.
    pub total_bytes: u64,
    /// Whether any main lane waits, and whether more than `f` do.
    pub is_main_lane_waiting: bool,
    pub has_honest_backlog: bool,
    /// The most that they may carry with a loan, and the most of the sparse lanes' bytes that may not be final.
    pub max_bytes: u64,
    pub window_bytes: u64,
}

#[derive(Clone, Copy, Debug, Default)]
struct BulkAccount {
    waiting_fraction: f64,
    /// Of the carried bytes per second.
    mean_rate: f64,
    /// Bytes per second, and the lane's weight.
    share_rate: f64,
    /// While a lane has sent little, the backlogged ones also get what an equal division with `f` members would add for it.
    initial_rate: f64,
    /// The virtual time, in seconds, at which the bytes end that the lane has carried while it was backlogged.
    finish_time: f64,
}

#[derive(Debug)]
pub(super) struct BulkScheduler {
    accounts: [BulkAccount; MAX_MEMBERS],
    reservations: ReservationPool,
    /// The owners of the lanes that the last block has left waiting, and what that block has carried of each lane.
    waiting_members: MemberSet,
    carried_bytes: [u64; MAX_MEMBERS],
    updated_at: Instant,
    /// A commit time after the last block that has left more than `f` main lanes or a quorum of bulk lanes waiting.
    overloaded_until: Instant,
    virtual_time: f64,
    /// What the backlogged lanes have carried beyond their shares, the sparse lanes beyond their bytes, and the
    /// backlogged lanes beyond the rest.
    excess_bytes: [u64; 3],
    borrowed_bytes: u64,
    /// What each block that is not final has carried of the sparse lanes, oldest first.
    unfinalized_bytes: VecDeque<u64>,
    /// The tip before a large message that did not fit the capacity's backlog.
    awaiting_backlog_space: Option<LaneTip>,
}

impl Default for BulkScheduler {
    fn default() -> Self {
        Self {
            accounts: [BulkAccount::default(); _],
            reservations: ReservationPool::EMPTY,
            waiting_members: MemberSet::EMPTY,
            carried_bytes: [0; _],
            updated_at: Instant::default(),
            overloaded_until: Instant::default(),
            virtual_time: 0.0,
            excess_bytes: [0; _],
            borrowed_bytes: 0,
            unfinalized_bytes: VecDeque::new(),
            awaiting_backlog_space: None,
        }
    }
}

fn get_owner_index(cut: &Cut, index: usize) -> usize {
    cut.queues[index].previous.lane.get_owner().to_index()
}

/// Returns the size of the next message that `cut` does not order from the queue at `index`, and its uncarried part.
fn measure_next_message(cut: &Cut, index: usize) -> (u64, u64) {
    let (queue, choice) = (&cut.queues[index], &cut.choices[index]);
    let end_bytes = queue.get_bytes(queue.round_up(choice.ordered_count + 1));
    (
        end_bytes - queue.get_bytes(choice.ordered_count),
        end_bytes.saturating_sub(queue.get_bytes(choice.carried.end)),
    )
}

fn is_waiting(cut: &Cut, index: usize) -> bool {
    cut.choices[index].ordered_count < cut.queues[index].batches.len()
}

/// Returns the size of the messages that have begun to travel, and are not ordered, in the queues at `indexes`.
fn sum_advance_bytes(cut: &Cut, indexes: &[usize]) -> u64 {
    let is_travelling = |&&index: &&usize| cut.choices[index].carried.end > cut.choices[index].ordered_count;
    indexes.iter().filter(is_travelling).map(|&index| measure_next_message(cut, index).0).sum()
}

impl BulkScheduler {
    /// Repays the loan from `saved_bytes` beyond a large message, and returns how many it has used. The rest absorbs the
    /// variation of the blocks' sizes, whose short blocks would otherwise count as savings.
    pub fn repay_loan(&mut self, saved_bytes: u64) -> u64 {
        let repaid_bytes = self.borrowed_bytes.min(saved_bytes.saturating_sub(BULK_WINDOW_BYTES));
        self.borrowed_bytes -= repaid_bytes;
        repaid_bytes
    }

    /// Returns the bytes per second that the sparse lanes get in addition while load is shed.
    pub fn get_kept_rate(&self, allocation: &Allocation) -> u64 {
        let reserved_rate = self.reservations.rates.iter().sum::<f64>() as u64;
        reserved_rate - allocation.scale_by_spare_cpu(reserved_rate)
    }

    /// Adds the choices for the bulk lanes to `cut`. Returns the bytes of `budget` that are spent or repay the loan.
    pub fn choose_fragments(
        &mut self,
        cut: &mut Cut,
        budget: BulkBudget,
        conditions: &BlockConditions,
    ) -> u64 {
        self.update_accounts(conditions);
        self.awaiting_backlog_space.take_if(|tip| cut.queues.iter().all(|queue| queue.previous != *tip));
        let waiting_count = self.waiting_members.len();
        if budget.has_honest_backlog || waiting_count >= conditions.membership.thresholds.quorum {
            self.overloaded_until = conditions.now + conditions.window.max(2 * conditions.interval);
        }
        let is_overloaded = conditions.now < self.overloaded_until;
        let (sparse, backlogged) = self.classify_queues(cut, is_overloaded);
        let get_account = |index| self.accounts[get_owner_index(cut, index)];
        let bulk_rate = conditions.allocation.get_bulk_rate();
        let get_base_bytes =
            |rate: f64| (budget.base_bytes as f64 * (rate / bulk_rate.max(1) as f64).min(1.0)) as u64;
        let share_bytes = get_base_bytes(
            backlogged
                .iter()
                .map(|&index| get_account(index).share_rate + get_account(index).initial_rate)
                .sum(),
        );

        let free_bytes = share_bytes.saturating_sub(self.excess_bytes[0]);
        let mut used_bytes = self.serve_backlogged_lanes(cut, (&sparse, &backlogged), free_bytes);
        self.excess_bytes[0] = (self.excess_bytes[0] + used_bytes).saturating_sub(share_bytes);

        self.unfinalized_bytes
            .drain(..self.unfinalized_bytes.len().saturating_sub(conditions.unfinalized_count));
        let window_bytes = budget.window_bytes.saturating_sub(self.unfinalized_bytes.iter().sum());
        // A loan only makes up for what other lanes take.
        let is_contended = budget.is_main_lane_waiting || sparse.len() + backlogged.len() > 1;
        let max_bytes =
            if is_contended && !is_overloaded { budget.max_bytes.min(used_bytes + window_bytes) } else { 0 };
        let lent_rate = bulk_rate + self.get_kept_rate(conditions.allocation);
        let max_loan_bytes = (lent_rate * MAX_LOAN.as_secs()).min(2 * MAX_ADVANCE_BYTES);
        let sparse_bytes = [max_loan_bytes / 4 * 3, max_loan_bytes].map(|loan_bytes| {
            let total_bytes = (budget.total_bytes + loan_bytes).saturating_sub(self.borrowed_bytes);
            total_bytes.min(max_bytes.max(budget.total_bytes)).saturating_sub(used_bytes)
        });
        let free_bytes = sparse_bytes.map(|size_bytes| size_bytes.saturating_sub(self.excess_bytes[1]));
        let added_bytes = self.serve_sparse_lanes(cut, (&sparse, &backlogged), free_bytes);
        self.excess_bytes[1] = (self.excess_bytes[1] + added_bytes).saturating_sub(sparse_bytes[1]);
        self.unfinalized_bytes.push_back(added_bytes);
        used_bytes += added_bytes;

        let repaid_bytes = self.borrowed_bytes.min(get_base_bytes(self.get_repayment_rate(bulk_rate)));
        let spare_bytes = budget.total_bytes.saturating_sub(used_bytes + repaid_bytes);
        let free_bytes = spare_bytes.saturating_sub(self.excess_bytes[2]);
        let added_bytes = self.serve_backlogged_lanes(cut, (&sparse, &backlogged), free_bytes);
        self.excess_bytes[2] = (self.excess_bytes[2] + added_bytes).saturating_sub(spare_bytes);
        used_bytes += added_bytes;
        let owed_bytes = self.borrowed_bytes + used_bytes;
        self.borrowed_bytes = owed_bytes.saturating_sub(budget.total_bytes);

        let waiting = sparse.iter().chain(&backlogged).filter(|&&index| is_waiting(cut, index));
        self.waiting_members = waiting.map(|&index| cut.queues[index].previous.lane.get_owner()).collect();
        owed_bytes.min(budget.total_bytes)
    }

    /// Returns the bytes per second that the backlogged lanes repay. They repay slowly what they have borrowed themselves.
    fn get_repayment_rate(&self, bulk_rate: u64) -> f64 {
        let sparse = self.accounts.iter().filter(|account| account.waiting_fraction < MAX_SPARSE_FRACTION);
        let sparse_rate: f64 = sparse.map(|account| account.mean_rate).sum();
        bulk_rate as f64 * MAX_LOAN.div_duration_f64(RESERVATION_DURATION) + RESERVATION_FACTOR * sparse_rate
    }

    fn is_established(&self, cut: &Cut, index: usize) -> bool {
        let owner_index = get_owner_index(cut, index);
        self.accounts[owner_index].mean_rate < self.reservations.rates[owner_index]
    }

    /// Returns the indexes of the sparse lanes' queues in the order of their service, and those of the backlogged lanes'.
    fn classify_queues(&mut self, cut: &Cut, is_overloaded: bool) -> (Vec<usize>, Vec<usize>) {
        let indexes = (0..cut.queues.len()).filter(|&index| cut.queues[index].previous.lane.is_bulk());
        let get_queued_bytes = |index: usize| cut.queues[index].get_bytes(cut.queues[index].batches.len());
        let is_established = |index| self.is_established(cut, index);
        let has_waited_little =
            |index| self.accounts[get_owner_index(cut, index)].waiting_fraction < MAX_SPARSE_FRACTION;
        let new_bytes: u64 =
            (indexes.clone().filter(|&index| has_waited_little(index) && !is_established(index)))
                .map(get_queued_bytes)
                .sum();
        // At the onset of filler, its lanes have not waited yet.
        let max_queued_bytes = if new_bytes > MAX_ADVANCE_BYTES { BULK_WINDOW_BYTES / 2 } else { u64::MAX };
        let (mut sparse, mut backlogged): (Vec<_>, Vec<_>) = indexes.partition(|&index| {
            is_established(index) || (has_waited_little(index) && get_queued_bytes(index) <= max_queued_bytes)
        });
        sparse.sort_by_key(|&index| {
            let carried_bytes = cut.queues[index].get_bytes(cut.choices[index].carried.end);
            (!is_established(index), get_queued_bytes(index) - carried_bytes)
        });
        // The lane is empty for a round trip after a message that fills its window, which must not make it sparse.
        backlogged
            .iter()
            .for_each(|&index| self.accounts[get_owner_index(cut, index)].waiting_fraction = 1.0);
        // A lane that goes first admits more than it can keep up once it is backlogged too.
        backlogged
            .extend(sparse.extract_if(.., |&mut index| is_overloaded && !self.is_established(cut, index)));
        for &index in &sparse {
            let account = &mut self.accounts[get_owner_index(cut, index)];
            account.finish_time = account.finish_time.max(self.virtual_time);
        }
        (sparse, backlogged)
    }

    /// Accounts for the time since the last block, and derives the shares.
    fn update_accounts(&mut self, conditions: &BlockConditions) {
        let BlockConditions { now, base_interval, allocation, membership, .. } = *conditions;
        let elapsed = (now - std::mem::replace(&mut self.updated_at, now)).max(base_interval / 2);
        let get_decay = |duration| (-elapsed.div_duration_f64(duration)).exp();
        let (waiting_decay, mut needed_rates) = (get_decay(WAITING_DURATION), [0.0; MAX_MEMBERS]);
        for member in membership.members.iter() {
            let (index, is_waiting) = (member.to_index(), self.waiting_members.contains(member));
            let (account, carried_bytes) =
                (&mut self.accounts[index], std::mem::take(&mut self.carried_bytes[index]));
            account.mean_rate = update_mean_rate(account.mean_rate, carried_bytes, elapsed, RATE_DURATION);
            if !is_waiting {
                account.finish_time = account.finish_time.max(self.virtual_time);
            }
            account.waiting_fraction =
                account.waiting_fraction * waiting_decay + f64::from(is_waiting) * (1.0 - waiting_decay);
            let max_rate =
                if self.waiting_members.is_empty() { f64::MAX } else { self.reservations.rates[index] };
            needed_rates[index] = (RESERVATION_FACTOR * account.mean_rate).min(max_rate);
        }
        let (bulk_rate, thresholds) = (allocation.get_bulk_rate().max(1) as f64, membership.thresholds);
        let kept_bytes = self.get_kept_rate(allocation) as f64 * elapsed.as_secs_f64();
        self.borrowed_bytes = self.borrowed_bytes.saturating_sub(kept_bytes as u64);
        let normal_rate = allocation.get_normal_bulk_rate(&membership.epoch.parameters);
        let pool_rate = (RESERVED_FRACTION * normal_rate as f64) as u64;
        self.reservations.update_reservations(pool_rate, needed_rates, get_decay(RESERVATION_DURATION));
        for index in membership.members.iter().map(|member| member.to_index()) {
            let (account, equal_rate) =
                (&mut self.accounts[index], bulk_rate / thresholds.member_count as f64);
            account.share_rate = equal_rate + self.reservations.rates[index];
            let initial_rate = bulk_rate / thresholds.one_honest as f64 - equal_rate;
            account.initial_rate = (initial_rate - RESERVATION_FACTOR * account.mean_rate).max(0.0);
        }
    }

    /// Returns the virtual time at which the next message of the queue at `index` ends.
    fn get_finish_time(&self, cut: &Cut, index: usize) -> f64 {
        let account = &self.accounts[get_owner_index(cut, index)];
        account.finish_time + measure_next_message(cut, index).1 as f64 / account.share_rate
    }

    /// Returns the one of the waiting queues at `indexes` whose next message ends first in virtual time.
    fn find_next_queue(&self, cut: &Cut, indexes: &[usize]) -> Option<usize> {
        (indexes.iter().copied().filter(|&index| is_waiting(cut, index))).min_by(|&left, &right| {
            self.get_finish_time(cut, left).total_cmp(&self.get_finish_time(cut, right))
        })
    }

    /// Carries `free_bytes` and at most one fragment more of the backlogged lanes, and returns the carried bytes.
    fn serve_backlogged_lanes(
        &mut self,
        cut: &mut Cut,
        (sparse, backlogged): (&[usize], &[usize]),
        free_bytes: u64,
    ) -> u64 {
        let total_rate: f64 =
            backlogged.iter().map(|&index| self.accounts[get_owner_index(cut, index)].share_rate).sum();
        let (mut candidates, mut used_bytes) = (backlogged.to_vec(), 0);
        let mut max_advance_bytes =
            BULK_WINDOW_BYTES.min(MAX_ADVANCE_BYTES.saturating_sub(sum_advance_bytes(cut, sparse)));
        while let Some(index) = self.find_next_queue(cut, &candidates) {
            let space_bytes = max_advance_bytes.saturating_sub(sum_advance_bytes(cut, backlogged));
            let (added_bytes, is_ordered) =
                self.serve_message(cut, index, free_bytes.saturating_sub(used_bytes), space_bytes);
            let account = &mut self.accounts[get_owner_index(cut, index)];
            account.finish_time += added_bytes as f64 / account.share_rate;
            used_bytes += added_bytes;
            if !is_ordered {
                candidates.retain(|&candidate| candidate != index);
                // No later message takes the space that this one awaits.
                max_advance_bytes = 0;
            }
        }
        if used_bytes > 0 {
            self.virtual_time += used_bytes as f64 / total_rate;
        }
        used_bytes
    }

    /// Like [`Self::serve_backlogged_lanes`], for the sparse lanes in their order. The second of `free_bytes` applies
    /// to the established ones.
    fn serve_sparse_lanes(
        &mut self,
        cut: &mut Cut,
        (sparse, backlogged): (&[usize], &[usize]),
        free_bytes: [u64; 2],
    ) -> u64 {
        let next_bytes =
            self.find_next_queue(cut, backlogged).map_or(0, |index| measure_next_message(cut, index).0);
        let max_advance_bytes =
            MAX_ADVANCE_BYTES.saturating_sub(sum_advance_bytes(cut, backlogged).max(next_bytes));
        let mut used_bytes = 0;
        for &index in sparse {
            let free_bytes = free_bytes[usize::from(self.is_established(cut, index))];
            while is_waiting(cut, index) {
                let space_bytes = max_advance_bytes.saturating_sub(sum_advance_bytes(cut, sparse));
                let (added_bytes, is_ordered) =
                    self.serve_message(cut, index, free_bytes.saturating_sub(used_bytes), space_bytes);
                used_bytes += added_bytes;
                if !is_ordered {
                    break;
                }
            }
        }
        used_bytes
    }

    /// Orders the next message of the queue at `index`, or carries `free_bytes` of it and at most one fragment more. It
    /// begins to travel only if it fits `space_bytes`. Returns the carried bytes, and whether it is ordered.
    fn serve_message(
        &mut self,
        cut: &mut Cut,
        index: usize,
        free_bytes: u64,
        space_bytes: u64,
    ) -> (u64, bool) {
        let (queue, choice) = (&cut.queues[index], cut.choices[index].clone());
        let (message_end, start_bytes) =
            (queue.round_up(choice.ordered_count + 1), queue.get_bytes(choice.carried.end));
        let (message_bytes, uncarried_bytes) = measure_next_message(cut, index);
        if free_bytes == 0 && uncarried_bytes > 0 {
            return (0, false);
        }
        let carried_count = (choice.carried.end + 1..message_end)
            .find(|&count| !queue.is_indivisible && queue.get_bytes(count) - start_bytes >= free_bytes);
        let result = match carried_count {
            Some(_) if choice.carried.end == choice.ordered_count && message_bytes > space_bytes => {
                (0, false)
            }
            Some(count) => {
                cut.choices[index].carried.end = count;
                (queue.get_bytes(count) - start_bytes, false)
            }
            None if self.awaiting_backlog_space.is_some_and(|tip| tip.lane != queue.previous.lane) => {
                (0, false)
            }
            None if cut.try_order(index, message_end, cut.reserved_bytes) => (uncarried_bytes, true),
            None => {
                if choice.ordered_count == 0 {
                    self.awaiting_backlog_space = Some(queue.previous);
                }
                (0, false)
            }
        };
        self.carried_bytes[get_owner_index(cut, index)] += result.0;
        result
    }
}
