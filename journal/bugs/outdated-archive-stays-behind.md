# The only archive stays behind once the others have pruned its next block

Open. A model tester of storage met it while replacing such an archive, and a model auditor of the docs recorded it.
After an outage longer than the others' `retention_s`, the archive does not vote until an operator acts, so it uses up one of the `f` faults.

**Cause.** No member has the blocks after its log, and a restore deletes the stored blocks, which `state-sync-deletes-archive.md` forbids.

**Fix.** None was attempted. A restore would delete the only copy, and keeping both needs a log with a gap, which the storage format lacks.

**Test.** `only_archive_catches_up_after_the_others_have_pruned_its_next_block` is an expected failure on real processes.

**Fixed later.** The archive restores a snapshot, which leaves a gap, and votes. The test is an ordinary one. See `journal/catch-up-modes.md`.

**Later.** `only_archive_catches_up_after_the_others_have_pruned_its_next_block` is now an ordinary test, and passes.
