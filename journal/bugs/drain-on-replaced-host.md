# `drain` always failed on a replaced host

Found by a model tester of the fixes, on real processes. After `--replace`, `drain` on the old host listed every healthy member as not voting.

**Cause.** It recognized a removal by the replica id, which the successor keeps.

**Fix.** It compares the key of `key_file` with the newest epoch. A successor that leads is no obstacle.

**Test.** `replaced_host_drains_although_its_id_is_still_a_member`.
