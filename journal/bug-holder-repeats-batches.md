# A hostile only holder filled the disks of the members that fetched from it

Found by a model tester of the transfer from one holder, on real processes. Each of its records repeated all earlier batches of a lane, so a log of 15 MB took over 400 MB, and the group replied `busy`.

**Cause.** No digest covers the start of a lane's range, and only the transfer's memory bound limited a block.

**Fix.** The charges of a block's batches must not exceed its header's `backlog_bytes`, which equals them unless earlier blocks left a backlog. It has no cost.

**Open.** A holder can still pad a block up to the backlog that earlier blocks left. The exact sum needs the header of the preceding block, which a holder lacks for its first block, and can claim to lack for each.

**A stalled replay.** A replay cannot use such a record, so a new archive stalled at it. It now restores a snapshot and fetches the blocks again, once a holder of the unconfirmed record that claims block 1
has responded without usable batches (`archive_restores_a_snapshot_if_its_first_replay_stalls_at_an_unconfirmed_record`). A slow or restarting holder causes no restore
(`archive_keeps_its_first_replay_while_the_holder_of_unconfirmed_records_has_not_responded`,
`archive_discards_its_replay_only_in_the_initial_sync_and_after_the_holder_has_failed_the_next_block`).

**Tests.** `refuses_repeated_batches_that_exceed_the_backlog_of_their_header`; expected failure: `refuses_repeated_batches_within_the_backlog_of_their_header`.
