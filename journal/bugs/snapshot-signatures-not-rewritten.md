# A failed write of a snapshot's signatures was not repeated

A model tester of storage found it by reading, and a model developer reproduced it on the snapshot thread.

**Cause.** The `standing` file was written only when the standing rose. After a failure, as on a full disk, the replica pruned behind a snapshot whose
signatures it had only in memory. A backup or a recovery from that disk alone could not use the snapshot.

**Fix.** The snapshot thread repeats the write every second and after each job, until it succeeds or the snapshot is deleted. Pruning does not wait for it,
since pruning is what frees a full disk.

**Cost.** None.

**Test.** `repeats_the_failed_write_of_a_standing`.
