# A replica that is no member of a recovered group served abandoned messages

A model tester of the operator's tools suspected it, and a model developer reproduced it on real processes. A learner kept running during a recovery from an old backup.
Afterwards it returned lost messages and their receipts, while the members had other messages at those indexes.

**Cause.** A replica detects an abandoned log from the statuses of `f + 1` members. A recovery cancels the learner's proposal, so no member links with it again.

**Fix.** A replica whose key no epoch lists answers reads, subscriptions, lookups, results and queries with `unavailable`. A member that catches up is not affected if its
group file or data directory has its epoch.

**Cost.** A learner cannot be used for reads. The clients never contacted one.

**Test.** `learner_serves_no_message_that_a_recovery_abandoned`.

## Open: a member that the plan removes or replaces

If it keeps running, it has no links either, and cannot distinguish the recovery from a partition. Refusing reads without links would end them in every outage, and on a
removed archive. A fix needs a notice from the members to keys outside their epoch, and was not attempted.

**Test.** `member_that_a_recovery_replaced_serves_no_abandoned_message`, an expected failure.
