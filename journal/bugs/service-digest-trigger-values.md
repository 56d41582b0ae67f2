# The maintained digest differed from that of the stored rows

Found by a model tester of the clients and services. After one write, each service that restarted was `diverged`, and all were after the second restart.

**Cause.** The digest's triggers hashed `OLD` and `NEW`, while a start hashes the stored rows. `OLD` predates the write of a `BEFORE` trigger to its own row, and the check of a foreign key converts a text key to the affinity of the child's index.

**Fix.** The triggers log only primary keys. Before a commit, the rows with those keys are read from the committed state and subtracted, and read from the transaction and added.
With foreign keys, the keys are logged before the write too: random writes showed that the check also converts `NEW`. The value of the digest is unchanged.

**Cost.** A message with one upsert took 47 µs of CPU time in the library instead of 32 µs, in one run on a shared machine. The service has one more connection, and a block that writes over 250,000 keys of a table sums that table again.

**Test.** `test_digest_equals_that_of_the_stored_rows_after_random_writes`. Both of the tester's cases pass on real processes.
