# `fleet apply` fails after a recovery that discards an epoch

Found by a model tester of the tools, on real processes: "epoch 1 conflicts with the known epoch of that number", until `group update` ran on the fleet's group file. TLS plays no part.

**Cause.** `recovery apply` replaces the replica's group file, and `fleet apply` appended its epochs to those of the fleet's file, which had the discarded one.

**Fix.** The replica's file wins if it has the later recovery. If it has the discarded epoch itself, the error names both files, `recovery apply` and `group update`.

**Test.** `apply_keeps_a_recovery_that_discarded_an_epoch_of_the_fleets_group_file`. The tester's script passes.
