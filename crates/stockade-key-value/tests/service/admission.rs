//! Submissions to a replica whose service is not current.

use crate::{
    counter::CounterGroup,
    harness::{create_request, wait_until},
};

#[test]
fn retry_gets_its_final_answer_while_the_service_is_down() {
    let counters = CounterGroup::start(|_| {});
    let (group, request) = (&counters.group, create_request("saved", 120_000));
    let (status, saved) = group.post_until_answered(0, &request);
    assert_eq!(status, 200, "{saved}");
    // A replica starts with the state `down`, which its status may still show.
    counters.wait_for_state(0, "current");
    counters.services.iter().for_each(|service| service.lock_state().is_down = true);
    counters.wait_for_state(0, "down");

    let (status, retried) = group.post_message(0, &request);
    assert_eq!((status, &retried["index"]), (200, &saved["index"]), "{retried}");
    let error = &group.post_message(0, &create_request("new", 120_000)).1["error"];
    assert_eq!((&error["code"], &error["cause"]), (&"busy".into(), &"service_unavailable".into()), "{error}");
    let mut late_request = create_request("late", 0);
    late_request["expires_at_ms"] = 1.into();
    assert_eq!(group.post_message(0, &late_request).1["error"]["code"], "expired");
}

#[test]
fn new_message_is_unavailable_without_a_quorum_while_the_service_is_down() {
    let mut counters = CounterGroup::start(|_| {});
    counters.group.save_message(0, "first");
    counters.wait_for_state(0, "current");
    counters.services[0].lock_state().is_down = true;
    counters.wait_for_state(0, "down");
    counters.nodes[2..].fill_with(|| None);
    wait_until("replica 0 has no quorum", || counters.group.get_status(0)["problem"]["cause"] == "no_quorum");
    let error = &counters.group.post_message(0, &create_request("new", 120_000)).1["error"];
    assert_eq!((&error["code"], &error["cause"]), (&"unavailable".into(), &"no_quorum".into()), "{error}");
}
