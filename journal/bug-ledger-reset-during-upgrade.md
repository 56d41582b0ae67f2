# A ledger that is reset during the upgrade admits version 2

Found by a model tester of the clients and services. In a 66b9789 group without any transfer, two of four ledgers were upgraded and reset. The issuer's new `transfer` printed `accepted`, and all services diverged.

**Cause.** The view `created_by_version_2` describes the local file and not the group, so a reset creates it.

**Open.** The replayed state equals that of a new group. Requiring `activate` in new groups too would fix it, but breaks the documented first steps, and was not attempted.

**Test.** `test_upgraded_ledger_on_a_deleted_database_refuses_the_transfer_command` is an expected failure.
