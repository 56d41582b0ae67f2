# Review of checks that were loosened for the coded data path

Five checks had been changed by the models that wrote the code that they test. Each was compared with the promises by a model that had not changed it.

| Check | What it let through | Decision |
|---|---|---|
| `rolling_drain.toml` does not charge failover | Only the round trip that a client of the stopped replica must pay. No promise covers it, and `171778e` charged nothing | Kept |
| Recoveries exempted the first leader's entry | Any latency at that entry, also while it was still the leader | Compared again. Only if it was replaced is its reference the group's p99. Against itself, a replaced leader's entry has 1.29, since it gains a fourth one-way delay |
| The simulator's steady state allowed a hostile leader 1.6 s more | A leader that delays every message by 1.6 s for good | Deleted. Seeds 0 to 1,999 pass without it |
| The silent-leader test bounded the mean of five phases | One slow phase | Each phase is also bounded by 500 ms. They take 456 to 496 ms |
| The selective-leader test expected no replacement, and checked from 3 s on | An onset of 2.5 s, where a minute's p99 tolerates 0.6 s | Replacement is no promise, but latency is: only the half second after the onset may be slow, and by less than 1 s |

One more check was replaced during the review. The test of hostile slices allowed 1% more frames than the all-honest run, which is less than
one of its 64 blocks. It failed when a run had 65 blocks, with no new kind of frame and 0.1% fewer frames per block. It now allows one more block,
and 0.5% more frames per block.

## What the testbed costs a shared host

Measured on loopback with groups of 22 and 13 at 80 ms blocks, where an honest replica takes 0.10 to 0.11 core.

| Process | Cores | Profile |
|---|---|---|
| An adversary outside its strategies | 0.09 | That of a replica |
| An adversary during the three failures | 13% more | Flat: copies and allocations |
| The client of one entry replica, at 330 messages/s | 0.045 | 42% in the kernel, mostly wake-ups; the runner's own measurements are 5% |

So adversaries have nothing to give back. The clients cost 40% of a replica, and `merge` now reports them for each window. Batching the arrivals in the
runner alone was rejected, because it would also spare the replicas' API threads work that real clients cause.

## Size of a host's measurements

With 29 time bins, a host with two entry replicas and latencies spread from 0.2 to 12 s wrote 56 kB (synthetic), and a host with one wrote 23 kB (real).
Runs on 1,000 hosts now have 10 equal bins, and about 10 more at the windows' edges. Merging 996 synthetic hosts took 5 s and 0.9 GB.
