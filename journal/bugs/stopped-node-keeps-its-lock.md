# A node that had returned could still hold its directory's lock

Found by `service_passes_a_damaged_block_that_its_peers_have_pruned`, which restarts an embedded node, and failed once with `InUse` on a loaded machine.

**Cause.** Inferred, not traced. Another test of that process starts child processes. Until its exec, a child shares every descriptor, so closing the lock file does not release its `flock`.

**Fix.** The file is unlocked before it is closed. That costs one system call per closed storage file.

**Test.** `dropped_lock_is_released_although_a_copy_of_its_descriptor_is_open`.
