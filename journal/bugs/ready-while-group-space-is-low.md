# A member that refused every message reported ready

Found by model testers of storage and of epochs. While `f + 1` members were under their reserves, the others replied `busy` and had
no `problem`.

**Cause.** The health check knew only the replica's own disk.

**Fix.** The status has `is_group_space_low`, and the cause is then `disk_full`.

**Test.** `member_with_free_space_replies_busy_while_f_plus_one_peers_have_little`.
