# A restore took forged or foreign blocks

Found by a model tester. Each case needed no option.

| Case | Cause | Fix |
|---|---|---|
| Retired keys signed a fork of their epoch, and an empty directory got it as a verified backup | The head always counted as an anchor | It is none if at most `f` of its attesters have their keys |
| One backup supplied a record that listed a forged batch, and a second supplied that batch | A restore onto a log did not check for unlinked batches | Both forms of a restore use one check |
| A recovery's closing block went into a gap of the log that it had abandoned | The restore ignored the backup's epochs, and never compared the disk's head with any | It uses them, and refuses an abandoned log |

**Open.** A head whose certificate has `f + 1` current attesters, and a quorum only with a retired key, is still accepted. That key and a hostile member could complete the votes for a block that a view change dropped.
A refusal would hit about three of four backups from before the replacement of one member of four, whose restore is the usual next step, and would teach operators to pass the option.

**Tests.** `restores_no_backup_whose_head_retired_keys_could_have_forged`, `adds_a_batch_below_a_lost_batch_to_a_log_only_on_request`, `restores_no_block_into_a_log_that_the_recovery_of_the_backup_has_abandoned`.
Expected failure: `restores_no_backup_whose_head_has_a_quorum_only_with_a_retired_key`.
