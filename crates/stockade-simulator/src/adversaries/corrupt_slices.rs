//! As a relay, gives each peer its slice, a corrupted one, the slice of an invented body, or nothing.

use stockade_gossip::CodedBody;
use stockade_replica::wire::Frame;

use super::{Context, Outgoing, Strategy};

#[derive(Default)]
pub(super) struct CorruptSlices;

impl Strategy for CorruptSlices {
    fn rewrite_frame(&mut self, context: &mut Context, mut outgoing: Outgoing) {
        if let Ok(Frame::Symbol(symbol)) = Frame::decode(outgoing.frame.clone())
            && symbol.body.source != context.identity.replica
        {
            // Derived from the body, so that colluders treat a peer alike.
            match (usize::from(symbol.body.root[0]) + outgoing.peer.to_index()) % 4 {
                0 => return,
                1 => {
                    let mut bytes = outgoing.frame.to_vec();
                    *bytes.last_mut().expect("a symbol has data") ^= 1;
                    outgoing.frame = bytes.into();
                }
                2 => {
                    let invented = CodedBody::encode(
                        symbol.body.source,
                        symbol.layout.relay_count,
                        symbol.body.root.into(),
                    );
                    outgoing.frame = invented.expect("the relay count is valid").symbols[0].frame.clone();
                }
                _ => {}
            }
        }
        context.send_frame(outgoing);
    }
}
