# Restoring pruned backups on two archives lost the history

Found by a model tester of the operator's tools. Two of four members had no `retention_s`. Each was drained, restored from a pruning member's backup, and became ready. No member had the old messages afterwards.

**Cause.** Blocks below a stored log need `f + 1` holders, so the first restored archive fetched none from the second. Neither `backup restore` nor `drain` compared the first heights.

**Fix.** `backup restore` refuses a pruned backup for a replica without `retention_s`, unless it gets `--allow-pruned`. An empty replica fetches the whole log from one archive instead.
`drain` says when no linked member stores the oldest block of such a replica. It still succeeds, because a single archive must be able to restart. A hostile member can suppress that message.

**Cost.** A script that restores such a backup on purpose needs the option.

**Sibling.** An empty archive restores a snapshot if no other archive answers at its start, and then had the same gap. The [backfill from one holder](ready-without-retained-history.md) closes both gaps.

**Tests.** `archive_that_restored_a_snapshot_fetches_the_earlier_blocks_from_one_archive`. `only_archive_is_named_by_a_drain_and_refuses_a_pruned_backup` replaces both archives in turn, on real processes.

**Open.** A model's review noted that such an archive is still ready before it has the earlier blocks. Waiting for the claim of one member would let a hostile one keep it unready. `archive_is_not_ready_before_it_has_the_earlier_blocks_of_another_archive` is expected to fail.

**Why the replica cannot wait.** In that test's execution, five peers have pruned block 1, and one claims it and answers no request. The replica receives the same frames if the claimant is hostile and no correct member has the block.
There it must become ready, since one hostile member could otherwise keep every archive that has ever restored a snapshot from admitting messages, after each restart. It does so after a finite time, and a correct archive can be silent for longer.
A learner can wait, because it is not yet a member and the operator has named the departing one. Waiting only while the claimant supplies blocks would let a hostile archive set the duration by its rate.
No block is deleted here: the backfill continues after the replica is ready, and `drain` and `member propose` name the only complete archive.

**Review.** A second model could not refute this for a silent claimant. Admitting messages while unready does not help, because `drain` and `member propose` count only members with the retained history.
Waiting until `snapshots.lost_members` lists the claimant would let a false claim require an operator's action.
The argument does not cover a claimant that supplies blocks: they are verified and finite, so a minimum rate would bound that wait. That was not built, because the archive would admit no message for the hours of an ordinary transfer.

**Later.** `archive_is_not_ready_before_it_has_the_earlier_blocks_of_another_archive` has been renamed or replaced. The [known issues](../../docs/known-issues.md) list what is still open.
