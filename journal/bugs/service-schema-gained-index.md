# Rebuilding an index made a service diverge after `schema` had gained another

Found by a model tester of the recent fixes, before the release. Only databases that were created after the edit had the new index. A message rebuilt an unedited one, and a reset service diverged.

**Cause.** The record was computed from the local objects. The rebuilt index moved behind the new one only where that existed.

**Fix.** `record_block_changes` applies the block's changes to `schema` and the earlier record, which are equal on all replicas except while an edit is deployed. A rebuild at that time now diverges; see `service-edited-schema.md`.

**Test.** `test_created_index_keeps_the_digests_equal_if_the_schema_gained_one`. The tester's case passes on real processes.

`CREATE INDEX IF NOT EXISTS` with other whitespace changed only some databases. The record now omits whitespace; see `service-edited-schema.md`.
