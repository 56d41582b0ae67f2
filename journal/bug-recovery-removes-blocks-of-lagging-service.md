# A recovery removed the blocks that a lagging member's service needed

Found by a model tester of the fixes, on real processes. Only one member ran a service, contrary to `docs/services.md`, and it was down for longer than its `retention_s`. After `recovery apply`, its service stayed `restoring`, because no snapshot had service state.

**Cause.** The fix of `bug-recovery-fills-lagging-member.md` replaced the log with the retained blocks, whether or not the service could restore a snapshot.

**Fix.** If the member has a `service.socket_path` and the backup has no snapshot with service state, `apply` extends the log, as it did before that fix.

**Cost.** That member gets every later block of the archive, which can exceed its `max_disk_bytes`.

**Scope.** The configuration does not show a service that is linked into the replica, so its log is still replaced. An empty disk still gets only the retained blocks. Both matter only if the other members run no service.

**Test.** `keeps_the_log_of_a_lagging_service_unless_a_snapshot_has_service_state`. The embedded service is the expected failure `keeps_the_log_of_a_lagging_embedded_service_without_a_snapshot`; no fix was attempted.
