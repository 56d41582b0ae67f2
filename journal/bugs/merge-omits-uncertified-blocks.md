# A merge of backups omitted intact blocks between two certificates

Found by a model tester of the imports, on real processes. Two members that had synced their logs stored one certificate per 32 blocks, and had damage at different heights of one such range.
The recovered group lacked up to 31 blocks, although each was intact in a backup.

**Cause.** A report lists the uncertified blocks below a damaged one as damaged too, so neither backup seemed to add a block, and `plan` did not merge.
If other damage caused a merge, each backup hid the records that it could not link to its own next certificate. The fix of `restore-copies-unverified-records.md` had introduced that.

**Fix.** `CombinedLog` follows the summary chain through the records of all backups. `plan` merges if it has a more complete copy of any block, and prefers the backup with less actual damage.

**Cost.** `plan` reads the damaged ranges again.

**Test.** `merges_backups_with_different_damage_between_two_certificates`.
