# Operator commands failed or misreported after a removal or a recovery

A model tester of the operator's tools found the reused id. A model developer reproduced it and the leads about `status` and `drain` on real processes, and confirmed the missing size check by reading.

| Effect | Cause | Fix | Test |
|---|---|---|---|
| After `--discard-later-epochs`, `status` and `doctor` showed the abandoned epoch and its members | They fetched epochs only if a member had a greater number | `/v1/status` has `signing_id`, and they also fetch if `f + 1` members state another | `status_follows_a_recovery_that_reuses_or_lowers_the_epoch_number` |
| `replica init --learner` refused the id of a removed member | The copied group file still listed that id | In that case it stores the epochs that it has verified | `learner_reuses_the_id_of_a_removed_member_that_its_group_file_lists` |
| `drain` on a removed replica reported that no member votes | That replica has no links | It asks the members' APIs, and needs a quorum that is ready in the newest epoch | `only_archive_is_removed_only_by_force_and_drains_once_a_quorum_is_ready` |
| `recovery apply` could write a group file above 64 MiB, with which no replica starts | It did not use `format_group_file` | It does, after it has recovered the data directory | `keeps_a_readable_file_if_the_epochs_exceed_the_size_limit` calls `store_recovered_epochs`, which is that step |
| `group update --config` refused a file with epochs that a recovery had discarded | It only appended the directory's proofs | It takes the directory's chain if that has a later recovery | `status_follows_a_recovery_that_reuses_or_lowers_the_epoch_number` |

**Cost.** A `drain` of a replica without links can exceed `--timeout-s` by the timeouts of those requests, 5 s each.
