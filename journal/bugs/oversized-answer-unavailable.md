# A query answer above 16 MiB was `unavailable` instead of `too_large`

Found by a model tester of the clients and services, before the release. The client repeated the query until its timeout.

**Cause.** The replica's gRPC client had gained a decoding limit, and its error counted as a failure of the service.

**Fix.** That error gives the same `too_large` as any answer above 1 MiB. It has no cost.

**Test.** `test_answer_above_the_decoding_limit_is_too_large`, on real processes.
