# An archive keeps a record that its own batches refute

Seed 50392 of the group model. The only archive lost a block's record, and took one from a hostile member, which listed a false batch and called its lane unreadable.
A learner then refused the block as unverifiable, and was never promoted.

**Cause.** Storage links a fetched record to the intact batches of the lost one. The reconciler had checked the record without those batches, so the stored block was one that nobody had verified.

**Fix.** The inspection of a lost record also reads its intact batches, and every offered record is checked with them. They need not be fetched either.
A learner that ignores the broken link was rejected, since a false expiry or entry index is refuted in the same way.

**Tests.** `refuses_a_record_that_the_intact_batches_of_the_lost_record_refute`, with the planted bug `record_ignores_salvaged_batches`, and `learner_replaces_an_archive_that_is_offered_a_refuted_record`.
