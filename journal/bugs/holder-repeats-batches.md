# A hostile only holder filled the disks of the members that fetched from it

Found by a model tester of the transfer from one holder, on real processes. Each of its records repeated all earlier batches of a lane, so a log of 15 MB took over 400 MB, and the group replied `busy`.

**Cause.** No digest covers the start of a lane's range, and only the transfer's memory bound limited a block.

**Fix.** The charges of a block's batches must not exceed its header's `backlog_bytes`, which equals them unless earlier blocks left a backlog. It has no cost.

**Open.** A holder can still pad a block up to the backlog that earlier blocks left. The exact sum needs the header of the preceding block, which a holder lacks for its first block, and can claim to lack for each.

**A stalled replay.** A replay cannot use such a record, so a new archive stalls at it. Discarding the replayed blocks was undone; see `new-archive-deletes-only-copy.md`.

**Tests.** `refuses_repeated_batches_that_exceed_the_backlog_of_their_header`; expected failure: `refuses_repeated_batches_within_the_backlog_of_their_header`.

**Later.** The fetchers named here were replaced, which closed the open points about fetching. See `../one-reconciler.md`.
