# After a recovery, a healthy follower answered queries from abandoned messages

Found by a model tester of the operator's tools, on real processes. The follower was killed, and the group was recovered from its backup.

**Cause.** The follower synced its log once a second, and its service got each block at once. The service thus had blocks that the log had lost, and the recovery abandoned them.
The log was a prefix of the new history, so the follower continued, and it compares no state digest.

**Fix.** A follower's service gets only synced blocks. A recovery that abandons one of them then contradicts the stored log, and the follower exits with the advice to reset the service.
Marking a service above the log as `foreign` would miss one that is down at that start, and would refuse every service beside a new disk.

**Cost.** A follower with a service syncs once per block, with at most one sync outstanding, and its queries and own results wait for that sync.

**Test.** `service_of_a_follower_gets_only_blocks_that_survive_a_kill`.
