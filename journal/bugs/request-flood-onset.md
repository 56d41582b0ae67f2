# Open: the onset of a request flood breaks the latency bound

**Found by** the comparison of this release with `66b9789` in `advert_flood`, with 40 members on one idle 32-core machine. The ratio rose from
1.12 to 1.16 to between 1.17 and 1.21.

**Cause.** In the first second of history requests, p99 is about 500 ms instead of 330. Every honest replica then reads for 13 peers at once,
because a peer is paused only after its read. Since `colluders-occupy-history-thread.md` two threads do that, and 54 such threads saturate the machine that
all replicas share. Requests for recent batches, queries and a second onset cause no such peak.

**Attempts.** p99 of the two seconds around the onset, in ms, three runs each:

| Variant | Runs |
|---|---|
| As released | 1,048 and 1,056; 548 and 544; 505 and 497 |
| The sync budget falls to its minimum while it is unused | 444 and 524; 499 and 522; 501 and 514 |
| Record digests on the history thread, as in `66b9789` | 356 and 366; 368 and 505; 360 and 493 |
| Both | 346 and 382; 387 and 524; 348 and 389 |

The send rate was a wrong guess. One thread helps, but lets hostile members stop a catch-up again, which is worse. Neither was kept.

**Not built.** Pausing the whole thread after each read would let costly reads take an honest peer's share. A lower scheduling priority would
starve catch-up on a saturated host, while the thread holds storage locks.

**Test.** Only the timed scenario shows it. The simulator has no history threads, and gives 1.05, and 1.18 at the worst entry replica, with 13 members on links of 100 Mbit/s.
