# Half-upgraded ledgers admitted transfers of version 2

Found by a model tester of services. Anyone's transfer of version 2 made the earlier ledgers report its honest entry replica. In a ledger without transfers, the issuer's made all services diverge.

**Cause.** Admission did not check the activation. And an upgraded ledger without transfers has the state of a new one, which needs none.

**Fix.** Admission reads the activation from the database. Only a database that this release created has the view `created_by_version_2`, which is outside the digest. Without it, admission and the query of
`stockade-ledger transfer` refuse version 2 until the activation. `apply_message` is unchanged, so replays agree.

**Cost.** An upgraded ledger without transfers needs `activate` too. A member whose database is deleted during the upgrade of such a ledger counts as new, and admits version 2.

**Test.** `test_upgraded_ledger_admits_version_2_only_after_the_activation` and `test_upgraded_ledger_without_a_transfer_refuses_the_transfer_command`.
