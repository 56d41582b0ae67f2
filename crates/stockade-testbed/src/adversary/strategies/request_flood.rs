//! Asks the targets for everything, within the frame credit: recent blocks, history or queries.

use rand::RngExt;
use serde::Deserialize;
use stockade_replica::{
    BlockContent, BlockRequest, CatchUpRequest, Purpose,
    wire::{Artifact, BlockArtifact, Control},
};
use stockade_types::{Digest, HistoryRequest};

use super::{Achievement, Strategy};
use crate::adversary::context::{Context, Pacer};

#[derive(Clone, Copy, Default, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Kind {
    Batches,
    History,
    Queries,
    /// All of the above.
    #[default]
    Mixed,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct RequestFlood {
    kind: Kind,
    /// From each colluder to each target. Defaults to 100, which is what a correct member may send.
    requests_per_s: Option<u32>,
    #[serde(skip)]
    pacer: Pacer,
    #[serde(skip)]
    request_count: u64,
    #[serde(skip)]
    response_bytes: u64,
}

impl Strategy for RequestFlood {
    fn make_progress(&mut self, context: &mut Context) {
        let due_count =
            self.pacer.take_due_count(context.now.instant, self.requests_per_s.unwrap_or(100).into());
        let Some((height, digest, ranges)) = context.recent_block.clone().filter(|_| due_count > 0) else {
            return;
        };
        for target in context.get_linked_targets().repeat(due_count) {
            let rng = &mut context.rng;
            let kind = match self.kind {
                Kind::Mixed => [Kind::Batches, Kind::History, Kind::Queries][rng.random_range(0..3)],
                kind => kind,
            };
            let old_height = rng.random_range(1..=height.max(1));
            let artifact = match (kind, rng.random_range(0..8)) {
                (Kind::Queries, _) => None,
                (Kind::History, index @ (0 | 1)) => {
                    Some(Artifact::CatchUp(CatchUpRequest::Blocks(BlockRequest {
                        purpose: Purpose::Backfill,
                        first_height: 1,
                        last_height: old_height,
                        content: [
                            BlockContent::Listing { holder: target },
                            BlockContent::Items { first_item: 0 },
                        ][index],
                    })))
                }
                (Kind::History, _) => {
                    let request =
                        HistoryRequest::Batches { height: old_height, first_entry: 0, entry_count: 1_000 };
                    Some(Artifact::CatchUp(CatchUpRequest::History(request)))
                }
                (_, 0) => Some(Artifact::Block(BlockArtifact::Proposals { height, digest, count: u8::MAX })),
                _ => Some(Artifact::Block(BlockArtifact::Batches { height, digest, ranges: ranges.clone() })),
            };
            let nonce = Digest(rng.random());
            self.request_count += u64::from(match artifact {
                Some(artifact) => context.send_request(target, artifact),
                None => context.send_control(target, Control::Query { nonce }),
            });
        }
    }

    fn observe_response(&mut self, frame_bytes: usize) {
        self.response_bytes += frame_bytes as u64;
    }

    fn get_achievement(&self) -> Achievement {
        Achievement::from_counts(&[
            ("request_count", self.request_count),
            ("response_bytes", self.response_bytes),
        ])
    }
}
