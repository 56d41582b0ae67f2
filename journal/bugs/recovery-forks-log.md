# A repeated `recovery apply`, or two signed plans, forked the log

Found by a model tester of backups and recovery. Three members that lost their disks again and repeated `apply` issued second receipts for 200 indexes. With a pending
epoch change, members completed two plans without `--force`.

**Cause.** `apply` looked only at the data directory. `sign` compared its last recovery vote only with a block of the same epoch, and `backup restore` erased that vote.

**Fix.** A signer gets a signing state only on the disk on which it signed, which its rejoin nonce identifies. Another member gets none on an empty disk if its group file
already has the plan's epoch. A first fix had only that rule, and a model tester of the operator tools defeated it with the saved group files.
`replica adopt-key` likewise gives no vote to a restored directory. `sign` refuses if its last recovery vote
is for any block outside the plan, and a restore keeps that vote.

**Cost.** Members that share one group file, have an empty disk and did not sign must rejoin, as must a signer that changes its disk before `apply`.

**Second fix.** A key whose disk and group file were both replaced by old ones signed again. `sign` now asks the members of the backup's newest epoch for their epochs, and
refuses if one proves a later recovery than the plan names. The signer's group file is compared in the same way: its epoch number hid a recovery that had reused the
number of a discarded epoch. This costs up to 5 s per run if a host drops packets. A hostile member can present a complete plan that was discarded; `--force` skips the question.

A model tester of disks then signed beside a running member: the plan's backup had an epoch that the first recovery had abandoned, and a client leaves its own chain only on `f + 1` claims. `sign` now verifies
each member's chain from the genesis. Without the TLS options it could ask nobody and said nothing; it now refuses if a member's API accepts a connection.

**Still open.** Let a quorum lose its disks and get the old group files back, with every other member stopped or unreachable. Its inputs are the same as if the first
recovery had never happened, and in that execution the plan must be signed. A second model tried to refute that, and could not.

Another model tried again after the second fix, and could not. The signers hold nothing from the first recovery, and awaiting every other member would refuse the recoveries that lost a host for good.

**Test.** `gives_no_signing_state_to_a_second_disk_of_a_member_that_applied_the_plan` and `signs_only_one_plan_while_an_epoch_change_is_pending_and_after_a_restore`.
`signs_no_second_plan_while_a_member_of_the_first_recovery_is_reachable` and `signs_no_second_plan_with_a_group_file_whose_recovery_reused_a_discarded_epoch_number` show the second fix,
with `signs_no_second_plan_from_an_abandoned_epoch_while_a_recovered_member_is_reachable`.
`reports_a_second_plan_as_lossy_whichever_disks_remain` tests the stated limit.
