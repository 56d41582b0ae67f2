//! Hostile leaders that delay every commit, and create the conditions under which the members excuse a delay.

use std::{collections::VecDeque, rc::Rc, time::Duration};

use stockade_replica::wire::Frame;
use stockade_simulator::{
    Simulation,
    adversaries::{Context, Outgoing, Strategy},
};
use stockade_types::Instant;

use crate::script::*;

/// Sends proposals on time and their slices late. No colluder votes, so the members wait longest before a repair.
#[derive(Default)]
struct DelaySlices {
    delayed: VecDeque<(Instant, Outgoing)>,
}

impl Strategy for DelaySlices {
    fn rewrite_frame(&mut self, context: &mut Context, outgoing: Outgoing) {
        match Frame::decode(outgoing.frame.clone()) {
            Ok(Frame::Symbol(_)) if context.now.instant > Instant(3_000_000) => {
                self.delayed.push_back((context.now.instant + Duration::from_millis(230), outgoing))
            }
            _ => context.send_frame(outgoing),
        }
    }

    fn make_progress(&mut self, context: &mut Context) {
        while let Some((_, outgoing)) = self.delayed.pop_front_if(|(due, _)| *due <= context.now.instant) {
            context.send_frame(outgoing);
        }
    }
}

/// Slow commits count as congestion, under which a lane with more than a small share does not measure the leader.
#[test]
fn replaces_a_leader_that_delays_its_slices_while_every_lane_has_load() -> TestResult {
    let mut config = create_wide_area_config(7);
    (config.load.messages_per_s, config.load.payload_bytes) = (200.0, 8_000);
    config.adversaries.insert(0, Rc::new(|| Box::<DelaySlices>::default()));
    config.adversaries.insert(6, create_status_editor(|_, status| status.votes.clear()));
    Simulation::start(config)?.run_until(Duration::from_secs(12), |simulation| {
        simulation.get_status(1).unwrap().leader != to_replica(0)
    })
}

/// The leader acknowledges batches without reading them, so each lane advances only by its overdue chains.
#[test]
fn replaces_a_leader_that_acknowledges_every_batch_and_orders_only_overdue_batches() -> TestResult {
    let mut config = create_wide_area_config(4);
    (config.load.messages_per_s, config.load.payload_bytes) = (200.0, 8_000);
    let mut simulation = start_steady_group(config)?;
    simulation.mark_hostile(0);
    FrameLog::install(&mut simulation, |sender, _, frame| {
        if let Some(status) = get_status_mut(frame).filter(|_| sender == 0) {
            status.acknowledged = Some([u64::MAX; 2]);
        }
        !matches!(frame, Frame::Batch(_))
    });
    simulation.run_until(Duration::from_secs(6), |simulation| simulation.get_status(1).unwrap().view > 0)
}
