# A service without state replayed the whole log

Found by a model tester under load. The restart of an in-memory service took time in proportion to the log, although the disk had a certified snapshot.
Old blocks also ran under each new release of the service.

**Cause.** A snapshot was restored only if the next block was pruned or damaged.

**Fix.** A service at height 0 gets the best certified snapshot, and replays only if it refuses them all. With 4.5 million messages, the first answer came 0.5 s after the restart,
and with a tenth of them after 0.7 s.

The first attempt still replayed after a restart of the replica: the replica lists its certified snapshots at its first tick, up to 16 ms after the service had got block 1.
The event loop now runs that step before it resumes the service.

**Tests.** `service_without_state_restores_a_certified_snapshot_although_the_log_is_complete`, `service_that_cannot_restore_a_snapshot_replays_the_log`.
