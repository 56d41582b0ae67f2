//! Sends the targets votes or own batches, which only a leader gets, with invalid signatures, so that their batch verification fails.

use serde::Deserialize;
use stockade_replica::wire::{Control, Frame};

use super::{Achievement, Strategy, alter_batch_signature, get_batch_owner};
use crate::adversary::context::{Context, Outgoing};

#[derive(Clone, Copy, Default, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Kind {
    Votes,
    Batches,
    #[default]
    Mixed,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct InvalidSignatures {
    kind: Kind,
    #[serde(skip)]
    signature_count: u64,
}

impl Strategy for InvalidSignatures {
    fn edit_outgoing(&mut self, context: &mut Context, outgoing: &mut Outgoing) -> bool {
        let is_own_batch = get_batch_owner(&outgoing.frame) == Some(context.id);
        match &mut outgoing.frame {
            _ if !context.targets.contains(outgoing.peer) => {}
            Frame::Control { body: Control::Status(status), .. } if self.kind != Kind::Batches => {
                // The scalar changes and stays canonical, so only the full equation exposes the signature.
                status.votes.iter_mut().for_each(|vote| vote.signature.0[32] ^= 1);
                self.signature_count += status.votes.len() as u64;
            }
            Frame::Batch(encoding) if is_own_batch && self.kind != Kind::Votes => {
                *encoding = alter_batch_signature(encoding);
                self.signature_count += 1;
            }
            _ => {}
        }
        true
    }

    fn get_achievement(&self) -> Achievement {
        Achievement::from_counts(&[("invalid_signature_count", self.signature_count)])
    }
}
