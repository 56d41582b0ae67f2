# `pruned` while the only archive is down, busy or disconnected

A model tester of the fixes gave two leads: Python said `pruned` just after the only archive had restarted, and a Rust subscription could say it when a keep-alive timeout ended the archive's stream.
On real processes, every call of both clients said `pruned` while the archive was stopped, and so did 1,024 resubmissions after it was ready again, during gRPC's reconnection backoff.
Mocks showed the same for a call that ends without an error code, and for `busy` and `unavailable`.

**Cause.** The clients listed the inconclusive failures, partly by their text. Any other failure counted as a member without the history.

**Fix.** History is `pruned` only if every member states that it lacks it. The classification of failures is removed, and with it every match of a timeout's text.
A subscription retries for 72 s, with one epoch check per 2 s, and then fails as `unavailable`. The rule for service results is unchanged, since one member cannot serve them.

**Cost.** While any member is down, a read of pruned history fails as `unavailable` and a resubmission as `outcome_unknown` at its timeout, also in a group without an archive.
A client does not know which members are archives. Python used 36 s of CPU time in the 40 s for which it retried 16,384 such messages.

**Test.** `history_is_not_pruned_while_the_archive_refuses_connections`, `history_is_not_pruned_while_the_archive_is_busy_or_unavailable`, `subscription_retries_an_archive_whose_call_ends_without_an_error_code`
and `test_history_is_not_pruned_while_the_archive_fails`. They replace the cases that expected `pruned` beside a failed member. On real processes, no call of either client says `pruned` while the archive is stopped.

A model tester of the connectors got `pruned` from 12 concurrent reads at a busy archive. Reads now retry a busy member until their timeout: `read_retries_a_busy_archive`, in both clients.
