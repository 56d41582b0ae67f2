# Colluders kept the leadership among themselves, and timeouts stayed long

Found by model testers of the protocol and of the core. Nine of 28 members ended 17 views in 2 s, which raised every timeout to
30 s, and then led in a cycle: no block in 150 s. Without hostile members, eight pauses of leaders left a failover time of 5 s,
31 s after the last one.

**Cause.** Every ended view counted as a failure, whoever led it and however it ended. The plain leader order ended after 30 s
without a view change, even without a block. The slack only halved every 30 s.

**Fix.** A view counts only if a timeout expired at this replica, and the same `f` leaders count once each. The plain order lasts
until one leader has certified blocks for 30 s without suspicion or slack. At each decay the slack drops to twice what was used.

**Cost.** A crashed leader, whose link closes, no longer lengthens timeouts.

**Tests.** `reaches_an_honest_leader_after_colluders_end_many_views_at_once` and
`failover_time_is_normal_30_seconds_after_a_run_of_paused_leaders`.
