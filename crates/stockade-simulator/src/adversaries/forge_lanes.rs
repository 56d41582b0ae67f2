//! Replaces its own batches with chains that start at a final tip: long forks of either lane, invalid signatures,
//! misstated offsets, unfinished messages and distant sequences. It offers other forks to the members as overdue.

use std::time::Duration;

use stockade_replica::wire::Frame;
use stockade_types::{Batch, BatchContent, Channel, Instant, LaneId, LaneTip, SecretKey};

use super::{Context, Outgoing, Strategy, create_overdue_frame};

#[derive(Default)]
pub(super) struct ForgeLanes {
    next_chain: Instant,
}

fn seal_batch(context: &mut Context, key: &SecretKey, parent: LaneTip, is_last: bool) -> Batch {
    let (membership, byte) = (context.identity.epochs.get_newest(), context.identity.rng.u8(..));
    let incarnation =
        membership.epoch.get_member(context.identity.replica).map_or(0, |member| member.incarnation);
    let content = match (parent.lane.is_bulk(), is_last) {
        (true, _) => BatchContent::Fragment { bytes: vec![byte; 100].into(), is_last },
        (false, true) => BatchContent::Record(vec![byte].into()),
        (false, false) => BatchContent::Messages(Vec::new()),
    };
    Batch::seal(membership.group_id, key, incarnation, parent, content)
}

impl Strategy for ForgeLanes {
    fn rewrite_frame(&mut self, context: &mut Context, outgoing: Outgoing) {
        if !matches!(Frame::decode(outgoing.frame.clone()), Ok(Frame::Batch(_))) {
            context.send_frame(outgoing);
        }
    }

    fn make_progress(&mut self, context: &mut Context) {
        if context.now.instant < self.next_chain {
            return;
        }
        let (key, rng) = (context.identity.key.clone(), &mut context.identity.rng);
        self.next_chain = context.now.instant + Duration::from_millis(200 << rng.u8(..5));
        let lane = LaneId::both_of(context.identity.replica)[rng.usize(..2)];
        let (batch_count, defect) = ([1, 2, 10, 150][rng.usize(..4)], rng.u8(..8));
        let (final_tip, leader) = (context.get_final_tip(lane), context.status.leader);
        let mut tip = match defect {
            0 => LaneTip { sequence: final_tip.sequence + (1 << 40), ..final_tip },
            1 => LaneTip { sequence: final_tip.sequence + 1, ..final_tip },
            2 => LaneTip { offset: final_tip.offset / 2, ..final_tip },
            _ => final_tip,
        };
        for index in 1..=batch_count {
            let is_last = index == batch_count;
            let signer = if defect == 3 && !is_last { &SecretKey::from_seed([0; 32]) } else { &key };
            let batch = seal_batch(context, signer, tip, is_last && defect != 4);
            tip = batch.to_tip();
            let frame = Frame::Batch(batch.encoding).encode();
            context.send_frame(Outgoing { peer: leader, channel: Channel::Batch, frame });
        }
        for peer in context.draw_victims().iter() {
            let mut chain = vec![seal_batch(context, &SecretKey::from_seed([0; 32]), final_tip, false)];
            for is_last in (0..context.identity.rng.u8(..3)).rev().map(|remaining_count| remaining_count == 0)
            {
                chain.push(seal_batch(context, &key, chain[chain.len() - 1].to_tip(), is_last));
            }
            let frame = create_overdue_frame(&chain).encode();
            context.send_frame(Outgoing { peer, channel: Channel::Batch, frame });
        }
    }
}
