//! Models a service that divides its time equally among the members whose messages wait (processor sharing).
//!
//! Invariants:
//! - A member's *wait*, the time until its messages are applied if no others arrive, rises with each count and with the
//!   time per message. So replicas that assume a slower service never compute a shorter one.
//! - The counts of a replica that has missed messages approach the others', even those of members that always wait.
//!
//! Memory: one value per replica id.

use std::time::Duration;

use stockade_types::{MAX_MEMBERS, ReplicaId};

use super::ServiceCapacity;

/// The time constant with which waiting messages are forgotten. With the default wait, this lets up to 12% more through,
/// which the services' backlog corrects.
const FORGETTING_DURATION: Duration = Duration::from_secs(30);

#[derive(Clone, Debug)]
pub(super) struct ServiceQueue {
    pub capacity: ServiceCapacity,
    /// The waiting messages of each member.
    counts: [f64; MAX_MEMBERS],
}

impl Default for ServiceQueue {
    fn default() -> Self {
        Self { capacity: ServiceCapacity::default(), counts: [0.0; _] }
    }
}

/// Returns the number of messages up to which each of `counts` is served when `total_count` are served in all.
fn find_equal_share(counts: [f64; MAX_MEMBERS], total_count: f64) -> f64 {
    let mut counts: Vec<_> = counts.into_iter().filter(|&count| count > 0.0).collect();
    counts.sort_by(f64::total_cmp);
    let mut remaining_count = total_count;
    for (index, &count) in counts.iter().enumerate() {
        let share = remaining_count / (counts.len() - index) as f64;
        if count >= share {
            return share;
        }
        remaining_count -= count;
    }
    f64::INFINITY
}

impl ServiceQueue {
    pub fn get_count(&self, member: ReplicaId) -> f64 {
        self.counts[member.to_index()]
    }

    pub fn add_messages(&mut self, member: ReplicaId, count: usize) {
        self.counts[member.to_index()] += count as f64;
    }

    pub fn apply_messages(&mut self, elapsed: Duration) {
        let share = find_equal_share(self.counts, self.capacity.count_messages(elapsed));
        let decay = (-elapsed.div_duration_f64(FORGETTING_DURATION)).exp();
        self.counts = self.counts.map(|count| (count - share).max(0.0) * decay);
    }

    /// Returns the wait of `member` with `added_count` further messages, as a multiple of the capacity's longest wait.
    pub fn get_relative_wait(&self, member: ReplicaId, added_count: usize) -> f64 {
        let (own_count, added_count) = (self.get_count(member), added_count as f64);
        let served_count: f64 = self.counts.iter().map(|count| count.min(own_count + added_count)).sum();
        (served_count + added_count) / self.capacity.count_messages(self.capacity.get_max_wait())
    }

    /// Returns the count at which `member` has the capacity's longest wait.
    pub fn find_max_count(&self, member: ReplicaId) -> f64 {
        let mut counts = self.counts;
        counts[member.to_index()] = f64::INFINITY;
        find_equal_share(counts, self.capacity.count_messages(self.capacity.get_max_wait()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The member's messages arrive at the service's rate, so only one of the two queues is ever empty.
    #[test]
    fn count_of_a_replica_that_has_missed_messages_approaches_the_others() {
        let (member, capacity) =
            (ReplicaId::from_index(0), ServiceCapacity { message_time_ns: 1_000_000, max_wait_ds: 20 });
        let [restarted_wait, other_wait] = [0, 3_500].map(|initial_count| {
            let mut queue = ServiceQueue { capacity, ..ServiceQueue::default() };
            queue.add_messages(member, initial_count);
            for _ in 0..600 {
                queue.add_messages(member, 100);
                queue.apply_messages(Duration::from_millis(100));
            }
            queue.get_relative_wait(member, 0)
        });
        assert!(
            other_wait - restarted_wait < 0.25,
            "restarted_wait={restarted_wait}, other_wait={other_wait}"
        );
    }
}
