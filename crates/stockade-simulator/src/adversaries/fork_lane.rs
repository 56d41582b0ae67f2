//! Sends some leaders a fork of its lanes, or its batches with an invalid signature.

use std::collections::BTreeMap;

use stockade_replica::wire::Frame;
use stockade_types::{Batch, BatchContent, Digest, LaneTip, MemberSet};

use super::{Context, Outgoing, Strategy, edit_frame};

#[derive(Default)]
pub(super) struct ForkLane {
    /// The victims, and whether they get invalid signatures instead of a fork.
    plan: Option<(MemberSet, bool)>,
    /// The tip of each batch's counterpart on the fork.
    counterparts: BTreeMap<Digest, LaneTip>,
}

impl Strategy for ForkLane {
    fn rewrite_frame(&mut self, context: &mut Context, outgoing: Outgoing) {
        let (victims, is_forging) =
            *self.plan.get_or_insert_with(|| (context.draw_victims(), context.identity.rng.bool()));
        let (identity, group_id) = (&context.identity, context.identity.epochs.get_group_id());
        let frame = edit_frame(outgoing.frame, |frame| {
            let Frame::Batch(encoding) = frame else { return };
            let Ok(batch) = Batch::decode(group_id, encoding.clone()) else { return };
            if !victims.contains(outgoing.peer) || batch.header.lane.get_owner() != identity.replica {
                return;
            }
            if is_forging {
                let mut bytes = encoding.to_vec();
                bytes[stockade_types::BATCH_PREFIX_BYTES - 64] ^= 1;
                *encoding = bytes.into();
            } else {
                let parent =
                    self.counterparts.get(&batch.header.parent).copied().unwrap_or(batch.to_parent_tip());
                let content = if batch.header.lane.is_bulk() {
                    BatchContent::Fragment {
                        bytes: batch.get_body().slice(1..),
                        is_last: batch.is_message_boundary(),
                    }
                } else {
                    BatchContent::Messages(batch.messages.iter().skip(1).cloned().collect())
                };
                let (incarnation, start_id) = (batch.header.incarnation, batch.header.start_id);
                let fork = Batch::seal_with_start_id(
                    group_id,
                    &identity.key,
                    incarnation,
                    start_id,
                    parent,
                    content,
                );
                self.counterparts.insert(batch.digest, fork.to_tip());
                *encoding = fork.encoding;
            }
        });
        context.send_frame(Outgoing { frame, ..outgoing });
    }
}
