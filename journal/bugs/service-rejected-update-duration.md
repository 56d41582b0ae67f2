# A rejected bulk UPDATE made its service `down`

Found by a model tester of the fixes, before the release. An UPDATE of 240,000 rows that violated a CHECK at its last row took 6 to 9 s. It was a regression of the `total_changes` fix.

**Cause.** The keys in memory did not roll back with the message, so the digest hashed each unchanged row twice.

**Fix.** A rejected message discards the keys that it added. The keys of a failed statement within an accepted message are still hashed, which costs only time.

**Cost.** Each message counts the keys of the tables that its block has written.

**Test.** `test_rows_of_a_rejected_message_are_not_hashed`. The tester's case takes 1.6 to 2.2 s on real processes.
