# An archive's unrepairable blocks stopped its scrub and all repairs

A model developer found it by reading. It was shown in a storage test, not on real processes.

**Cause.** The scrub waits while 1,024 heights await repair, and no further height is listed. Blocks that every peer has pruned never leave the list, so one lost segment of an archive ended all repairs.

**Fix.** After ten minutes without a repair the scrub continues, and each damaged height that it finds replaces the lowest listed one.

**Cost.** If repairs were impossible only because peers were down, the heights that were passed over wait for the next pass.

**Test.** `scrub_lists_recent_damage_although_a_full_list_is_never_repaired`.
