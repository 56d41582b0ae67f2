# `doctor` did not name the member that was most short of cores

`doctor_names_the_member_that_waits_for_a_core` timed out once at a load average above 100 on 32 cores. Four copies that share their busy core reproduce it.
`doctor` then reported replica 2 as `unresponsive`, and printed no advice.

**Cause.** After one second without a status from the event loop, the API replaces the health with the problem `unresponsive`. That dropped `event_loop`, and with it both metrics of the
event loop. The worse the starvation, the more rarely `doctor` saw a measurement. The event loop also measured itself, which took over a minute at 0.1% of a core.

**Fix.** An unresponsive replica keeps its other fields, and the API's thread measures the event loop from its last reading. That costs one read in `/proc` per reply while it is unresponsive.

| Build | Copies on one core, beside a compiler or eight other process tests | Timeouts | Duration |
|---|---|---|---|
| Before | 4; 3 beside 3 of the fixed build | 1 of 4; 0 of 3 | 10 to 92 s; 25 to 39 s |
| Only keeping the last measurement | 4 | 0 of 12 | 10 to 96 s |
| Also measuring from the API's thread | 3, at first beside those 3 of the old build | 0 of 9 | 4 to 33 s |

Tests: `unresponsive_replica_states_the_last_load_of_its_event_loop` and `another_thread_measures_the_thread_that_made_the_reading`. The process test is unchanged.
