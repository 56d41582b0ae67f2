//! Results and queries without a quorum.

use serde_json::json;
use stockade_types::READ_LEASE_DURATION;

use crate::{
    counter::CounterGroup,
    harness::{decode_result, wait_until},
};

#[test]
fn results_and_queries_need_a_lease_or_allow_stale() {
    let mut counters = CounterGroup::start(|_| {});
    let index = counters.group.save_message(0, "add")["index"].clone();
    assert_eq!(counters.group.wait_for_result(0, &index), "1");
    counters.nodes[1..].fill_with(|| None);
    std::thread::sleep(READ_LEASE_DURATION);
    let (group, query) = (&counters.group, json!({"query": ""}));
    wait_until("the status shows no lease", || group.get_status(0)["has_read_lease"] == false);
    for (status, reply) in
        [group.get(0, &format!("/v1/results/{index}")), group.post(0, "/v1/queries", &query)]
    {
        assert!(
            status == 503 && reply["error"]["message"].as_str().unwrap().contains("allow_stale"),
            "{reply}"
        );
    }
    assert_eq!(decode_result(&group.get(0, &format!("/v1/results/{index}?allow_stale=true")).1), "1");
    let stale_query = json!({"query": "", "allow_stale": true});
    for (_, reply) in
        [group.post(0, "/v1/queries?allow_stale=true", &query), group.post(0, "/v1/queries", &stale_query)]
    {
        // The query reaches the service, which has no queries.
        assert_eq!(reply["error"]["code"], "not_found", "{reply}");
    }
}
