# Clients believed removed members

Found by a model tester of the clients and the API. An old group file gave `expired` for a saved message, and a clock 25 s behind
gave false query answers.

**Cause.** Removed members that had missed the change confirmed the old epoch, and a block that looked recent by the wall clock
skipped the check.

**Fix.** A replica confirms its epoch only after a read barrier. The wait for stragglers and the wall-clock shortcut are gone.
Answers without a proof now need a quorum that makes blocks. One check still serves non-final answers for 2 s, and a whole quorum
of hostile former members can still hide an epoch.

**Test.** `member_that_missed_an_epoch_does_not_confirm_the_old_one`, `clock_that_is_behind_does_not_skip_the_epoch_check` and
`test_negative_answers.py`.
The 2 s are the expected failure `member_that_was_just_removed_does_not_confirm_a_result`.
