# Overload

## Problem

At three times the capacity, every lane's 2 MiB window filled. At n = 13 the backlog added about 4 s of latency and took
10 s to drain. With raised caps the group collapsed: one run had 1.48 million retries for 1.2 million messages, and
replicas read and hashed every message that they refused.

## Design

**Admission** (`queue_delay.rs`). A lane is congested once a byte has waited 3 round trips, 2 block intervals and 400 ms,
on a clock that stops between final blocks. It then holds only what it ordered in that time. Two simpler rules were
rejected without being built. Refusing while the oldest batch is late empties the lane before it reopens, and refuses
during a view change. A permanent limit of the recent throughput refuses the start of every burst.

**Client** (`window.rs`). For 3 s after a busy reply, the messages outstanding at that replica are limited to what it
held at the refusal, plus an eighth per receipt. Other messages end as busy without being sent.

## Measurements

All are single runs on a shared 32-core machine with load averages of 50 to 160; the testbed marked its runs invalid.
The two changes were measured only together. The intended split is that admission lowers latency and the window lowers refusals.

`scenarios/overload.toml` at n = 7 and `time_scale = 0.35`: 30,000 messages/s against a capacity of about 10,000.

| | Before | After |
|---|---|---|
| Saved per second | 10,060 | 10,029 |
| Busy replies in the overload window | 34,003 | 13,570 |
| p50 in the 5 s in which the overload ends | 2,097 ms | 782 ms |
| Recovery | 4 s | 1 s |
| RSS in the overload window | 67 MiB | 55 MiB |

At n = 13 it saved 10,001/s, with no busy reply afterwards. That run missed the p99 ratio after the overload (1.28,
limit 1.2) on a machine that was 100% busy. A later run at a CPU pressure of 29% had no violation: 9,997/s, recovery
in 1 s, ratio 0.86.

`stockade dev --replicas 4 --raise-caps` on tmpfs:

| Offered | Before | After |
|---|---|---|
| 100,000/s for 6 s | all saved, p99 287 ms | 93% saved, p99 of those 1,267 ms |
| 400,000/s for 10 s | 1.46 million saved in about 12 s, p50 3,158 ms | 1.60 million in 10 s, p50 572 ms |
| 600,000/s for 6 s | 523,000 saved, 1,526,000 retries | 228,000 saved, 49,000 retries |

Later, on a somewhat quieter machine; the two runs after the change are different builds:

| Offered | Before | After |
|---|---|---|
| 250,000/s for 6 s | 217,000/s, p50 524 ms | 248,000/s twice, p50 55 ms |
| 750,000/s for 6 s | 379,000/s, 1,781,000 retries | 284,000/s with 133,000 retries; and 11,000/s with p50 7.8 s |
| 900,000/s for 8 s | 114,000/s, 1,850,000 retries | 72,000/s, 99,000 retries |

Two runs at 250,000/s and 350,000/s in which the generator was seconds late saved 38,000/s and 20,000/s.

Only the fall in retries is clear. At 600,000/s and more, every run after the change saved fewer messages than the one
before it, and two stalled for about 7 s for a reason that is not diagnosed. The
first two seconds remain poor: no window exists before the first busy reply, so the 32 MiB lanes admit over 300,000
messages. A slow start in the client is the next thing to try. A CPU-limited group does not yet keep 90% of its peak
reliably.

A tenfold burst (40,000/s for 4 s at 100 ms) has the same p99 in the simulator before and after, within 1 ms, at
n = 7 and 13, so the new rule refuses nothing there; the busiest lane's window does. On real processes neither version
absorbed it on the saturated machine. At n = 7 and 100 ms, 84,000 messages were unsaved before and 90,000 to 101,000
after; with `max_queue_delay_ms = 500`, 47,000 before and 36,000 to 40,000 after. At a CPU pressure of 29% the new version
saved the whole burst with a p99 of 338 ms; 757 busy replies were redirected to other replicas. Killing the leader at 4,000/s caused no busy reply.

The stalls are diagnosed and removed in [saturation.md](saturation.md), which also has the later figures for a burst.

## The API's memory bound

| Component | Before | After | Change |
|---|---|---|---|
| Connections | 864 MiB | 88 MiB | 64 KiB windows, with a pool of 16 windows of 1 MiB |
| Subscriptions | 512 MiB | 0 | Each page has its own buffer, which counts as unsent bytes |
| In flight | 64 MiB | 32 MiB | A lane's windows hold only 4.25 MiB |
| Unsent | 48 MiB | 48 MiB | |

The cost is that a connection outside the pool uploads 64 KiB per round trip. The computed total is 475 MiB at n = 4
and 1,145 MiB at n = 40, where lanes (340) and the transport (394) dominate. It assumes that every bound is reached at once.
