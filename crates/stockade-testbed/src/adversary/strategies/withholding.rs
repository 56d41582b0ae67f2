//! Advertises everything that it holds, then stalls, trickles or corrupts whatever the targets expect from it: its
//! slices, and its responses to requests for repairs, history, snapshots and service artifacts.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use serde::Deserialize;
use stockade_replica::{
    CatchUpRequest, Output,
    wire::{Artifact, Frame},
};
use stockade_types::{Channel, Instant, ReplicaId, encode};

use super::{Achievement, Strategy, alter_batch_signature, corrupt_symbol};
use crate::adversary::context::{Context, Delayed, Outgoing};

#[derive(Clone, Copy, Default, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Mode {
    /// Sends just before the fetch timeout.
    #[default]
    Stall,
    /// Sends one symbol of a slice or one batch of a repair, just before the requester would ask another holder.
    Trickle,
    /// Sends wrong content at once.
    Corrupt,
    /// Answers at once with the right batches and invalid signatures, which the digests do not cover.
    AlterSignatures,
    /// Each response in turn is stalled, trickled or altered. No complaint is justified.
    Mixed,
}

#[derive(Clone, Copy, PartialEq)]
enum FetchKind {
    Repair,
    History,
    ServiceArtifact,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct Withholding {
    mode: Mode,
    /// Defaults to 1,900 for `stall` and to 30 for `trickle`.
    delay_ms: Option<u32>,
    /// The run is invalid unless the colluders together withheld this many responses of the kind.
    min_repair_fetches: u32,
    min_history_fetches: u32,
    min_artifact_fetches: u32,
    /// The first and the last wake-up during the strategy.
    #[serde(skip)]
    active_range: Option<(Instant, Instant)>,
    /// The requests since the previous wake-up, all of which the replica answers in this one.
    #[serde(skip)]
    requests: BTreeMap<(ReplicaId, u64), FetchKind>,
    /// Indexed by [`FetchKind`].
    #[serde(skip)]
    fetch_counts: [u64; 3],
    #[serde(skip)]
    symbol_count: u64,
}

/// Splits a repair response into the batches of each range.
fn decode_ranges(mut body: &[u8]) -> Option<Vec<Vec<Bytes>>> {
    let mut ranges = Vec::new();
    while !body.is_empty() {
        let batches: Vec<Bytes> = borsh::BorshDeserialize::deserialize(&mut body).ok()?;
        batches.iter().all(|batch| stockade_types::Batch::decode_header(batch).is_ok()).then_some(())?;
        ranges.push(batches);
    }
    Some(ranges)
}

impl Withholding {
    fn get_mode(&self) -> Mode {
        let fetch_count = self.fetch_counts.iter().sum::<u64>() as usize;
        match self.mode {
            Mode::Mixed => [Mode::Stall, Mode::Trickle, Mode::AlterSignatures][fetch_count % 3],
            mode => mode,
        }
    }

    fn get_delay(&self) -> Duration {
        let default_ms = match self.get_mode() {
            Mode::Stall | Mode::Mixed => 1_900,
            Mode::Trickle => 30,
            Mode::Corrupt | Mode::AlterSignatures => 0,
        };
        Duration::from_millis(self.delay_ms.unwrap_or(default_ms).into())
    }

    fn edit_body(&self, kind: FetchKind, body: &Bytes) -> Bytes {
        match (self.get_mode(), (kind == FetchKind::Repair).then(|| decode_ranges(body)).flatten()) {
            (Mode::Trickle, Some(ranges)) => {
                encode(&ranges.iter().take(1).flatten().take(1).collect::<Vec<_>>()).into()
            }
            (Mode::AlterSignatures, Some(ranges)) => {
                let alter_range = |range: &Vec<Bytes>| {
                    encode(&range.iter().map(|batch| alter_batch_signature(batch)).collect::<Vec<_>>())
                };
                ranges.iter().flat_map(alter_range).collect()
            }
            (Mode::Corrupt, _) => {
                let mut corrupted = body.to_vec();
                corrupted.iter_mut().skip(body.len() / 2).for_each(|byte| *byte ^= 1);
                corrupted.into()
            }
            _ => body.clone(),
        }
    }
}

impl Strategy for Withholding {
    fn make_progress(&mut self, context: &mut Context) {
        self.active_range.get_or_insert((context.now.instant, context.now.instant)).1 = context.now.instant;
    }

    fn filter_incoming(&mut self, context: &mut Context, peer: ReplicaId, frame: &Frame) -> bool {
        if let Frame::Request { request_id, artifact, .. } = frame
            && context.targets.contains(peer)
        {
            let kind = match artifact {
                Artifact::Block(_) => FetchKind::Repair,
                Artifact::CatchUp(CatchUpRequest::Artifact { .. }) => FetchKind::ServiceArtifact,
                Artifact::CatchUp(_) => FetchKind::History,
            };
            self.requests.insert((peer, *request_id), kind);
        }
        true
    }

    fn edit_outgoing(&mut self, context: &mut Context, outgoing: &mut Outgoing) -> bool {
        match &mut outgoing.frame {
            Frame::Response { request_id, body } => {
                if let Some(kind) = self.requests.remove(&(outgoing.peer, *request_id)) {
                    *body = body.as_ref().map(|body| self.edit_body(kind, body));
                    outgoing.delay = self.get_delay();
                    self.fetch_counts[kind as usize] += 1;
                }
            }
            Frame::Symbol(symbol)
                if symbol.body.source != context.id && context.targets.contains(outgoing.peer) =>
            {
                self.symbol_count += 1;
                outgoing.delay = self.get_delay();
                match self.get_mode() {
                    Mode::Stall | Mode::Mixed => {}
                    Mode::Trickle => {
                        // The first symbol with a Merkle path: receivers do not count a pathless one alone.
                        let position = usize::from(symbol.index) % symbol.layout.slice_length;
                        return position == symbol.layout.pathless_count;
                    }
                    Mode::Corrupt | Mode::AlterSignatures => *symbol = corrupt_symbol(symbol),
                }
            }
            _ => {}
        }
        true
    }

    fn filter_output(&mut self, context: &mut Context, output: &Output) -> bool {
        let &Output::ServeHistory { peer, request_id, .. } = output else { return true };
        if self.requests.remove(&(peer, request_id)).is_none() {
            return true;
        }
        if self.mode == Mode::Corrupt {
            let frame = Frame::Response { request_id, body: Some(vec![0x5a; 200_000].into()) };
            context.send_encoded(peer, Channel::Sync, frame.encode());
        } else {
            context.delay_item(peer, self.get_delay(), Delayed::Output(output.clone()));
        }
        self.fetch_counts[FetchKind::History as usize] += 1;
        false
    }

    /// Without a minimum, the colluders together must withhold one item per second.
    fn get_achievement(&self) -> Achievement {
        let [repair_count, history_count, artifact_count] = self.fetch_counts;
        let active_s = self.active_range.map_or(0.0, |(start, end)| (end - start).as_secs_f64());
        let minimums = [self.min_repair_fetches, self.min_history_fetches, self.min_artifact_fetches];
        // Half a fetch absorbs the rounding of the members' shares.
        let shares = (self.fetch_counts.iter().zip(minimums).filter(|(_, minimum)| *minimum > 0))
            .map(|(&count, minimum)| count as f64 / (f64::from(minimum) - 0.5));
        let item_count = self.symbol_count + repair_count + history_count + artifact_count;
        let achievement = Achievement::from_counts(&[
            ("withheld_symbol_count", self.symbol_count),
            ("withheld_repair_fetch_count", repair_count),
            ("withheld_history_fetch_count", history_count),
            ("withheld_artifact_fetch_count", artifact_count),
        ]);
        Achievement {
            execution_share: shares.reduce(f64::min).unwrap_or(item_count as f64 / active_s.max(1.0)),
            ..achievement
        }
    }
}
