# A ledger compared an export's index with a statement that a recovery had abandoned

Found by a model tester, by reading. After a lossy recovery of the source, `import --index` answered "already imported" for an unpaid export below the index of the last imported statement.
Above that index it paid, although the abandoned balance may have paid the same transfer before its resubmission.

**Cause.** A recovery reuses indexes, and `end_index` did not record its history.

**Fix.** The target keeps each statement's height, and marks the statements that a new recovery abandons. An import by index is then rejected with that cause until a balance has been imported again.
Paying such an export by index was rejected as an option: the target does not know which transfers the abandoned balance included.

**Cost.** One column in `import_totals`, which only the unreleased `service_version` 3 has. The source needs that version after the recovery too.

**Test.** `test_import_by_index_does_not_rely_on_a_statement_that_a_recovery_has_abandoned`.
