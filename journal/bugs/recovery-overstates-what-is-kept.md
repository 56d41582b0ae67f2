# A recovery reported messages as kept that were lost

Found by a model tester of backups and recovery. `Lost: no message with a receipt` was printed although 200 of 300 were lost, and receipts below the stated index `M` were lost.

**Cause.** Intact signers were matched with the next epoch by id alone, and counted from any round. The prepared chain counted as kept even if the lost disks could have replaced it.

**Fix.** Signers are matched by key and incarnation, and only the first commit round counts. Unless the recovery is lossless, `M` is the end of the certified log.

**Still open.** With at most `n - q` intact disks, a message can be saved after `expired`. Let one member store a prepare certificate for block B and stop. In one execution the
others make B final and issue receipts. In another they never saw the certificate, replace B and answer `expired`. Both leave the same backup once their disks are lost,
so no plan both keeps every receipt and honors every `expired`. The plan keeps B, because the first execution is the usual one, and reports it as uncertain.

A second model tried to refute this, and could not for a plan that reads only the backups. Either half alone is possible: a plan that drops B keeps `expired`
final, and loses only receipts at or above `M`, which it already reports as possibly lost. Keeping B is thus a choice.

**Attempts.** A third model examined the three places where the executions could be made to differ.

- *The plan drops B.* On real processes, four members with 40 ms round trips were killed at once under load, and three disks were deleted. In 5 of 10 runs, 2 to 6 receipts
  were at or above `M`, and all of them were in the uncertain blocks. Dropping B would lose them in the usual disaster. The wrong `expired` needs a second one: the survivor
  must have stopped earlier, as the only holder of a certificate.
- *`expired` waits for evidence that every recovery sees.* A recovery may have any one disk or old backup, so that evidence would have to be on all `n` disks. The members prepare a header
  without its body, so those who replace B need not know its messages. After a leader's crash they could answer `expired` for no message that B could hold, until that member returns.
- *The receipt waits until all `n` disks have the block as final.* One crashed member would then stop every receipt.

With more than `n - q` intact disks the evidence already suffices: `expired` rests on a final block, and one of those disks has a certificate that ranks at least as high.

A fourth model tried to refute this, and could not. The survivor stops before the two executions differ, so nothing that it stores can tell them apart. Only evidence from outside the disks could:
a client's receipt for B, or its proof of the block that replaced B.

**Test.** `counts_only_the_disks_that_are_intact_when_they_close_the_epoch`, `does_not_count_a_disk_whose_incarnation_the_tail_ends` and
`does_not_report_a_prepared_block_as_kept_if_the_lost_disks_may_have_replaced_it`. `saves_a_prepared_block_as_uncertain_and_changes_the_signing_id` tests the stated limit.
