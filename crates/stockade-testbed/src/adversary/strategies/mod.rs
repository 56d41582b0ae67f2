//! The strategies. Each is a struct whose deserialized fields are its parameters.

mod advert_flood;
mod complaint_abuse;
mod delivery_flood;
mod equivocation;
mod false_reports;
mod filler;
mod handshake_flood;
mod hidden_adverts;
mod hostile_dispersal;
mod hostile_entry;
mod invalid_signatures;
mod late_votes;
mod partial_adverts;
mod request_flood;
mod slow_leader;
mod slow_reader;
mod withholding;

use serde::de::DeserializeOwned;
use stockade_replica::{Admission, Output, wire::Frame};
use stockade_types::{BATCH_PREFIX_BYTES, Batch, ReplicaId};

use super::context::{Context, Outgoing};

/// What one member achieved with one strategy.
pub(super) struct Achievement {
    /// This member's part of what the strategy must do for a run to be valid.
    pub execution_share: f64,
    pub counters: Vec<(&'static str, f64)>,
}

impl Achievement {
    /// The attack has taken place if the first count is positive.
    fn from_counts(counts: &[(&'static str, u64)]) -> Self {
        let counters = counts.iter().map(|&(name, count)| (name, count as f64)).collect();
        Self { execution_share: f64::from(counts[0].1 > 0), counters }
    }
}

/// The default of each method is correct behavior. A method that returns `false` drops its item.
pub(super) trait Strategy {
    /// Runs at each wake-up, before the replica does.
    fn make_progress(&mut self, _context: &mut Context) {}

    /// Sees each frame for the replica. Only edits of control frames take effect.
    fn edit_incoming(&mut self, _context: &mut Context, _peer: ReplicaId, _frame: &mut Frame) -> bool {
        true
    }

    /// Sees each frame of the replica for an honest member.
    fn edit_outgoing(&mut self, _context: &mut Context, _outgoing: &mut Outgoing) -> bool {
        true
    }

    /// Sees each other output of the replica.
    fn filter_output(&mut self, _context: &mut Context, _output: &Output) -> bool {
        true
    }

    /// Sees the size of each response to [`Context::send_request`].
    fn observe_response(&mut self, _frame_bytes: usize) {}

    /// Returns the answer that a client gets instead of the replica's.
    fn answer_submission(&mut self, _context: &mut Context) -> Option<Admission> {
        None
    }

    fn get_achievement(&self) -> Achievement;
}

type Constructor = fn(serde_json::Value) -> serde_json::Result<Box<dyn Strategy>>;

const STRATEGIES: &[(&str, Constructor)] = &[
    ("advert_flood", parse_parameters::<advert_flood::AdvertFlood>),
    ("complaint_abuse", parse_parameters::<complaint_abuse::ComplaintAbuse>),
    ("delivery_flood", parse_parameters::<delivery_flood::DeliveryFlood>),
    ("equivocation", parse_parameters::<equivocation::Equivocation>),
    ("false_reports", parse_parameters::<false_reports::FalseReports>),
    ("filler", parse_parameters::<filler::Filler>),
    ("handshake_flood", parse_parameters::<handshake_flood::HandshakeFlood>),
    ("hidden_adverts", parse_parameters::<hidden_adverts::HiddenAdverts>),
    ("hostile_dispersal", parse_parameters::<hostile_dispersal::HostileDispersal>),
    ("hostile_entry", parse_parameters::<hostile_entry::HostileEntry>),
    ("invalid_signatures", parse_parameters::<invalid_signatures::InvalidSignatures>),
    ("late_votes", parse_parameters::<late_votes::LateVotes>),
    ("partial_adverts", parse_parameters::<partial_adverts::PartialAdverts>),
    ("request_flood", parse_parameters::<request_flood::RequestFlood>),
    ("slow_leader", parse_parameters::<slow_leader::SlowLeader>),
    ("slow_reader", parse_parameters::<slow_reader::SlowReader>),
    ("withholding", parse_parameters::<withholding::Withholding>),
];

fn parse_parameters<S: Strategy + DeserializeOwned + 'static>(
    parameters: serde_json::Value,
) -> serde_json::Result<Box<dyn Strategy>> {
    Ok(Box::new(serde_json::from_value::<S>(parameters)?))
}

pub(super) fn create_strategy(
    name: &str,
    parameters: serde_json::Value,
) -> anyhow::Result<Box<dyn Strategy>> {
    let Some((_, construct)) = STRATEGIES.iter().find(|strategy| strategy.0 == name) else {
        let names: Vec<_> = STRATEGIES.iter().map(|strategy| strategy.0).collect();
        anyhow::bail!("the name is unknown; expected silent, {}", names.join(", "));
    };
    Ok(construct(parameters)?)
}

/// Returns the owner of the batch in `frame`, if it is a batch or a shard.
fn get_batch_owner(frame: &Frame) -> Option<ReplicaId> {
    match frame {
        Frame::Batch(encoding) => Some(Batch::decode_header(encoding).ok()?.lane.get_owner()),
        Frame::Shard(shard) => Some(shard.lane.get_owner()),
        _ => None,
    }
}

/// Returns a batch with the same digest and an invalid signature that is as costly to check as a valid one.
fn alter_batch_signature(encoding: &[u8]) -> bytes::Bytes {
    let mut altered = encoding.to_vec();
    altered[BATCH_PREFIX_BYTES - 32] ^= 1;
    altered.into()
}
