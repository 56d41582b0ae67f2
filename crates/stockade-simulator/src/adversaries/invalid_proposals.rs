//! As the leader, signs occasional proposals with an invented tip, an extreme value in one field, or a message and a
//! timestamp that are both far ahead.

use stockade_types::{Batch, BatchContent, BlockHeader, Digest, FORMAT_VERSION, LaneId, Message};

use super::{Context, LeaderBlock, Strategy};

#[derive(Default)]
pub(super) struct InvalidProposals;

/// Returns a block in place of `header` that is valid but for its timestamp, if the own lane's proposed batches are final.
fn create_future_block(context: &Context, header: BlockHeader) -> Option<LeaderBlock> {
    let (identity, timestamp_ms) = (&context.identity, header.timestamp_ms + 365 * 86_400_000);
    let membership = identity.epochs.get_newest();
    let incarnation = membership.epoch.get_member(identity.replica)?.incarnation;
    let content =
        BatchContent::Messages(vec![Message::new(header.group_id, &[0; 16], timestamp_ms, &[]).ok()?]);
    let parent = context.get_final_tip(LaneId::main_of(identity.replica));
    let batch = Batch::seal(header.group_id, &identity.key, incarnation, parent, content);
    let header =
        BlockHeader { timestamp_ms, backlog_bytes: batch.charge_bytes, cut: vec![batch.to_tip()], ..header };
    Some(LeaderBlock::new(membership, &identity.key, header.view, header, &[&batch]))
}

impl Strategy for InvalidProposals {
    fn rewrite_block(&mut self, context: &mut Context, block: &LeaderBlock) -> bool {
        let mut header = block.get_header().clone();
        let [selector, extreme_index, ..] = block.signed.proposal.digest.0;
        let extreme = [0, 1, 4_102_444_800_000, i64::MAX as u64, u64::MAX][usize::from(extreme_index) % 5];
        match (selector % 64, header.cut.first_mut()) {
            (0, Some(tip)) => tip.digest = Digest::ZERO,
            (1, Some(tip)) => tip.sequence = extreme,
            (2, Some(tip)) => tip.offset = extreme,
            (3, Some(tip)) => {
                (tip.offset, header.backlog_bytes) = (tip.offset - 1, header.backlog_bytes.saturating_sub(1))
            }
            (4, _) => header.timestamp_ms = extreme,
            (5, _) => header.backlog_bytes = extreme,
            (6, _) => header.height = extreme,
            (7, _) => header.parent = Digest::ZERO,
            (8, _) => {
                (header.format_version, header.next_epoch, header.cut) =
                    (FORMAT_VERSION, Some(Digest::ZERO), Vec::new())
            }
            (9..=16, _) => {
                let Some(block) = create_future_block(context, header) else { return false };
                let members = context.get_members();
                context.send_frames(block.create_frames(context.identity.replica, members, members));
                return true;
            }
            _ => return false,
        }
        let (block, members) = (block.with_header(&context.identity.key, header), context.get_members());
        context.send_frames(block.create_frames(context.identity.replica, members, members));
        true
    }
}
