//! Advertises each batch before any correct member can, then stalls, trickles or corrupts every response to the
//! targets and relays nothing. Targets fetch only what they lack, so combine it with loss, `partial_adverts`, a
//! restart, or a load that is dispersed.

use std::time::Duration;

use bytes::Bytes;
use serde::Deserialize;
use stockade_replica::{
    Output,
    wire::{Control, Frame, Status, get_advert_identity},
};
use stockade_types::{Channel, LaneTip, LogRecord, encode};

use super::{Achievement, Strategy, alter_batch_signature, get_batch_owner};
use crate::adversary::context::{Context, Delayed, Outgoing};

/// Early adverts are collected for this long, which keeps them within the frame credit.
const ADVERT_INTERVAL: Duration = Duration::from_millis(10);
const MAX_EARLY_ADVERTS: usize = 100;

#[derive(Clone, Copy, Default, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Mode {
    /// Answers just before the fetch timeout.
    #[default]
    Stall,
    /// Answers with one batch of the range, just before the requester would ask another holder.
    Trickle,
    /// Answers at once with wrong content.
    Corrupt,
    /// Answers at once with the right batches and invalid signatures, which the digests do not cover.
    AlterSignatures,
    /// Each response in turn is stalled, trickled or altered. No complaint is justified.
    Mixed,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct Withholding {
    mode: Mode,
    /// Defaults to 1,900 for `stall` and to 30 for `trickle`.
    delay_ms: Option<u32>,
    /// The run is invalid unless the colluders together withheld this many responses to history requests.
    min_history_fetches: u32,
    /// The first and the last wake-up during the strategy.
    #[serde(skip)]
    active_range: Option<(stockade_types::Instant, stockade_types::Instant)>,
    #[serde(skip)]
    unadvertised_tips: Vec<LaneTip>,
    #[serde(skip)]
    advertised_at: stockade_types::Instant,
    #[serde(skip)]
    fetch_count: u64,
    #[serde(skip)]
    history_fetch_count: u64,
    #[serde(skip)]
    relayed_batch_count: u64,
}

impl Withholding {
    fn get_mode(&self) -> Mode {
        match self.mode {
            Mode::Mixed => [Mode::Stall, Mode::Trickle, Mode::AlterSignatures][self.fetch_count as usize % 3],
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

    fn edit_body(&self, body: &Bytes) -> Bytes {
        let batches = borsh::from_slice::<Vec<Bytes>>(body).ok().filter(|batches| {
            batches.iter().all(|batch| stockade_types::Batch::decode_header(batch).is_ok())
        });
        match (self.get_mode(), batches) {
            (Mode::Trickle, Some(batches)) => encode(&batches.into_iter().take(1).collect::<Vec<_>>()).into(),
            (Mode::AlterSignatures, Some(batches)) => {
                encode(&batches.iter().map(|batch| alter_batch_signature(batch)).collect::<Vec<_>>()).into()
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
        if self.unadvertised_tips.is_empty() || context.now.instant - self.advertised_at < ADVERT_INTERVAL {
            return;
        }
        self.advertised_at = context.now.instant;
        let tips = std::mem::take(&mut self.unadvertised_tips);
        for target in context.get_linked_targets() {
            let link = &context.links[&target];
            let adverts = (tips.iter().take(MAX_EARLY_ADVERTS))
                .map(|tip| link.adverts.create_advert(tip.lane.0, tip.sequence, &get_advert_identity(tip)));
            if context.has_spare_credit(target) {
                let status = Status { adverts: adverts.collect(), ..link.status.clone() };
                context.send_control(target, Control::Status(status));
            }
        }
    }

    fn edit_outgoing(&mut self, context: &mut Context, outgoing: &mut Outgoing) -> bool {
        if !context.targets.contains(outgoing.peer) {
            return true;
        }
        if let Frame::Response { body, .. } = &mut outgoing.frame {
            *body = body.as_ref().map(|body| self.edit_body(body));
            outgoing.delay = self.get_delay();
            self.fetch_count += 1;
        }
        let is_relayed = get_batch_owner(&outgoing.frame).is_some_and(|owner| owner != context.id);
        self.relayed_batch_count += u64::from(is_relayed);
        if let (Frame::Shard(shard), Mode::Corrupt, true) = (&mut outgoing.frame, self.mode, is_relayed) {
            shard.bytes = self.edit_body(&shard.bytes);
            return true;
        }
        !is_relayed
    }

    fn filter_output(&mut self, context: &mut Context, output: &Output) -> bool {
        match output {
            // A correct member advertises a batch only after it has synced it.
            Output::Append(LogRecord::Batch(batch)) => self.unadvertised_tips.push(batch.to_tip()),
            &Output::ServeHistory { peer, request_id, .. } if context.targets.contains(peer) => {
                self.fetch_count += 1;
                self.history_fetch_count += 1;
                if self.mode == Mode::Corrupt {
                    let frame = Frame::Response { request_id, body: Some(vec![0x5a; 200_000].into()) };
                    context.send_encoded(peer, Channel::Sync, frame.encode());
                } else {
                    context.delay_item(peer, self.get_delay(), Delayed::Output(output.clone()));
                }
                return false;
            }
            _ => {}
        }
        true
    }

    /// Without `min_history_fetches`, the colluders together must withhold one item per second.
    fn get_achievement(&self) -> Achievement {
        let active_s = self.active_range.map_or(0.0, |(start, end)| (end - start).as_secs_f64());
        let execution_share = match self.min_history_fetches {
            0 => (self.fetch_count + self.relayed_batch_count) as f64 / active_s.max(1.0),
            minimum => self.history_fetch_count as f64 / (f64::from(minimum) - 0.5),
        };
        let achievement = Achievement::from_counts(&[
            ("withheld_count", self.fetch_count + self.relayed_batch_count),
            ("withheld_fetch_count", self.fetch_count),
            ("withheld_history_fetch_count", self.history_fetch_count),
            ("withheld_relayed_batch_count", self.relayed_batch_count),
        ]);
        Achievement { execution_share, ..achievement }
    }
}
