//! As the leader, signs occasional proposals with an invented tip or an extreme value in one field.

use stockade_types::{Digest, FORMAT_VERSION};

use super::{Context, LeaderBlock, Strategy};

#[derive(Default)]
pub(super) struct InvalidProposals;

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
            _ => return false,
        }
        let (block, members) = (block.with_header(&context.identity.key, header), context.get_members());
        context.send_frames(block.create_frames(context.identity.replica, members, members));
        true
    }
}
