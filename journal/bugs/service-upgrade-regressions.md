# The fixes of `stockade-service` and the ledger misbehaved during an upgrade

Found by a model tester of the operator's tools, before the release.

- A database in which a message had created an index under 66b9789 got another digest than a replayed one, because the migration compared
  only columns. Recording the whole schema after any difference failed twice: the old release stored the last statement with a newline, and
  an index that `schema` had gained stopped every service. Now only the changed objects are recorded. An index that `schema` had lost
  then stopped them too. So the indexes of an initial table, and a missing view or trigger, are taken for edits of `schema`: a wrong guess
  there affects only a service that replays the log, and the other guess stops all of them.
  A dropped trigger is now recorded if the row ids in `sqlite_schema` show that the database was created from the same `schema`.
  Row ids would also show a message's index or a dropped view, but that was rejected: the old snapshots omitted them, so with retention the replicas that had restored one differ
  from the others without harm, and `f + 1` on each side would stop all services at the upgrade. The index stays an expected failure.
  No fix exists for it: that test and `test_index_that_the_schema_lost_does_not_change_the_digest` upgrade the same database, apart from the index's name. A replay does not know the height of the upgrade,
  so it could equal both only if snapshots omitted the indexes that messages create.
  Tests: `test_upgraded_and_replayed_databases_have_the_same_digest` and `test_index_that_the_schema_gained_does_not_change_the_digest`.
- A transfer of version 2 was reported as rejected by outdated ledgers, and executed by a later replay. The command now submits nothing
  unless `f + 1` ledgers know that version, and reports an outdated ledger's result as an unknown outcome.
  Test: `test_transfer_is_not_reported_as_rejected_by_outdated_ledgers`.
  With `f + 1` ledgers of each release, one transfer of any funded account still split the services. Now a ledger whose first transfer had version 1 rejects version 2, as the
  outdated ones do, until the issuer activates it through the log. Asking every member for its release was rejected: a hostile one could block all transfers, and a program could skip the check.
  The cost is one upgrade step, which needs the issuer's key. A ledger without any transfer needs none, so new groups work as before. An early activation still makes the outdated ledgers diverge.
  Test: `test_upgraded_ledger_keeps_the_state_of_an_outdated_one_until_the_issuer_activates`.

**Review.** A model found that "no fix exists" holds only for an upgrade without an operator's step. Two premises are design choices:

- The digest could omit a message's indexes of initial tables, while snapshots keep them. Both tests compare only digests, so they would pass. That is no fix: the snapshots of an upgraded and a replayed
  service would still differ in one of the two cases, and a missing UNIQUE index would go undetected.
- The log can state the height of the upgrade, as the ledger's `activate` does. Below that message every service uses the digest of 66b9789. At it, each one resets the indexes and views of the initial tables to those of `schema`, and starts recording.
  Upgraded, restored and replayed services then agree. This was not built: payloads are opaque, so each service would need a new message, and the reset drops an index unless the operator first adds it to `schema`, which is the workaround already.
