# Timeouts that grew during a network fault delay the recovery from hostile leaders

Found by the simulator's sweep, at seed 11562: 8 members, round trips of 300 ms and 5% loss. A new member was ready 32 s after the heal, and the limit is 30 s.

| Time after the heal | Event |
|---|---|
| 5 s | A restarted member completes the quorum that ends the third failed view |
| 16 s | The next leader, a hostile one, is replaced after the doubled progress timeout |
| 22 s | A pending replacement of a member takes effect, three epochs later |
| 32 s | The new member has restored a snapshot, caught up and fetched the retained blocks |

**Cause.** Two backoffs multiplied each other. `LeaderMonitor::scale_timeout` doubled the progress timeout with the failed views, up to 30 s, and that timeout contains four times the slack,
which doubles too. A replica cannot observe a heal, so each hostile leader that sends statuses but no proposals got the whole product.

**Fix.** The multiplier stops at `15 s / f`, or at the time to fetch the blocks that are not final at the least spare rate, if that is longer. Beyond that only the slack lengthens the timeout,
so it still reaches 30 s. No timeout is shorter than that of a first view, and the number of members that replace a leader is unchanged.
The seed recovers in 29.1 s. The directed test passes after up to six failed views instead of three.
Seven real processes resumed with syncs of 1.2 s and a killed leader, as before. After 20 s without blocks, they passed two leaders with stalled disks within 16 s.

**Cost.** The 15 s are a new tuning constant, so the limit of `count_tuning_constants.py` rose from 60 to 61. A view change that is slow for a reason that no status measures needs more attempts. Simulated seconds from a leader's crash to a final block, before and after, with delayed reports and an idle log:

| Delay | 4 members | 7 | 13 | 22 |
|---|---|---|---|---|
| 2 s | 4, 4 | 4, 4 | 4, 4 | 7, 7 |
| 8 s | 18, 18 | 16, 39 | 27, 43 | 31, 49 |
| 20 s | 46, 76 | 54, 65 | 59, 69 | 111, 74 |

**Tests.** `recovers_within_30_seconds_from_f_stalling_leaders_after_failed_views`, `completes_a_view_change_that_takes_20_seconds_longer_than_measured` and
`timeout_keeps_doubling_while_large_blocks_are_not_final`.

## A longer fault

After seven failed views with seven members, the slack alone gave two hostile leaders over 30 s. Several MB of blocks that were not final also restored the long timeouts.

No rule on the existing frames bounds the recovery after faults of every length and also stays live when view changes take 30 s. In execution A, statuses are timely, and the other frames of each view take 30 s.
To be live, the honest members must at some time T begin to wait 30 s for one leader. Execution B equals A until T, when the network heals and that leader, which is hostile, delays its own frames by 30 s.
To tell B from A, the members would have to exchange frames as large as blocks among themselves, which would load the links that are already too slow in A. That was not built.
Without such probes, a slower growth only exchanges the length of the fault that B needs for the length of the halt in A.

**Review.** A second model found this to be a trade-off, not an impossibility for the test's execution. The argument needs liveness in A, where small frames take 30 s beside timely statuses, and it fixes no T.
The test fails eight views without pending bytes, so a slack that grows more slowly, or stops at `15 s / f` unless large blocks are pending, should pass it. Overdue batches are also existing frames that
honest members exchange without the leader. Neither rule was built, because each lengthens a halt whose cause no status measures, or makes it permanent.

**Second fix: one long view in `f`.** A grown timeout ends at `7.5 s / f`, or at what the measured delays need. Once `f + 1` leaders have failed, every `p`-th view is long, where `p` is the least number from `f` on that is
coprime to the leader order's length. A long view gets what the other `f - 1` leave of 26 s, or an eighth of the time for which views have failed, if that is more. This replaces the limit of `15 s / f` and the rule for pending bytes.

A fixed long view would have halted a group whose view changes exceed it: 21 s with 7 members, and about 8 s with 40. With the eighth, every group resumes, and the recovery exceeds 30 s only after views have failed
for about 3 minutes with 7 members, or 1 minute with 40 (by calculation). It then takes about 17 s and an eighth of the fault at most, instead of up to 2 minutes per hostile leader.

The table is of a build with 6.25 s and 25 s.

| Delay that no status measures | 4 members: s before, after | 7 | 13 | 22 |
|---|---|---|---|---|
| 2 s | 4, 4 | 4, 4 | 4, **9** | 7, **11** |
| 8 s | 18, 17 | 39, 15 | 43, 21 | 49, 22 |
| 20 s | 76, 45 | 65, 39 | 69, **176** | 74, **170** |

With 4 members and 40 s, no view started within 300 s; by calculation one does after 320 s.

**Tests.** `recovers_within_30_seconds_from_f_stalling_leaders_after_the_slack_has_grown` and `completes_a_view_change_that_takes_longer_than_the_promised_recovery`.
`recovers_within_30_seconds_from_f_stalling_leaders_after_views_have_failed_for_five_minutes` is expected to fail, as the argument above requires of some fault.
