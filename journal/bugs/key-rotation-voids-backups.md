# Rotating `f + 1` keys made earlier backups useless for a recovery, and nothing said so

Found by a model tester of the operator's tools. `verify` passed such a backup, and its plan stayed at 2 of 3 signatures.

**Cause.** Only a quorum of the backup's epoch can close that epoch, and no check compared its keys with the group file's.

**Fix.** `verify` fails once the group file leaves no such quorum, while the group can still make a new backup. `plan` prints the same cause, and continues, since an operator who kept the old keys can sign.

**Test.** `backup_needs_retired_keys_once_no_quorum_of_its_epoch_has_current_ones`.

## The runbook still had a window without a usable backup

It overwrote the former key before the next backup. It now keeps that key until then, so at each step a quorum of the newest backup's keys exists.
A plan that discards the rotations gave the new epoch the retired keys without saying so, and their members' `apply` then failed. `plan` now prints the `--rekey` options that keep the current ones.

**Test.** `former_keys_recover_an_earlier_backup_into_an_epoch_with_the_current_keys`.

## Open: a recovery by the current keys alone

These options were traced through the code, and not built:

| Option | Why not |
|---|---|
| The keys of a later epoch close the backup's epoch, and the new epoch carries the discarded proofs as their authority | Governance adopts an epoch only from approvals under the old keys, and a replica asserts that each closing block names that epoch. It needs a new rules version, records above 8 KiB, and a new epoch version in three decoders, which released clients refuse |
| Keep the later epochs, and continue after a gap | No summaries link the backup's blocks to the later closing block, so clients could not verify them. No service has a state at that height |
| Keep every former key beside the current one | Whoever takes over a quorum of members one after another would then have a quorum of one epoch, which a rotation exists to prevent |
| Refuse a rotation until a newer backup exists | The members cannot know whether a backup still exists, and it would delay the retirement of a leaked key |

**Test.** The expected failure `current_keys_recover_a_backup_from_before_f_plus_one_rotations`.
