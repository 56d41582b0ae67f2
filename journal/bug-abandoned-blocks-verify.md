# Backups and receipts of an abandoned history verified with the recovered group file

Found by a model tester of backups and recovery. A restored member served 200 lost messages, and lost receipts at the two appended heights were valid.

**Cause.** A certificate was compared only with the closing height of its epoch, and a backup only with the genesis.

**Fix.** A certificate at the closing height, or one below, must be for the closing header or its parent. A backup's closing headers and newest block get the same check.

**Still open.** If the recovery appends a prepared block that the lost disks had replaced, the certificate of its replacement verifies offline. Refusing it would need
the headers of those blocks in the group file.

**Test.** `refuses_a_backup_and_receipts_that_a_recovery_abandoned`. `refuses_a_lost_certificate_at_the_height_of_an_uncertain_block` is expected to fail.
