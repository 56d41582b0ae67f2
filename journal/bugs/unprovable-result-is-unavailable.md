# A result that only one member could sign stayed `unavailable`

A model tester found it after an upgrade from a release without stored results. One new disk replayed earlier blocks. Each read of their results then waited 10 s and failed, and `drain --discard-disk` refused that disk.

**Cause.** A claim did not say whether a result has, or can get, a proof.

**Fix.** If every member has [answered](../result-holdings.md), none has a certificate and at most `f` can sign, the read fails as `pruned`, also at the holder, and `drain` only warns. The holder keeps the result, which gets a proof once `f + 1` members have it.

**Test.** `test_result_that_only_one_member_can_sign_is_pruned_and_does_not_keep_its_disk`.
