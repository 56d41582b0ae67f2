//! An in-memory history, and a replica that fetches it.

use std::{cell::Cell, ops::Range, sync::Arc};

use bytes::Bytes;
use stockade_gossip::{FetchSpec, Outcome};
use stockade_types::{testing::TestGroup, *};

use crate::CatchUpRequest;
use crate::history::{
    HistoryFetcher, HistoryPosition, build_history_response, serving::RESPONSE_PREFIX_BYTES,
};

pub const MAX_FRAME_BYTES: usize = 3 << 20;

pub struct History {
    pub group: TestGroup,
    pub lane_tips: Vec<LaneTip>,
    /// The block at height `h` is at index `h - 1`.
    pub blocks: Vec<(Arc<FinalBlock>, Vec<Bytes>)>,
    pub read_count: Cell<u64>,
}

fn create_empty_tips() -> Vec<LaneTip> {
    (0..=u8::MAX).map(|lane| LaneTip::empty(LaneId(lane))).collect()
}

/// Returns a history of seven members whose blocks have a certificate, and two lanes of two batches.
pub fn create_short_history(block_count: u64) -> History {
    let mut history = History::new(7);
    history.append_blocks(block_count, 2, 100, 1);
    history
}

/// Returns the body of the response, or `None` for `Missing`.
pub fn serve_body(reader: &dyn HistoryReader, request: CatchUpRequest) -> Option<Bytes> {
    let frame = build_history_response(reader, 0, request, MAX_FRAME_BYTES);
    Some(frame.slice(RESPONSE_PREFIX_BYTES..)).filter(|body| !body.is_empty())
}

impl History {
    pub fn new(member_count: usize) -> Self {
        let group = TestGroup::new(member_count);
        Self { group, lane_tips: create_empty_tips(), blocks: Vec::new(), read_count: Cell::new(0) }
    }

    pub fn get_height(&self) -> u64 {
        self.blocks.len() as u64
    }

    /// Returns the lane tips after the block at `height`.
    pub fn compute_lane_tips(&self, height: u64) -> Vec<LaneTip> {
        let mut lane_tips = create_empty_tips();
        let cuts = self.blocks[..height as usize].iter().flat_map(|(block, _)| &block.header.cut);
        cuts.for_each(|tip| lane_tips[tip.lane.to_index()] = *tip);
        lane_tips
    }

    /// Seals `batch_count` batches of one message each on top of `parent`.
    pub fn seal_chain(&self, mut parent: LaneTip, batch_count: usize, payload_bytes: usize) -> Vec<Batch> {
        let (group_id, key) =
            (self.group.epochs.get_group_id(), &self.group.keys[parent.lane.get_owner().to_index()]);
        let seal_batch = |_| {
            let message = Message::new(
                group_id,
                &Digest::of_value("test/nonce", &parent).0,
                0,
                &vec![7; payload_bytes],
            )
            .unwrap();
            let batch = Batch::seal(group_id, key, 0, parent, BatchContent::Messages(vec![message]));
            parent = batch.to_tip();
            batch
        };
        (0..batch_count).map(seal_batch).collect()
    }

    /// Appends blocks in which the main lanes of `lane_count` members advance by two batches.
    pub fn append_blocks(
        &mut self,
        block_count: u64,
        lane_count: usize,
        payload_bytes: usize,
        certificate_interval: u64,
    ) {
        for remaining_count in (0..block_count).rev() {
            let chains =
                (0..lane_count).map(|owner| self.seal_chain(self.lane_tips[2 * owner], 2, payload_bytes));
            self.append_block(chains.collect(), remaining_count % certificate_interval == 0, None);
        }
    }

    pub fn close_epoch(&mut self) {
        self.change_parameters(self.group.epochs.get_newest().epoch.parameters.clone());
    }

    pub fn change_parameters(&mut self, parameters: stockade_types::Parameters) {
        self.start_epoch(Epoch { parameters, ..self.group.epochs.get_newest().epoch.clone() });
    }

    /// Starts an epoch in which every member has a new key. No block can follow.
    pub fn replace_keys(&mut self) {
        let mut epoch = self.group.epochs.get_newest().epoch.clone();
        for (seed, member) in (200..).zip(&mut epoch.members) {
            member.public_key = SecretKey::from_seed([seed; 32]).get_public_key();
        }
        self.start_epoch(epoch);
    }

    fn start_epoch(&mut self, epoch: Epoch) {
        let newest = self.group.epochs.get_newest();
        let epoch = Epoch { number: newest.epoch.number + 1, previous: newest.epoch_digest, ..epoch };
        self.append_block(Vec::new(), true, Some(epoch));
        let proof = self.blocks.last().unwrap().0.to_epoch_proof().unwrap();
        self.group.epochs.append_proof(Arc::new(proof)).unwrap();
    }

    /// Appends a block that delivers the message of each batch.
    pub fn append_block(&mut self, chains: Vec<Vec<Batch>>, is_certified: bool, next_epoch: Option<Epoch>) {
        let group_id = self.group.epochs.get_group_id();
        let (height, epoch) = (self.get_height() + 1, self.group.epochs.get_newest().epoch.number);
        let parent = self.blocks.last().map(|(block, _)| block);
        let parameters = &self.group.epochs.get_newest().epoch.parameters;
        let count_added_bytes =
            |tip: &LaneTip| tip.offset.saturating_sub(self.lane_tips[tip.lane.to_index()].offset);
        let cut: Vec<_> = chains.iter().map(|chain| chain.last().unwrap().to_tip()).collect();
        let create_entry = |(batch_index, batch): (u32, &Batch)| DeliveredMessage {
            id: batch.messages[0].get_id(),
            expires_at_ms: 0,
            batch_index,
            entry_index: 0,
        };
        let messages: Vec<_> = (0..).zip(chains.iter().flatten()).map(create_entry).collect();
        let header = BlockHeader {
            format_version: FORMAT_VERSION,
            group_id,
            epoch,
            view: 0,
            height,
            parent: self.blocks.last().map_or(group_id, |(block, _)| block.summary.block),
            timestamp_ms: height,
            backlog_bytes: parent
                .map_or(0, |parent| parameters.drain_backlog(parent.header.backlog_bytes, 1))
                + cut.iter().map(count_added_bytes).sum::<u64>(),
            cut,
            next_epoch: next_epoch.as_ref().map(Epoch::compute_digest),
        };
        header.cut.iter().for_each(|tip| self.lane_tips[tip.lane.to_index()] = *tip);
        let digest = header.compute_digest();
        let summary = DeliverySummary {
            previous: self.blocks.last().map_or(group_id, |(block, _)| block.summary.compute_digest()),
            height,
            block: digest,
            timestamp_ms: height,
            first_index: parent.map_or(0, |parent| parent.summary.get_end_index()),
            message_count: messages.len() as u32,
            root: MerkleTree::from_leaves(messages.iter().map(|message| message.id).collect()).get_root(),
        };
        let block_ref = BlockRef { epoch, view: 0, height, digest };
        let block = FinalBlock {
            header,
            summary,
            certificate: is_certified
                .then(|| self.group.create_certificate(block_ref, summary.compute_digest()).into()),
            batches: chains.iter().flatten().map(Batch::to_tip).collect(),
            messages,
            records: Vec::new(),
            next_epoch,
        };
        self.blocks
            .push((Arc::new(block), chains.into_iter().flatten().map(|batch| batch.encoding).collect()));
    }

    /// Returns the body of the response, or `None` for `Missing`.
    pub fn serve_request(&self, request: HistoryRequest, max_frame_bytes: usize) -> Option<Bytes> {
        let frame = build_history_response(self, 0x0102, request, max_frame_bytes);
        assert!(frame.len() <= max_frame_bytes);
        let has_body = frame.len() > RESPONSE_PREFIX_BYTES;
        assert_eq!(frame[..RESPONSE_PREFIX_BYTES], [2, 2, 1, 0, 0, 0, 0, 0, 0, has_body.into()]);
        has_body.then(|| frame.slice(RESPONSE_PREFIX_BYTES..))
    }
}

impl HistoryReader for History {
    fn read_final_block(&self, height: u64) -> Option<Arc<FinalBlock>> {
        self.read_count.set(self.read_count.get() + 1);
        self.blocks.get(height.checked_sub(1)? as usize).map(|(block, _)| block.clone())
    }

    fn read_batches(&self, height: u64, batch_indexes: Range<usize>) -> Option<Vec<Bytes>> {
        Some(self.blocks.get(height.checked_sub(1)? as usize)?.1.get(batch_indexes)?.to_vec())
    }
}

/// A replica that starts empty and knows only the first epoch.
pub struct Follower<'a> {
    pub history: &'a History,
    pub history_fetcher: HistoryFetcher,
    pub height: u64,
    /// Of the delivered blocks, those that came with a certificate.
    pub certificate_count: u64,
    pub proofs: Vec<BlockProof>,
    digest: Digest,
    lane_tips: Vec<LaneTip>,
    pub epochs: EpochChain,
}

impl<'a> Follower<'a> {
    pub fn new(history: &'a History) -> Self {
        let epochs = EpochChain::from_genesis(history.group.epochs.get_genesis().epoch.clone()).unwrap();
        let digest = epochs.get_group_id();
        Self {
            history,
            history_fetcher: HistoryFetcher::default(),
            height: 0,
            certificate_count: 0,
            proofs: Vec::new(),
            digest,
            lane_tips: create_empty_tips(),
            epochs,
        }
    }

    fn call_fetcher<T>(&mut self, operation: impl FnOnce(&mut HistoryFetcher, &HistoryPosition) -> T) -> T {
        let Self { height, digest, .. } = *self;
        operation(
            &mut self.history_fetcher,
            &HistoryPosition { height, digest, lane_tips: &self.lane_tips, epochs: &self.epochs },
        )
    }

    pub fn get_needs(&mut self, peer_heights: &[(ReplicaId, u64)]) -> Vec<(HistoryRequest, FetchSpec)> {
        self.call_fetcher(|history_fetcher, position| history_fetcher.get_needs(position, peer_heights))
    }

    /// Returns the requests while three peers claim the history's height.
    pub fn get_requests(&mut self) -> Vec<HistoryRequest> {
        let peer_heights = [1, 2, 3].map(|index| (ReplicaId::from_index(index), self.history.get_height()));
        self.get_needs(&peer_heights).into_iter().map(|(request, _)| request).collect()
    }

    pub fn handle_response(&mut self, request: HistoryRequest, body: Bytes) -> Outcome {
        self.call_fetcher(|history_fetcher, position| {
            history_fetcher.handle_response(position, stockade_types::ReplicaId::from_index(1), request, body)
        })
    }

    pub fn fetch_request(&mut self, request: HistoryRequest) -> Outcome {
        let body = self.history.serve_request(request, MAX_FRAME_BYTES);
        body.map_or(Outcome::Missing, |body| self.handle_response(request, body))
    }

    /// Advances by one block without the fetcher, as live consensus does.
    pub fn advance_position(&mut self) {
        let block = &self.history.blocks[self.height as usize].0;
        (self.height, self.digest) = (block.header.height, block.summary.block);
        block.header.cut.iter().for_each(|tip| self.lane_tips[tip.lane.to_index()] = *tip);
        block.to_epoch_proof().into_iter().for_each(|proof| self.epochs.append_proof(proof.into()).unwrap());
    }

    /// Delivers every complete block, and checks it against the history.
    pub fn deliver_blocks(&mut self) {
        while let Some(fetched) =
            self.call_fetcher(|history_fetcher, position| history_fetcher.poll_block(position))
        {
            let block = &self.history.blocks[self.height as usize].0;
            assert_eq!(fetched.header, block.header);
            assert_eq!(fetched.batches.iter().map(|batch| batch.to_tip()).collect::<Vec<_>>(), block.batches);
            assert!(
                fetched.certificate == block.certificate
                    || (fetched.certificate.is_none() && block.next_epoch.is_none())
            );
            self.proofs.extend(fetched.proof);
            let is_proven = self.proofs.iter().any(|proof| proof.summaries.contains(&block.summary));
            assert!(is_proven || fetched.certificate.is_some(), "height={}", block.header.height);
            self.certificate_count += u64::from(fetched.certificate.is_some());
            self.advance_position();
        }
    }

    /// Answers all requests in rounds until the history is delivered. Returns the number of rounds.
    pub fn run_to_end(&mut self) -> usize {
        (1..100)
            .find(|_| {
                for request in self.get_requests() {
                    assert_ne!(self.fetch_request(request), Outcome::Invalid, "request={request:?}");
                }
                self.deliver_blocks();
                self.height == self.history.get_height()
            })
            .expect("the catch-up completes within 100 rounds")
    }
}
