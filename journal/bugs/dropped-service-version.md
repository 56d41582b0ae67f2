# A member with a new disk could not pass a dropped service version

**Symptom.** After an activation and a later snapshot, the services dropped the earlier version, as the docs allowed. A member that then lost its disk stayed `unsupported_version` at height 1 for ever, also after a reset.

**Cause.** It replayed its peers' unpruned logs, so it downloaded no snapshot, and its stopped service could not take one.

**Fix.** A service that supports the newest version treats the blocks of a version that it lacks like pruned ones: it restores a certified snapshot above the last of them, and asks for its download.

**Test.** `test_member_with_a_new_disk_passes_the_blocks_of_a_dropped_version`.
