# A follower could not be restored, and its backup lacked the newest results

Found by model testers. `backup restore` took only a member's configuration, so a follower that was the archive could not get its own backup back. A stopped follower and a follower's backup lacked up to 4 s of results.

**Cause.** The command had no target without a key. A follower fetches unrequested results every 4 s, and neither a stop nor a backup waited for that.

**Fix.** `backup restore` takes `--data-directory` and `--group`. A follower that is told to stop takes no further block, and fetches the results of its last two windows.
`backup create` copies a follower's results 6 s after its log. It has no channel to the running process, and no file shows which blocks have no results, so it cannot wait for a condition instead.

**Cost.** A stop takes 0.3 to 3 s longer in a group with results, and a follower's backup 6 s longer. A follower that is cut off from the members or far behind them still lacks the results.

**Tests.** `follower_that_is_the_only_archive_is_restored_from_its_own_backup`, `follower_copies_the_newest_results_before_it_stops`.
