# `drain --discard-disk` always refused one of two archives with a service

Found by a model tester. It advised waiting, although all four members had every result.

**Cause.** A result needed `f + 1` other archives, since no member's claim was checked. One archive suffices to keep a result, because the pruning members sign it from their roots.

**Fix.** A result is also dispensable if another archive supplies the same bytes as the draining replica, and `f + 1` ready members have it or its root.

That first missed an archive that a learner had replaced, which a second model tester found: it has no member id. The command now reads its results at its last API address.

**Cost.** With at most `f` other archives, the command reads all results from both. A hostile archive can still delete them later, as it can [its blocks](one-claim-releases-the-only-copy.md).

**Tests.** `test_only_archive_is_discarded_after_its_learner_has_replaced_it` and `test_one_of_two_archives_is_discarded_only_while_the_other_supplies_its_results`.
