# A subscription continued from a lost block into the recovered history

Found by a model tester of the clients, after a recovery with an `Uncertain` chain. Neither client raised `HistoryReplaced`.

**Cause.** The recovery's certificate proves the uncertain blocks, and is of the epoch that it closes. So their page verified without revealing the recovery, and overwrote the subscription's position.

**Fix.** A certificate with a view of at least `RECOVERY_VIEW` verifies only once the client knows a recovery that ends its epoch or a later one.

**Test.** `subscription_fails_if_the_certificate_of_a_recovery_proves_a_block_that_replaces_its_own` and `test_certificate_of_a_recovery_reveals_it_and_an_archive_proves_a_kept_block`.
