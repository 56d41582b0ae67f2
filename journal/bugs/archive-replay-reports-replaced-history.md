# A replay of an archive failed with a false `HistoryReplaced`

Found by a model tester of the clients. Long after a lossless recovery, every subscription from index 0 with the earlier group file failed at the page before the recovery.

**Cause.** It learned the recovery only there, and a block that `f + 1` members had pruned counted as lost.

**Fix.** For a pruned block, both clients ask every member for the summaries that lead from it to the closing block of its epoch. One archive suffices, since the chain is a proof. Without one the error stays.

**Cost.** One call per 1,024 blocks and archive. A silent member delays a true error by one timeout.

**Test.** `subscription_at_a_pruned_block_continues_after_a_recovery_only_if_an_archive_proves_it` replaces a test that expected the false error. Python has `test_certificate_of_a_recovery_reveals_it_and_an_archive_proves_a_kept_block`.

**Second find.** A model tester of the fixes started the only archive 15 s after the other members, and got the error again, because a failed member counted as one without the block.
The error now needs a proof of the loss, or `pruned` from every member. Otherwise the subscription retries for 72 s and then fails as `unavailable`, so that a member that is down or hostile cannot hold it. The next call repeats the check.
The cost is that such a member turns a true loss into `unavailable` in a group without an archive. The subscription delivers nothing in either case.

Tests: `subscription_at_a_pruned_block_waits_for_an_unavailable_archive_after_a_recovery`, `subscription_at_a_pruned_block_is_unavailable_if_a_member_stays_down_after_a_recovery` and
`test_subscription_at_a_pruned_block_waits_for_the_archive_after_a_recovery`. In the tester's case on real processes, both clients now deliver all 8,000 messages.

**Third find.** A model's review noted that the error also followed a lossless recovery if every member had pruned the block, as after a long time without messages.
A subscription now fails with the new `HistoryUnverifiable`, as does Python's `wait_for_result` for a receipt. `Pruned` was not used, because programs answer it by skipping ahead, which would hide a true loss.

Continuing without that block would be a guess. No member holds the summaries that link it to the closing block, and a recovery can put other blocks at its height, so
all that the members hold is consistent with both outcomes. `Epoch::kept_blocks` lists only the prepared blocks that a recovery appended, and is not used as a proof.

**Reverted attempt.** The subscription stored the newest block that an empty page had proved, and continued if the recovery kept it. Nothing linked that block to the one of its last message.
A model tester rolled back all disks before the recovery, and the subscription continued on the replaced history without an error. The attempt also rarely helped, since a live subscriber's newest block is above the backup.
Tests: `subscription_at_a_pruned_block_does_not_accept_an_empty_block_of_a_fork_as_proof` and `test_subscription_at_a_block_that_every_member_has_pruned_is_unverifiable_even_if_a_later_block_is_kept`.

**Stated limit.** `subscription_is_unverifiable_after_a_lossless_recovery_if_every_member_has_pruned_its_block` tests the error and the resumption at `next_index`.
