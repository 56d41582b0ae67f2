# A batch that was pending for long delayed pruning

A model's review raised it. On four processes with `retention_s = 50`, a member sealed a batch while the others were down, and was then paused for 30 s of load. Its `first_height` later
stayed at 16 for about 30 s, while another member's reached 696. After the fix, the same script showed no pause (one run each). Killing the member instead showed none, since it lost the unsynced batch.

**Cause.** `prune_below` kept each batch that was pending at the first retained segment and had been ordered since, at the location in that segment's manifest. The replica appends a batch again
with its block, and storage writes a new copy if the old one is 16 MiB away, so the block referred to a later copy.

**Options.** Only the last was built.

| Option | Result |
|---|---|
| Use a later manifest's location | It can be the copy of an unfinished repair, so retained data could be deleted |
| Find the ordering block | No index maps a batch to it, so the writer's thread would read up to the whole retained log |
| Copy old pending batches at each new segment | It makes abandoned forks young again, so they are never evicted |
| Assume that no block refers further back than 16 MiB and its own size | Nothing in storage enforces that, and a wrong assumption deletes retained data |
| **Record the greatest distance that any block has** | 8 bytes in the manifest. The writer and the recovery scan update it for every final record, so it is a fact about this log |

**Fix.** Pruning keeps an ordered batch only within that distance below the first retained segment. A segment of an earlier format has no such bound, and keeps the old rule.

**Tests.** `prunes_below_a_block_whose_batch_was_pending_since_height_1`, and `keeps_the_only_copy_of_a_batch_that_was_pending_since_height_1` for a block that does refer to the old copy.
