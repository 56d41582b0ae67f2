# A recovery removed the blocks that a lagging member's service needed

Found by a model tester of the fixes, on real processes. Only one member ran a service, contrary to `docs/services.md`, and it was down for longer than its `retention_s`. After `recovery apply`, its service stayed `restoring`, because no snapshot had service state.

**Cause.** The fix of `bug-recovery-fills-lagging-member.md` replaced the log with the retained blocks, whether or not the service could restore a snapshot.

**Fix.** If the member has a service and the backup has no snapshot with service state, `apply` omits no block, also on an empty disk. From a complete log it copies no snapshot, since those would allow pruning before the replay.
The configuration shows a gRPC service. A replica that embeds one creates the file `embedded-service` in its data directory.

**Cost.** That member gets every later block of the archive, which can exceed its `max_disk_bytes`.

**Test.** `keeps_the_log_of_a_lagging_service_unless_a_snapshot_has_service_state`, `keeps_the_log_of_a_lagging_embedded_service_without_a_snapshot` and
`gives_a_service_on_an_empty_disk_the_whole_log_and_no_snapshot_that_lacks_its_state`.

**Open.** An empty disk, or one that this release has never started on, does not show an embedded service, and gets only the retained blocks. Giving the whole log to every member would restore `bug-recovered-archive-fills-members.md`.
It matters only if the other members run no service. `gives_an_embedded_service_on_an_empty_disk_the_whole_log_if_no_snapshot_has_its_state` and `keeps_the_log_of_a_lagging_embedded_service_of_an_earlier_release` are expected to fail.

No change of `apply` alone passes them. Their configurations, disks and snapshots equal those of `gives_a_pruning_member_only_the_retained_blocks_of_an_archive` and
`gives_a_lagging_pruning_member_only_the_retained_blocks_of_an_archive`, which require the opposite result. A fix needs a new setting, or a replica that fetches pruned blocks for its service.
