# No snapshot was restorable after a rolling replacement of disks

Found by a model tester of services. Each replaced member held a different snapshot, and after a restart of all no service could be restored.

**Cause.** A restored replica takes no snapshot until its restored messages expire, and certificates existed only in memory.
The signers had deleted their copies, so the signatures could not be collected again.

**Fix.** A snapshot's signatures and standing are stored beside it, and uncertified snapshots never displace the best restorable one.

**Cost.** A small synced file for each change of a standing.

**Tests.** `certificates_and_the_permission_to_prune_survive_a_restart_without_peers` and
`uncertified_snapshots_do_not_displace_the_only_restorable_one`.
