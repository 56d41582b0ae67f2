# Filler beside a slow needed host collapsed its group

Found by a model developer on 50 and 500 hosts: two groups that shared one host left 170,922 messages unsaved. [The trace](../slow-host-beside-filler.md) has the figures.

**Causes.** The fillers stopped voting, so the quorum needed a host that was seconds behind or paused. Five faults then kept the group down.

| Fault | Fix |
|---|---|
| Shedding began at 70% of the provisioned rate, which such a host never finalizes. Filler kept 30 to 45% of the bytes | It also begins when blocks take twice the normal time |
| The throttle took a pause for an overload, fell to a fifth, and refused load that the host could carry | It starts after 4 s of late blocks, and at most halves the rates. It also counts fetched blocks |
| The colluders completed the commit certificates, so the group needed only the host's prepares. It never counted as timely, and its request for a longer interval was ignored | Without a quorum of timely voters, the pace rises to what the quorum of preparers asks for |
| Every member that got a certificate from history also fetched the bodies that it held | A replay takes those from the pipeline |
| The drain of a backlog raised the limit, which filler filled | The limit does not rise while blocks are late, or for twice that time afterwards, up to 7.5 s |

**Cost.** Saved messages wait longer in the first seconds of an overload. After a late block on hosts that set the pace, new load is limited as beside filler, for about a minute.

**Tests.** `limit_falls_while_a_needed_host_is_late_and_stays_low_while_the_backlog_drains`, `delay_that_smaller_blocks_do_not_shorten_leaves_the_share_for_seconds_and_then_half_of_it`,
`follows_a_host_whose_prepares_the_quorum_needs`, `replay_fetches_no_batches_of_the_bodies_that_the_replica_holds` and `backlog_of_a_stall_raises_no_limit_beside_filler`.
With the replay's fix, `keeps_a_leader_whose_quorum_needs_a_distant_member_beside_liars` passes too, also over 60 s; why was not traced.
