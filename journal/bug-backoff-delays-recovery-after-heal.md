# Timeouts that grew during a network fault delay the recovery from hostile leaders

Open. Found by the simulator's sweep, at seed 11562: 8 members, round trips of 300 ms and 5% loss. A new member was ready 32 s after the heal, and the limit is 30 s.

| Time after the heal | Event |
|---|---|
| 5 s | A restarted member completes the quorum that ends the third failed view |
| 16 s | The next leader, a hostile one, is replaced after the doubled progress timeout |
| 22 s | A pending replacement of a member takes effect, three epochs later |
| 32 s | The new member has restored a snapshot, caught up and fetched the retained blocks |

**Cause.** `LeaderMonitor::scale_timeout` doubles the progress timeout with the failed views, up to `MAX_TIMEOUT` (30 s), and only progress lowers it.
A replica cannot observe a heal, so each hostile leader that sends statuses but no proposals gets the whole timeout.
The directed test also fails on `c165b09`, where the seed passes with another schedule.

**No fix was attempted.** A lower `MAX_TIMEOUT`, or a decay without progress, can halt a group whose view change takes longer than the timeout.
Skipping a leader that only `f` members accuse would let `f` hostile members replace any leader.

**Tests.** `recovers_within_30_seconds_from_f_stalling_leaders_after_failed_views` is an expected failure.
Its control, `recovers_within_30_seconds_from_f_stalling_leaders`, has no failed views and recovers in 1.7 s.
