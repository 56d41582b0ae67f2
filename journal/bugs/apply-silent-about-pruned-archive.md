# `recovery apply` gave an archive a pruned log without reporting it

A model developer confirmed this lead on real processes. A member without `retention_s` had lost its disk, and the plan's backup was pruned. `apply` printed nothing about the earlier blocks,
so an operator could discard the last disk or backup that had them.

**Cause.** `apply` compares first heights only to protect the blocks on the member's own disk.

**Fix.** It prints `Pruned` with the first height for such a member, and its JSON result has `first_height`.

It does not refuse, unlike `backup restore`. It deletes no block, the member fetches the earlier ones from any running archive, and the recovered group may need its vote.

**Cost.** `apply` opens the log once more.

**Test.** `apply_reports_the_pruned_blocks_that_an_archive_lacks`.
