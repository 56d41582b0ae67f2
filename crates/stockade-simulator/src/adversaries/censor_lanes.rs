//! Ignores the batches of `f` honest members, so that it omits their lanes while it leads.

use bytes::Bytes;
use stockade_replica::wire::{Frame, list_batches};
use stockade_types::{Batch, MemberSet, ReplicaId};

use super::{Context, Strategy};

#[derive(Default)]
pub(super) struct CensorLanes;

impl Strategy for CensorLanes {
    fn filter_input(&mut self, context: &mut Context, _peer: ReplicaId, frame: Bytes) -> Option<Bytes> {
        let honest_members = context.get_honest_members();
        let max_faulty = context.identity.epochs.get_newest().thresholds.max_faulty;
        let victims: MemberSet =
            honest_members.iter().skip(honest_members.len().saturating_sub(max_faulty)).collect();
        let batches = Frame::decode(frame.clone()).map_or(Vec::new(), |frame| list_batches(&frame));
        let mut headers = batches.iter().filter_map(|encoding| Batch::decode_header(encoding).ok());
        let is_censored = headers.any(|header| victims.contains(header.lane.get_owner()));
        (!is_censored).then_some(frame)
    }
}
