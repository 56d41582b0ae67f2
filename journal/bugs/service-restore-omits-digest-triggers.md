# A restored service with foreign keys computed a wrong digest

Found by a model tester of the clients on real processes, and by a fuzzer. After two of four services had restored a snapshot, an update of a key made all four `diverged`.

**Cause.** The digest has two more triggers per table if foreign keys are on. A restore turns that pragma off, and created the triggers meanwhile. Until its next start or schema change,
the service missed a row whose key a foreign key check converts, and was `diverged`.

**Fix.** The state reads the pragma once, at its start. No other step of a restore reads it.

**Cost.** None.

**Test.** `test_digest_equals_that_of_the_stored_rows_after_random_writes` with `is_restored`. The tester's case passes on real processes.
