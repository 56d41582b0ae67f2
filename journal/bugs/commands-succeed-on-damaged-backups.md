# `restore`, `plan` and `apply` exited with status 0 after damage

Found by a model reviewer. They printed the damaged blocks among their other output, so a script took a log without them for complete.

**Fix.** Each completes its work, and then fails with the blocks, snapshots, results and files that are still missing. What another backup or the data directory has intact does not count.
Refusing before the work was rejected: the damaged backup can be the only one, and a hostile member's could block the plan.

**Cost.** A script that accepts such a loss must accept status 1 from `apply` on each host.

**Tests.** `restore_fails_while_the_directory_lacks_a_block_that_is_damaged_in_the_backup` and `empty_member_catches_up_after_a_recovery_that_lost_a_batch`.
