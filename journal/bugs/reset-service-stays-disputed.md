# A reset service answered nothing until the next snapshot

Found by CI: `test_double_spend_is_rejected_while_one_service_has_diverged` failed once, and passed 60 repetitions. The reset service was `current`, but refused queries.

**Cause.** A snapshot period ended during the test, which depends on the wall clock. The diverged service's snapshot was disputed, and the refusals lasted until later snapshots had replaced it.

**Fix.** A dispute no longer applies to a service that has since returned to height 0 or restored a certified snapshot. The snapshot stays disputed, so it is never restored and allows no pruning.

**Cost.** A service that diverges again answers until the next comparison, like a new one. The reset is not stored, so after a restart the replica refuses until the next confirmed snapshot.

**Test.** `reset_service_answers_although_its_earlier_snapshot_stays_disputed`.
