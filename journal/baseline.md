# The baseline commit

The tag `baseline` is `010937e56bafa07717670d519378e30558492d2b`. On it, the fault runs with real processes passed at n = 4, 13, 14,
15 and 40: killing the leader, killing `f`, pausing `f` and killing all, with equal logs afterwards.

Medians of three runs on an idle 32-core AMD EPYC virtual machine, alternating with `1be3d23`.
[Performance](../docs/performance.md) has the commands and the worst runs.

| Measure | `baseline` | `1be3d23` |
|---|---|---|
| Reference conditions: p50 / p99 | 242 / 259 ms | 253 / 281 ms |
| Cores per replica | 0.285 | 0.193 |
| 1% loss: p99, cores per replica | 281 ms, 0.427 | 299 ms, 0.213 |
| 1% loss and 13 silent: p99, cores per replica | 266 ms, 0.339 | 301 ms, 0.260 |
| n = 13 at 200,000/s: p99, CPU per message per replica | 57 ms, 3.4 µs | 167 ms, 3.3 µs |
| n = 13 at 250,000/s: saved/s, p99 | 248,061, 214 ms | 248,012, 450 ms |

All six all-honest testbed runs of `baseline` were invalid, because the emulator's p99 lateness exceeded 2 ms.

The later commit trades latency for CPU at the reference load ([cpu.md](cpu.md)). At high load it gained no throughput, and its median
p99 is two to three times as high. The block interval grew by only 15 ms; the rest of that difference was not diagnosed.
