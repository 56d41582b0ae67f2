//! As the leader, signs occasional proposals with an invented tip or an extreme value in one field.

use stockade_replica::wire::Frame;
use stockade_types::Digest;

use super::{Context, Outgoing, Strategy, edit_frame, sign_proposal};

#[derive(Default)]
pub(super) struct InvalidProposals;

impl Strategy for InvalidProposals {
    fn rewrite_frame(&mut self, context: &mut Context, outgoing: Outgoing) {
        let frame = edit_frame(outgoing.frame, |frame| {
            let Frame::Proposal(proposal) = frame else { return };
            let mut header = proposal.header.clone();
            // Derived from the block, so that every member gets the same proposal.
            let [selector, extreme_index, ..] = proposal.digest.0;
            let extreme =
                [0, 1, 4_102_444_800_000, i64::MAX as u64, u64::MAX][usize::from(extreme_index) % 5];
            match (selector % 64, header.cut.first_mut()) {
                (0, Some(tip)) => tip.digest = Digest::ZERO,
                (1, Some(tip)) => tip.sequence = extreme,
                (2, Some(tip)) => tip.offset = extreme,
                (3, Some(tip)) => {
                    (tip.offset, header.backlog_bytes) =
                        (tip.offset - 1, header.backlog_bytes.saturating_sub(1))
                }
                (4, _) => header.timestamp_ms = extreme,
                (5, _) => header.backlog_bytes = extreme,
                (6, _) => header.height = extreme,
                (7, _) => header.parent = Digest::ZERO,
                (8, _) => (header.next_epoch, header.cut) = (Some(Digest::ZERO), Vec::new()),
                _ => return,
            }
            *proposal = sign_proposal(&context.identity.key, proposal.view, header);
        });
        context.send_frame(Outgoing { frame, ..outgoing });
    }
}
