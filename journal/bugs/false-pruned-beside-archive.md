# `pruned` for history that a reachable archive holds

A model tester of the clients gave both leads. They were reproduced in both clients on real processes, where three of four members had pruned.
A subscription ended as `Pruned` after 3 s if the archive's link carried 100 kB/s, and so did a read beside a paused archive. 4 of 16 resubmissions of a saved message ended as `Pruned` without any fault.

**Cause.** Reads and subscriptions counted a timeout as a member that cannot serve the history. A submission ended at a quorum's `pruned`, without asking the other members.

**Fix.** A timeout of a call or of its connection is inconclusive.

- A read or lookup fails as `unavailable`.
- A subscription retries for 48 s with the smallest pages and the longest timeout. It then fails as `unavailable`, so that a hostile member cannot hold it.
- A submission ends as `pruned` only once every member has refused it, or has failed other than by a timeout or overload.

A member that refuses connections or replies `unavailable` still does not prevent `pruned`. Service results need `f + 1` members, so one archive cannot serve them, and their rule is unchanged.

**Cost.** One silent or hostile member turns `pruned` into `unavailable`, or for a submission into `outcome_unknown` at its timeout. The client cannot tell it from an archive.

**Test.** `subscription_retries_an_archive_that_timed_out`, `history_is_unavailable_while_the_archive_times_out` and `resubmission_gets_the_receipt_of_the_only_archive`, in both clients.
On real processes, both subscriptions follow the archive at the link's rate, and all 16 resubmissions get the receipt.
Against an earlier build that does not limit a socket's unsent bytes, cancelled pages delayed the retries: Rust ended as `unavailable`, and Python advanced slowly.

[A later fix](false-pruned-while-archive-fails.md) made every failure inconclusive.
