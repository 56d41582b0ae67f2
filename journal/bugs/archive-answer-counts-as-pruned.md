# An archive's `expired` counted as `pruned`

A model tester submitted and looked up an unsaved, expired message in a group with one archive. The archive answered `expired` and the others `pruned`. Both libraries reported that the group had deleted the history.

**Cause.** `pruned` needs every member, and the libraries counted any answer about the message toward that.

**Fix.** Only `pruned` counts. Otherwise a submission ends as `outcome_unknown` as soon as every member has answered, and a read as `unavailable`. Both errors list the members' failures.

`expired` would be wrong: one archive can be hostile, and the message may be in a block that the others have pruned. Reading the archive's log proves the outcome.

A follower's negative answer still counts as lacking the history, since every member has then said `pruned`.

**Tests.** `negative_answer_of_the_only_archive_does_not_count_as_pruned`, `test_negative_lookup_of_the_only_archive_does_not_count_as_pruned`, and `test_resubmission_gets_the_receipt_of_the_only_archive`, which had expected `PrunedError` for this case.
