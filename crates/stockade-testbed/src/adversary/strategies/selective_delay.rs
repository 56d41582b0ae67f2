//! Delays or drops chosen kinds of frames to the targets. With the common parameters, it spans most timing attacks.

use std::time::Duration;

use serde::Deserialize;
use stockade_replica::wire::{Control, Frame};
use stockade_types::ReplicaId;

use super::{Achievement, Strategy};
use crate::adversary::context::{Context, Outgoing};

#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
enum FrameKind {
    Proposal,
    /// A symbol of a body that this member disperses.
    OwnSlice,
    /// A symbol of another member's body.
    RelayedSlice,
    /// With its votes, acknowledgements and echo.
    Status,
    Batch,
    Response,
    /// A report or the start of a view.
    ViewChange,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct SelectiveDelay {
    frames: Vec<FrameKind>,
    /// Without it, the frames are dropped.
    delay_ms: Option<u32>,
    #[serde(skip)]
    frame_count: u64,
}

fn classify_frame(frame: &Frame, sender: ReplicaId) -> Option<FrameKind> {
    Some(match frame {
        Frame::Control { body: Control::Proposal(_), .. } => FrameKind::Proposal,
        Frame::Control { body: Control::Status(_), .. } => FrameKind::Status,
        Frame::Control { body: Control::Report(_) | Control::NewView(_), .. } => FrameKind::ViewChange,
        Frame::Symbol(symbol) if symbol.body.source == sender => FrameKind::OwnSlice,
        Frame::Symbol(_) => FrameKind::RelayedSlice,
        Frame::Batch(_) | Frame::OverdueBatch(_) => FrameKind::Batch,
        Frame::Response { .. } => FrameKind::Response,
        _ => return None,
    })
}

impl Strategy for SelectiveDelay {
    fn edit_outgoing(&mut self, context: &mut Context, outgoing: &mut Outgoing) -> bool {
        let kind = classify_frame(&outgoing.frame, context.id);
        if !context.targets.contains(outgoing.peer) || !kind.is_some_and(|kind| self.frames.contains(&kind)) {
            return true;
        }
        self.frame_count += 1;
        outgoing.delay += Duration::from_millis(self.delay_ms.unwrap_or(0).into());
        self.delay_ms.is_some()
    }

    fn get_achievement(&self) -> Achievement {
        Achievement::from_counts(&[("affected_frame_count", self.frame_count)])
    }
}
