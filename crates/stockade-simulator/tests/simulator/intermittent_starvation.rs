//! A leader and its colluders deny a member only some bodies, which is enough to decide its p99.

use stockade_replica::wire::Frame;

use crate::script::*;

#[test]
fn member_that_is_denied_one_body_a_second_stops_waiting_for_repairs() -> TestResult {
    let mut simulation = start_steady_group(create_wide_area_config(4))?;
    let mut repair_rounds = Vec::new();
    for round in 0..5 {
        let mut denied_body = None;
        let frames = FrameLog::install(&mut simulation, move |_, receiver, frame| match frame {
            Frame::Symbol(symbol)
                if receiver == 1 && !symbol.body.is_recoded() && symbol.body.body_bytes > 4_000 =>
            {
                *denied_body.get_or_insert(symbol.body) != symbol.body
            }
            _ => true,
        });
        run_load(&mut simulation, &[2], 4_000, 25)?;
        repair_rounds.extend(frames.has_frame(|_, frame| is_repair_request(frame)).then_some(round));
    }
    assert_eq!(repair_rounds, [0, 1]);
    Ok(())
}
