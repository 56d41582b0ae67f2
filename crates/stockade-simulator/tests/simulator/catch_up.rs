//! Replicas that are behind the group.

use std::time::Duration;

use stockade_replica::wire::Frame;

use crate::script::*;

/// An idle group makes one block per second, so a few blocks span many block intervals.
#[test]
fn is_not_ready_while_it_lacks_a_few_blocks_that_span_seconds() -> TestResult {
    let mut simulation = start_steady_group(create_idle_config(4))?;
    FrameLog::install(&mut simulation, |_, receiver, frame| {
        get_status_mut(frame).into_iter().filter(|_| receiver == 3).for_each(|status| status.votes.clear());
        receiver != 3 || !matches!(frame, Frame::Response { .. })
    });
    simulation.run_for(Duration::from_secs(5))?;
    let status = simulation.get_status(3).unwrap();
    assert!((3..=6).contains(&(status.group_height - status.height)), "{status:?}");
    assert_eq!(status.unready_cause, Some(stockade_replica::UnreadyCause::CatchingUp));
    FrameLog::install(&mut simulation, |_, _, _| true);
    simulation.verify_recovery().map(drop)
}
