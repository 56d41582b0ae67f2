//! The naive model: a generated sequence of log records, and the messages of each block.

use std::sync::Arc;

use bytes::Bytes;
use fastrand::Rng;
use stockade_types::{testing::TestGroup, *};

pub struct ModelBlock {
    pub block: Arc<FinalBlock>,
    pub batches: Vec<Arc<Batch>>,
    pub messages: Vec<Message>,
}

pub struct History {
    pub group: TestGroup,
    pub records: Vec<LogRecord>,
    /// Indexed by height minus 1.
    pub blocks: Vec<ModelBlock>,
}

/// Batches that a block must order together, and their messages with the entry index of each.
type Unit = (Vec<Arc<Batch>>, Vec<(u32, Message)>);

struct Lane {
    tip: LaneTip,
    unordered_units: Vec<Unit>,
}

impl History {
    /// The history has forks, skipped and fragmented messages, blank payloads, uncertified blocks, epoch changes,
    /// checkpoints, and one batch that no block orders.
    pub fn generate(seed: u64, block_count: u64) -> Self {
        let mut rng = Rng::with_seed(seed);
        let mut history = Self { group: TestGroup::new(4), records: Vec::new(), blocks: Vec::new() };
        let create_lane = |lane| Lane { tip: LaneTip::empty(LaneId(lane)), unordered_units: Vec::new() };
        let mut lanes: Vec<_> = (0..5).map(create_lane).collect();
        history.append_unit(&mut rng, &mut create_lane(6));
        for height in 1..=block_count {
            for _ in 0..rng.usize(0..5) {
                let lane = &mut lanes[rng.usize(0..5)];
                if rng.u8(0..8) == 0 {
                    history.append_unit(&mut rng, &mut Lane { tip: lane.tip, unordered_units: Vec::new() });
                }
                history.append_unit(&mut rng, lane);
            }
            history.append_block(&mut rng, &mut lanes, height % 3 != 1 || height == block_count);
            if height % 10 == 0 {
                let state = Bytes::from(vec![height as u8; 700]);
                let checkpoint = Checkpoint { height, replay_from_height: height - 4, state };
                history.records.push(LogRecord::Checkpoint(Arc::new(checkpoint)));
            }
        }
        history
    }

    fn append_unit(&mut self, rng: &mut Rng, lane: &mut Lane) {
        let group_id = self.group.membership.group_id;
        let create_message = |rng: &mut Rng, length| {
            let payload = vec![rng.u8(0..3); length];
            Message::new(group_id, &rng.u64(..).to_le_bytes(), rng.u64(..), &payload).unwrap()
        };
        let (contents, messages): (Vec<_>, Vec<_>) = if lane.tip.lane.is_bulk() {
            let message = create_message(rng, 2500);
            let fragments = message.get_encoding().chunks(1000).map(Bytes::copy_from_slice).enumerate();
            let contents =
                fragments.map(|(index, bytes)| BatchContent::Fragment { bytes, is_last: index == 2 });
            (contents.collect(), vec![(3, message)])
        } else {
            let lengths: Vec<_> =
                (0..rng.usize(1..20)).map(|_| [0, 9, 9, 60, 60, 1100][rng.usize(0..6)]).collect();
            let messages: Vec<_> = lengths.into_iter().map(|length| create_message(rng, length)).collect();
            let delivered = (0..).zip(messages.clone()).filter(|_| rng.u8(0..6) > 0).collect();
            (vec![BatchContent::Messages(messages)], delivered)
        };
        let seal_batch = |content| {
            let batch = Arc::new(Batch::seal(group_id, &self.group.keys[0], 0, lane.tip, content));
            lane.tip = batch.to_tip();
            self.records.push(LogRecord::Batch(batch.clone()));
            batch
        };
        let batches = contents.into_iter().map(seal_batch).collect();
        lane.unordered_units.push((batches, messages));
    }

    fn append_block(&mut self, rng: &mut Rng, lanes: &mut [Lane], is_certified: bool) {
        let (group_id, height) = (self.group.membership.group_id, self.blocks.len() as u64 + 1);
        let is_closing = height % 15 == 0;
        let (mut cut, mut batches, mut entries, mut messages) =
            (Vec::new(), Vec::new(), Vec::new(), Vec::new());
        for lane in lanes.iter_mut().filter(|_| !is_closing) {
            let unit_count = rng.usize(0..=lane.unordered_units.len());
            for (unit_batches, unit_messages) in lane.unordered_units.drain(..unit_count) {
                for (entry_index, message) in unit_messages {
                    let (id, expires_at_ms) = (message.get_id(), message.get_expiry_ms());
                    let batch_index = batches.len() as u32;
                    entries.push(DeliveredMessage { id, expires_at_ms, batch_index, entry_index });
                    messages.push(message);
                }
                batches.extend(unit_batches);
            }
            cut.extend(batches.last().map(|batch| batch.to_tip()).filter(|_| unit_count > 0));
        }
        let next_epoch =
            is_closing.then(|| Epoch { number: height / 15, ..self.group.membership.epoch.clone() });
        let previous = self.blocks.last().map(|previous| previous.block.summary);
        let header = BlockHeader {
            format_version: FORMAT_VERSION,
            group_id,
            epoch: (height - 1) / 15,
            view: 0,
            height,
            parent: previous.map_or(group_id, |summary| summary.block),
            timestamp_ms: height,
            backlog_bytes: 0,
            cut,
            next_epoch: next_epoch.as_ref().map(Epoch::compute_digest),
        };
        let digest = header.compute_digest();
        let summary = DeliverySummary {
            previous: previous.map_or(group_id, |summary| summary.compute_digest()),
            height,
            block: digest,
            timestamp_ms: height,
            first_index: previous.map_or(0, |summary| summary.get_end_index()),
            message_count: messages.len() as u32,
            root: MerkleTree::from_leaves(entries.iter().map(|entry| entry.id).collect()).get_root(),
        };
        let proposal = Proposal { view: 0, header: header.clone(), signature: Signature([1; 64]), digest };
        let certificate = is_certified.then(|| {
            Arc::new(self.group.create_certificate(proposal.to_block_ref(), summary.compute_digest()))
        });
        let block = Arc::new(FinalBlock {
            header,
            summary,
            certificate,
            batches: batches.iter().map(|batch| batch.to_tip()).collect(),
            messages: entries,
            records: Vec::new(),
            next_epoch,
        });
        self.records.extend([LogRecord::Proposal(Arc::new(proposal)), LogRecord::Final(block.clone())]);
        self.blocks.push(ModelBlock { block, batches, messages });
    }

    pub fn get_block(&self, height: u64) -> &ModelBlock {
        &self.blocks[height as usize - 1]
    }

    /// Returns the number of records up to and including the final block at `height`.
    pub fn count_records_through(&self, height: u64) -> usize {
        let is_match =
            |record: &LogRecord| matches!(record, LogRecord::Final(block) if block.header.height == height);
        self.records.iter().position(is_match).map_or(0, |index| index + 1)
    }

    /// Returns the batches among the first `record_count` records that are above their lane's tip at `height`.
    pub fn get_pending_batches(&self, record_count: usize, height: u64) -> Vec<Arc<Batch>> {
        let final_tips = || self.blocks[..height as usize].iter().flat_map(|model| &model.block.header.cut);
        let batches = self.records[..record_count].iter().filter_map(|record| match record {
            LogRecord::Batch(batch) => Some(batch.clone()),
            _ => None,
        });
        let is_pending = |batch: &Arc<Batch>| {
            !final_tips().any(|tip| tip.lane == batch.header.lane && tip.sequence >= batch.header.sequence)
        };
        batches.filter(is_pending).collect()
    }

    pub fn get_epoch_proofs(&self, height: u64) -> Vec<Arc<EpochProof>> {
        let blocks = self.blocks[..height as usize].iter();
        blocks.filter_map(|model| model.block.to_epoch_proof().map(Arc::new)).collect()
    }
}
