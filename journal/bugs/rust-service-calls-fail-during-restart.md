# Rust's service calls failed at once while the whole group restarted

Fixed. A model auditor of the docs confirmed it against ports that refuse connections. `wait_for_result` and `query_service` promise to wait for up to `submit_timeout`,
but returned `Unavailable` after one round. The answer was not wrong, and the call could be repeated.

**Cause.** `ServiceQuery::is_transient` omitted connection failures, so `run_query` started no further round if no member had answered.

**Fix.** They count as transient. The error for a group file with wrong addresses now also takes `submit_timeout`.

**Test.** `service_calls_wait_for_submit_timeout_while_every_member_refuses_connections`.
