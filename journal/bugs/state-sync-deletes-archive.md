# A replica without retention deleted its log in a state sync

Found by a model tester of services. The replica had joined a pruned group, and was the only holder of 20 saved messages.

**Cause.** A log that started above height 1 counted as the log of a replica that prunes.

**Fix.** Without `retention_s`, a replica restores a snapshot only while its disk has no block, including blocks above a damaged one.

**Cost.** Such a replica that falls behind its peers' retention needs an operator, as one with a complete log does.

**Test.** `refuses_a_state_sync_without_retention_once_it_stores_a_block`.
