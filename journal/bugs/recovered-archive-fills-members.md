# A recovery from an archive filled the disks of the pruning members

Found by a model tester of the operator's tools, on real processes. Two members with `retention_s` lost their disks and got the whole log of an archive, which exceeded their `max_disk_bytes`.
They never pruned or voted, so the group saved nothing.

**Cause.** Pruning needs two confirmed snapshots. The archive took none, the plan ignored those of the other backup, and a paused replica creates none.

**Fix.** If the longest backup is unpruned, `plan` merges the confirmed snapshots of a backup that has pruned more than its own would allow. `apply` imports only the blocks that a member with `retention_s` would keep:
it omits those below the older confirmed snapshot, the checkpoint's replay range and the retention period. Such a member's disk need not hold the archive.

**Cost.** `plan` then writes a merged copy of the archive.

**Test.** `gives_a_pruning_member_only_the_retained_blocks_of_an_archive`.

## No backup has two confirmed snapshots

If only an archive without snapshots survived, every member still got its whole log. Members whose `max_disk_bytes` that exceeded never voted, so no snapshot became due.

**Fix.** While the log ends with a recovery, and its own space or that of `f + 1` members is low, a replica takes snapshots of the recovery's last two blocks. A paused replica already confirms snapshots and prunes.
A service first replays the log, so its state is in them. It does not begin before the protocol's first step if space is low.

**Cost.** Two snapshots, only in that state.

**Test.** `members_prune_a_recovered_archive_that_has_no_snapshot_and_exceeds_their_disk_limit` on real processes, and `services_replay_a_recovered_log_that_exceeds_the_disk_limit_before_it_is_pruned`.

## Services passed both heights before the group's space was known

A model tester of the fixes started the two members with free space first. Their services replayed the log before the other two stated that their space was low, so no quorum had the snapshots and the group halted.

**Fix.** A replica that takes snapshots and holds fewer than two earlier ones takes both regardless of space, as soon as it knows its stored snapshots. Every service waits for the protocol's first step.
A replica with two earlier snapshots still takes them only if space is low, since it holds at most three.

**Cost.** Two snapshots after each such recovery. The service waits until the first is written.

**Test.** `recovery_above_the_disk_limit_of_two_members_completes_if_the_other_services_replay_first`.

## Open: the file system must hold the archive once

`apply` still writes the whole log, and fails on a smaller file system.

Omitting blocks in `apply`, with snapshots that the signers compute and sign, was designed and rejected. Take two groups with the same keys, configurations and log, in which only the archive's disk survives. In one, the other members
embed a service, and in the other they do not. `sign` and `apply` have equal inputs in both. The first group's state exists only as the whole log, so omitting a block leaves its services `restoring` for good.
A fix therefore needs a new input from the operator, or a replay that fetches the log from the archive while it prunes.

**Test.** `gives_a_pruning_member_the_whole_log_if_no_backup_has_a_snapshot`. An archive now inherits the snapshot interval of a group without a service, so its backups have snapshots:
`pruning_members_get_only_the_retained_blocks_from_the_backup_of_an_archive`.

**Review.** A model refuted the argument in part. Its first group runs the service on only some members, which `docs/services.md` advises against. If every member runs it, the archive's configuration or its file `embedded-service` distinguishes the two groups.
The argument holds for a group with a service, whose state exists only as the log, and for disks of earlier releases, which lack that file.

For a group without a service, `backup create` could record that fact, the signers could compute and sign two snapshots from the log, and `apply` could omit the blocks below them. That was not built.
It changes the backup and the plan, and a group that runs its service on only some members would lose that service's state, where it now only needs more space.

## A member with two earlier snapshots omitted the recovery snapshots

With free space it waited until `f + 1` members stated that theirs was low, and its service could pass both heights first. No quorum had the two snapshots, and the group halted.
Even if it took them, the limit of three snapshots deleted the first unless a quorum already had it.

**Fix.** Every replica that takes snapshots takes both. It holds and offers up to four while the newest is the recovery's.

**Cost.** Two snapshots after every recovery, and a service waits until the first is written. If neither is confirmed, the next snapshot briefly needs the space of a fifth.

**Test.** `takes_the_recovery_snapshots_beside_two_earlier_ones_that_no_peer_has`, `offers_both_recovery_snapshots_beside_two_confirmed_ones_until_a_later_snapshot` and
`recovery_above_the_disk_limit_of_two_members_completes_if_the_others_have_earlier_snapshots`, which shows the halt.

`apply --embedded-service false` now supplies the operator's input. It does not suffice here: a pruned log without a certified snapshot has no verifiable state, and cannot supply an empty member.
The signers would still have to compute and sign snapshots in the plan, so `apply` kept every block.

## A member without a service needs no snapshot from the plan

Every replica that takes snapshots now takes those of the recovery's last two blocks at its start, from its checkpoint, which `apply` has verified by a replay. So the state lacks a certified snapshot only until a quorum runs.

**Fix.** With `--embedded-service false`, a pruning member whose space the log exceeds gets only the unexpired blocks. Without the option, `apply` asks for it if the log exceeds the file system, instead of failing on a full disk.

**What remains.** A member with a service still needs the whole log once. And a backup of such a directory from before its first start has an unverified checkpoint.

**Test.** `members_without_a_service_get_only_the_retained_blocks_of_an_archive_that_has_no_snapshot`. The expected failure stays for a member that may have a service.
