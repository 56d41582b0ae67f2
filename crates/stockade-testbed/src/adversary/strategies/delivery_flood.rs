//! Floods the targets with batches and responses that they did not ask for.

use bytes::Bytes;
use serde::Deserialize;
use stockade_replica::wire::Frame;
use stockade_types::Channel;

use super::{Achievement, Strategy, get_batch_owner};
use crate::adversary::context::{Context, Outgoing, Pacer};

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct DeliveryFlood {
    /// Of each colluder, over all targets. Defaults to 4,000.
    deliveries_per_s: Option<u32>,
    /// Repeats only the own newest batch, which the standing request covers, so that no complaint is justified.
    within_quota: bool,
    #[serde(skip)]
    pacer: Pacer,
    #[serde(skip)]
    own_batch: Option<Bytes>,
    #[serde(skip)]
    foreign_batch: Option<Bytes>,
    #[serde(skip)]
    delivery_count: u64,
    #[serde(skip)]
    delivered_bytes: u64,
}

impl Strategy for DeliveryFlood {
    fn edit_incoming(
        &mut self,
        _context: &mut Context,
        _peer: stockade_types::ReplicaId,
        frame: &mut Frame,
    ) -> bool {
        if !self.within_quota && matches!(frame, Frame::Batch(_)) {
            self.foreign_batch = Some(frame.encode());
        }
        true
    }

    fn edit_outgoing(&mut self, context: &mut Context, outgoing: &mut Outgoing) -> bool {
        if get_batch_owner(&outgoing.frame) == Some(context.id) {
            self.own_batch = Some(outgoing.frame.encode());
        }
        true
    }

    fn make_progress(&mut self, context: &mut Context) {
        let targets = context.get_linked_targets();
        let due_count =
            self.pacer.take_due_count(context.now.instant, self.deliveries_per_s.unwrap_or(4_000).into());
        let batch = if self.within_quota { &self.own_batch } else { &self.foreign_batch };
        let Some(batch) = batch.as_ref().filter(|_| !targets.is_empty()) else { return };
        for _ in 0..due_count {
            let (round, index) = (self.delivery_count / targets.len() as u64, self.delivery_count as usize);
            let frame = match self.within_quota || round % 2 == 0 {
                true => batch.clone(),
                false => Frame::Response { request_id: u64::MAX - round, body: Some(batch.clone()) }.encode(),
            };
            self.delivery_count += 1;
            self.delivered_bytes += frame.len() as u64;
            context.send_encoded(targets[index % targets.len()], Channel::Repair, frame);
        }
    }

    fn get_achievement(&self) -> Achievement {
        Achievement::from_counts(&[
            ("delivery_count", self.delivery_count),
            ("delivered_bytes", self.delivered_bytes),
        ])
    }
}
