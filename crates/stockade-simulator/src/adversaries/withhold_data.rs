//! Votes, and so advertises every block, but answers no request and forwards no slice.

use stockade_replica::wire::Frame;

use super::{Context, Outgoing, Strategy};

#[derive(Default)]
pub(super) struct WithholdData;

impl Strategy for WithholdData {
    fn rewrite_frame(&mut self, context: &mut Context, outgoing: Outgoing) {
        match Frame::decode(outgoing.frame.clone()) {
            Ok(Frame::Response { .. }) => {}
            Ok(Frame::Symbol(symbol)) if symbol.body.source != context.identity.replica => {}
            _ => context.send_frame(outgoing),
        }
    }

    fn serves_history(&self) -> bool {
        false
    }
}
