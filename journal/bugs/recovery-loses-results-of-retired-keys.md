# A recovery from one disk loses the results of retired keys, and the statements of pruned ones

**Found by** the developers, who had listed both as known issues.

**How it showed.** All disks but one were lost. If the keys of the stored certificates were retired by then, `recovery apply` omitted those results, and reads stayed `unavailable`.
If the survivor pruned, `apply` omitted its statements, and an archive's results lost their proofs at the next change of keys.

**Cause.** A certificate has no date, and a statement had no signature at all, so nothing told a true backup from a forged one.

**Fix.** Each member [orders digests](../stated-digests.md) of its statements and roots in its lane. A restore takes what `f + 1` lanes of one epoch cover. That entry has the costs.

**Tests.** `result_is_proven_after_its_keys_are_retired_and_all_other_disks_are_lost_at_once`, `recovery_from_one_pruned_member_keeps_its_statements`,
`recovery_keeps_the_results_whose_digests_the_members_have_ordered`, and `stated_digests.rs`. The first one used to start six empty disks without a recovery, which no group can do.
