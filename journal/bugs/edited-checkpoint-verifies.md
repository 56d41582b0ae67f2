# An edited checkpoint or snapshot passed `backup verify`

Found by a model tester of backups and recovery. A raised `replay_from_height` emptied the deduplication table, so a retry was saved twice. Edited approvals removed an
honest member, and an edited snapshot made honest members answer a forged value.

**Cause.** Only the checkpoint's summary was compared with the log, and a snapshot only with its own manifest.

**Fix.** A snapshot is used only with the signatures of `f + 1` members. Verification replays the blocks from the genesis and from each such snapshot, and compares the
ledger, the number of live messages and the governance state. If damage or pruning prevents that, `recovery plan` takes the checkpoint from a backup in which it succeeds.

**Cost.** One more pass over the block records per starting point. A restore omits a snapshot that was not yet certified.

**Second fix.** Earlier releases stored no signatures, so a snapshot at a height that they wrote was accepted without any. One restore from a hostile member's backup then
gave the `f` hostile members the signature that they lacked. A restore now omits such a snapshot, and the service waits for a download. A recovery keeps one only in place of
missing blocks. If `f + 1` backups have the same one, the plan uses it with the checkpoint of one of those backups, which can cost a merged copy.

**Undetectable.** With at most `f` backups of a pruned log, an edited service state is indistinguishable from an intact one: nothing signed covers it, and the blocks from which it
could be computed are gone. Refusing both would lose the state of every such group, so `plan` prints `Unverified` and uses it. A second model tried to refute this, and could not.

Another model tried again after the second fix, and could not. The summaries cover only message ids, so a backup with an edited state is the intact backup of a group whose service computes that state.

**Test.** `refuses_a_checkpoint_that_omits_live_messages`, `uses_only_a_snapshot_that_a_correct_member_has_signed`, `replaces_an_edited_checkpoint_that_the_longest_backup_cannot_refute`,
`refuses_an_unsigned_snapshot_of_a_log_that_an_earlier_release_wrote`, `replaces_an_unsigned_snapshot_by_one_that_f_plus_one_backups_have` and
`recovers_no_unsigned_snapshot_of_a_log_that_has_every_block`. `refuses_an_edited_snapshot_in_the_only_backup_of_an_earlier_release` passes since `plan` [refuses unverified data](../union-of-backups.md) by default.
