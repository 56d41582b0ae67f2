# One damaged block hid an archive's earlier messages

A model tester flipped one bit in a block record of the only member without retention, and rotated keys. Both clients then refused the intact earlier messages of that epoch.

**Cause.** The [proof by descendants](retired-key-completes-dropped-block.md) needs every later summary, and a record with a wrong checksum gave none.

**First fix.** The replica searches the damaged record for the summary, and serves it if it has the digest that the next summary states. That failed if the damage covered the
summary, or if the record was the first or the last of a requested range. A lost sector can hold the summary and all that its root derives from, so nothing could compute it again.

**Second fix.** The file `summaries` holds a second copy, which the same digest verifies. Backups, restores and recoveries keep it, and the scrub writes it for the blocks of earlier releases.
A proof continues past damaged blocks to the next intact certificate, and `GetBlockRange` omits the header of a damaged first block.
On real processes, an archive that `66b9789` began lost a 4 KiB page after three key rotations. The Python client read the earlier messages, also after a backup and a restore; without the fix it refused them.

**Cost.** 124 bytes of disk and one unsynced write per block. They count toward `max_disk_bytes` from the first start. The effect on speed was not measured.
A summary that was lost before the first scrub of this release, or in both copies, stays lost.

**Tests.** `reads_the_summary_of_a_block_whose_damage_covers_it`, `proves_every_range_across_adjacent_damaged_summaries_also_in_a_copy`,
`refuses_a_damaged_summary_copy_until_the_scrub_has_rewritten_it`, `reads_the_summary_from_a_damaged_record_of_a_directory_without_summary_copies` and `test_descendants_prove_an_archive_across_a_damaged_summary`.
