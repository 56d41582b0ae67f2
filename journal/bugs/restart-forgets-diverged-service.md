# A restarted replica answered from a diverged service

Found by a model tester of the clients. It answered queries for about 1 s, until the next comparison. By the same cause, a state that had
been above the log was accepted once the log had passed it.

**Cause and fix.** Both findings existed only in memory. They are now in `service-findings.json` in the data directory, until the service
is reset or a quorum agrees with it.

**Test.** `restarted_replica_remembers_that_its_service_has_diverged`.
