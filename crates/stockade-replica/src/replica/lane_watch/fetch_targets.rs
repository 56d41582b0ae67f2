//! Finds the batches that `f + 1` members advertise and this replica lacks, and decides when to fetch them.
//!
//! Rationale: a lane on the certified path is proposed only after a quorum advertises it. Until then its fetch can
//! wait, and members that wait for different times fetch from each other instead of all from its one holder. The
//! leader does not wait, because the members time its proposal from when they hold the tip.

use std::time::Duration;

use stockade_consensus::{Lane, select_largest};
use stockade_gossip::{Advert, Urgency};
use stockade_types::{Instant, LaneId, ReplicaId};

use super::LaneWatch;
use crate::replica::Replica;

/// Upper bound on the further wait for a lane that is on the certified path and skips this replica.
pub(super) const MAX_DEFERRAL: Duration = Duration::from_secs(1);
/// One-way delays for which the fetch still waits after a quorum's adverts, so that a request covers several batches.
pub(super) const COALESCING_HALF_TRIPS: u32 = 3;

const PROMPT_FETCH_DURATION: Duration = Duration::from_secs(120);

#[derive(Clone, Copy, Debug)]
pub(super) struct FetchTarget {
    sequence: u64,
    /// The newest sequence that is due too. Only complete ranges of it are requested, so that their keys stay the same.
    next_sequence: u64,
    due_at: Instant,
    /// [`Urgency::Blocking`] once a quorum advertises the sequence, since a proposal of it follows.
    urgency: Urgency,
    /// Whether the target is the other version of a stored batch.
    is_fork: bool,
}

impl LaneWatch {
    pub fn record_advert(&mut self, member: ReplicaId, lane: &Lane, advert: Advert) {
        if advert.sequence.wrapping_sub(lane.get_head().sequence as u32) as i32 > 0 {
            self.advertised_ahead.entry(LaneId(advert.slot)).or_default().insert(member);
        }
    }

    pub fn get_fetch_targets(
        &self,
        now: Instant,
        lanes: &[Lane],
    ) -> impl Iterator<Item = (LaneId, [u64; 2], Urgency)> {
        (self.fetch_targets.iter())
            .filter(move |(_, target)| now >= target.due_at)
            .filter(|(lane, target)| {
                target.is_fork || target.sequence > lanes[lane.to_index()].get_head().sequence
            })
            .map(|(&lane, target)| (lane, [target.sequence, target.next_sequence], target.urgency))
    }

    /// Fetches the other version of a batch that the adverts contradict.
    pub(super) fn add_fork_target(&mut self, now: Instant, lane: LaneId, sequence: u64) {
        self.fetch_targets.entry(lane).or_insert(FetchTarget {
            sequence,
            next_sequence: 0,
            due_at: now,
            is_fork: true,
            urgency: Urgency::Early,
        });
    }
}

impl Replica {
    pub(super) fn update_fetch_targets(&mut self) {
        let (now, lanes, thresholds) = (self.now.instant, &self.lanes, self.membership.thresholds);
        self.lane_watch
            .fetch_targets
            .retain(|lane, target| target.sequence > lanes[lane.to_index()].get_head().sequence);
        let is_leader = self.get_leader() == self.id;
        // `f` members must not be able to cause a scan of all advert tables.
        let advertised = self
            .lane_watch
            .advertised_ahead
            .iter()
            .filter(|(_, members)| members.len() >= thresholds.one_honest);
        for lane_id in advertised.map(|(&lane, _)| lane).collect::<Vec<_>>() {
            let (lane, members) = (self.get_lane(lane_id), self.get_other_members());
            let (head_sequence, final_tip) = (lane.get_head().sequence, lane.get_final_tip());
            let select_sequence = |rank| {
                let advertised =
                    members.iter().map(|member| self.get_peer(member).get_advertised_sequence(&final_tip));
                select_largest(advertised, rank).filter(|&sequence| sequence > head_sequence)
            };
            let Some(sequence) = select_sequence(thresholds.one_honest) else {
                let ahead =
                    self.select_members(|peer| peer.get_advertised_sequence(&final_tip) > head_sequence);
                self.lane_watch.advertised_ahead.insert(lane_id, ahead);
                continue;
            };
            let is_deferred =
                self.lane_watch.fetch_targets.get(&lane_id).is_some_and(|target| now < target.due_at);
            let is_named = self.pipeline.end.lane_tips[lane_id.to_index()].sequence > head_sequence;
            let is_skipping = !lane_id.is_bulk()
                && (self.lane_watch.late_lanes.contains(lane_id.get_owner())
                    || now < self.lane_watch.members[lane_id.get_owner().to_index()].heavy_until)
                && self.lane_watch.is_certified_lane(now, lane_id);
            // The leader counts itself toward the quorum.
            let quorum_sequence = is_skipping.then(|| select_sequence(thresholds.quorum - 1)).flatten();
            // Colluders can show their adverts to the leader alone.
            let member = &mut self.lane_watch.members[lane_id.get_owner().to_index()];
            if is_skipping && is_deferred && is_named {
                member.prompt_fetch_until = now + PROMPT_FETCH_DURATION;
            }
            let quorum_sequence =
                if is_skipping && now < member.prompt_fetch_until { Some(sequence) } else { quorum_sequence };
            let (sequence, has_quorum) = (quorum_sequence.unwrap_or(sequence), quorum_sequence.is_some());
            let delay = if lane_id.is_bulk() {
                // The owner's copies of a large message finish at different times, so the own one may still be coming.
                self.timing.round_trip + Duration::from_millis(100)
            } else if is_skipping && !is_leader {
                let seed = self.config.seed[lane_id.get_owner().to_index() % self.config.seed.len()];
                MAX_DEFERRAL * u32::from(seed) / 256
            } else {
                Duration::ZERO
            };
            let is_busy = self.has_large_fetches(lane_id);
            let due_at = now + self.get_reorder_grace();
            let target = (self.lane_watch.fetch_targets.entry(lane_id)).or_insert(FetchTarget {
                sequence,
                next_sequence: 0,
                due_at: due_at + delay,
                is_fork: false,
                urgency: Urgency::Early,
            });
            if has_quorum && target.urgency == Urgency::Early {
                let coalescing_delay = COALESCING_HALF_TRIPS * self.timing.round_trip / 2;
                // The batch that a later one has overtaken is lost, and the later ones are stored only up to a limit.
                let has_gap = self.lanes[lane_id.to_index()].has_gap();
                let delay = if is_leader || has_gap || is_busy { Duration::ZERO } else { coalescing_delay };
                (target.due_at, target.urgency) = (target.due_at.min(due_at + delay), Urgency::Blocking);
                target.sequence = sequence;
            } else if is_skipping && now < target.due_at {
                target.sequence = sequence;
            } else if now >= target.due_at
                && !target.is_fork
                && !lane_id.is_bulk()
                && (has_quorum || !is_skipping)
            {
                // Further ranges are requested without waiting for the responses, which a loss delays by round trips.
                target.next_sequence = sequence;
            } else if target.due_at > due_at + delay && !lane_id.is_bulk() {
                // The reason for the deferral has ended, and a quorum's adverts would no longer shorten it.
                (target.sequence, target.due_at) = (sequence, due_at);
            }
        }
    }
}
