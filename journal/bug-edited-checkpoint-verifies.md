# An edited checkpoint or snapshot passed `backup verify`

Found by a model tester of backups and recovery. A raised `replay_from_height` emptied the deduplication table, so a retry was saved twice. Edited approvals removed an
honest member, and an edited snapshot made honest members answer a forged value.

**Cause.** Only the checkpoint's summary was compared with the log, and a snapshot only with its own manifest.

**Fix.** A snapshot is used only with the signatures of `f + 1` members. Verification replays the blocks from the genesis and from each such snapshot, and compares the
ledger, the number of live messages and the governance state. If damage or pruning prevents that, `recovery plan` takes the checkpoint from a backup in which it succeeds.

**Cost.** One more pass over the block records per starting point. A restore omits a snapshot that was not yet certified.

**Still open.** Earlier releases stored no signatures, and their backups must stay usable, so a snapshot at a height that they wrote is accepted without any.
If no backup's state can be verified, `plan` says so and uses it.

A second model tried to refute this, and could not for a single backup. Equal snapshots in the backups of `f + 1` members would replace the signatures. That was
not built.

**Test.** `refuses_a_checkpoint_that_omits_live_messages`, `uses_only_a_snapshot_that_a_correct_member_has_signed` and
`replaces_an_edited_checkpoint_that_the_longest_backup_cannot_refute`. `refuses_an_unsigned_snapshot_of_a_log_that_an_earlier_release_wrote` is expected to fail.
