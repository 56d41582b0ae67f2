# Misleading reports at a removed replica that missed its closing block

Open. Found by model testers of membership changes and of the operator's tools, on real processes. No fix was attempted.

- After `group update`, it reports `no_quorum`: `RemovedStatement` names the newest known epoch, which then has no successor. It also does if at most `f` members of its epoch run.
  Expected failure: `removed_replica_reports_its_removal_after_a_group_update`.
- Two such replicas stay linked, so `drain` does not ask the members' APIs, and refuses until `group update` has run on their hosts. It has no test: two of the process harness's four members cannot be down during an adoption.
