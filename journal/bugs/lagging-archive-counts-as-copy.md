# An archive that was catching up counted as a copy of the history

Found by a model tester of the fixes, on real processes. `member propose`, `approve` and `drain` accepted the removal of the archive from which a second one was still fetching. The history was then only on the removed disk.

**Cause.** The approval compared only `first_height`. The removed replica had lost its links to the pruning members, and concluded that nothing was pruned. `drain` trusted that result.

**Fix.** An approval counts a remaining archive only if it is ready or has reached the departing one's height. A replica without links to a quorum counts only a peer that claims its whole log.
`drain` on a removed archive warns unless a ready member's API shows a copy, and fails while another archive that answers needs blocks that the ready members have pruned.

**Cost.** A hostile or permanently stalled archive makes that `drain` fail, with an error that names it. An archive that does not answer causes only the warning.

**Tests.** `archive_that_is_catching_up_replaces_no_complete_archive`, `archive_depends_on_a_removed_archive_until_it_has_the_pruned_blocks`, `is_the_only_archive_until_the_other_one_has_fetched_the_pruned_blocks`.
