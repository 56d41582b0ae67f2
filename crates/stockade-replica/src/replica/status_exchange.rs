//! Sends and receives status datagrams, which carry votes, adverts and standing requests.
//!
//! Rationale: packets dominate CPU, so adverts and repetitions ride on the datagrams that votes need anyway. Only
//! a link that loses frames gets extra datagrams, which make a loss cost milliseconds instead of a round trip.

use std::time::Duration;

use stockade_gossip::FRAMES_PER_S;
use stockade_types::{Channel, LaneId, MAX_DATAGRAM_FRAME_BYTES, MemberSet, ReplicaId};

use super::Replica;
use crate::{
    Role,
    wire::{Control, Frame, MAX_LANE_CREDITS, Position, Status, get_advert_identity},
};

/// While members lack batches, a new advert waits at most this long for a sync, and for a datagram, of a vote.
const PROMPT_ADVERT_DELAY: Duration = Duration::from_millis(10);
/// Adverts stay prompt for this long after a member lacked a batch.
const PROMPT_ADVERT_DURATION: Duration = Duration::from_secs(30);
/// On a lossy link a vote's packet is duplicated. A prepare vote is also repeated after this time, which outlasts a
/// burst of loss.
const LOSSY_REPEAT_INTERVAL: Duration = Duration::from_millis(7);
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);
/// The leader's silence ends its view, so it is heard more often.
const LEADER_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(45);
/// The interval at which the newest votes and all unordered tips are sent again, whatever was lost before.
const REFRESH_INTERVAL: Duration = Duration::from_millis(200);

/// Two votes, a repeated prepare, a status for adverts and a request.
const BASE_FRAMES_PER_BLOCK: u64 = 5;
/// Encoded sizes: a status without votes and adverts at most, a vote at most, and an advert.
const STATUS_PREFIX_BYTES: usize = 18 + 94 + 13 + 9 * MAX_LANE_CREDITS;
const VOTE_BYTES: usize = 138;
const ADVERT_BYTES: usize = 9;

impl Replica {
    pub(super) fn get_position(&self) -> Position {
        let is_live = self.is_in_newest_epoch();
        let report_lanes = |lanes| if self.is_recovering_from_outage() { MemberSet::EMPTY } else { lanes };
        Position {
            epoch: self.membership.epoch.number,
            view: if is_live { self.voter.get_view() } else { 0 },
            height: self.ledger.get_head().height,
            clock_ms: self.now.unix_ms,
            is_voter: self.role == Role::Voter,
            is_draining: self.is_draining,
            has_anchor: self.voter.get_anchor(self.get_final_block()).is_some(),
            next_view: self.views.published_next_view,
            suspected_until: self.suspicion.suspected_until,
            suspicion_kind: self.suspicion.get_kind(),
            quorum_round_trip_ms: self.timing.own_round_trip.as_millis() as u16,
            leader_round_trip_ms: self.get_leader_round_trip().as_millis() as u16,
            noise_ms: self.timing.own_noise.as_millis().min(u8::MAX.into()) as u8,
            lacks_spare_votes: self.spare_votes.is_lacking(self.now.instant),
            are_adverts_prompt: self.are_adverts_prompt(),
            late_lanes: report_lanes(self.lane_watch.late_lanes),
            obstructing_lanes: report_lanes(self.lane_watch.obstructing_lanes),
        }
    }

    /// Notes that some member lacks batches, so that its votes depend on the others' adverts.
    pub(super) fn make_adverts_prompt(&mut self) {
        self.prompt_adverts_until = self.now.instant + PROMPT_ADVERT_DURATION;
    }

    /// Returns whether votes recently depended on adverts: members often lacked batches, or loss met a scarce quorum.
    pub(super) fn are_adverts_prompt(&self) -> bool {
        self.now.instant < self.prompt_adverts_until
    }

    /// Returns how long an advert may wait for a vote's sync or datagram. Under load those come twice per block.
    pub(super) fn get_advert_delay(&self) -> Duration {
        if self.are_adverts_prompt() {
            PROMPT_ADVERT_DELAY.max(self.timing.own_noise / 2)
        } else {
            self.get_paced_interval()
        }
    }

    /// A late voter gets one status per block and no redundancy. Votes are repeated only while about `f` members
    /// withhold theirs, so a third of the repeats would go to those members. It is lagging or hostile, so it is also
    /// the last choice as a holder.
    pub(super) fn mark_late_voters(&mut self) {
        let timely = self.get_timely_voters().with(self.get_leader());
        // Fewer timely voters than a quorum needs mean that this replica has restarted or is cut off.
        let has_quorum = timely.with(self.id).len() >= self.membership.thresholds.quorum;
        for peer in self.peer_set.iter() {
            self.peers[peer.to_index()].is_late_voter = has_quorum && !timely.contains(peer);
        }
        let unreliable = self.select_members(|peer| peer.is_late_voter || peer.is_hostile);
        self.fetching.unreliable_holders = self.governance.get_demoted() | unreliable;
    }

    /// Without spare votes, every block waits for the busiest honest host. Members whose votes are in no certificate
    /// then get little more than the frame credit that a voter needs.
    pub(super) fn update_frame_rates(&mut self) {
        let favored = self.get_favored_members();
        let gets_prompt_adverts = self.get_leader() == self.id
            || self.lane_watch.has_optimistic_lane(self.now.instant, self.lane_watch.late_lanes);
        let base_rate = BASE_FRAMES_PER_BLOCK * 1_000 / self.membership.epoch.parameters.block_interval_ms
            + if gets_prompt_adverts { 1_000 / PROMPT_ADVERT_DELAY.as_millis() as u64 } else { 0 };
        // They share what one member that catches up needs beyond that.
        let extra_rate =
            FRAMES_PER_S.saturating_sub(base_rate) / (self.peer_set - favored).len().max(1) as u64;
        for peer in self.peer_set.iter() {
            if let Some(link) = &mut self.peers[peer.to_index()].link {
                let frames_per_s = if favored.contains(peer) { FRAMES_PER_S } else { base_rate + extra_rate };
                link.credit.set_rate(frames_per_s);
            }
        }
    }

    /// Returns the members that may exceed their base quotas.
    pub(super) fn get_favored_members(&self) -> MemberSet {
        self.spare_votes.get_needed_signers(self.now.instant).unwrap_or(self.peer_set).with(self.get_leader())
    }

    pub(super) fn send_statuses(&mut self) {
        let now = self.now.instant;
        if now - self.repeated_at >= REFRESH_INTERVAL {
            self.repeated_at = now;
            self.outbox.retain_adverts(|tip| {
                self.lanes[tip.lane.to_index()].get_batch(tip.sequence, tip.digest).is_some()
            });
            self.outbox.repeat_newest();
        }
        let position = self.get_position();
        let heartbeat =
            if self.get_leader() == self.id { LEADER_HEARTBEAT_INTERVAL } else { HEARTBEAT_INTERVAL };
        let (version, urgent_version) = (self.outbox.get_version(), self.outbox.get_urgent_version());
        for peer_id in self.peer_set.iter() {
            let peer = self.get_peer(peer_id);
            let Some(link) = &peer.link else { continue };
            let interval = if link.sent_versions[0] < urgent_version {
                Duration::ZERO
            } else if peer.needs_repeats(now) && link.sent_versions[1] < self.outbox.get_critical_version() {
                LOSSY_REPEAT_INTERVAL
            } else if link.sent_versions[0] < version {
                // Prompt adverts cost a packet each, and help only the leader's pushes and voters that lack batches.
                let is_waiting = peer_id == self.get_leader()
                    || self.lane_watch.has_optimistic_lane(now, peer.position.late_lanes);
                let delay = if is_waiting { self.get_advert_delay() } else { self.get_paced_interval() };
                // A longer wait would make this replica seem silent.
                delay.min(HEARTBEAT_INTERVAL)
            } else {
                heartbeat
            };
            let late_voter_interval =
                if peer.is_late_voter { self.get_block_interval() } else { Duration::ZERO };
            let interval =
                interval.max(peer.get_min_status_interval().max(late_voter_interval).min(heartbeat));
            if self.is_due(link.status_sent_at + interval) {
                self.send_status(peer_id, position);
            }
        }
    }

    fn send_status(&mut self, peer_id: ReplicaId, position: Position) {
        let now = self.now.instant;
        let lane_credits = self.grant_lane_credits(peer_id);
        let requests_proposals = self.is_proposal_relay(peer_id);
        let peer = &mut self.peers[peer_id.to_index()];
        let (is_lossy, needs_repeats) = (peer.is_lossy(now), peer.needs_repeats(now));
        let Some(link) = &mut peer.link else { return };
        link.has_led |= self.membership.get_leader(position.view) == peer_id;
        let [last_version, second_version, third_version] = link.sent_versions;
        let (vote_version, advert_version) =
            if is_lossy { (third_version, second_version) } else { (last_version, last_version) };
        let mut votes = self.outbox.get_votes_after(vote_version, peer.position.height);
        // The receiver verifies the votes for the position's view, which is 0 while a newer epoch is known.
        votes.retain(|_| position.view == self.voter.get_view());

        let mut due_adverts: Vec<&(u64, _)> = Vec::with_capacity(self.membership.thresholds.member_count);
        due_adverts.extend(self.outbox.get_adverts_after(advert_version));
        let capacity =
            (MAX_DATAGRAM_FRAME_BYTES - STATUS_PREFIX_BYTES - votes.len() * VOTE_BYTES) / ADVERT_BYTES;
        let mut further_adverts = Vec::new();
        if due_adverts.len() > capacity {
            // Repetitions are dropped first; first transmissions that do not fit go in further datagrams.
            due_adverts.sort_unstable_by_key(|item| std::cmp::Reverse(item.0));
            further_adverts = due_adverts.split_off(capacity);
            further_adverts.retain(|item| item.0 > last_version);
        }
        let create_status =
            |lane_credits: &Vec<(LaneId, u64)>, votes, tips: &[&(u64, stockade_types::LaneTip)]| {
                let adverts = tips.iter().map(|(_, tip)| {
                    link.adverts.create_advert(tip.lane.0, tip.sequence, &get_advert_identity(tip))
                });
                Status {
                    position,
                    lane_credits: lane_credits.clone(),
                    requests_proposals,
                    votes,
                    adverts: adverts.collect(),
                }
            };
        let further_statuses =
            further_adverts.chunks((MAX_DATAGRAM_FRAME_BYTES - STATUS_PREFIX_BYTES) / ADVERT_BYTES);
        let statuses: Vec<_> = std::iter::once(create_status(&lane_credits, votes, &due_adverts))
            .chain(further_statuses.map(|tips| create_status(&lane_credits, Vec::new(), tips)))
            .collect();
        link.sent_versions = [self.outbox.get_version(), last_version, second_version];
        link.status_sent_at = now;
        self.push_due_at = now;
        let credit = link.credit.get_header(now);
        let is_duplicated = needs_repeats && last_version < self.outbox.get_urgent_version();
        let channel = if is_duplicated { Channel::Duplicated } else { Channel::Datagram };
        if !statuses.into_iter().all(|status| self.send_control_on(peer_id, channel, Control::Status(status)))
        {
            self.send_frame(peer_id, Channel::Datagram, Frame::Credit(credit).encode());
        }
        if needs_repeats && last_version < self.outbox.get_critical_version() {
            self.is_due(now + LOSSY_REPEAT_INTERVAL);
        }
    }

    pub(super) fn handle_status(&mut self, peer_id: ReplicaId, serial: u64, status: Status) {
        let Status { mut position, lane_credits, requests_proposals, votes, adverts } = status;
        let peer = &mut self.peers[peer_id.to_index()];
        let Some(link) = &mut peer.link else { return };
        peer.heard_at = Some(self.now.instant);
        let window_bytes = self.membership.epoch.parameters.lane_window_bytes;
        let has_larger_window = (self.epochs.get_membership(position.epoch))
            .is_some_and(|membership| membership.epoch.parameters.lane_window_bytes > window_bytes);
        for advert in adverts.into_iter().filter(|_| !has_larger_window) {
            let lane = LaneId(advert.slot);
            // An advert from before the owner's incarnation names a batch that its holder has since dropped.
            if self.lane_watch.incarnations[lane.get_owner().to_index()]
                .is_some_and(|incarnation| incarnation <= position.epoch)
            {
                link.adverts.insert_advert(advert);
                self.lane_watch.record_advert(peer_id, &self.lanes[lane.to_index()], advert);
            }
        }
        if serial > link.status_serial {
            link.status_serial = serial;
            let is_new_request =
                !std::mem::replace(&mut link.requests_proposals, requests_proposals) && requests_proposals;
            if position.epoch == peer.position.epoch {
                position.next_view = position.next_view.max(peer.position.next_view);
            }
            let get_opinion = |position: Position| {
                (position.epoch, position.next_view, position.suspected_until, position.suspicion_kind)
            };
            self.views.has_news |= get_opinion(position) != get_opinion(peer.position);
            peer.position = position;
            self.catch_up.record_claim(peer_id, position.height, position.epoch);
            self.update_standing_requests(peer_id, position.epoch, &lane_credits);
            if is_new_request {
                self.start_proposal_relay(peer_id);
            }
        }
        for vote in votes {
            self.record_vote_statement(peer_id, position.epoch, position.view, vote);
            if self.is_current_member(peer_id, position.epoch) {
                self.handle_vote(peer_id, position.view, vote);
            }
        }
    }
}
