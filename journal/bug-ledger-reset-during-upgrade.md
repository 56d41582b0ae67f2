# A ledger that is reset during the upgrade admits version 2

Found by a model tester of the clients and services. In a 66b9789 group without any transfer, two of four ledgers were upgraded and reset. The issuer's new `transfer` printed `accepted`, and all services diverged.

**Cause.** The view `created_by_version_2` describes the local file and not the group, so a reset creates it.

**Fix.** The replayed state equals that of a new group, so only the other members can tell the two apart. Before the issuer's first transfer activates version 2, `create_transfer` asks every member with `Client.is_query_supported`.
It refuses if one rejects the query of version 2, and needs the answers of all but `f`. Requiring `activate` in new groups was rejected, because it breaks the documented first steps of 66b9789.

**Cost.** One more query for the first transfer of an account. That of the issuer waits up to `stall_timeout_s` for a silent member, and a hostile member can make it need `activate`. Up to `f` outdated ledgers that are unreachable then still diverge.

**Test.** `test_reset_ledgers_beside_an_outdated_one_refuse_the_first_transfer` and `test_query_is_supported_unless_the_slowest_member_rejects_it`. The earlier expected failure had no outdated member, so its execution was that of a new group.
On real processes, the transfer is refused after two and three resets, and accepted after the fourth. No service diverges.

**Open.** Such a ledger still admits another account's transfer of version 2. That changes no state, but the outdated ledgers report its entry replica, whose lanes can be limited for 5 minutes.
Expected failure: `test_upgraded_ledger_on_a_deleted_database_does_not_admit_version_2`.
That of the unreachable outdated ledger is `test_reset_ledgers_beside_an_unreachable_outdated_one_refuse_the_first_transfer`.

Neither was fixed, because each execution equals one of a new group. A reset ledger equals a new one that has not yet applied the issuer's first transfer, so it would refuse the funded account's next transfer.
Three reset ledgers beside an unreachable one equal a new group with one member down, whose first transfer must succeed.

**Review.** A model refuted that equality. The ledgers' states are equal, but the logs are not: the headers that 66b9789 wrote have version 1, and a new group has none of those. The first epoch has the same format in both.

- `create_transfer` could verify the header of block 1, and require `activate` if it has version 1 or is pruned. That covers the unreachable ledger. The Python client would need a public call for that header, and a new group that prunes before its first transfer would need `activate` too.
- The replica could pass the same fact to its service, which would then omit `created_by_version_2`. That covers the admission, and needs a new field in the service protocol.

Neither was built. Both extend a public interface and add a refusal to new groups, for a trigger that needs a ledger without any transfer and a reset during the upgrade. The bugs are open, and not impossible to fix.
