# A short lack of descriptors made a member take its own directory for a file copy

Found by a model tester of storage, on real processes. At their next restart, two such members of four did not vote, and the group halted.

**Cause.** A segment's manifest states the inode of its temporary file. If the sync of the directory got `EMFILE` or `ENOSPC`, the whole creation was repeated. That sync follows the rename, so the repetition created another inode.

**Fix.** The creation and the directory's sync are repeated separately. No other file states its own identity.

**Test.** `segment_keeps_its_identity_if_the_sync_of_its_directory_is_repeated`.
