//! Applies the reconciler's check of lane starts to whole blocks that arrive in ascending order, as a follower's do.
//!
//! Invariant: among consecutive blocks, only the first range of each lane can repeat batches, and each such block uses
//! the quota of its source.
//! Memory: one header with a tip per lane, and one quota per source.

use std::{collections::BTreeMap, sync::Arc};

use stockade_types::{Batch, BlockHeader, EpochChain, FinalBlock, HistoryReader, Instant, ReplicaId};

use super::{
    block_copy::{BlockCopy, LaneStarts},
    holders::Holders,
};

#[derive(Debug, Default)]
pub struct LaneCheck {
    /// Of the last accepted block. Its cut also has the lanes of the consecutive blocks before it.
    parent: Option<BlockHeader>,
    holders: Holders,
}

impl LaneCheck {
    /// Returns whether the block from `source` may be stored. Its header and `batches` must be verified.
    pub fn accept_block(
        &mut self,
        (now, epochs, reader): (Instant, &EpochChain, &dyn HistoryReader),
        source: ReplicaId,
        record: &FinalBlock,
        batches: &[Arc<Batch>],
    ) -> bool {
        let parent_height = record.header.height - 1;
        if self.parent.as_ref().is_none_or(|parent| parent.height != parent_height) {
            self.parent = reader.read_final_block(parent_height).map(|parent| parent.header.clone());
        }
        let batches = batches.iter().cloned().map(Some).collect();
        let copy = BlockCopy { batches, ..BlockCopy::new(record, false) };
        // No source is awaited, so this only advances the clock of the quotas.
        self.holders.charge_wait(now);
        let is_accepted = match copy.check_lane_starts(self.parent.as_ref(), epochs) {
            LaneStarts::Proven => true,
            LaneStarts::Unproven => self.holders.charge_unproven_block(source),
            LaneStarts::Contradicted => false,
        };
        if is_accepted {
            let tips = self.parent.iter().flat_map(|parent| &parent.cut).chain(&record.header.cut);
            let cut = tips.map(|tip| (tip.lane, *tip)).collect::<BTreeMap<_, _>>().into_values().collect();
            self.parent = Some(BlockHeader { cut, ..record.header.clone() });
        }
        is_accepted
    }
}
