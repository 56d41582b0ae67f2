# A draining or crashed archive counted as another copy

Found by a model tester of the operator's tools, on real processes. Both archives of seven members drained without a warning, their disks were discarded, and the pruned blocks were lost.

**Cause.** `is_only_archive` and `check_archives` accepted any holder, unlike the vote count. `check_archives` also passed if no remaining member's API answered.

**Fix.** `drain` counts a holder only if it counts that member's vote, above the height at which the drain began. The signers count no draining archive, and need `--allow-unreachable` or a learner if no remaining member answers.

**Cost.** `drain` waits until the other archive has voted or is no longer counted, at most for `--timeout-s`. It warns although an unavailable archive may still have its disk.

**Tests.** `drain_counts_no_draining_or_killed_archive_as_a_copy`, `refuses_to_replace_an_archive_while_the_other_one_is_draining`, `refusal_names_a_departing_archive_if_no_remaining_member_answers`.
