# Clients believed removed members

Found by a model tester of the clients and the API. An old group file gave `expired` for a saved message, and a clock 25 s behind
gave false query answers.

**Cause.** Removed members that had missed the change confirmed the old epoch, and a block that looked recent by the wall clock
skipped the check.

**Fix.** A replica confirms its epoch only after a read barrier. The wait for stragglers and the wall-clock shortcut are gone.
Answers without a proof now need a quorum that makes blocks. A whole quorum of hostile former members can still hide an epoch.

At first one check served results, queries and the end of the log for 2 s, in which a removed member still counted. Now every such answer needs a check that
starts after its claims. A check beside the calls would be faster, but a call for a result can wait 10 s, and a member can be removed meanwhile.

**Cost.** Each result, query and negative answer takes one more commit, or two if another check of that client is running. With four replicas on loopback, `wait_for_result` now has a median of 41 ms. Concurrent callers share a check, which is
one call per member. Python keeps at most 16 such calls open per member, since each has a thread.

**Test.** `member_that_missed_an_epoch_does_not_confirm_the_old_one`, `clock_that_is_behind_does_not_skip_the_epoch_check` and
`test_negative_answers.py`.
`member_that_was_just_removed_does_not_confirm_a_result` is in both clients, in Python with real replicas.
