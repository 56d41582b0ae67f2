# Misleading reports at a removed replica that missed its closing block

Found by model testers of membership changes and of the operator's tools, on real processes.

- After `group update`, it reported `no_quorum`: `RemovedStatement` names the newest known epoch, which then has no successor, and the health check looked only at the delivered epoch.
- Two such replicas stay linked, so `drain` did not ask the members' APIs, and refused until `group update` had run on their hosts.

**Fix.** The replica reports `not_voter` whenever its newest known epoch lacks its key. `drain` asks the APIs unless the replica has links to a quorum, and then yields to no other drain.
A replica with an old group file that reaches at most `f` members cannot know of its removal, and truthfully reports `no_quorum`.

**Tests.** `removed_replica_reports_its_removal_after_a_group_update` and `two_removed_replicas_report_not_voter_and_drain`.
