# `doctor` called an idle host too small

A model tester suspected it, and a model developer confirmed it with constructed statuses.

**Cause.** Every member states the group's block interval. While other hosts lengthened it, any member whose event loop waited for half as long as it ran was named, even at 3% running and 2% waiting.

**Fix.** Below saturation, a host is named only if its own waiting keeps it from asking for a shorter interval, by the rule of `Pace`.

**Cost.** None.

**Test.** `idle_host_is_not_too_small_although_others_lengthen_the_block_interval`.
