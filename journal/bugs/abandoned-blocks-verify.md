# Backups and receipts of an abandoned history verified with the recovered group file

Found by a model tester of backups and recovery. A restored member served 200 lost messages, and lost receipts at the two appended heights were valid.
A model developer then showed the same for a prepared block that a recovery appends although the lost disks had replaced it.

**Cause.** A certificate was compared only with the closing height of its epoch, and a backup only with the genesis.

**Fix.** A certificate at the closing height, or one below, must be for the closing header or its parent. A backup's closing headers and newest block get the same check.
The recovered epoch also lists the height and the digest of each appended prepared block in `kept_blocks`, and a certificate at such a height must match. The recovery's
own block states that list, so every replica derives the same epoch from the log. The last 256 blocks suffice: a voter prepares nothing that far above its final block.

Refusing the certificates of later views would have needed no new field, but a later view can also certify the kept block itself.

**Cost.** An epoch of format version 2 grows by 4 bytes, and by 40 per kept block.

**Tests.** `refuses_a_backup_and_receipts_that_a_recovery_abandoned` and `refuses_a_lost_certificate_at_the_height_of_an_uncertain_block`. The Python client and the
checker have `test_receipts_at_the_heights_of_kept_blocks`.
