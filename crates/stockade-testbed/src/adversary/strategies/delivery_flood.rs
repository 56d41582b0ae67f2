//! Floods the targets with batches, symbols and responses that they do not need.

use bytes::Bytes;
use serde::Deserialize;
use stockade_gossip::Symbol;
use stockade_replica::{Output, wire::Frame};
use stockade_types::{LogRecord, ReplicaId};

use super::{Achievement, Strategy};
use crate::adversary::context::{Context, Pacer};

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct DeliveryFlood {
    /// Of each colluder, over all targets. Defaults to 4,000.
    deliveries_per_s: Option<u32>,
    /// Repeats only the own newest batch and the newest symbol within the credit, so that no complaint is justified.
    within_quota: bool,
    #[serde(skip)]
    pacer: Pacer,
    /// The newest own batch, or beyond the quota that of any lane.
    #[serde(skip)]
    batch: Option<Bytes>,
    #[serde(skip)]
    symbol: Option<Symbol>,
    #[serde(skip)]
    attempt_count: usize,
    #[serde(skip)]
    delivery_count: u64,
}

impl Strategy for DeliveryFlood {
    fn filter_incoming(&mut self, _context: &mut Context, _peer: ReplicaId, frame: &Frame) -> bool {
        if let Frame::Symbol(symbol) = frame {
            self.symbol = Some(symbol.clone());
        }
        true
    }

    fn filter_output(&mut self, context: &mut Context, output: &Output) -> bool {
        if let Output::Append(LogRecord::Batch(batch)) = output
            && (!self.within_quota || batch.header.lane.get_owner() == context.id)
        {
            self.batch = Some(batch.encoding.clone());
        }
        true
    }

    fn make_progress(&mut self, context: &mut Context) {
        let targets = context.get_linked_targets();
        let due_count =
            self.pacer.take_due_count(context.now.instant, self.deliveries_per_s.unwrap_or(4_000).into());
        let Some(batch) = self.batch.as_ref().filter(|_| !targets.is_empty()) else { return };
        for _ in 0..due_count {
            self.attempt_count += 1;
            let (round, target) =
                (self.attempt_count / targets.len(), targets[self.attempt_count % targets.len()]);
            let frame = match (round % 3, &self.symbol) {
                (0, _) if self.within_quota => {
                    Frame::OverdueBatch(stockade_types::encode(&vec![batch]).into())
                }
                (0, _) => Frame::Response { request_id: u64::MAX - round as u64, body: Some(batch.clone()) },
                (1, Some(symbol)) => Frame::Symbol(symbol.clone()),
                _ => Frame::Batch(batch.clone()),
            };
            self.delivery_count += u64::from(context.inject_frame(target, frame, self.within_quota));
        }
    }

    fn get_achievement(&self) -> Achievement {
        Achievement::from_counts(&[("delivery_count", self.delivery_count)])
    }
}
