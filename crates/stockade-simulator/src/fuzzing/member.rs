//! One member of four, the leader or a voter, whose frames come from the input and carry real signatures.
//!
//! Rationale: the frames refer to each other and to what the honest members sent, so they pass the first checks and
//! reach the voting rules. The simulator's checkers and the recovery at the end are the oracle.
//! Memory: [`POOL_SIZE`] of each kind of value.

use std::{cell::RefCell, collections::VecDeque, rc::Rc, sync::Arc, time::Duration};

use arbitrary::{Result, Unstructured};
use bytes::Bytes;
use stockade_consensus::{NewView, Phase, Report, ReportStatement};
use stockade_gossip::CodedBody;
use stockade_replica::{
    BlockContent, BlockRequest, CatchUpRequest, Purpose, build_history_response,
    wire::{
        Artifact, BatchRange, BlockArtifact, BlockBody, CertificateRequest, Control, Frame, PeerState, Status,
    },
};
use stockade_types::{
    Batch, BatchContent, BlockHeader, BlockRef, Digest, FORMAT_VERSION, HistoryRequest, LaneId, LaneTip,
    MemberSet, Message, PrepareCertificate, Proposal, RULES_VERSION, ReplicaId, SecretKey, encode,
};

use super::{draw_near, governance::draw_record, mutate_bytes};
use crate::{
    Config, Fault, HostId, Simulation, Violation,
    adversaries::{LeaderBlock, create_control_frame, create_slice_frames, sign_proposal, sign_vote},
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
            ..=159 => member.send_drawn_frame(&mut input),
            160..=191 => _ = member.disperse_drawn_block(&mut input),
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

    /// Sends the slices of a new block, which the honest members forward if this member leads.
    pub fn disperse_drawn_block(&mut self, input: &mut Unstructured) -> Result<()> {
        let (block, id) = (self.draw_block(input)?, ReplicaId::from_index(self.host));
        let members: MemberSet = (0..MEMBER_COUNT).map(ReplicaId::from_index).collect();
        let body = match input.arbitrary::<u8>()? {
            ..=199 => block.encode_body(id, members),
            200..=215 => block.encode_non_codeword(id, members),
            _ => {
                let body = BlockBody { proposal: block.signed.proposal, batches: block.batches }.encode();
                let relay_count = draw_near(input, MEMBER_COUNT as u64 - 1)? as usize;
                CodedBody::encode(id, relay_count, mutate_bytes(input, &body)?)
                    .ok_or(arbitrary::Error::IncorrectFormat)?
            }
        };
        let skipped_mask = input.arbitrary::<u8>()?.saturating_sub(240);
        let receivers = members.iter().filter(|member| skipped_mask >> member.to_index() & 1 == 0).collect();
        for outgoing in create_slice_frames(&body, members, receivers) {
            self.simulation.inject_frame(self.host, outgoing.peer.to_index(), outgoing.frame);
        }
        Ok(())
    }

    /// Returns a block whose body has the known batches of its lanes.
    fn draw_block(&mut self, input: &mut Unstructured) -> Result<LeaderBlock> {
        let header = self.draw_header(input)?;
        push_bounded(&mut self.observed.borrow_mut().headers, header.clone());
        let tips = header.cut.iter().filter_map(|tip| self.find_batch(tip.digest));
        let batches: Vec<_> = tips.flat_map(|tip| self.list_ancestors(tip).take(3)).collect();
        Ok(LeaderBlock::new(
            self.simulation.get_epochs().get_newest(),
            &self.key,
            draw_near(input, header.view)?,
            header,
            &batches,
        ))
    }

    /// Returns this member's signature of the known header with `digest`.
    fn find_proposal(&self, digest: Digest) -> Option<Arc<Proposal>> {
        let observed = self.observed.borrow();
        let header = observed.headers.iter().find(|header| header.compute_digest() == digest)?;
        Some(sign_proposal(&self.key, header.view, header.clone()))
    }

    fn find_batch(&self, digest: Digest) -> Option<&Batch> {
        self.batches.iter().find(|batch| batch.digest == digest)
    }

    /// Returns `tip` and its known ancestors, in descending order.
    fn list_ancestors<'a>(&'a self, tip: &'a Batch) -> impl Iterator<Item = &'a Batch> {
        std::iter::successors(Some(tip), |child| self.find_batch(child.header.parent))
    }

    /// Returns a frame and a bit mask of the hosts that do not get it.
    fn draw_frame(&mut self, input: &mut Unstructured) -> Result<(Bytes, u8)> {
        let mut skipped_mask = input.arbitrary::<u8>()?.saturating_sub(240);
        let frame = match input.int_in_range(0..=16)? {
            0..=3 => {
                let batch = self.draw_batch(input)?;
                let is_overdue = input.arbitrary::<u8>()? > 200;
                // A push of another member's lane would be blamed at once, but a body may contain it.
                if !is_overdue
                    && (batch.header.lane.get_owner().to_index() != self.host
                        || input.arbitrary::<u8>()? > 220)
                {
                    skipped_mask = u8::MAX;
                }
                let frame = if is_overdue {
                    let mut chain: Vec<_> =
                        self.list_ancestors(&batch).take(3).map(|batch| &batch.encoding).collect();
                    chain.reverse();
                    Frame::OverdueBatch(encode(&chain).into())
                } else {
                    Frame::Batch(batch.encoding.clone())
                };
                push_bounded(&mut self.batches, batch);
                frame
            }
            4..=6 => create_control_frame(Control::Proposal(self.draw_block(input)?.signed)),
            7..=10 => {
                let request = self.observed.borrow_mut().requests.pop_front();
                let (requester, request_id, artifact) = request.ok_or(arbitrary::Error::EmptyChoose)?;
                skipped_mask = !(1 << requester);
                self.create_response(request_id, artifact)
            }
            11 => Frame::decode(choose_recent(input, &self.observed.borrow().frames)?.clone())
                .map_err(|_| arbitrary::Error::IncorrectFormat)?,
            12 => Frame::Request {
                credit: Default::default(),
                request_id: input.arbitrary()?,
                artifact: self.draw_artifact(input)?,
            },
            _ => create_control_frame(self.draw_control(input)?),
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
        let header = BlockHeader {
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
        };
        // Voters would refuse another `format_version` before they check the drawn fields.
        let format_version = if header.next_epoch.is_some() { FORMAT_VERSION } else { RULES_VERSION };
        Ok(BlockHeader { format_version, ..header })
    }

    fn create_response(&self, request_id: u64, artifact: Artifact) -> Frame {
        let body = match artifact {
            Artifact::Block(BlockArtifact::Batches { ranges, .. }) => {
                let encode_range = |range: &BatchRange| {
                    let chain = self
                        .find_batch(range.tip.digest)
                        .into_iter()
                        .flat_map(|tip| self.list_ancestors(tip));
                    let batches = chain.take_while(|batch| batch.header.sequence > range.previous_sequence);
                    encode(&batches.map(|batch| &batch.encoding).collect::<Vec<_>>())
                };
                Some(ranges.iter().flat_map(encode_range).collect())
            }
            Artifact::Block(BlockArtifact::Proposals { digest, .. }) => {
                self.find_proposal(digest).map(|proposal| encode(&vec![proposal]))
            }
            Artifact::CatchUp(request) => {
                let disk = self.simulation.get_disk(self.host);
                let frame = Frame::decode(build_history_response(disk, request_id, request, 1 << 20));
                return frame.expect("a history response is a frame");
            }
        };
        Frame::Response { request_id, body: body.map(Bytes::from) }
    }

    fn draw_artifact(&self, input: &mut Unstructured) -> Result<Artifact> {
        let header = choose_recent(input, &self.observed.borrow().headers)?.clone();
        let (height, digest) = (draw_near(input, header.height)?, header.compute_digest());
        let (previous_sequence, (first_entry, entry_count)) =
            (draw_near(input, 0)?, input.arbitrary::<(u16, u16)>()?);
        let ranges =
            header.cut.iter().map(|&tip| BatchRange { tip, previous_sequence, stated_bytes: 0 }).collect();
        let create_block_request = |content| {
            let first_height = height.saturating_sub(u64::from(entry_count));
            let request =
                BlockRequest { purpose: Purpose::Repair, first_height, last_height: height, content };
            Artifact::CatchUp(CatchUpRequest::Blocks(request))
        };
        let artifacts = [
            Artifact::Block(BlockArtifact::Proposals { height, digest, count: input.arbitrary()? }),
            Artifact::Block(BlockArtifact::Batches { height, digest, ranges }),
            Artifact::CatchUp(HistoryRequest::Headers { first_height: height }.into()),
            Artifact::CatchUp(HistoryRequest::Batches { height, first_entry, entry_count }.into()),
            Artifact::CatchUp(HistoryRequest::RecordPart { height, part_index: first_entry.into() }.into()),
            Artifact::CatchUp(CatchUpRequest::EpochProof { epoch: draw_near(input, 1)? }),
            create_block_request(BlockContent::Listing { holder: self.get_identity().0 }),
            create_block_request(BlockContent::Items { first_item: draw_near(input, 0)? as u32 }),
        ];
        input.choose(&artifacts).cloned()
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
        Ok(match input.int_in_range(0..=13)? {
            0..=5 => Control::Status(Status {
                position: PeerState {
                    epoch,
                    view,
                    height,
                    is_voter: true,
                    next_view: draw_near(input, view)?,
                    suspected_until: draw_near(input, view)?,
                    is_suspicion_early: input.arbitrary()?,
                    is_late: input.arbitrary()?,
                    is_host_full: input.arbitrary()?,
                    uses_collector: input.arbitrary()?,
                    ..PeerState::default()
                },
                acknowledged: Some([draw_near(input, 0)?, draw_near(input, 0)?]),
                votes: vec![vote],
                batch: choose_recent(input, &self.batches)
                    .ok()
                    .map(|batch| (batch.to_statement(), batch.signature)),
                ..Status::default()
            }),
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
            8 => Control::ConflictingVote {
                epoch,
                view,
                signer: ReplicaId::from_index(input.choose_index(5)?),
                vote,
            },
            9 => {
                let certificate = input.choose(self.simulation.get_blocks())?.certificate.clone();
                certificate.map_or(Control::Query { nonce: digest }, Control::Certificate)
            }
            10 => Control::Record(draw_record(
                input,
                self.get_identity(),
                membership,
                self.simulation.get_unix_ms(),
            )?),
            11 => Control::CertificateRequest(CertificateRequest {
                epoch,
                view,
                prepared_height: draw_near(input, height)?,
                certified_height: draw_near(input, height)?,
            }),
            12 => {
                let signatures = (0..input.int_in_range(0..=5)?)
                    .map(|index| (ReplicaId::from_index(index), vote.signature));
                let forged = PrepareCertificate {
                    block: vote.to_block_ref(epoch, view),
                    signatures: signatures.collect(),
                };
                let stored =
                    self.simulation.get_disk(input.choose_index(MEMBER_COUNT)?).signing_state.as_ref();
                let valid =
                    stored.and_then(|state| state.prepared.clone()).filter(|_| phase == Phase::Prepare);
                Control::PrepareCertificate(valid.unwrap_or(forged.into()))
            }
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
            // The default credit header is valid on any link, so that the frame can be replayed.
            Frame::Request { credit, request_id, artifact } => {
                *credit = Default::default();
                push_bounded(&mut self.requests, (sender, *request_id, artifact.clone()));
            }
            Frame::Control { credit, body } => {
                *credit = Default::default();
                match body {
                    Control::Proposal(signed) => {
                        push_bounded(&mut self.headers, signed.proposal.header.clone())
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
