# Restoring pruned backups on two archives lost the history

Found by a model tester of the operator's tools. Two of four members had no `retention_s`. Each was drained, restored from a pruning member's backup, and became ready. No member had the old messages afterwards.

**Cause.** Blocks below a stored log need `f + 1` holders, so the first restored archive fetched none from the second. Neither `backup restore` nor `drain` compared the first heights.

**Fix.** `backup restore` refuses a pruned backup for a replica without `retention_s`, unless it gets `--allow-pruned`. An empty replica fetches the whole log from one archive instead.
`drain` says when no linked member stores the oldest block of such a replica. It still succeeds, because a single archive must be able to restart. A hostile member can suppress that message.

**Cost.** A script that restores such a backup on purpose needs the option.

**Sibling.** An empty archive restores a snapshot if no other archive answers at its start, and then had the same gap. The [backfill from one holder](bug-ready-without-retained-history.md) closes both gaps.

**Tests.** `archive_that_restored_a_snapshot_fetches_the_earlier_blocks_from_one_archive`. `only_archive_is_named_by_a_drain_and_refuses_a_pruned_backup` replaces both archives in turn, on real processes.

**Open.** A model's review noted that such an archive is still ready before it has the earlier blocks. Waiting for the claim of one member would let a hostile one keep it unready. `archive_is_not_ready_before_it_has_the_earlier_blocks_of_another_archive` is expected to fail.
