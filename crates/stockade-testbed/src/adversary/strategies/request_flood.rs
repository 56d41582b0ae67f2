//! Asks the targets for everything, within the frame credit: recent batches, history, relayed lanes or queries.

use rand::RngExt;
use serde::Deserialize;
use stockade_replica::wire::{Artifact, Control, MAX_LANE_CREDITS};
use stockade_types::{Digest, HistoryRequest, LaneId, LaneTip};

use super::{Achievement, Strategy};
use crate::adversary::context::{Context, Outgoing, Pacer};

#[derive(Clone, Copy, Default, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Kind {
    Batches,
    History,
    Queries,
    /// All of the above, and standing requests for the busiest lanes.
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
    /// The final tips of the busiest honest lanes.
    #[serde(skip)]
    busiest_tips: Vec<LaneTip>,
    #[serde(skip)]
    request_count: u64,
    #[serde(skip)]
    response_bytes: u64,
}

impl Strategy for RequestFlood {
    fn make_progress(&mut self, context: &mut Context) {
        let due_count =
            self.pacer.take_due_count(context.now.instant, self.requests_per_s.unwrap_or(100).into());
        let tips =
            context.final_tips.values().filter(|tip| !context.colluders.contains(tip.lane.get_owner()));
        self.busiest_tips = tips.copied().collect();
        self.busiest_tips.sort_by_key(|tip| std::cmp::Reverse(tip.offset));
        self.busiest_tips.truncate(MAX_LANE_CREDITS);
        let Some(&tip) = self.busiest_tips.first() else { return };
        for target in context.get_linked_targets().repeat(due_count) {
            if !context.has_spare_credit(target) {
                continue;
            }
            self.request_count += 1;
            let kind = match self.kind {
                Kind::Mixed => [Kind::Batches, Kind::History, Kind::Queries][context.rng.random_range(0..3)],
                kind => kind,
            };
            let artifact = match kind {
                Kind::Queries => {
                    let nonce = Digest(context.rng.random());
                    context.send_control(target, Control::Query { nonce });
                    continue;
                }
                Kind::History => {
                    let height = context.rng.random_range(1..=context.position.height.max(1));
                    Artifact::History(HistoryRequest::Batches { height, first_entry: 0, entry_count: 1_000 })
                }
                _ => Artifact::Batches { lane: tip.lane, first: 1, last: tip.sequence, digest: None },
            };
            context.send_request(target, artifact);
        }
    }

    fn edit_outgoing(&mut self, context: &mut Context, outgoing: &mut Outgoing) -> bool {
        let (peer, is_relaying) =
            (outgoing.peer, self.kind == Kind::Mixed && context.targets.contains(outgoing.peer));
        if let Some(status) = outgoing.get_status_mut().filter(|_| is_relaying) {
            let lanes =
                self.busiest_tips.iter().map(|tip| tip.lane).filter(|&lane| lane != LaneId::main_of(peer));
            status.lane_credits.extend(lanes.map(|lane| (lane, u64::MAX)));
            status.lane_credits.truncate(MAX_LANE_CREDITS);
            status.requests_proposals = true;
            // A relay sends only what the requester has not advertised.
            status.adverts.retain(|advert| self.busiest_tips.iter().all(|tip| tip.lane.0 != advert.slot));
        }
        true
    }

    fn edit_incoming(
        &mut self,
        _context: &mut Context,
        peer: stockade_types::ReplicaId,
        frame: &mut stockade_replica::wire::Frame,
    ) -> bool {
        // The replica would blame the relay for a batch that only this strategy requested.
        super::get_batch_owner(frame).is_none_or(|owner| owner == peer)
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
