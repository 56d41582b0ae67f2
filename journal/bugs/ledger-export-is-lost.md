# A ledger's export was lost with its block, and an abandoned epoch ended all imports

Found by a model reviewer. An import needed the proof of the transfer's own result, which the source prunes. And the target never replaced an epoch, so it refused every proof after a recovery had abandoned one.

**Fix,** from `service_version` 3 on. The source states an export account's balance as a result, and the target pays the difference to what it has paid that recipient. A later recovery's epoch replaces the abandoned ones.

| Option | Outcome |
|---|---|
| Keep each export in the source's state | The source cannot tell an export from another transfer, so it would keep all. Exports from before the activation would stay lost |
| Import the export account's balance (chosen) | No new state in the source, and it recovers earlier exports. The target keeps one row per recipient |
| Accept any later recovery | Whoever has a quorum of retired keys could create any amount. So `f + 1` signers must have keys of the newest known epoch |

**What remains.** Earlier versions recorded no amounts. In a target with such imports, the accounts that exist at the activation can import only by index, since a balance could pay them twice.
An import that a recovery of the source abandons is not undone.

**Cost.** Both groups must activate version 3. Until then, results and digests are unchanged.

**Tests.** `test_export_is_imported_without_its_transfer_and_never_twice` and `test_recovery_of_the_source_replaces_its_abandoned_epochs_unless_retired_keys_sign_it`.
