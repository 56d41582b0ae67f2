# A recovery from an archive filled the disks of the pruning members

Found by a model tester of the operator's tools, on real processes. Two members with `retention_s` lost their disks and got the whole log of an archive, which exceeded their `max_disk_bytes`.
They never pruned or voted, so the group saved nothing.

**Cause.** Pruning needs two confirmed snapshots. The archive took none, the plan ignored those of the other backup, and a paused replica creates none.

**Fix.** If the longest backup is unpruned, `plan` merges the confirmed snapshots of a backup that has pruned more than its own would allow. `apply` imports only the blocks that a member with `retention_s` would keep:
it omits those below the older confirmed snapshot, the checkpoint's replay range and the retention period. Such a member's disk need not hold the archive.

**Cost.** `plan` then writes a merged copy of the archive.

**Test.** `gives_a_pruning_member_only_the_retained_blocks_of_an_archive`.

## Open: no backup has two confirmed snapshots

If only an archive without snapshots survives, every member still gets its whole log, and needs room for it until the group has confirmed two snapshots. A service has to replay that log anyway.
Without a service, `apply` could compute the snapshots, but nobody has signed them, and a backup of that member would count as damaged. This was not attempted.

**Test.** `gives_a_pruning_member_only_the_retained_blocks_if_no_backup_has_a_snapshot` is expected to fail.
