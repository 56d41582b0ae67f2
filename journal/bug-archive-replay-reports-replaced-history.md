# A replay of an archive failed with a false `HistoryReplaced`

Found by a model tester of the clients. Long after a lossless recovery, every subscription from index 0 with the earlier group file failed at the page before the recovery.

**Cause.** It learned the recovery only there, and a block that `f + 1` members had pruned counted as lost.

**Fix.** For a pruned block, both clients ask every member for the summaries that lead from it to the closing block of its epoch. One archive suffices, since the chain is a proof. Without one the error stays.

**Cost.** One call per 1,024 blocks and archive. A silent member delays a true error by one timeout.

**Test.** `subscription_at_a_pruned_block_continues_after_a_recovery_only_if_an_archive_proves_it` replaces a test that expected the false error. Python has `test_certificate_of_a_recovery_reveals_it_and_an_archive_proves_a_kept_block`.

**Open.** A model tester of the fixes started the only archive 15 s after the other members, and got the error again. A client does not know which members are archives.
If it waited for every member, one that is down or hostile would hide a true loss without end, also in a group without an archive. `Pruned` would hide it too. Neither was built.
The error now says that the block may be abandoned, and the next call on the subscription repeats the check.
Expected failure: `subscription_at_a_pruned_block_waits_for_an_unavailable_archive_after_a_recovery`.
