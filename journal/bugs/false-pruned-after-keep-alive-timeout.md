# `pruned` for a resubmission while the only archive is silent

A model tester of the fixes paused the only archive while a Rust client had a submission stream to it. A resubmission ended as `Pruned` after 25 s.

**Cause.** The keep-alive timeout ends an open stream with "broken pipe", and the client recognized a connection's timeout only by the text "timed out". It missed the timeout of a TLS handshake for the same reason.

**Fix.** In both clients, the loss of an open submission stream is inconclusive, whatever its text. The next connection attempt shows whether the member is down.
The timeouts of a connection attempt, a read and a subscription are still recognized by text, which now includes that of the TLS handshake.

**Cost.** One more connection attempt before `pruned` after a member has crashed. A hostile member that ends every stream causes `outcome_unknown`, as a silent one does.

**Test.** `resubmission_is_not_pruned_when_the_stream_to_the_archive_is_lost` and `test_resubmission_waits_for_the_archive_without_repeating_refused_uploads`.
On real processes, all 11 resubmissions of each client end as `outcome_unknown`.

[A later fix](false-pruned-while-archive-fails.md) made every failure inconclusive, and removed the matching of texts.
