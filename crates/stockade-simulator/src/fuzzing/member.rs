//! One member of four, the leader or a voter, whose frames come from the input and carry real signatures.
//!
//! Rationale: the frames refer to each other and to what the honest members sent, so they pass the first checks and
//! reach the voting rules. The simulator's checkers and the recovery at the end are the oracle.
//! Memory: [`POOL_SIZE`] of each kind of value.

use std::{cell::RefCell, collections::VecDeque, rc::Rc, sync::Arc, time::Duration};

use arbitrary::{Result, Unstructured};
use bytes::Bytes;
use stockade_consensus::{NewView, Phase, Report, ReportStatement};
use stockade_gossip::{Advert, CreditHeader};
use stockade_replica::{
    build_history_response,
    wire::{
        Artifact, Control, Frame, Manifest, Position, Shard, Status, compute_shard_digest, encode_shards,
    },
};
use stockade_types::{
    Batch, BatchContent, BlockHeader, BlockRef, Digest, HistoryRequest, LaneId, LaneTip, MemberSet, Message,
    ReplicaId, SecretKey, encode,
};

use super::{draw_near, governance::draw_record, mutate_bytes};
use crate::{
    Config, Fault, HostId, Simulation, Violation,
    adversaries::{sign_proposal, sign_vote},
};

const MEMBER_COUNT: usize = 4;
const POOL_SIZE: usize = 32;
const MAX_STEP_COUNT: usize = 200;

fn push_bounded<T>(pool: &mut VecDeque<T>, value: T) {
    pool.truncate(POOL_SIZE - 1);
    pool.push_front(value);
}

/// Prefers the newest values.
fn choose_recent<'a, T>(input: &mut Unstructured, pool: &'a VecDeque<T>) -> Result<&'a T> {
    let index = input.arbitrary::<u16>()?.trailing_ones() as usize;
    pool.get(index).or(pool.front()).ok_or(arbitrary::Error::EmptyChoose)
}

/// What the honest members sent to the hostile one.
#[derive(Default)]
struct Observed {
    frames: VecDeque<Bytes>,
    headers: VecDeque<BlockHeader>,
    requests: VecDeque<(HostId, u64, Artifact)>,
    reports: VecDeque<(ReplicaId, Report)>,
}

pub struct HostileMember {
    pub simulation: Simulation,
    host: HostId,
    key: SecretKey,
    observed: Rc<RefCell<Observed>>,
    batches: VecDeque<Batch>,
}

/// Runs the steps that `data` describes, and checks that the honest members then recover.
pub fn fuzz_replica(data: &[u8]) -> std::result::Result<(), Violation> {
    let (&mode, data) = data.split_first().unwrap_or((&0, data));
    let (mut member, mut input) = (HostileMember::start(mode & 1 == 0)?, Unstructured::new(data));
    for _ in 0..MAX_STEP_COUNT {
        let Ok(&[operation, argument]) = input.bytes(2) else { break };
        let honest_host = (member.host + 1 + usize::from(argument) % 3) % MEMBER_COUNT;
        match operation {
            ..=183 => member.send_drawn_frame(&mut input),
            184..=191 => _ = member.disperse_drawn_run(&mut input),
            192..=247 => member.simulation.run_for(Duration::from_millis(u64::from(argument) / 4))?,
            248..=249 => member.simulation.run_for(Duration::from_millis(u64::from(argument) * 4))?,
            250..=251 => {
                let message =
                    member.simulation.create_message(usize::from(argument) * 200, Duration::from_secs(100));
                member.simulation.submit_message(honest_host, message);
            }
            252 => member.simulation.apply_fault(Fault::Crash(honest_host))?,
            253 => member.simulation.apply_fault(Fault::Partition(vec![honest_host]))?,
            _ => member.simulation.apply_fault(Fault::Heal)?,
        }
    }
    member.simulation.verify_recovery().map(drop)
}

impl HostileMember {
    /// Starts a group in which the member's own replica only sends statuses without votes.
    pub fn start(is_leader: bool) -> std::result::Result<Self, Violation> {
        let mut config = Config::new(MEMBER_COUNT, 0);
        (config.load.messages_per_s, config.parameters.lane_window_bytes) = (0.0, 512 << 10);
        let (mut simulation, host) = (Simulation::start(config)?, if is_leader { 0 } else { 2 });
        simulation.run_until(Duration::from_secs(10), |simulation| {
            (0..MEMBER_COUNT).all(|host| simulation.get_status(host).is_some_and(|status| status.height > 0))
        })?;
        simulation.mark_hostile(host);
        let observed = Rc::<RefCell<Observed>>::default();
        observed
            .borrow_mut()
            .headers
            .extend(simulation.get_blocks().last().map(|block| block.header.clone()));
        let shared = observed.clone();
        simulation.set_frame_filter(move |envelope| {
            let Ok(frame) = Frame::decode(envelope.frame.clone()) else { return false };
            if envelope.sender == host {
                return matches!(frame, Frame::Control { body: Control::Status(status), .. } if status.votes.is_empty());
            }
            if envelope.receiver == host {
                shared.borrow_mut().record_frame(envelope.sender, frame);
            }
            true
        });
        Ok(Self {
            key: simulation.get_key(host).clone(),
            simulation,
            host,
            observed,
            batches: VecDeque::new(),
        })
    }

    /// Sends one frame to some of the honest members, unless the input asks for a value that does not exist yet.
    pub fn send_drawn_frame(&mut self, input: &mut Unstructured) {
        let Ok((frame, skipped_mask)) = self.draw_frame(input) else { return };
        for receiver in
            (0..MEMBER_COUNT).filter(|&index| index != self.host && skipped_mask >> index & 1 == 0)
        {
            self.simulation.inject_frame(self.host, receiver, frame.clone());
        }
    }

    /// Disperses a new batch. Only the three honest relays forward their shards, which is just enough to restore it.
    fn disperse_drawn_run(&mut self, input: &mut Unstructured) -> Result<()> {
        let batch = self.draw_batch(input)?;
        let run = mutate_bytes(input, &encode(&vec![&batch.encoding]))?;
        let run_bytes = draw_near(input, run.len() as u64)? as u32;
        // With the owner as a relay, the honest members get a parity shard.
        let excluded_index = if input.arbitrary()? { self.host } else { MEMBER_COUNT + 2 };
        let relays: MemberSet = (0..MEMBER_COUNT + 3)
            .filter(|&index| index != excluded_index)
            .map(ReplicaId::from_index)
            .collect();
        let shards = encode_shards(if run.is_empty() { vec![0] } else { run }, relays.len());
        let manifest = Arc::new(Manifest {
            incarnation: batch.header.incarnation,
            start_offset: draw_near(input, batch.to_parent_tip().offset)?,
            run_bytes,
            relays,
            shard_digests: shards.iter().map(|shard| compute_shard_digest(shard)).collect(),
        });
        let (lane, end_offset) = (batch.header.lane, draw_near(input, batch.header.offset)?);
        push_bounded(&mut self.batches, batch);
        for (receiver, bytes) in relays.iter().map(ReplicaId::to_index).zip(shards) {
            if receiver < MEMBER_COUNT && receiver != self.host {
                let shard = Shard { lane, end_offset, manifest: Some(manifest.clone()), bytes };
                self.simulation.inject_frame(self.host, receiver, Frame::Shard(shard).encode());
            }
        }
        Ok(())
    }

    /// Returns a frame and a bit mask of the hosts that do not get it.
    fn draw_frame(&mut self, input: &mut Unstructured) -> Result<(Bytes, u8)> {
        let mut skipped_mask = input.arbitrary::<u8>()?.saturating_sub(240);
        let frame = match input.int_in_range(0..=15)? {
            0..=3 => {
                let batch = self.draw_batch(input)?;
                // A push of another member's lane would be blamed at once, but a response may contain it.
                if batch.header.lane.get_owner().to_index() != self.host || input.arbitrary::<u8>()? > 220 {
                    skipped_mask = u8::MAX;
                }
                let frame = Frame::Batch(batch.encoding.clone());
                push_bounded(&mut self.batches, batch);
                frame
            }
            4..=6 => {
                let header = self.draw_header(input)?;
                push_bounded(&mut self.observed.borrow_mut().headers, header.clone());
                Frame::Proposal(sign_proposal(&self.key, draw_near(input, header.view)?, header))
            }
            7..=10 => {
                let request = self.observed.borrow_mut().requests.pop_front();
                let (requester, request_id, artifact) = request.ok_or(arbitrary::Error::EmptyChoose)?;
                skipped_mask = !(1 << requester);
                self.create_response(request_id, artifact)
            }
            11 => Frame::decode(choose_recent(input, &self.observed.borrow().frames)?.clone())
                .map_err(|_| arbitrary::Error::IncorrectFormat)?,
            _ => Frame::Control {
                credit: CreditHeader { serial: 0, granted: 0 },
                body: self.draw_control(input)?,
            },
        };
        let encoding = frame.encode();
        let is_mutated = input.arbitrary::<u8>()? > 248;
        Ok((if is_mutated { mutate_bytes(input, &encoding)?.into() } else { encoding }, skipped_mask))
    }

    fn draw_lane(&self, input: &mut Unstructured) -> Result<LaneId> {
        Ok(LaneId(match input.arbitrary::<u8>()? {
            ..=159 => 2 * self.host as u8,
            160..=199 => 2 * self.host as u8 + 1,
            200..=251 => input.int_in_range(0..=7)?,
            _ => input.arbitrary()?,
        }))
    }

    /// Returns the tip of `lane` after the block `header`, as far as the known headers show it.
    fn find_previous_tip(&self, header: &BlockHeader, lane: LaneId) -> LaneTip {
        let (observed, final_blocks) = (self.observed.borrow(), self.simulation.get_blocks());
        let ancestors = std::iter::successors(Some(header), |child| {
            let mut known =
                observed.headers.iter().chain(final_blocks.iter().rev().map(|block| &block.header));
            known.find(|known| {
                known.height == child.height.wrapping_sub(1) && known.compute_digest() == child.parent
            })
        });
        let tip = ancestors.flat_map(|ancestor| &ancestor.cut).find(|tip| tip.lane == lane);
        tip.copied().unwrap_or(LaneTip::empty(lane))
    }

    fn draw_batch(&mut self, input: &mut Unstructured) -> Result<Batch> {
        let (lane, membership) = (self.draw_lane(input)?, self.simulation.get_epochs().get_newest().clone());
        let mut earlier = self.batches.iter().filter(|batch| batch.header.lane == lane);
        let parent = earlier.nth(input.arbitrary::<u8>()?.leading_ones() as usize / 2);
        let mut parent = parent.map_or(LaneTip::empty(lane), Batch::to_tip);
        // `Batch::seal` adds to both values.
        parent.sequence = draw_near(input, parent.sequence)?.min(u64::MAX - 1);
        parent.offset = draw_near(input, parent.offset)?.min(u64::MAX - (1 << 20));
        let unix_ms = self.simulation.get_unix_ms();
        let payload = vec![0; *input.choose(&[0, 300, 30_000, 60_000])?];
        let message = Message::new(
            membership.group_id,
            &[input.arbitrary()?],
            draw_near(input, unix_ms + 5_000)?,
            &payload,
        )
        .map_err(|_| arbitrary::Error::IncorrectFormat)?;
        let content = match (lane.is_bulk(), input.arbitrary::<u8>()?) {
            (true, kind) => {
                BatchContent::Fragment { bytes: message.get_encoding().clone(), is_last: kind < 160 }
            }
            (false, ..=223) => BatchContent::Messages(vec![message]),
            _ => BatchContent::Record(draw_record(input, self.get_identity(), &membership, unix_ms)?),
        };
        let key =
            if input.arbitrary::<u8>()? > 224 { SecretKey::from_seed([0; 32]) } else { self.key.clone() };
        Ok(Batch::seal(membership.group_id, &key, draw_near(input, 0)?, parent, content))
    }

    fn get_identity(&self) -> (ReplicaId, &SecretKey) {
        (ReplicaId::from_index(self.host), &self.key)
    }

    /// Returns the epoch and view of the next host.
    fn get_view(&self) -> (u64, u64) {
        self.simulation.get_status(self.host + 1).map_or((0, 0), |status| (status.epoch, status.view))
    }

    fn draw_header(&self, input: &mut Unstructured) -> Result<BlockHeader> {
        let parent = choose_recent(input, &self.observed.borrow().headers)?.clone();
        let mut cut = Vec::new();
        for _ in 0..input.int_in_range(0..=3)?.min(self.batches.len()) {
            let tip = choose_recent(input, &self.batches)?.to_tip();
            cut.push(LaneTip { offset: draw_near(input, tip.offset)?, ..tip });
        }
        cut.sort_by_key(|tip| tip.lane);
        cut.dedup_by_key(|tip| tip.lane);
        let added =
            cut.iter().map(|tip| tip.offset.wrapping_sub(self.find_previous_tip(&parent, tip.lane).offset));
        let pending = self.simulation.get_protocol(self.host + 1).map(|protocol| protocol.get_governance());
        let pending = pending.and_then(|governance| governance.get_pending_epoch());
        Ok(BlockHeader {
            epoch: self.get_view().0,
            view: draw_near(input, self.get_view().1)?,
            height: draw_near(input, parent.height.wrapping_add(1))?,
            parent: parent.compute_digest(),
            timestamp_ms: draw_near(input, parent.timestamp_ms.wrapping_add(100))?,
            backlog_bytes: draw_near(input, added.fold(0, u64::wrapping_add))?,
            next_epoch: (input.arbitrary::<u8>()? > 248)
                .then(|| pending.map_or(Digest::ZERO, |epoch| epoch.compute_digest())),
            cut,
            ..parent
        })
    }

    fn create_response(&self, request_id: u64, artifact: Artifact) -> Frame {
        let body = match artifact {
            Artifact::Batches { lane, last, digest, .. } => {
                let mut held = self
                    .batches
                    .iter()
                    .filter(|batch| (batch.header.lane, batch.header.sequence) == (lane, last));
                let batch = held.find(|batch| digest.is_none_or(|digest| digest == batch.digest));
                batch.map(|batch| encode(&vec![&batch.encoding]))
            }
            Artifact::Proposals { digest, .. } => {
                let observed = self.observed.borrow();
                let header = observed.headers.iter().find(|header| header.compute_digest() == digest);
                header.map(|header| encode(&vec![sign_proposal(&self.key, header.view, header.clone())]))
            }
            Artifact::History(request) => {
                let disk = self.simulation.get_disk(self.host);
                let frame = Frame::decode(build_history_response(disk, request_id, request, 1 << 20));
                return frame.expect("a history response is a frame");
            }
            Artifact::Service(_) => None,
        };
        Frame::Response { request_id, body: body.map(Bytes::from) }
    }

    fn draw_control(&self, input: &mut Unstructured) -> Result<Control> {
        let (membership, observed) = (self.simulation.get_epochs().get_newest(), self.observed.borrow());
        let (epoch, view) = (draw_near(input, self.get_view().0)?, draw_near(input, self.get_view().1)?);
        let header = choose_recent(input, &observed.headers)?;
        let (height, digest) = (draw_near(input, header.height)?, header.compute_digest());
        let phase = *input.choose(&[Phase::Prepare, Phase::Commit])?;
        let summary = input.arbitrary::<bool>()?.then_some(digest);
        let vote = sign_vote(
            &self.key,
            membership.group_id,
            phase,
            BlockRef { epoch, view, height, digest },
            summary,
        );
        let lane = self.draw_lane(input)?;
        Ok(match input.int_in_range(0..=11)? {
            0..=4 => Control::Status(Status {
                position: Position {
                    epoch,
                    view,
                    height,
                    is_voter: true,
                    next_view: draw_near(input, view)?,
                    suspected_until: draw_near(input, view)?,
                    suspicion_kind: borsh::from_slice(&[input.int_in_range(0..=3)?]).unwrap_or_default(),
                    ..Position::default()
                },
                lane_credits: vec![(lane, draw_near(input, 1 << 20)?)],
                votes: vec![vote],
                adverts: vec![Advert { slot: lane.0, sequence: draw_near(input, 2)? as u32, tag: 0 }],
                ..Status::default()
            }),
            5 => {
                let (first, last) = (draw_near(input, 1)?, draw_near(input, 2)?);
                let (first_entry, entry_count) = input.arbitrary()?;
                let artifacts = [
                    Artifact::Proposals { height, digest, count: first as u8 },
                    Artifact::Batches { lane, first, last, digest: None },
                    Artifact::History(HistoryRequest::Headers { first_height: height }),
                    Artifact::History(HistoryRequest::Batches { height, first_entry, entry_count }),
                    Artifact::History(HistoryRequest::FinalBlock { height }),
                ];
                Control::Request { request_id: input.arbitrary()?, artifact: *input.choose(&artifacts)? }
            }
            6 => {
                let statement = ReportStatement { epoch, view, prepared: None };
                let signature = self.key.sign_statement(membership.group_id, &statement);
                Control::Report(Report { epoch, view, prepared: None, signature })
            }
            7 => {
                let reports = || observed.reports.iter().take(MEMBER_COUNT - 1);
                let certificates = reports().filter_map(|(_, report)| report.prepared.clone());
                let prepared = certificates.max_by_key(|certificate| certificate.block);
                let reports = reports()
                    .map(|(signer, report)| (*signer, report.to_statement().prepared, report.signature));
                Control::NewView(NewView { view, epoch, reports: reports.collect(), prepared }.into())
            }
            8 => {
                Control::Dissent { epoch, view, signer: ReplicaId::from_index(input.choose_index(5)?), vote }
            }
            9 => {
                let certificate = input.choose(self.simulation.get_blocks())?.certificate.clone();
                certificate.map_or(Control::Query { nonce: digest }, Control::Closing)
            }
            10 => Control::Record(draw_record(
                input,
                self.get_identity(),
                membership,
                self.simulation.get_unix_ms(),
            )?),
            _ => {
                let length = input.int_in_range(0..=200)?;
                let mut encoding = input.bytes(length)?;
                borsh::BorshDeserialize::deserialize(&mut encoding)
                    .map_err(|_| arbitrary::Error::IncorrectFormat)?
            }
        })
    }
}

impl Observed {
    fn record_frame(&mut self, sender: HostId, mut frame: Frame) {
        match &mut frame {
            Frame::Proposal(proposal) => push_bounded(&mut self.headers, proposal.header.clone()),
            Frame::Control { credit, body } => {
                // Valid on any link, so that the frame can be replayed.
                *credit = CreditHeader { serial: 0, granted: 0 };
                match body {
                    Control::Request { request_id, artifact } => {
                        push_bounded(&mut self.requests, (sender, *request_id, *artifact));
                    }
                    Control::Report(report) => {
                        push_bounded(&mut self.reports, (ReplicaId::from_index(sender), report.clone()));
                    }
                    _ => {}
                }
            }
            _ => {}
        }
        push_bounded(&mut self.frames, frame.encode());
    }
}
