//! Mishandles the slices that the member should forward to the targets. With only some members as targets, that is
//! selective forwarding.

use std::time::Duration;

use serde::Deserialize;
use stockade_gossip::Symbol;
use stockade_replica::wire::Frame;
use stockade_types::ReplicaId;

use super::{Achievement, Strategy, corrupt_symbol};
use crate::adversary::context::{Context, Outgoing};

#[derive(Clone, Copy, Default, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Mode {
    #[default]
    Withhold,
    /// Alters every symbol.
    Corrupt,
    /// Alters only the last symbol of each slice, so that the receiver verifies the whole slice.
    CorruptLast,
    /// Sends one valid symbol in place of each, so that the receiver's count overstates what it can decode.
    Repeat,
    Delay,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct HostileRelay {
    mode: Mode,
    /// For `delay`. Defaults to 150.
    delay_ms: Option<u32>,
    /// The first symbol with a Merkle path in the newest slice. Receivers do not count copies of a pathless one.
    #[serde(skip)]
    first_symbol: Option<Symbol>,
    #[serde(skip)]
    symbol_count: u64,
}

impl Strategy for HostileRelay {
    fn filter_incoming(&mut self, _context: &mut Context, peer: ReplicaId, frame: &Frame) -> bool {
        if let Frame::Symbol(symbol) = frame
            && symbol.body.source == peer
            && symbol.has_path()
            && self.first_symbol.as_ref().is_none_or(|first| first.body != symbol.body)
        {
            self.first_symbol = Some(symbol.clone());
        }
        true
    }

    fn edit_outgoing(&mut self, context: &mut Context, outgoing: &mut Outgoing) -> bool {
        let Frame::Symbol(symbol) = &mut outgoing.frame else { return true };
        if symbol.body.source == context.id || !context.targets.contains(outgoing.peer) {
            return true;
        }
        self.symbol_count += 1;
        let is_last = (usize::from(symbol.index) + 1).is_multiple_of(symbol.layout.slice_length);
        match self.mode {
            Mode::Withhold => return false,
            Mode::CorruptLast if !is_last => {}
            Mode::Corrupt | Mode::CorruptLast => *symbol = corrupt_symbol(symbol),
            Mode::Repeat => self.first_symbol.iter().for_each(|first| *symbol = first.clone()),
            Mode::Delay => outgoing.delay = Duration::from_millis(self.delay_ms.unwrap_or(150).into()),
        }
        true
    }

    fn get_achievement(&self) -> Achievement {
        Achievement::from_counts(&[("affected_symbol_count", self.symbol_count)])
    }
}
