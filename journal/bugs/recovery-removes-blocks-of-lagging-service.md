# A recovery removed the blocks that a lagging member's service needed

Found by a model tester of the fixes, on real processes. Only one member ran a service, contrary to `docs/services.md`, and it was down for longer than its `retention_s`. After `recovery apply`, its service stayed `restoring`, because no snapshot had service state.

**Cause.** The fix of `recovery-fills-lagging-member.md` replaced the log with the retained blocks, whether or not the service could restore a snapshot.

**Fix.** If the member has a service and the backup has no snapshot with service state, `apply` omits no block, also on an empty disk. From a complete log it copies no snapshot, since those would allow pruning before the replay.
The configuration shows a gRPC service. A replica that embeds one creates the file `embedded-service` in its data directory.

**Cost.** That member gets every later block of the archive, which can exceed its `max_disk_bytes`.

**Test.** `keeps_the_log_of_a_lagging_service_unless_a_snapshot_has_service_state`, `keeps_the_log_of_a_lagging_embedded_service_without_a_snapshot` and
`gives_a_service_on_an_empty_disk_the_whole_log_and_no_snapshot_that_lacks_its_state`.

## Nothing showed the embedded service

An empty disk, or one that this release had never started on, lacks that file, and got only the retained blocks. `apply` has the same inputs for a member without a service.

**Fix.** Without that file or a socket, the service is unknown. The member then gets the whole log if that fits above its reserve. Otherwise `apply` refuses until `--embedded-service` states the fact.
Importing the whole log regardless of space would restore `recovered-archive-fills-members.md`.

**Cost.** In a group without a service, a pruning member imports an archive that fits, and prunes only after two new snapshots. If the archive does not fit, its operator repeats the command with the option.

**Test.** `gives_an_embedded_service_on_an_empty_disk_the_whole_log_if_no_snapshot_has_its_state`, `keeps_the_log_of_a_lagging_embedded_service_of_an_earlier_release` and
`refuses_to_omit_blocks_for_lack_of_space_unless_the_service_is_known`.
