# Results below 256 gaps were denied and never copied

A model tester found it with a service that gives results for some blocks only. A new follower had 260 of 300 results, was `healthy`, and answered `pruned` for a result that all four members served.

**Cause.** One list of indexes served as the upper bound (whom to ask) and as the lower bound (what is copied). It ended silently after 256 runs, and at a damaged entry.

**Fix.** The store returns both bounds. The claim is the upper one. `drain` and a follower's report of missing results use only the lower one, and `drain` asks the members about each window of the rest. See [the design](../result-holdings.md).

**Cost.** `drain --discard-disk` makes one call per member and 256 blocks below the newest 256 runs. A plain `drain` warns at every archive of such a service, since a merged claim shows no copy.

**Tests.** `unlisted_indexes_include_the_results_below_the_run_limit_and_below_a_damaged_entry` and `test_results_below_many_gaps_are_copied_and_the_gaps_outlast_a_restart`.
