//! Advertises everything, but answers no request, sends no shard, and sends its own batches only to the leader.

use stockade_replica::{Protocol, wire::Frame};

use super::{Context, Outgoing, Strategy};

#[derive(Default)]
pub(super) struct WithholdData;

impl Strategy for WithholdData {
    fn rewrite_frame(&mut self, context: &mut Context, outgoing: Outgoing) {
        let is_withheld = match Frame::decode(outgoing.frame.clone()) {
            Ok(Frame::Response { .. } | Frame::Shard(_)) => true,
            Ok(Frame::Batch(_)) => outgoing.peer != context.replica.get_status(context.now).leader,
            _ => false,
        };
        if !is_withheld {
            context.send_frame(outgoing);
        }
    }

    fn serves_history(&self) -> bool {
        false
    }
}
