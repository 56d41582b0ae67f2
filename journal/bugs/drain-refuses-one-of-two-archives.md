# `drain --discard-disk` always refused one of two archives with a service

Found by a model tester. It advised waiting, although all four members had every result.

**Cause.** A result needed `f + 1` other archives, since no member's claim was checked. One archive suffices to keep a result, because the pruning members sign it from their roots.

**Fix.** A result is also dispensable if another archive supplies the same bytes as the draining replica, and `f + 1` ready members have it or its root.

**Cost.** With at most `f` other archives, the command reads all results from both. A hostile archive can still delete them later, as it can [its blocks](one-claim-releases-the-only-copy.md).

**Test.** `test_one_of_two_archives_is_discarded_only_while_the_other_supplies_its_results`.
