# A paused replica never caught up on a long, lossy path

Found by a model tester of stress. With four members, round trips of 200 ms and 1% loss, a replica received 44 MB/s while it was live,
but 10 to 13 MB/s of history, so at 14 MB/s of load its lag only grew.

**Cause.** History uses one stream per holder, and a lost packet holds its window for a second round trip. The windows were sized for
`sync_bytes_per_s` on lossless round trips of 100 ms.

**Fix.** The links share one second of the capacity, from 1 to 8 MiB each. The replica was 18 blocks behind after 5 s and then level (one run).

**Cost.** The memory bound of groups below 32 members grows, by up to about 30 MiB at the default capacity. Windows still do not follow the
round trip, so a group at its full capacity needs a larger `window_bytes` above 250 ms with loss.

**Test.** `windows_of_the_correct_members_exceed_the_capacity_on_a_lossy_round_trip_of_200_ms`.

## Open: 400 ms

Sizing the windows for the links of the correct members alone, up to 16 MiB, passes `windows_of_the_correct_members_exceed_the_capacity_on_a_lossy_round_trip_of_400_ms`.
It was not kept. It adds 15 to 48 MiB to the memory bound, which fails the test for 40 members. By calculation it would also not fix the bug: history sync
requests at most 24 MiB ahead, which over two round trips of 400 ms is 31 MB/s, below the capacity. Both windows would have to follow the measured
round trip, within a larger memory bound.

Another model repeated that attempt with the smallest windows that pass. The test of 768 MiB for 40 members still failed, so it was not kept.
