# A bad sector in the newest signing state or after the last block fails a backup

Open. Recorded by a model helper as the remainder of `bug-unreadable-sector-fails-backup.md`. `backup create` names the unreadable file and writes no usable backup. The source is unchanged.

**Cause.** The commit area has the segment's synced length and the prepared certificate. Without it, or without a readable block after the sector, the copy cannot tell which blocks it lacks.

**Not attempted.** Copying such a sector as damage would give a backup that omits saved messages and reports nothing. A fix needs a description that marks the log's end as unknown, and a plan that reports it.

**Test.** `copies_a_log_with_a_bad_sector_in_its_signing_state` and `copies_a_log_with_a_bad_sector_after_its_last_block`, expected failures.
