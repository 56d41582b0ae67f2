# History that only a follower kept was `pruned` while that follower was down

A model tester let every member prune and one follower keep the history. While that follower was killed or paused, both libraries answered `pruned` for reads and results,
and subscriptions ended as `pruned`, in 8 of 8 calls. A consumer that skips pruned history would have lost messages.

**Cause.** Only members counted toward `pruned`. The libraries discarded a follower's failures, and the Python client did not ask a follower during its backoff.

**Fix.** `FollowerAnswers`, one per language, records which configured followers have stated that they lack the history, for one query or one index of a subscription.
Any other follower is treated like a member that may be an archive: a read retries it while it is busy and otherwise fails as `unavailable`, and a subscription retries it for 72 s.
The Python client ignores the backoff once the members have answered `pruned`. A negative claim counts like `pruned`, as it does for a member. Otherwise the lookup of an old unsaved message,
which a follower with the whole log does not know, would stay `unavailable`.

**Cost.** A hostile or decommissioned follower in `followers` turns `pruned` into `unavailable`. The error names its address. A submission is unchanged, because followers refuse submissions.

**Tests.** `crates/stockade-client/tests/client/followers.rs` and `python/stockade-client/tests/test_follower_archives.py`.
