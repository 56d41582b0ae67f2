# Packets, system calls and wake-ups at long block intervals

**Problem.** The slowest one-core hosts were 95% busy at 140 ms blocks. Their profiles were flat: the network path took 36% of a host, two
event loops 22%, the load generator 6% and the API 4%. At 270 messages/s per host, a message cost the client 240 µs and the API 160 µs,
since each was a wake-up with cold caches.

**Method.** `strace` of one follower for 50 blocks: 13 replicas, 140 ms blocks, 80 ms RTT, 0.1% loss, 4,000 messages/s, on a busy 32-core VM.
One run per column. The changes were not timed one by one on small hosts.

| Per block | Before | After |
|---|---|---|
| Sends; the floor is 24 | 26.7 | 25.4 |
| Reads of peer sockets | 55 | 34 |
| `epoll_wait` of the event loop | 49 | 41 |
| Wake-ups of the API | 19 | 11 |
| Packets that carry a status | 3 | 2 |

- **The guess that QUIC adds keep-alives or acknowledgements was wrong.** No QUIC packet left. The extra sends are own batches, and slices
  that exceed 64 kB or leave without a vote.
- **`recvmmsg`** reads up to 24 packets, and a short batch shows that the socket is empty, so the poller is not asked again. Loopback
  coalesces packets, so the gain is larger on hosts without receive offload. Each read is still charged just before it is handled:
  charging a whole batch first would put a correct peer's quota into debt before its refunds.
- **Two copies of a status** are used while at most 4 of 2,048 packets are lost. By calculation that is 9% of all packets at 27 members. Always
  sending two would, at 1% loss and with `f` members silent, lose a needed vote in 7% of the blocks.
- **The client lingers** for an eighth of the block interval's excess over 40 ms. It measures the interval from verified blocks, since a
  leader can lengthen it. That adds 6 ms on average at 140 ms. The load generator wakes at the same period, and its lag, which counts as
  latency, rose from 8 to 14 ms at p99. Letting the API sleep until the next seal would add no latency, but would delay reads as well.

## The tick

19 replicas with a flooding third, two runs each, at a load of 60:

| `tick` | Cores per replica | p50, ms |
|---|---|---|
| 4 ms | 0.091, 0.087 | 322, 315 |
| 8 ms | 0.083, 0.088 | 326, 320 |
| 12 ms | 0.074, 0.076 | 326, 328 |

A flood of 50,000 adverts/s within the quota raised a replica of 13 from 0.075 core (with the flooders silent) to 0.091. No function stood out;
context switches were 13% of the samples.

## Outages

When every replica answered `unavailable`, each pending message tried one again five times per second, which took hosts from 52% to 100%. A
replica whose last answer was a failure now gets one message at a time, after a pause of 0.1 to 1 s, and the others wait in a queue without
timers. The price is one commit time after the outage, for the probe's receipt.
