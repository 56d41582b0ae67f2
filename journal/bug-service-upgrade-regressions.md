# The fixes of `stockade-service` and the ledger misbehaved during an upgrade

Found by a model tester of the operator's tools, before the release.

- A database in which a message had created an index under 66b9789 got another digest than a replayed one. The migration compared only
  columns, and a replay recorded any change. Both now record the schema if it differs from the initial one.
  Test: `test_upgraded_and_replayed_databases_have_the_same_digest`.
- A transfer of version 2 was reported as rejected by outdated ledgers, and executed by a later replay. The command now submits nothing
  unless `f + 1` ledgers know that version, and reports an outdated ledger's result as an unknown outcome.
  Test: `test_transfer_is_not_reported_as_rejected_by_outdated_ledgers`.
