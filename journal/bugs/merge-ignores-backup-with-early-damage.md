# A merge ignored a backup whose damage was below its first certificate

A model tester of recoveries found it on real processes. Two members had once replaced their disks, so they stored one certificate per 32 blocks. Their backups had damaged records at
heights 13 and 83. The plan kept 62 of 160 messages, and said that no backup repairs the damage, although every block was intact in one of them.

**Cause.** The first backup's certified height was 0. `Backup::compare_logs` compares only blocks up to that height, so `merge_backups` did not accept it as a source.

**Fix.** A backup is also a source if it has the same summary as another source at the newest height at which both state one. Its blocks above its certified height are verified as a part of the merged backup.

A model developer then read the merge for siblings, and compared it with a model on random extents, certificates and damage.

| Sibling | Effect | Fix |
|---|---|---|
| A backup was adjacent to the longest, or overlapped only a third one | Its blocks were omitted | `summary.previous` counts as a link, and links are transitive |
| No state of a pruned backup reached a certificate | `plan` skipped or refused it, with all its later blocks | It supplies blocks and certified snapshots, also if every backup is like that |
| Damage lay between a checkpoint and the next certificate | Every command refused the whole backup | A copy falls back to an earlier checkpoint |
| A snapshot above a lost block needed a block of another backup | The log ended below the lost block | The merge copies that snapshot, and the epoch proofs that verify |
| The merged log had a gap above its checkpoint | It lost the checkpoint, so the plan used the unmerged backup | The import keeps its manifest across a gap |
| The source of the checkpoint ended below a lost block | The plan used the unmerged backup | That source must reach the last height |
| Only another backup had a certificate, above its own damage | The blocks below it were omitted | Certificates and summary chains of all sources count |
| Each backup lacked another batch of one block | The block stayed damaged | The batches are combined |
| The last record of a stored backup was damaged | Every command refused it, with "files are missing" | If the record's bytes exist, it is reported as `is_end_unread` |

**Cost.** `plan` writes a merged copy in more cases. A forged block in a newly accepted source makes `plan` fail with the merged directory's name; plan again without that backup.

**Limit.** Logs that no summary links are [not merged](merge-omits-unlinked-backup.md). `plan` reports their blocks as `Omitted`.

**Tests.** `merges_a_backup_whose_damage_is_below_its_first_certificate`, and `recovers_every_message_from_two_backups_of_which_one_lacks_its_first_block` on real processes.
The siblings' tests are in `tests/random_merges.rs`, with `completes_a_block_of_which_each_backup_lacks_another_batch` and `continues_from_a_snapshot_above_a_closing_block_that_every_backup_has_lost`.
The model test in `random_merges.rs` runs 40 seeds, and passed with `MERGE_SEED_COUNT=3000`.
