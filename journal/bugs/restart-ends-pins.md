# A restart deleted the blocks that a member kept for an archive

Found by a model tester, before a release. A rolling restart of the pruning members lost 293 and 478 messages that the only archive was fetching.

**Cause.** Both pins were only in memory, and a start pruned before any inventory had arrived.

**Fix.** A start keeps its expired blocks for 15 s, or for 60 s while a member has no link, and its oldest of three snapshots for 15 s. Storing the pins was rejected: the disk already shows what they kept.

**Cost.** A restart delays pruning by that time, while space is spare.

**Tests.** `members_keep_the_gap_of_an_archive_through_their_restarts` and `start_keeps_a_replaced_snapshot_until_its_user_can_have_stated_it`, which fail with `restart_ends_pins` planted.
