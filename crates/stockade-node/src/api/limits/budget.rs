//! A counted resource, and the charges that use it.
//!
//! Invariant: a charge counts toward its budget and that budget's parent until it is dropped. A quarter of a parent's limit
//! is reserved for budgets that use at most 1/64 of it, so exhausting it takes more than 16 clients.

use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use super::{
    error::ApiError,
    eviction::{Evictor, RequestControl},
};

const RESERVE_DIVISOR: usize = 4;
const BASIC_SHARE_DIVISOR: usize = 64;

/// A counted resource with an optional replica-wide parent.
pub struct Budget {
    /// The configuration key of `limit`.
    name: &'static str,
    limit: usize,
    used: AtomicUsize,
    /// The checks of child budgets that this limit has failed.
    refusal_count: AtomicUsize,
    parent: Option<Arc<Budget>>,
    /// Whether it only counts a part of its parent's charges, without a limit of its own.
    is_counter: bool,
    evictor: OnceLock<Box<Evictor>>,
}

impl Budget {
    pub fn new(name: &'static str, limit: usize, parent: Option<&Arc<Self>>) -> Arc<Self> {
        Arc::new(Self::create_budget(name, limit, parent))
    }

    /// Returns a budget whose charges are also charged to this one, and checked against it.
    pub fn create_counter(self: &Arc<Self>) -> Arc<Self> {
        Arc::new(Self { is_counter: true, ..Self::create_budget(self.name, usize::MAX, Some(self)) })
    }

    fn create_budget(name: &'static str, limit: usize, parent: Option<&Arc<Self>>) -> Self {
        Self {
            name,
            limit,
            used: AtomicUsize::new(0),
            refusal_count: AtomicUsize::new(0),
            parent: parent.cloned(),
            is_counter: false,
            evictor: OnceLock::new(),
        }
    }

    fn list_levels(&self) -> impl Iterator<Item = &Self> {
        std::iter::successors(Some(self), |level| level.parent.as_deref())
    }

    pub fn get_limit(&self) -> usize {
        self.limit
    }

    pub fn get_used(&self) -> usize {
        self.used.load(Relaxed)
    }

    fn record_refusal(&self) -> ApiError {
        self.refusal_count.fetch_add(1, Relaxed);
        ApiError::at_limit(self.name, self.limit)
    }

    /// Returns how often the parent's limit has refused any client.
    pub fn get_shared_refusal_count(&self) -> usize {
        self.parent.as_ref().map_or(0, |parent| parent.refusal_count.load(Relaxed))
    }

    /// Returns whether more than `percent` of the limit or of the parent's limit is used.
    pub fn is_used_beyond(&self, percent: usize) -> bool {
        self.list_levels().any(|level| level.get_used() > level.limit.saturating_mul(percent) / 100)
    }

    /// Fails unless `amount` more fits within `percent` of the limit, and of the part of the parent's limit that is
    /// open to this client, if need be by evicting larger clients' requests.
    /// Concurrent callers may overshoot by one charge per thread.
    pub fn check_capacity(&self, amount: usize, percent: usize) -> Result<(), ApiError> {
        if let Some(parent) = self.parent.as_ref().filter(|_| self.is_counter) {
            return parent.check_capacity(amount, percent);
        }
        let (used, apply_percent) =
            (self.get_used() + amount, |limit: usize| limit.saturating_mul(percent) / 100);
        if used > apply_percent(self.limit) {
            return Err(ApiError::at_limit(self.name, self.limit));
        }
        let Some(parent) = &self.parent else { return Ok(()) };
        let open_limit = if used <= parent.limit.div_ceil(BASIC_SHARE_DIVISOR) {
            parent.limit
        } else {
            apply_percent(self.get_unreserved_limit(parent))
        };
        let total = parent.get_used() + amount;
        // An evicted request stays charged until it has ended, so the whole limit still applies.
        let try_evict_requests = |evictor: &Evictor| {
            let create_error = || ApiError::at_limit(parent.name, parent.limit);
            total <= parent.limit && evictor.try_evict_requests(total - open_limit, used, create_error)
        };
        if total > open_limit && !parent.evictor.get().is_some_and(|evictor| try_evict_requests(evictor)) {
            return Err(parent.record_refusal());
        }
        Ok(())
    }

    /// Lets other clients' checks of the shared limit evict `request`.
    pub fn register_request(&self, request: &Arc<RequestControl>) {
        let shared = self.list_levels().last().unwrap_or(self);
        shared.evictor.get_or_init(Box::default).requests.register_request(request);
    }

    /// Identifies the client of a counter.
    pub fn get_parent_address(&self) -> Option<*const Self> {
        self.parent.as_ref().map(Arc::as_ptr)
    }

    /// A configuration that gives one client more than the unreserved part takes precedence.
    fn get_unreserved_limit(&self, parent: &Self) -> usize {
        (parent.limit - parent.limit / RESERVE_DIVISOR).max(self.limit).min(parent.limit)
    }

    /// Returns how much more of the parent's limit is open to this client.
    pub fn get_shared_capacity(&self) -> usize {
        let Some(parent) = &self.parent else { return usize::MAX };
        let free_basic_amount = parent.limit.div_ceil(BASIC_SHARE_DIVISOR).saturating_sub(self.get_used());
        let get_free_amount = |limit: usize| limit.saturating_sub(parent.get_used());
        get_free_amount(self.get_unreserved_limit(parent))
            .max(get_free_amount(parent.limit).min(free_basic_amount))
    }

    /// Returns how much more the client may charge.
    pub fn get_capacity(&self) -> usize {
        self.limit.saturating_sub(self.get_used()).min(self.get_shared_capacity())
    }

    /// For a response whose size is known only once it is built. It may exceed the client's own limit, but may not
    /// take the reserve of other clients.
    pub fn check_shared_capacity(&self, amount: usize) -> Result<(), ApiError> {
        match &self.parent {
            Some(parent) if amount.min(parent.limit / 2) > self.get_shared_capacity() => {
                Err(parent.record_refusal())
            }
            _ => Ok(()),
        }
    }

    /// Returns whether `amount` more is within the client's own limit and its share of the reserve.
    pub fn is_within_basic_share(&self, amount: usize) -> bool {
        let share = self.parent.as_ref().map_or(0, |parent| parent.limit.div_ceil(BASIC_SHARE_DIVISOR));
        self.get_used() + amount <= share.min(self.limit)
    }

    pub fn try_charge(self: &Arc<Self>, amount: usize) -> Result<Charge, ApiError> {
        self.check_capacity(amount, 100).map(|()| self.force_charge(amount))
    }

    /// For data that already exists.
    pub fn force_charge(self: &Arc<Self>, amount: usize) -> Charge {
        self.list_levels().for_each(|level| _ = level.used.fetch_add(amount, Relaxed));
        Charge { budget: self.clone(), amount }
    }
}

/// Released when dropped.
pub struct Charge {
    budget: Arc<Budget>,
    amount: usize,
}

impl Charge {
    pub fn get_amount(&self) -> usize {
        self.amount
    }

    pub fn force_increase(&mut self, amount: usize) {
        if amount > 0 {
            self.budget.list_levels().for_each(|level| _ = level.used.fetch_add(amount, Relaxed));
            self.amount += amount;
        }
    }

    /// Passes the charge to another client, within that client's own limit. The shared limit has admitted it already.
    pub fn try_move_to(&mut self, budget: &Arc<Budget>) -> Result<(), ApiError> {
        if budget.get_used() + self.amount > budget.limit {
            return Err(ApiError::at_limit(budget.name, budget.limit));
        }
        *self = budget.force_charge(self.amount);
        Ok(())
    }

    /// Makes the charge at least `amount`, within `percent` of the limits.
    pub fn try_raise_to(&mut self, amount: usize, percent: usize) -> Result<(), ApiError> {
        if amount > self.amount {
            self.budget.check_capacity(amount - self.amount, percent)?;
            self.force_increase(amount - self.amount);
        }
        Ok(())
    }

    pub fn release_all(&mut self) {
        self.lower_to(0);
    }

    /// Makes the charge at most `max_amount`.
    pub fn lower_to(&mut self, max_amount: usize) {
        let amount = self.amount.saturating_sub(max_amount);
        self.amount -= amount;
        if amount > 0 {
            self.budget.list_levels().for_each(|level| _ = level.used.fetch_sub(amount, Relaxed));
        }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.release_all();
    }
}
