//! Fetches the certified results of one window.
//!
//! Invariant: a block comes from one holder, and is stored only if it has the certified root. A holder that sends wrong
//! results, or less than a full response, is not asked again in this transfer. One that has wasted a transfer's time is
//! asked last in the later ones.
//! Memory: one response, and one [`ResultBuffer`] of that size for a block that needs several.

use std::{fs::File, io, time::Duration};

use stockade_types::{
    BlockResults, Instant, MAX_RESULT_BYTES, MemberSet, ReplicaId, ResultChain, ResultRequest, is_bug_planted,
};

use super::{
    ResultClaims,
    targets::{Target, Targets, find_holders},
};
use crate::{
    ResultBuffer, ResultProver,
    entry::Entry,
    segment::count_charged_bytes,
    serving::{BlockChunk, FULL_RESPONSE_BYTES, MAX_RESPONSE_BYTES},
};

/// For each response, unless another holder can replace one that continues a block.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(20);
/// Such a holder gets this multiple of the time of its first response, which had to compete with the other holders.
const CONTINUATION_FACTOR: u32 = 4;
const MIN_CONTINUATION_TIMEOUT: Duration = Duration::from_secs(1);

/// What a transfer has shown about its holders. It only orders them, so a correct one is still asked.
#[derive(Clone, Copy, Default)]
pub(super) struct HolderRecord {
    /// Their last response was wrong, late or mostly unneeded.
    suspected: MemberSet,
    useful: MemberSet,
}

impl HolderRecord {
    pub fn update_suspects(&self, suspects: MemberSet) -> MemberSet {
        (suspects - self.useful) | self.suspected
    }

    fn record_holders(&mut self, holders: MemberSet, is_useful: bool) {
        (self.suspected, self.useful) = match is_useful {
            true => (self.suspected - holders, self.useful | holders),
            false => (self.suspected | holders, self.useful - holders),
        };
    }
}

/// The first results of the block at `height`, from `holder`.
struct PartialBlock {
    height: u64,
    holder: ReplicaId,
    buffer: ResultBuffer,
    /// For each further response, if another holder claims the block.
    timeout: Duration,
}

pub(super) struct Transfer {
    /// The heights to fetch, the next one last.
    heights: Vec<u64>,
    last_height: u64,
    excluded: MemberSet,
    /// The holders that have omitted the next block.
    refusing: MemberSet,
    /// The holders that have omitted any block, or sent wrong results.
    pub failed_holders: MemberSet,
    partial: Option<PartialBlock>,
    /// When the current need arose.
    requested_at: Instant,
    /// Of the earlier transfers.
    earlier_suspects: MemberSet,
    pub holder_record: HolderRecord,
}

impl Transfer {
    /// It fetches upward from `start_height`, and then the lower blocks.
    pub fn new(now: Instant, targets: &Targets, start_height: u64, earlier_suspects: MemberSet) -> Self {
        let needed =
            targets.blocks.iter().filter(|(_, target)| !target.is_readable && target.certified.is_some());
        let mut heights = Vec::from_iter(needed.map(|(&height, _)| height));
        let last_height = heights.last().copied().unwrap_or(0);
        heights.sort_by_key(|&height| std::cmp::Reverse((height < start_height, height)));
        let [excluded, refusing, failed_holders] = [MemberSet::EMPTY; 3];
        Self {
            heights,
            last_height,
            excluded,
            refusing,
            failed_holders,
            partial: None,
            requested_at: now,
            earlier_suspects,
            holder_record: HolderRecord::default(),
        }
    }

    fn find_remaining_holders(&self, targets: &Targets, claims: &ResultClaims, height: u64) -> MemberSet {
        let summary = &targets.blocks[&height].summary;
        find_holders(claims, summary, summary) - self.excluded - self.refusing
    }

    /// Returns `None` at the end of the transfer.
    pub fn get_need(&self, targets: &Targets, claims: &ResultClaims) -> Option<(ResultRequest, MemberSet)> {
        let (&first_height, last_height) = (self.heights.last()?, self.last_height);
        let (first_position, holders) = match &self.partial {
            Some(partial) => {
                (partial.buffer.get_result_count() as u32, MemberSet::EMPTY.with(partial.holder))
            }
            None => {
                let holders = self.find_remaining_holders(targets, claims, first_height);
                let preferred = holders - self.holder_record.update_suspects(self.earlier_suspects);
                let is_preferred =
                    !preferred.is_empty() && !is_bug_planted("wrong_result_holder_is_asked_again");
                (0, if is_preferred { preferred } else { holders })
            }
        };
        Some((ResultRequest::Results { first_height, last_height, first_position }, holders))
    }

    /// Gives up the blocks that no remaining holder claims.
    pub fn skip_unavailable_blocks(&mut self, targets: &Targets, claims: &ResultClaims) {
        while self.get_need(targets, claims).is_some_and(|(_, holders)| holders.is_empty()) {
            self.heights.pop();
            self.refusing = MemberSet::EMPTY;
        }
    }

    /// Excludes the holders of the current need if it is overdue.
    pub fn exclude_late_holders(&mut self, now: Instant, targets: &Targets, claims: &ResultClaims) {
        let Some((_, holders)) = self.get_need(targets, claims) else { return };
        let replaceable = self.partial.as_ref().filter(|partial| {
            !(self.find_remaining_holders(targets, claims, partial.height) - holders).is_empty()
                && !is_bug_planted("slow_holder_keeps_a_partial_block")
        });
        if now >= self.requested_at + replaceable.map_or(RESPONSE_TIMEOUT, |partial| partial.timeout) {
            self.exclude_holders(holders);
            self.requested_at = now;
        }
    }

    fn exclude_holders(&mut self, holders: MemberSet) {
        (self.excluded, self.partial) = (self.excluded | holders, None);
        self.holder_record.record_holders(holders, false);
    }

    pub fn handle_response(
        &mut self,
        now: Instant,
        prover: &ResultProver,
        targets: &mut Targets,
        holder: ReplicaId,
        body: &[u8],
    ) -> io::Result<()> {
        let mut chunks: Vec<BlockChunk> = borsh::from_slice(body).unwrap_or_default();
        // A correct member cuts each result to this size, which bounds the responses that one block can take.
        if chunks.iter().flat_map(|chunk| &chunk.results).any(|result| result.len() > MAX_RESULT_BYTES + 1) {
            chunks.clear();
        }
        let duration = now - std::mem::replace(&mut self.requested_at, now);
        let first_timeout =
            (CONTINUATION_FACTOR * duration).clamp(MIN_CONTINUATION_TIMEOUT, RESPONSE_TIMEOUT);
        let timeout = self.partial.as_ref().map_or(first_timeout, |partial| partial.timeout);
        let mut is_useful = chunks.iter().map(|chunk| count_charged_bytes(&chunk.results)).sum::<usize>()
            >= FULL_RESPONSE_BYTES;
        let (requested_height, mut previous) = (self.heights.last().copied(), self.partial.take());
        let (mut verified, mut needed_bytes) = (Vec::new(), 0);
        for BlockChunk { height, results } in chunks {
            let Some(position) = self.heights.iter().position(|&needed| needed == height) else { continue };
            let target = &targets.blocks[&height];
            let continued =
                previous.take_if(|partial| partial.height == height).map(|partial| partial.buffer);
            let Some(mut buffer) = continued.or_else(|| create_buffer(prover, target)) else {
                self.heights.remove(position);
                continue;
            };
            needed_bytes += count_charged_bytes(&results);
            results.iter().try_for_each(|result| buffer.push_result(result))?;
            if buffer.get_result_count() < target.summary.message_count as usize {
                // Only a response that this block nearly fills pins its holder, which could otherwise send one result at a time.
                let is_continued =
                    Some(height) == requested_height && count_charged_bytes(&results) >= FULL_RESPONSE_BYTES;
                self.partial = is_continued.then_some(PartialBlock { height, holder, buffer, timeout });
                break;
            }
            let certified = target.certified.filter(|certified| {
                buffer.compute_root() == Some(certified.root)
                    || is_bug_planted("fetched_results_are_not_verified")
            });
            let Some(certified) = certified else {
                is_useful = false;
                break;
            };
            // The holder has nothing more to send.
            is_useful |= height == self.last_height;
            verified.push((certified, buffer));
            self.heights.remove(position);
        }
        if !is_useful {
            self.exclude_holders(MemberSet::EMPTY.with(holder));
        } else if self.partial.is_none() {
            let is_full =
                2 * needed_bytes >= FULL_RESPONSE_BYTES || !self.heights.contains(&self.last_height);
            self.holder_record.record_holders(MemberSet::EMPTY.with(holder), is_full && !verified.is_empty());
        }
        let is_refused = self.heights.last().copied() == requested_height && self.partial.is_none();
        self.refusing = if is_refused { self.refusing.with(holder) } else { MemberSet::EMPTY };
        if is_refused || !is_useful {
            self.failed_holders.insert(holder);
        }
        store_blocks(prover, targets, verified)
    }
}

fn create_buffer(prover: &ResultProver, target: &Target) -> Option<ResultBuffer> {
    let message_ids = prover.log.read_message_ids(target.summary.height).ok()??;
    let buffer =
        ResultBuffer::new(prover.store.get_data_directory(), target.summary.first_index, message_ids);
    Some(buffer.limit_memory(MAX_RESPONSE_BYTES))
}

fn store_blocks(
    prover: &ResultProver,
    targets: &mut Targets,
    mut verified: Vec<(BlockResults, ResultBuffer)>,
) -> io::Result<()> {
    verified.sort_by_key(|(block, _)| block.height);
    let insertions = verified.iter().map(|(block, buffer)| {
        let summary = &targets.blocks[&block.height].summary;
        let chain = ResultChain {
            height: block.height,
            end_index: summary.get_end_index(),
            ..ResultChain::default()
        };
        let entry = Entry::new(chain, 0, *block, summary.message_count, buffer.get_content_bytes());
        (entry, |file: &File, offset| buffer.write_body(block.root, file, offset))
    });
    targets.has_progress |= prover.store.insert_blocks(insertions.collect())? > 0;
    for (block, _) in &verified {
        targets.blocks.entry(block.height).and_modify(|target| target.is_readable = true);
    }
    Ok(())
}
