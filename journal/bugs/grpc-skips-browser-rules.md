# gRPC over HTTP/1.1 skipped the `Origin` and `Host` rules

Found by a model tester of the clients and the API. A request with the headers of a foreign page saved a message and read the log.

**Cause.** The rules ran only for requests without a gRPC content type.

**Fix.** They run for every request.

**Test.** `web_pages_cannot_make_grpc_calls`.
