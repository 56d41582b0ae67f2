# A merge ignores a backup whose damage is below its first certificate

A model tester of recoveries found it on real processes. Two members had once replaced their disks, so they stored one certificate per 32 blocks. Their backups had damaged records at
heights 13 and 83. The plan kept 62 of 160 messages, and said that no backup repairs the damage, although every block was intact in one of them.

**Cause.** The first backup's certified height is 0. `Backup::compare_logs` compares only blocks up to that height, so `merge_backups` does not accept it as a source.

**Open.** No fix has been tried. The comparison could use any block of the shorter backup that has a valid certificate.

**Tests.** `merges_a_backup_whose_damage_is_below_its_first_certificate` is expected to fail. Its control is `merges_a_backup_whose_damage_is_above_its_first_certificate`.
