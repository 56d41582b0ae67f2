//! What a hostile member states and serves. It knows the whole history, and claims all of it.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use stockade_types::{Digest, FinalBlock, HistoryReader};

use crate::{
    CatchUpRequest,
    history::tests::fixture::{History, serve_body},
};

#[derive(Clone, Copy, Debug)]
pub enum Strategy {
    Silence,
    /// It answers listings, and no request for items.
    Withholding,
    FlippedBytes,
    /// Its records state another expiry.
    FalseExpiry,
    /// Its records repeat a batch of the preceding block.
    RepeatedBatches,
    /// Its records list a false batch in a lane that it calls unreadable, which no check can refute.
    FalseLostBatches,
}

struct ForgedHistory<'a>(&'a History, Strategy);

impl Strategy {
    pub fn draw(random: &mut fastrand::Rng) -> Self {
        use Strategy::*;
        [Silence, Withholding, FlippedBytes, FalseExpiry, RepeatedBatches, FalseLostBatches]
            [random.usize(..6)]
    }

    /// Returns `None` for no response, and otherwise its body.
    pub fn answer_request(self, history: &History, request: CatchUpRequest) -> Option<Option<Bytes>> {
        let body = serve_body(&ForgedHistory(history, self), request);
        let is_listing = matches!(request, CatchUpRequest::Blocks(request) if matches!(request.content, crate::BlockContent::Listing { .. }));
        match self {
            Self::Silence => None,
            Self::Withholding => is_listing.then_some(body),
            Self::FlippedBytes if !is_listing => Some(body.map(|body| {
                let mut body = body.to_vec();
                *body.last_mut().unwrap() ^= 1;
                body.into()
            })),
            _ => Some(body),
        }
    }
}

impl ForgedHistory<'_> {
    fn read_block(&self, height: u64) -> Option<(FinalBlock, Vec<Option<Bytes>>)> {
        let get_block = |height: u64| self.0.blocks.get(height.checked_sub(1)? as usize);
        let (record, batches) = get_block(height)?;
        let (mut record, mut batches) =
            (FinalBlock::clone(record), Vec::from_iter(batches.iter().cloned().map(Some)));
        match (self.1, get_block(height - 1)) {
            _ if batches.is_empty() => {}
            (Strategy::FalseExpiry, _) => record.messages[0].expires_at_ms += 1,
            (Strategy::RepeatedBatches, Some((parent, parent_batches))) if !parent_batches.is_empty() => {
                record.batches.insert(0, parent.batches[1]);
                batches.insert(0, Some(parent_batches[1].clone()));
                record.messages.iter_mut().for_each(|message| message.batch_index += 1);
            }
            (Strategy::FalseLostBatches, _) => {
                record.batches[0].digest = Digest::ZERO;
                batches[..2].fill(None);
            }
            _ => {}
        }
        Some((record, batches))
    }
}

impl HistoryReader for ForgedHistory<'_> {
    fn read_final_block(&self, height: u64) -> Option<Arc<FinalBlock>> {
        self.read_block(height).map(|(record, _)| Arc::new(record))
    }

    fn read_batches(&self, height: u64, batch_indexes: Range<usize>) -> Option<Vec<Bytes>> {
        self.read_block(height)?.1.get(batch_indexes)?.iter().cloned().collect()
    }
}
