# The libraries accepted an abandoned history from one hostile source

A model tester ran a mock follower that kept the log from before a lossy recovery. Clients with a group file from before it returned abandoned messages with proven results: 7 in a read 13 s after the recovery,
and up to 1,271 in a new subscription, before `HistoryReplaced`.

**Cause.** Only correct replicas observe the read lease. A page with a quorum's certificate needed no epoch check, and neither did the results of its blocks.

**Options.** Only the last was built.

| Option | Result |
|---|---|
| A quorum confirms the epoch before each page, or every few seconds | It needs no wall clock, but every subscriber then calls every member, which followers exist to avoid. A client that reaches only followers reads nothing |
| One confirmation at the client's start | A long-running client stays exposed |
| **A block of the last 3 s, from the cache or from the same source; otherwise a quorum's confirmation** | A live subscriber makes no call, and a replay makes one small call to its source every 2 to 3 s. It adds an assumption about the client's clock, which the threat model states |

A client whose clock differs from block time by over 3 s finds no recent block, and asks the quorum. Receipts of submissions are not checked: a slow receipt or a fast clock would then add a commit to the wait,
and a receipt that arrived a moment before the recovery is abandoned all the same.

**Cost, on processes.** With a client clock 2 or 5 s ahead or behind, both libraries read an idle group, a follower and replicas of `96fea77`. A Rust client that reached only a follower read at 2 s of offset,
and failed at 3 s ahead and 5 s behind, where it had read before. An idle group's newest block is up to 1 s old, which leaves 2 s for a clock that is ahead.

**The error hid its cause.** It listed only the members, because a follower's failures establish nothing. The client now keeps the last failed check of a follower, and adds it to `unavailable`.
That state is per client, because Python skips a failed follower in later reads, and a Rust subscription can cancel the check.

**A test that proved nothing.** The first Python test passed without the fix, because `recovery apply` updates the group file that its client read. It now keeps a copy.

**Tests.** `client_with_epochs_from_before_a_recovery_returns_no_abandoned_message`, `old_history_needs_a_quorum_or_allow_stale`, `recent_block_of_the_source_replaces_the_quorum_unless_it_is_from_the_future`, and on processes
`test_member_with_the_abandoned_history_cannot_serve_it_to_a_new_client`. Each fails without the check.
