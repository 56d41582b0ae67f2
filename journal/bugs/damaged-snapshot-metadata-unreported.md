# Damaged snapshot metadata was not reported

Found by a model tester of earlier fixes, on real processes with `EIO`. With every manifest unreadable, `recovery plan` accepted a pruned log, and the recovered services stayed `restoring`.
With an unreadable standing, `backup create` succeeded and counted the uncertified snapshot. `recovery sign` beside a bad sector failed without a remedy.

**Cause.** A manifest that did not decode counted as one without a service, and the report of damage did not read standings.

**Fix.** `plan` needs `--damaged-blocks keep` if manifests exist and none decodes. A standing that does not decode is damage. `sign` and `apply` name the steps for an unreadable disk.

**Cost.** A group without a service also needs `keep` in that case. See `recovery-refuses-bad-sector.md` for the later fix of `sign`.

**Tests.** `refuses_a_pruned_log_without_a_snapshot_if_every_manifest_is_damaged`, `reports_a_snapshot_whose_standing_is_damaged` and `names_the_remedy_if_the_disk_of_a_signer_is_unreadable`. The tester's scripts were rerun.
