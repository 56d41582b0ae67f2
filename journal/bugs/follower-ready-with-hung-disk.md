# A follower with a hung disk stayed ready, and failed every read

Found by a model tester who stalled a follower's `fdatasync` under a light load. For 25 s `/readyz` was 200, and every read 503.

**Cause.** The follower's health depended on the blocks that it had executed, and not on those that it had stored.

**Fix.** It reports `sync_stalled` once a delivered block has waited for 3 s in which the stored height has not risen.

**Test.** `storage_stalls_only_if_a_delivered_block_waits_without_progress`.
