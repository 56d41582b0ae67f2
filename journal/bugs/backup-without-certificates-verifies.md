# A backup without most of its certificates passed verification

Found by a model tester of the operator's tools, on real processes. A hostile member kept only the last certificate of 2,600 blocks. After a recovery from that backup alone, an empty member never synced.

**Cause.** A sync needs a certificate within 1,024 blocks, and verification accepted any distance.

**Fix.** The report counts the blocks beyond that distance as `unsyncable_block_count`, so `verify` fails and `plan` names the damage. `plan` prefers a backup with fewer, and merges the certificates of the others.

**Cost.** A merged copy. Certificates that no backup has stay lost, like blocks that a hostile member deletes from the only backup.

**Test.** `reports_removed_certificates_and_takes_them_from_another_backup`.
