//! The replica's state, and the order in which its rules run. Each submodule implements one group of rules.
//!
//! Inputs only record facts. [`Protocol::make_progress`] then derives every action from the current state, so a
//! lost, repeated or reordered frame needs no special handling.

mod admission;
mod authenticity;
mod backup_push;
mod batch_needs;
mod catch_up;
mod complaints;
mod dispersal;
mod dissemination;
mod drain;
mod durability;
mod fetching;
mod finality;
mod ingress;
mod lane_watch;
mod leader_delay;
mod proposal_relay;
mod proposing;
mod reassembly;
mod rejoin;
mod serving;
mod startup;
mod status_exchange;
mod succession;
mod suspicion;
mod views;
mod voting;

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
pub use startup::StartError;
use stockade_accountability::{Governance, Reporter};
use stockade_consensus::{BlockId, BlockStore, Lane, Ledger, VoteTable, Voter};
use stockade_gossip::{Fetcher, TokenBucket};
use stockade_types::{
    Certificate, Channel, EpochChain, Instant, LaneId, MemberSet, Membership, Message, Now, ReplicaId,
};

use crate::{
    Admission, Input, Output, PeerStatus, Protocol, RecordRejection, ReplicaConfig, ReplicaStatus, Role,
    group_clock::GroupClock,
    outbox::Outbox,
    peer::Peer,
    pipeline::Pipeline,
    recent_batches::RecentBatches,
    spare_votes::SpareVotes,
    timing::Timing,
    wire::{Artifact, Control, Frame},
};

/// The rules that scan all peers or lanes run at most this often, and half as often while no member lacks data.
const MIN_TICK_INTERVAL: Duration = Duration::from_millis(8);
/// They run at least this often, even without input.
const MAX_TICK_INTERVAL: Duration = Duration::from_millis(33);

/// Time beyond the network delay and two block intervals in which a block normally becomes final.
const NORMAL_PROCESSING_TIME: Duration = Duration::from_millis(50);
const MAX_INTERVAL_STRETCH: f64 = 5.0;

/// One member of a group, as a deterministic state machine. See [`Protocol`] for the order of calls.
pub struct Replica {
    config: ReplicaConfig,
    id: ReplicaId,
    now: Now,
    deadline: Instant,
    ticked_at: Instant,
    /// Drained by the driver after each call of `make_progress`.
    outputs: VecDeque<Output>,

    /// The epochs of the delivered log. `config.epochs` may be further.
    epochs: EpochChain,
    membership: Arc<Membership>,
    governance: Arc<Governance>,
    ledger: Ledger,
    /// Indexed by lane id.
    lanes: Vec<Lane>,
    recent_batches: RecentBatches,

    /// Indexed by replica id.
    peers: Vec<Peer>,
    /// The members to keep links with.
    peer_set: MemberSet,
    timing: Timing,
    group_clock: GroupClock,
    outbox: Outbox,
    fetcher: Fetcher<Artifact>,
    reporter: Reporter,

    role: Role,
    is_ready: bool,
    is_draining: bool,
    voter: Voter,
    votes: VoteTable,
    /// Commit votes that were in flight when their view ended still form certificates.
    previous_view_votes: VoteTable,
    blocks: BlockStore,
    pipeline: Pipeline,
    /// Verified certificates above the final height, by height; bounded like the vote table's heights.
    certificates: BTreeMap<u64, Arc<Certificate>>,

    own_lanes: admission::OwnLanes,
    backup_push: backup_push::BackupPush,
    complaints: complaints::ComplaintState,
    dispersal: dispersal::Dispersal,
    reassembly: reassembly::Reassembly,
    durability: durability::Durability,
    fetching: fetching::FetchState,
    lane_watch: lane_watch::LaneWatch,
    proposal_relays: proposal_relay::ProposalRelays,
    proposer: proposing::Proposer,
    rejoin: rejoin::RejoinState,
    catch_up: stockade_sync::CatchUp,
    leader_delay: leader_delay::LeaderDelay,
    succession: succession::Succession,
    suspicion: suspicion::SuspicionState,
    views: views::ViewState,
    repeated_at: Instant,
    prompt_adverts_until: Instant,
    /// Requests for batches up to this rate are ordinary loss, and do not make adverts prompt.
    occasional_requests: TokenBucket,
    shared_response_budget: TokenBucket,
    /// Until when some peer has a standing request for another member's lane.
    relaying_until: Instant,
    push_due_at: Instant,
    spare_votes: SpareVotes,
}

impl Replica {
    fn get_final_block(&self) -> BlockId {
        let head = self.ledger.get_head();
        BlockId { height: head.height, digest: head.digest }
    }

    fn get_leader(&self) -> ReplicaId {
        self.membership.get_leader(self.voter.get_view())
    }

    fn get_leader_round_trip(&self) -> Duration {
        if self.get_leader() == self.id {
            Duration::ZERO
        } else {
            self.get_peer(self.get_leader()).round_trip
        }
    }

    /// Returns the block interval, stretched while blocks take longer to become final than the network explains.
    ///
    /// Most of a replica's work is per block, so a group that is short of CPU recovers by making fewer, larger blocks.
    fn get_paced_interval(&self) -> Duration {
        let interval = self.get_block_interval();
        let normal_age = self.timing.round_trip * 3 / 2 + 2 * interval + NORMAL_PROCESSING_TIME;
        let age =
            self.pipeline.blocks.front().map_or(Duration::ZERO, |block| self.now.instant - block.added_at);
        interval.mul_f64(age.div_duration_f64(normal_age).powi(2).clamp(1.0, MAX_INTERVAL_STRETCH))
    }

    fn get_block_interval(&self) -> Duration {
        Duration::from_millis(self.membership.epoch.parameters.block_interval_ms)
    }

    fn get_lane(&self, lane: LaneId) -> &Lane {
        &self.lanes[lane.to_index()]
    }

    fn get_peer(&self, peer: ReplicaId) -> &Peer {
        &self.peers[peer.to_index()]
    }

    /// Returns the other members of the current epoch that are not disconnected.
    fn get_other_members(&self) -> MemberSet {
        self.peer_set & self.membership.members
    }

    /// Returns the other members that satisfy `predicate`.
    fn select_members(&self, predicate: impl Fn(&Peer) -> bool) -> MemberSet {
        self.get_other_members().iter().filter(|&member| predicate(self.get_peer(member))).collect()
    }

    /// Returns whether the link of an honest member loses frames.
    fn are_links_lossy(&self) -> bool {
        self.select_members(|peer| self.now.instant < peer.measured_loss_until).len()
            >= self.membership.thresholds.one_honest
    }

    /// Returns whether the delivered log has reached the newest epoch that the replica knows or has voted in.
    fn is_in_newest_epoch(&self) -> bool {
        let epoch = self.membership.epoch.number;
        epoch == self.voter.get_state().epoch && epoch == self.config.epochs.get_newest().epoch.number
    }

    fn get_certified_height(&self) -> u64 {
        let live_height = self.certificates.last_key_value().map_or(0, |(&height, _)| height);
        live_height.max(self.catch_up.get_certified_height()).max(self.ledger.get_head().height)
    }

    /// Returns whether `due_at` has come, and otherwise schedules a call of `make_progress` for it.
    fn is_due(&mut self, due_at: Instant) -> bool {
        if due_at > self.now.instant {
            self.deadline = self.deadline.min(due_at);
        }
        due_at <= self.now.instant
    }

    fn send_frame(&mut self, peer: ReplicaId, channel: Channel, frame: Bytes) {
        self.outputs.push_back(Output::Send { peer, channel, frame });
    }

    /// Returns `false`, and sends nothing, if the peer has no link or has granted no credit.
    fn send_control(&mut self, peer: ReplicaId, body: Control) -> bool {
        self.send_control_on(peer, Channel::Control, body)
    }

    fn send_control_on(&mut self, peer: ReplicaId, channel: Channel, body: Control) -> bool {
        let link = self.peers[peer.to_index()].link.as_mut();
        let Some(credit) = link.and_then(|link| link.credit.spend_credit(self.now.instant)) else {
            return false;
        };
        self.send_frame(peer, channel, Frame::Control { credit, body }.encode());
        true
    }

    /// Returns whether a frame that is repeated until `peer` reacts is due again, and restarts its timer if so.
    fn take_repeat_turn(&mut self, peer: ReplicaId) -> bool {
        let (now, peer) = (self.now.instant, &mut self.peers[peer.to_index()]);
        let interval = 2 * peer.round_trip + Duration::from_millis(200);
        let link = peer
            .link
            .as_mut()
            .filter(|link| link.repeated_at.is_none_or(|sent_at| now - sent_at >= interval));
        link.map(|link| link.repeated_at = Some(now)).is_some()
    }

    fn run_tick(&mut self) {
        self.ticked_at = self.now.instant;
        self.timing.update_round_trips(
            self.now.instant,
            &self.peers,
            self.get_other_members(),
            &self.membership,
        );
        self.update_group_clock();
        self.tick_catch_up();
        self.mark_late_voters();
        self.update_frame_rates();
        self.update_role();
        self.watch_lanes();
        self.watch_leader();
        self.watch_pipeline_age();
        self.watch_members();
        self.repeat_view_start();
        self.repeat_stalled_pushes();
        self.watch_dispersal();
        self.expire_runs();
    }
}

impl Protocol for Replica {
    fn handle_input(&mut self, now: Now, input: Input) {
        self.now = now;
        match input {
            Input::Connected { peer, link_key } => self.replace_link(peer, Some(link_key)),
            Input::Disconnected { peer } => self.replace_link(peer, None),
            Input::RoundTrip { peer, round_trip } => {
                self.peers[peer.to_index()].set_round_trip(round_trip);
                self.fetcher.set_round_trip(peer, self.get_peer(peer).round_trip);
            }
            Input::Frame { peer, frame } => self.handle_frame(peer, frame),
            Input::Backlog(duration) => self.timing.record_backlog(now.instant, duration),
            Input::Synced { token } => self.handle_synced(token),
            Input::Damage(blocks) => self.catch_up.set_damaged_blocks(&blocks),
            Input::Service(input) => self.handle_service_input(input),
            Input::Drain(is_draining) => self.set_draining(is_draining),
            Input::SpaceLow(is_low) => self.own_lanes.is_space_low = is_low,
        }
    }

    fn submit_message(&mut self, now: Now, message: Message) -> Admission {
        self.now = now;
        self.admit_message(message)
    }

    fn submit_record(&mut self, now: Now, record: Bytes) -> Result<(), RecordRejection> {
        self.now = now;
        self.admit_record(self.id, &record)
    }

    fn make_progress(&mut self, now: Now) {
        self.now = now;
        self.timing.record_delay(now.instant, now.instant - self.deadline);
        self.deadline = now.instant + MAX_TICK_INTERVAL;
        if now.instant - self.ticked_at >= MIN_TICK_INTERVAL * if self.are_adverts_prompt() { 1 } else { 2 } {
            self.run_tick();
        }
        self.apply_synced_blocks();
        self.seal_batches();
        if self.is_in_newest_epoch() {
            self.advance_view();
            self.form_certificates();
            self.update_pipeline();
            self.finalize_certified_blocks();
            self.propose_block();
            self.cast_votes();
        }
        self.request_artifacts();
        self.request_sync();
        self.send_statuses();
        self.disperse_batches();
        self.push_batches();
        self.push_unadvertised_batches();
    }

    fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    fn get_deadline(&self) -> Instant {
        self.deadline
    }

    fn get_governance(&self) -> &Arc<Governance> {
        &self.governance
    }

    fn get_status(&self, now: Now) -> ReplicaStatus {
        let head = self.ledger.get_head();
        let get_peer_status = |replica| {
            let (peer, counters) = (self.get_peer(replica), self.fetcher.get_counters(replica));
            PeerStatus {
                replica,
                is_connected: peer.link.is_some(),
                is_voter: peer.position.is_voter,
                is_draining: peer.position.is_draining,
                has_violated_protocol: peer.is_hostile,
                silence_ms: peer.heard_at.map(|heard_at| (now.instant - heard_at).as_millis() as u64),
                round_trip_ms: peer.round_trip.as_secs_f64() * 1e3,
                height: peer.position.height,
                vote_lag_blocks: self.get_vote_lag(replica),
                rejected_frame_count: peer.rejected_frame_count,
                request_count: counters.request_count,
                stalled_request_count: counters.stalled_request_count,
                hedged_request_count: counters.hedged_request_count,
            }
        };
        ReplicaStatus {
            replica: self.id,
            role: self.role,
            is_ready: self.is_ready,
            is_draining: self.is_draining,
            epoch: self.membership.epoch.number,
            view: self.voter.get_view(),
            leader: self.get_leader(),
            height: head.height,
            certified_height: self.get_certified_height(),
            group_height: self.get_group_height().max(self.get_certified_height()),
            block_timestamp_ms: head.timestamp_ms,
            message_count: head.message_count,
            live_message_count: self.ledger.get_live_message_count(),
            has_restored_messages: self.ledger.has_restored_entries(),
            unordered_bytes: LaneId::both_of(self.id)
                .into_iter()
                .map(|lane| self.get_unordered_bytes(lane))
                .sum(),
            suspicion: self.suspicion.cause.map(|cause| cause.to_string()),
            peers: self.membership.members.without(self.id).iter().map(get_peer_status).collect(),
        }
    }
}
