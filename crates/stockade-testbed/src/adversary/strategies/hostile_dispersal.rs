//! Abuses dispersal as the owner of a lane. The modes `partial` and `inconsistent` need batches, so list
//! `partial_adverts` with the same targets after this strategy.

use std::{sync::Arc, time::Duration};

use serde::Deserialize;
use stockade_replica::wire::{Frame, Manifest, Shard, compute_shard_digest, encode_shards};
use stockade_types::{BULK_WINDOW_BYTES, Batch, Channel, LaneId, MemberSet, encode};

use super::{Achievement, Strategy};
use crate::adversary::context::{Context, Outgoing, Pacer};

/// Receivers reject a manifest with fewer relays.
const MIN_RELAY_COUNT: usize = 6;

#[derive(Clone, Copy, Default, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Mode {
    /// Disperses each batch of the main lane among the members other than the targets.
    #[default]
    Partial,
    /// Also gives the targets the shards of another run for the same offsets, so that they expect the batch.
    Inconsistent,
    /// Spends the targets' forwarding budget on runs of the bulk lane that nobody can restore.
    Drain,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct HostileDispersal {
    mode: Mode,
    /// For `drain`. Defaults to 30.
    runs_per_s: Option<u32>,
    /// For `drain`. Defaults to 128.
    run_bytes: Option<u32>,
    #[serde(skip)]
    pacer: Pacer,
    #[serde(skip)]
    drained_offset: u64,
    #[serde(skip)]
    dispersed_sequence: u64,
    #[serde(skip)]
    run_count: u64,
}

impl HostileDispersal {
    /// Codes `run` for `relays`, and sends those in `receivers` their shards.
    fn disperse_run(
        &mut self,
        context: &mut Context,
        (lane, start_offset, end_offset): (LaneId, u64, u64),
        run: Vec<u8>,
        (relays, receivers): (MemberSet, MemberSet),
    ) {
        let Some(member) = context.membership.epoch.get_member(context.id) else { return };
        if relays.len() < MIN_RELAY_COUNT {
            return;
        }
        let (incarnation, run_bytes) = (member.incarnation, run.len() as u32);
        let shards = encode_shards(run, relays.len());
        let shard_digests = shards.iter().map(|shard| compute_shard_digest(shard)).collect();
        let manifest = Arc::new(Manifest { incarnation, start_offset, run_bytes, relays, shard_digests });
        for (peer, bytes) in relays.iter().zip(shards).filter(|(peer, _)| receivers.contains(*peer)) {
            let frame = Frame::Shard(Shard { lane, end_offset, manifest: Some(manifest.clone()), bytes });
            context.send_frame(Outgoing { peer, channel: Channel::Batch, frame, delay: Duration::ZERO });
        }
        self.run_count += 1;
    }
}

impl Strategy for HostileDispersal {
    fn make_progress(&mut self, context: &mut Context) {
        if self.mode != Mode::Drain {
            return;
        }
        let run_bytes = self.run_bytes.unwrap_or(128).clamp(1, 500_000);
        let (relays, lane) = (context.membership.members.without(context.id), LaneId::bulk_of(context.id));
        let receivers = context.targets;
        for _ in 0..self.pacer.take_due_count(context.now.instant, self.runs_per_s.unwrap_or(30).into()) {
            let span = (lane, self.drained_offset, self.drained_offset + u64::from(run_bytes));
            if span.2 > BULK_WINDOW_BYTES {
                return;
            }
            self.drained_offset = span.2;
            // Two halves get different runs, so neither collects enough shards to find its run malformed.
            let first_half: MemberSet = receivers.iter().step_by(2).collect();
            for (byte, half) in [(0x35, first_half), (0xca, receivers - first_half)] {
                let run = (0..run_bytes).map(|index| byte ^ index as u8).collect();
                self.disperse_run(context, span, run, (relays, half));
            }
        }
    }

    fn edit_outgoing(&mut self, context: &mut Context, outgoing: &mut Outgoing) -> bool {
        let Frame::Batch(encoding) = &outgoing.frame else { return true };
        let is_own =
            Batch::decode_header(encoding).is_ok_and(|header| header.lane == LaneId::main_of(context.id));
        if self.mode == Mode::Drain || !is_own || context.targets.is_empty() {
            return true;
        }
        let Ok(batch) = Batch::decode(context.membership.group_id, encoding.clone()) else { return true };
        let victims = context.targets.without(context.get_leader());
        let served = context.get_honest_members() - victims;
        if batch.header.sequence > self.dispersed_sequence {
            self.dispersed_sequence = batch.header.sequence;
            let span = (batch.header.lane, batch.to_parent_tip().offset, batch.header.offset);
            let run = encode(&vec![encoding]);
            // Colluders complete the relays of a small group, and forward nothing.
            let padding = context
                .colluders
                .without(context.id)
                .iter()
                .take(MIN_RELAY_COUNT.saturating_sub(served.len()));
            if self.mode == Mode::Inconsistent {
                let relays = context.membership.members.without(context.id);
                self.disperse_run(context, span, run.iter().map(|byte| !byte).collect(), (relays, victims));
            }
            self.disperse_run(context, span, run, (padding.fold(served, MemberSet::with), served));
        }
        !served.without(context.get_leader()).contains(outgoing.peer)
    }

    fn get_achievement(&self) -> Achievement {
        Achievement::from_counts(&[("dispersed_run_count", self.run_count)])
    }
}
