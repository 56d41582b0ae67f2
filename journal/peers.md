# Other systems, side by side

## Problem

The published comparison used single runs from another day, on a machine with up to 21% steal time. It said that Mysticeti
saturates at 100,000 messages/s and Autobahn at 195,000, and that the best p99 at the reference load is 474 ms. All three
figures flattered Stockade.

## Method

Mysticeti `885ae9f`, Starfish `69cd889` in its Mysticeti mode and Autobahn `6d77e03` were built outside the repository and ran on
loopback, on the 32-core machine of `docs/performance.md`. Measurements had cores 0 to 25 to themselves (0 to 23 at high load),
while compilations ran on the last six. Each process had four async worker threads.

| System | Settings | Changes, none in protocol logic |
|---|---|---|
| Mysticeti | Defaults. `fsync` at the reference load; a 50 ms round timeout and no `fsync` at high load | Loopback only; 3% histogram buckets; dials through the relay; no cloud orchestrator |
| Starfish | Defaults of `dry-run`, with its own 50 ms delay | Loopback only; 3% histogram buckets; a shorter initial delay; Debian's RocksDB 7.8 |
| Autobahn | Its `fabfile.py` (32 B headers, 500 kB or 20 ms batches, k = 4), with the documented 200 ms fast-path timeout; one worker | Loopback only; `TCP_NODELAY`; Debian's RocksDB 7.8 |

The kernel has no `netem`, so Mysticeti and Autobahn used a TCP relay that holds data for 49 ms plus its timer's lateness. The
relay's CPU time is not counted, nor is that of Stockade's emulator or of external clients. Latency of the two Mysticetis covers all
transactions at all replicas, from creation to commit. Autobahn's covers one sample per burst, from the client to the commit at
its entry replica. Only commits inside the window count.

## Every run

Reference load, 12 s windows; p50 / p99 in ms, and cores per replica. All committed the offered 4,000/s.

| System | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Stockade `9876ceb` | | 261 / 285, 0.247 | 264 / 293, 0.243 |
| Mysticeti | 360 / 466, 0.274 | 357 / 463, 0.264 | 365 / 471, 0.269 |
| Starfish | 305 / 389, 0.298 | 303 / 388, 0.291 | 308 / 392, 0.308 |
| Autobahn | 609 / 811, 0.473 | 600 / 795, 0.477 | |

The runs of one column from the second on followed each other directly. Stockade's were marked invalid for a CPU pressure of 40%,
which includes the compilations; the peers' runs had 50 to 68%. Its CPU figure on an idle machine was 0.19 at an earlier commit, so
setting that beside these peer figures would overstate a lead that is 9% here.

High load, n = 13, windows of 4 to 6 s, in order of time for each system:

| System | Offered/s | Committed/s | p50 / p99, ms | CPU per message per replica, µs |
|---|---|---|---|---|
| Stockade | 300,000 | 297,122 | 59 / 107 | 3.4 |
| | 400,000 | 391,805 | 150 / 703 | 3.4 |
| Mysticeti | 130,000 | 130,960 | 29 / 146 | 8.7 |
| | 170,000 | 168,539 | 44 / 170 | 7.1 |
| | 210,000 | 211,426 | 59 / 199 | 6.0 |
| | 300,000 | 194,075 | 64 / 373 | 7.4 |
| | 380,000 | 189,379 | 76 / 442 | 8.3 |
| | 220,000 | 219,996 | 52 / 201 | 5.8 |
| | 220,000 | 219,530 | 58 / 200 | 6.0 |
| | 260,000 | 261,217 | 72 / 214 | 5.4 |
| Autobahn | 200,000 | 199,590 | 101 / 377 | 8.0 |
| | 240,000 | 226,323 | 148 / 520 | 7.6 |
| | 260,000 | 245,705 | 624 / 1,531 | 7.2 |
| | 240,000 | 229,655 | 264 / 669 | 7.6 |
| | 240,000 | 218,384 | 322 / 1,310 | 7.9 |
| Starfish | 130,000 | 111,907 | 43 / 1,005 | 15.5 |

## Wrong guesses

- **That Mysticeti had saturated near 200,000/s.** Two runs above it committed 190,000/s, so the repeats were spent at 220,000/s.
  The last probe then reached 261,000/s on 18 of 24 cores. It grows by about 2 GiB per replica in 9 s, and this virtual machine is slow to
  supply pages that were never touched, which may explain the two low runs. Its peak is not bracketed.
- **That a low p99 shows spare capacity.** Mysticeti's generator stamps a transaction after back-pressure has delayed it, so its
  latency stays low while it commits half of the offered load.

## Mysticeti again, on a busy machine

Mysticeti `885ae9f` could not be taken to the quiet machine, so it and Stockade `fe506695` ran alternately on a 32-core VM at a load of 65 to 85, where each got 4 to 7 cores.
Both had 13 members, tmpfs and warmed memory. Mysticeti was unmodified, with a 50 ms round timeout, no `fsync` and four async threads; its p99 is the upper bound of a histogram bucket.

| Offered/s | Figure | Mysticeti | Stockade |
|---|---|---|---|
| 60,000 | Saved/s | 61,200, 60,000, 61,400 | 59,400, 56,800, 60,300; none refused |
| | CPU per message and replica, µs | 6.4, 8.3, 4.6 | 4.6, 4.9, 4.7 |
| | p99, ms | 1,500, 200, 800 | 303, 565, 524 |
| 300,000 | Saved/s | 0, 1,100, 0 | 88,000, 97,000, 90,000 |

**These runs give no peak.** The last row shows only that Mysticeti, which has no admission control, stalled on a few contended cores. Its peak of 261,000/s above is still the figure to compare with.
