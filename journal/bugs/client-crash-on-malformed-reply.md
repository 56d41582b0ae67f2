# One member could crash either client

Found by a model tester of the clients and the API. A `grpc-status-details-bin` value that is not base64 aborted the Rust client
and every operator command. A unary call that ended as OK without a message raised `AttributeError` in Python.

**Cause.** tonic calls `expect` on that header. Python's gRPC library returns `None`.

**Fix.** The Rust channel removes the header from headers and trailers. Python treats `None` as the replica's failure.

**Test.** `malformed_status_details_cause_a_failover` and `test_call_without_response_causes_failover`.
