# A ledger that is reset during the upgrade admits version 2

Found by a model tester of the clients and services. In a 66b9789 group without any transfer, two of four ledgers were upgraded and reset. The issuer's new `transfer` printed `accepted`, and all services diverged.

**Cause.** The view `created_by_version_2` describes the local file and not the group, so a reset creates it.

**Fix.** The replayed state equals that of a new group, so only the other members can tell the two apart. Before the issuer's first transfer activates version 2, `create_transfer` asks every member with `Client.is_query_supported`.
It refuses if one rejects the query of version 2, and needs the answers of all but `f`. Requiring `activate` in new groups was rejected, because it breaks the documented first steps of 66b9789.

**Cost.** One more query for the first transfer of an account. That of the issuer waits up to `stall_timeout_s` for a silent member, and a hostile member can make it need `activate`. Up to `f` outdated ledgers that are unreachable then still diverge.

**Test.** `test_reset_ledgers_beside_an_outdated_one_refuse_the_first_transfer` and `test_query_is_supported_unless_the_slowest_member_rejects_it`. The earlier expected failure had no outdated member, so its execution was that of a new group.
On real processes, the transfer is refused after two and three resets, and accepted after the fourth. No service diverges.

**Remaining triggers.** Such a ledger still admitted another account's transfer of version 2. That changes no state, but the outdated ledgers report its entry replica, whose lanes can be limited for 5 minutes.
Three reset ledgers beside an unreachable outdated one still accepted the first transfer. Both were first thought to equal executions of a new group.
A model refuted that: the ledgers' states are equal, but the headers that 66b9789 wrote have version 1.

**Second fix.** The replica passes the header version of block 1 with each admission and query, as `first_header_version`. If it is 1, the ledger requires `activate`, as an upgraded database does.
A field of `GetAppliedHeight` would miss a replica that connects before it has fetched block 1. The review's other design, a check in `create_transfer`, does not cover the admission.

**Cost.** A field in two requests of the service protocol, and the method `Service.record_first_header_version`. An upgraded group needs `activate` even if all its ledgers are new.
A hostile first leader cannot cause that in a new group, because voters refuse its header of version 1 (`voters_refuse_a_new_header_with_the_earlier_rules`). Beside a leader that was built to propose one, real processes accepted the first transfer.

**Test.** `test_reset_ledgers_of_an_upgraded_group_refuse_version_2_until_the_activation` runs real processes on a log of 66b9789, and accepted the transfer without the fix.
`test_upgraded_ledger_on_a_deleted_database_does_not_admit_version_2` and `test_reset_ledgers_beside_an_unreachable_outdated_one_refuse_the_first_transfer` have no replica, so they now pass the version themselves.
`test_new_group_needs_no_activation_before_or_after_pruning` covers new groups.

**Open.** A replica that lacks block 1 passes 0, and both triggers remain there. Refusing at 0 would make a new group that prunes before its first transfer need `activate`.
The earlier releases' snapshots have the same bytes, so a fix must record the origin of a new log in data that survives pruning and state sync, which was not attempted.
Expected failures: `test_reset_ledger_on_a_pruned_log_does_not_admit_version_2`, and `test_reset_ledgers_beside_an_unreachable_outdated_one_refuse_the_first_transfer` with version 0.

**Later.** [One schema](../service-schema.md) replaced these fixes and closed the open cases.
