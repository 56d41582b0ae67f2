//! Replicas that are behind the group.

use std::{cell::Cell, rc::Rc, time::Duration};

use stockade_replica::CatchUpRequest;
use stockade_replica::wire::{Artifact, Frame};
use stockade_types::HistoryRequest;

use crate::script::*;

/// An idle group makes one block per second, so a few blocks span many block intervals.
#[test]
fn is_not_ready_while_it_lacks_a_few_blocks_that_span_seconds() -> TestResult {
    let mut simulation = start_steady_group(create_idle_config(4))?;
    FrameLog::install(&mut simulation, |_, receiver, frame| {
        get_status_mut(frame).into_iter().filter(|_| receiver == 3).for_each(|status| status.votes.clear());
        receiver != 3 || !(matches!(frame, Frame::Response { .. }) || is_certificate(frame))
    });
    simulation.run_for(Duration::from_secs(5))?;
    let status = simulation.get_status(3).unwrap();
    assert!((3..=6).contains(&(status.group_height - status.height)), "{status:?}");
    assert_eq!(status.unready_cause, Some(stockade_replica::UnreadyCause::CatchingUp));
    FrameLog::install(&mut simulation, |_, _, _| true);
    simulation.verify_recovery().map(drop)
}

/// Host 3 states a lag, in blocks of 40 ms, that falls from above the limit of a ready replica and then stays.
#[test]
fn member_gets_slices_again_once_its_lag_is_short_or_stops_shrinking() -> TestResult {
    let mut config = create_wide_area_config(4);
    config.load.messages_per_s = 200.0;
    let mut simulation = start_steady_group(config)?;
    simulation.run_until(TIMEOUT, |simulation| simulation.get_blocks().len() > 100)?;
    let steps = [
        (80, 400, false),
        (55, 400, false),
        (35, 1_500, false),
        (35, 3_000, true),
        (80, 400, false),
        (5, 400, true),
    ];
    for (lag_blocks, duration_ms, expected) in steps {
        let slice_count = Rc::new(Cell::new(0));
        let filter_count = slice_count.clone();
        FrameLog::install(&mut simulation, move |sender, receiver, frame| {
            if let Some(status) = get_status_mut(frame).filter(|_| sender == 3) {
                status.position.height -= lag_blocks;
            }
            filter_count
                .update(|count| count + u32::from(receiver == 3 && matches!(frame, Frame::Symbol(_))));
            true
        });
        simulation.run_for(Duration::from_millis(duration_ms))?;
        slice_count.set(0);
        simulation.run_for(Duration::from_millis(300))?;
        assert_eq!(slice_count.get() > 0, expected, "lag_blocks={lag_blocks}, duration_ms={duration_ms}");
    }
    Ok(())
}

/// Host 3 gets proposals and slices, but no votes or certificates, so only history makes its blocks final.
#[test]
fn replay_fetches_no_batches_of_the_bodies_that_the_replica_holds() -> TestResult {
    let mut simulation = start_steady_group(create_wide_area_config(4))?;
    simulation.set_message_rate(200.0);
    let frames = FrameLog::install(&mut simulation, |_, receiver, frame| {
        get_status_mut(frame).into_iter().filter(|_| receiver == 3).for_each(|status| status.votes.clear());
        receiver != 3 || !is_certificate(frame)
    });
    let height = simulation.get_status(3).unwrap().height;
    simulation.run_until(TIMEOUT, |simulation| simulation.get_status(3).unwrap().height > height + 50)?;
    assert!(!frames.has_frame(|_, frame| {
        matches!(
            frame,
            Frame::Request {
                artifact: Artifact::CatchUp(CatchUpRequest::History(HistoryRequest::Batches { .. })),
                ..
            }
        )
    }));
    Ok(())
}
