# Rust's service calls fail at once while the whole group restarts

Open. A model auditor of the docs confirmed it against ports that refuse connections. `wait_for_result` and `query_service` promise to wait for up to `submit_timeout`,
but return `Unavailable` after one round. The answer is not wrong, and the call may be repeated.

**Cause.** `ServiceQuery::is_transient` omits connection failures, so `run_query` starts no further round if no member has answered.

**Fix.** None was attempted. Counting them as transient would also delay the error for wrong addresses by `submit_timeout`.

**Test.** `service_calls_wait_for_submit_timeout_while_every_member_refuses_connections` is an expected failure.
