# Interrupted and repeated commands left a wrong state

Found by a model tester of the operator's tools, on real processes. No data was lost.

| Effect | Cause | Fix | Test |
|---|---|---|---|
| A repeated second-round `recovery sign` turned `Lost: no message` into `May be lost` | The first run cleared the incarnation that showed an intact disk | The rejoin nonce records that fact for the same closing block | `counts_the_same_intact_disks_if_the_second_round_is_signed_again` |
| Ctrl-C left a replica draining | `drain` handled no signal | SIGINT and SIGTERM end its wait as the timeout does | `interrupted_drain_is_undone` |
| A member that had started before `recovery apply` never started after it | The file `abandoned` stayed | `apply` deletes it after updating the group file, unless the replica has already run in the plan's epoch | `member_that_was_marked_as_abandoned_starts_after_applying_the_plan` |

**Cost.** A signal to `drain` waits for its current call to the replica. SIGKILL or SIGHUP still needs `drain --undo`.

**Not changed.** `replica init --learner` refuses a reused id that an outdated group file still lists. Its error names the remedy, `group update`.
