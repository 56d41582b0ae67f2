# A query got `busy` without a `cause`

A model tester saw it for a query whose exact height the service had passed. A full query queue gave the same reply.

**Cause.** The conversion of `ServiceCallError` set only the code.

**Fix.** Both have the cause `service`. Every other `busy` already has one.

**Test.** `query_that_the_service_has_no_time_for_is_busy_with_a_cause`.
