# Damage made a follower's correct service `foreign`

Found by a model tester, before a release. After any recovery, one damaged record in the replay range of a pruning follower's only checkpoint left it unready.

**Cause.** That damage sets the final height to 0 until the repair. The start took that for a new log, and wrote `unchecked-service.json`.

**Fix.** A log is new only if its stored height is 0.

**Cost.** None.

**Test.** `follower_with_retention_repairs_the_replay_range_of_its_only_checkpoint`, which fails with `damaged_log_counts_as_new` planted.
