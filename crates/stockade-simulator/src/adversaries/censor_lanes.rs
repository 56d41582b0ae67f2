//! Ignores the batches and adverts of `f` honest members, so that it omits their lanes while it leads.

use bytes::Bytes;
use stockade_replica::wire::{Control, Frame};
use stockade_types::{Batch, LaneId, MemberSet, ReplicaId};

use super::{Context, Strategy, edit_frame};

#[derive(Default)]
pub(super) struct CensorLanes;

impl Strategy for CensorLanes {
    fn filter_input(&mut self, context: &mut Context, _peer: ReplicaId, frame: Bytes) -> Option<Bytes> {
        let honest_members = context.get_honest_members();
        let max_faulty = context.identity.epochs.get_newest().thresholds.max_faulty;
        let victims: MemberSet =
            honest_members.iter().skip(honest_members.len().saturating_sub(max_faulty)).collect();
        let is_censored = |lane: LaneId| victims.contains(lane.get_owner());
        if let Ok(Frame::Batch(encoding)) = Frame::decode(frame.clone())
            && Batch::decode_header(&encoding).is_ok_and(|header| is_censored(header.lane))
        {
            return None;
        }
        Some(edit_frame(frame, |frame| {
            if let Frame::Control { body: Control::Status(status), .. } = frame {
                status.adverts.retain(|advert| !is_censored(LaneId(advert.slot)));
            }
        }))
    }
}
