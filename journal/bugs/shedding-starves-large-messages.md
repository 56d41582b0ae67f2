# Shedding starved large messages that came before the filler

Found by a model developer: on hosts that were short of CPU, an established 1 MB/s of large messages took 7 s beside large filler, and a quarter was not saved.

**Cause.** Shedding left a quarter of the bulk rate, shrank the reservations with it, and ended all loans.

**Fix.** The reservations keep their size. While load is shed, the sparse lanes may borrow at three times the reservations' sum, and that sum repays the loan. Backlogged lanes get no more than before.
On real processes and four busy cores, all 34 messages were then saved. Their median rose from 647 to 1,090 ms beside the filler, and the slowest took 2.9 s.

**Cost.** Filler that earned reservations before, without ever waiting, keeps up to a third of the provisioned rate on such hosts.

**Test.** `established_lane_keeps_its_rate_beside_filler_on_hosts_that_are_short_of_cpu`.
