//! Abuses the coding of bodies. In every mode but `drain` a colluder must lead.
//!
//! The leader chooses who can decode: it gives honest relays one slice fewer than a body needs, and the colluders
//! forward theirs only to members other than the targets. Those members and the colluders certify the block on time,
//! while the targets have to request it, and the colluders ignore such requests.

use serde::Deserialize;
use stockade_gossip::{BodyId, CodedBody, Symbol};
use stockade_replica::wire::Frame;
use stockade_types::ReplicaId;

use super::{Achievement, Strategy, create_invalid_body, is_repair_request};
use crate::adversary::context::{Context, Outgoing, Pacer};

/// With fewer slices per body, the colluders' slices are too few to be decoded by anybody.
const MIN_NEEDED_SLICES: usize = 3;

#[derive(Clone, Copy, Default, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Mode {
    /// The skipped relays get no slice.
    #[default]
    Partial,
    /// The skipped relays get, and forward, the slices of another commitment.
    Inconsistent,
    /// Every honest relay gets the slices of a commitment that decodes to no block.
    Invalid,
    /// Fills the targets' symbol buffers with bodies that lack enough slices. All colluders send the same bodies.
    Drain,
    /// The skipped relays get a valid copy of the first relay's slice on time, so a body needs a colluder's slice.
    Duplicate,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct HostileDispersal {
    mode: Mode,
    /// For `drain`. Defaults to 30.
    runs_per_s: Option<u32>,
    /// For `drain`: the length of each body. Defaults to 128.
    run_bytes: Option<u32>,
    #[serde(skip)]
    pacer: Pacer,
    #[serde(skip)]
    run_count: u64,
    /// The newest body of this leader, and what the skipped relays get instead.
    #[serde(skip)]
    substitute: Option<(BodyId, CodedBody)>,
    #[serde(skip)]
    symbol_count: u64,
    /// For `duplicate`: the first relay's slice of the newest body.
    #[serde(skip)]
    first_slice: Vec<Symbol>,
}

impl HostileDispersal {
    fn create_substitute(&mut self, symbol: &Symbol) -> Option<Symbol> {
        if self.substitute.as_ref().is_none_or(|(body, _)| *body != symbol.body) {
            let BodyId { source, relay_count, body_bytes, .. } = symbol.body;
            self.run_count += 1;
            self.substitute = Some((
                symbol.body,
                create_invalid_body(source, relay_count.into(), body_bytes as usize, self.run_count)?,
            ));
        }
        self.substitute.as_ref()?.1.symbols.get(usize::from(symbol.index)).cloned()
    }
}

impl Strategy for HostileDispersal {
    fn make_progress(&mut self, context: &mut Context) {
        if self.mode != Mode::Drain {
            return;
        }
        let (leader, members) = (context.get_leader(), context.membership.members);
        let rank = members.without(leader).iter().position(|member| member == context.id).unwrap_or(0);
        for _ in 0..self.pacer.take_due_count(context.now.instant, self.runs_per_s.unwrap_or(30).into()) {
            self.run_count += 1;
            // Receivers keep the symbols that name the leader as their source, and those of their own source.
            let source = if self.run_count.is_multiple_of(4) { context.id } else { leader };
            let body_bytes = self.run_bytes.unwrap_or(128) as usize;
            let Some(body) = create_invalid_body(source, members.len() - 1, body_bytes, self.run_count)
            else {
                return;
            };
            let slice_length = body.symbols[0].layout.slice_length;
            for target in context.get_linked_targets() {
                for symbol in body.symbols.iter().skip(rank * slice_length).take(slice_length) {
                    self.symbol_count +=
                        u64::from(context.inject_frame(target, Frame::Symbol(symbol.clone()), true));
                }
            }
        }
    }

    fn filter_incoming(&mut self, context: &mut Context, peer: ReplicaId, frame: &Frame) -> bool {
        self.mode == Mode::Drain
            || !(is_repair_request(frame) && context.is_leader_hostile() && context.targets.contains(peer))
    }

    fn edit_outgoing(&mut self, context: &mut Context, outgoing: &mut Outgoing) -> bool {
        if let Some(status) = outgoing.get_status_mut().filter(|_| self.mode == Mode::Duplicate) {
            // The colluders' own replicas are late too, and stating that would dispute the delay.
            (status.position.is_late, status.position.suspected_until) = (false, 0);
        }
        let Frame::Symbol(symbol) = &mut outgoing.frame else { return true };
        let needed_count = symbol.layout.source_count.div_ceil(symbol.layout.slice_length);
        if self.mode == Mode::Drain
            || context.targets.is_empty()
            || !context.colluders.contains(symbol.body.source)
            || (needed_count < MIN_NEEDED_SLICES && self.mode != Mode::Invalid)
        {
            return true;
        }
        if self.mode == Mode::Duplicate {
            let Some(rank) = context.get_honest_members().iter().position(|relay| relay == outgoing.peer)
            else {
                return true;
            };
            if symbol.body.source == context.id && rank == 0 {
                self.first_slice.retain(|stored| stored.body == symbol.body);
                self.first_slice.push(symbol.clone());
            } else if symbol.body.source == context.id
                && rank + 2 >= needed_count
                && let Some(copy) =
                    self.first_slice.get(usize::from(symbol.index) % symbol.layout.slice_length)
            {
                *symbol = copy.clone();
                self.symbol_count += 1;
            }
            return true;
        }
        if symbol.body.source != context.id {
            return !context.targets.contains(outgoing.peer);
        }
        let favored = context.get_honest_members() - context.targets;
        let mut served = favored.iter().chain(context.targets.iter()).take(needed_count.saturating_sub(1));
        if self.mode != Mode::Invalid && served.any(|relay| relay == outgoing.peer) {
            return true;
        }
        self.symbol_count += 1;
        let substitute = (self.mode != Mode::Partial).then(|| self.create_substitute(symbol)).flatten();
        substitute.map(|substitute| *symbol = substitute).is_some()
    }

    fn get_achievement(&self) -> Achievement {
        Achievement::from_counts(&[("affected_symbol_count", self.symbol_count)])
    }
}
