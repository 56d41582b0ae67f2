# `doctor` merged outages of different times

After a rolling restart of the services, `doctor` printed "no message could be saved (seen by 4 members)", although all 85 submissions during the restart were saved.

**Cause.** Events were matched by kind, member and cause, but not by time. An outage is about its observer, so `f + 1` reports of different times are different events.

**Fix.** An outage is listed only if the intervals of `f + 1` members share an instant, after subtracting each member's `clock_offset_ms`. The line names those members,
because the others can still admit messages: a replica without its service votes, and a hostile member can claim any interval.

**Rejected.** The tolerance of 10 s that latency rises have would merge a rolling restart again, as would one sampling interval if each restart follows the previous one at once.

**Cost.** Members sample once per second, so `doctor` can omit a common outage shorter than 2 s plus the remaining difference of their clocks. Each member's `/v1/status` still has what it sampled.
A member merges its own outages that are under 10 s apart, so the time between them counts as part of one.

**Tests.** `lists_no_outage_after_a_rolling_restart` and `lists_the_newest_simultaneous_outage_and_names_only_its_members`. On four processes, a rolling restart listed nothing,
and stopping two or four services at once listed exactly those members.
