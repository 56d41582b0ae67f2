# A replica was ready without its retained history

A model tester of services showed this known limit on real processes: after a pause of 6 s, or the loss of a holder, a
replica reported ready and answered `pruned` for a retained message.

**Cause.** After 5 s without progress, the claims of `f` peers ended the backfill.

**Fix.** The timeout needs the claims of `f + 1` peers, one of which is correct. A first fix required a quorum. It kept a
member of five unready while another was down, because members prune whole segments and one still had the block.

**Cost.** While fewer than `f + 1` peers hold the next block and fewer than `f + 1` have pruned it, the replica votes but is
not ready until it has the block from one holder.

**Attempt.** Members that are down were counted like those that have pruned the block. That passed the open test, and brought this bug back on real processes: after the loss of one
holder, the ready replica answered `pruned` for a message of 22 s with `retention_s = 40`. The two cases are one execution, so the replica could only be ready by taking the block from `f` holders. No
digest covers a record's batch list or message locations, and those holders may all be hostile while the others are merely slow. The replica therefore waits.

A second model tried to refute this, and found that it holds only for the whole record. The chain of summaries below the snapshot proves each block's message ids and their order, so one
holder suffices for what clients read. The replica could serve such a block to clients, vouch for it to no peer, and repair it once `f + 1` holders run.

**Test.** `gives_up_on_a_retained_block_only_once_a_correct_member_lacks_it`.

## The backfill from one holder

The whole record cannot be verified: `backlog_bytes` fixes only the sum of the lanes' charges, and which copy of a message was delivered depends on the deduplication table.

**Fix.** After 5 s without a block from `f + 1` holders, the replica asks one holder at a time, and verifies each block against the summary that its successor states.

- The mark of such an unconfirmed record is an entry in its own `records`, so backups, recoveries and peers keep it without a change. Nothing replays it.
- Only the requests of this backfill are answered from it, and none of those answers is blamable. The inventory counts such blocks separately, so their replica is neither a holder nor a member that has pruned them.
- The ordinary backfill continues below the lowest confirmed block, and replaces the unconfirmed records once `f + 1` holders answer.
- The header's `backlog_bytes` bounds a record, at most 1,024 consecutive blocks are stored without a certificate in sight, and the holders get equal time.
- A lookup with an expiry needs no index of blocks that are too old to deliver the message, since a ready archive can be fetching those for hours.

**Cost.** Three wire fields. A replica without `retention_s` fetches every block that any member has. Confirming downloads the blocks again, and stores their records twice.
During the backfill, a lookup of an absent id without an expiry can get `unavailable` instead of `pruned`. A damaged record at the only holder ends the backfill at that block.

**Tests.** `becomes_ready_while_f_members_are_down_and_f_hold_the_next_retained_block`, `confirms_the_blocks_of_one_holder_once_f_plus_one_respond`, `refuses_a_false_record_of_one_holder_and_fetches_from_the_next`,
`serves_an_unconfirmed_record_only_if_the_request_allows_it`, `keeps_records_unconfirmed_across_restarts_and_repairs_until_they_are_replaced`.

**Review.** A model found that failed attempts lengthened the next ones without a limit. An attempt now lasts at most 80 s, plus 5 s per 512 KiB of a verified header's backlog, so a holder must supply
about 100 kB/s (`asks_a_returning_holder_within_80_seconds_after_hours_of_failed_attempts`). Certificates' signatures were already verified, and the count of uncertified blocks must span holders
(`stores_no_certificate_with_false_signatures_and_bounds_the_proofs_across_holders`). Open: once that count is 1,024, the blocks down to the next certificate must fit in the transfer's 32 MiB
(`fetches_large_blocks_below_1024_whose_certificates_a_holder_omitted`).

**Later.** The fetchers named here were replaced, which closed the open points about fetching. See `../one-reconciler.md`.
