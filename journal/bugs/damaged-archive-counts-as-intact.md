# A damaged archive was never repaired, and made the intact one discardable

Found by a model tester of the operator's tools, on real processes. One bit flipped in an old block of one of two archives. `drain` at the other gave no warning, and after its
disk was replaced no member could read the block's messages.

**Cause.** A repair needed the same record from `f + 1` peers, even if only a batch was damaged. `drain` and `member propose` compared height ranges, which ignore damage.

**Fix.**
- After 5 s without a repair, the replica asks one holder at a time, and verifies the block against its successor's summary, as the backfill from one holder does.
  An intact record of its own is kept. Otherwise the new record is unconfirmed, and the ordinary repair continues for it without counting as damage.
- Headers and batches verify by themselves, so they are served from unconfirmed records too. A replica that replays them computes a confirmed record.
- No service, snapshot or replay uses such a repair, and a recovery rebuilds it like a damaged record.
- The inventory states the greatest damaged height. `drain`, `member propose` and `member approve` count no member that states damage.

**Cost.** Two wire fields. An entry with a wrong batch count is no longer blamable. If every archive has a damaged block, as after a recovery that kept one, `drain` at an archive
always warns, and removing a running archive without a learner needs `--force`. A holder must supply the whole block within 5 s. A peer states only the damage that a read or the scrub has found.

**Tests.** `archive_repairs_a_batch_and_a_record_from_the_only_other_archive_and_passes_them_on`, `damaged_archive_makes_no_other_archive_discardable_and_blocks_no_empty_archive`,
`repairs_from_the_only_correct_holder_after_a_false_and_a_silent_one`, `unconfirmed_repair_replaces_only_a_damaged_record_and_stays_listed_until_it_is_confirmed`.
