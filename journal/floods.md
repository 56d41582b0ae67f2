# Floods and filler at 40 members

**Problem.** `advert_flood.toml` had a p99 ratio of 1.94 at n = 40 in an invalid run, and 1.2 to 3.0 on real machines.
`filler.toml` had no valid run. The simulator, which has no processing time, gives 1.02 for the request flood.

**Method.** `stockade-testbed run`, with one window per stage or with one stage alone for 5 to 7 s. All runs had 26 of 32
virtual cores, while compilers and simulators saturated the other six, so all are invalid for CPU pressure and cost about a
quarter more CPU than on a quiet machine. Each figure is one run; the same binary's p99 for one stage differed by up to 70 ms
between runs. The reference is the same run's time before the attack: 270 to 295 ms.

## The advert flood

The cause is CPU. While 13 members do not vote, each of a message's four hops waits for the slowest of 27 replicas, and
at 80% use of the machine some replica is always waiting for a core. In the first stage, the 13 adversaries used 0.57 core
each, the emulator about 3, and each honest replica 0.35.

p99 in ms. A is the first version. B has cheaper signature checks (`cpu.md`), and offload in the emulator. C adds the sync budget.

| Stage | A | B, stage alone | C | C, 1% loss |
|---|---|---|---|---|
| Adverts within credit, 12.9 million/s | 1,114 | 317 | 350 | 533 |
| Requests within credit | 1,237 | 498, 631 | 309 | 469 |
| Handshakes | 918 | | 317 | 451 |
| 50,000 adverts/s at 13 targets | 565 | 315 | 291 | 379 |
| Invalid signatures and deliveries | 709 | 395, 365 | 401 | 643 |
| 650,000 adverts/s, then removal | 594 | | 387 | 420 |
| Whole run | 1,008 | | 332 | 494 |
| Emulator lateness p99 | 4.35 | 1.0 to 2.1 | 0.83 | 1.17 |

C's ratio without loss is 1.23 and its CPU ratio 1.26. Its run with loss was shortened to 70% and had debug logging. With fewer
statuses to late voters, and the changes to adverts and leader changes that others made meanwhile, a full run with loss gave 389 ms
against 285 ms for an all-honest run: 1.37.

That is the last usable figure at n = 40, and a miss. Two later runs shared 12 of their 26 cores with other work, at 90% use of the
machine, and gave 848 and 766 ms.

**Wrong guess: the last stage overloads the emulator.** QUIC packs about a dozen of its tiny frames into a packet. The
request stage did it: each honest replica served 25 to 30 MB/s, which is 590,000 packets/s for the emulator.

### The emulator

It now reads a segmented send as one datagram and writes the due packets of a pair as one. Its lateness stayed under 2.2 ms at
870,000 packets/s. A replica also reads fewer, larger datagrams, as it would from a network card with receive offload, so a
part of the baseline's CPU gain belongs to the testbed. `recvmmsg` had to go, because `nix` does not reset the length of the control
buffer between calls, which would truncate the segment size.

Not done: a lower scheduling priority for the adversaries. It would stand for their own machines, but on a saturated one it would
also weaken them.

### Responses yield to votes

With `sync_bytes_per_s` fixed at 3 MB/s instead of 30, the request stage's steady p99 fell from 457 to 317 ms, so its volume was the
cause. Nothing shows that a request is needless: a member can claim any height, and a quota of the log's size per member is
unlimited in practice for a long history. A fixed lower rate would slow every catch-up. The rate now halves when the event loop runs
more than 4 ms late, and recovers in 2 s. The flood then drew 260 MB/s from the group instead of 600, and its p99 was 309 ms.
The lower rate would have made an honest request wait for 13 quanta, so fair queueing by bytes replaced the round-robin cursor.

### Members that do not vote

Vote repeats and parity start when the quorum has no spare vote, that is, when about `f` members do not vote, and a third of them
went to those members. A late voter now gets one status per block and no redundancy. In the first stage an honest replica's
packets fell from about 6,600 to 4,500 a second, together with narrower prompt adverts; the two were not measured apart. A frame of 100
adverts costs its receiver about 21 µs, of which the adverts are an estimated quarter, so a separate advert quota was not built.

**Built and reverted: half the frame credit for late voters** (commit `f0444d4`). It halved the first stage, and at n = 13 with 1% loss
the ratio was 1.03 in a valid run (1.29 in the window of the removal). But that run's counters showed 906 requests instead of 28,800: with loss, a
replica's own statuses take nearly all of 200 frames a second. The scripted adversary had starved itself, which a real one would avoid, and an honest
late voter would have had too little credit for its requests.

### What remains

- The stage with invalid signatures deposes the leader once, through the group's dispute budget: the leader has throttled the
  offenders, so it orders their lanes late, and the 14 other honest members join the accusers. The gap is 90 ms.
- Removal is an epoch change, with a gap of 150 to 200 ms.
- Each onset of a request flood builds up to 4 MB of responses per member, most of which the transport's queue drops.

## Filler

| n | Stage | p99, ms | Cores per replica |
|---|---|---|---|
| 13 | Before the attack | 266 to 276 | 0.18 |
| 13 | All three, 37 s | 295 | 0.28 |
| 40 | Empty messages, 125,000/s | 385, 410 | 0.35 |
| 40 | 30 kB messages | 1,221, 1,262 | 0.38 |
| 40 | 30 kB messages, and the fillers vote | 647 | 0.39 |
| 40 | 30 kB messages, `capacity_bytes_per_s` 12 MB/s | 983; 473 after the onset | 0.35 |
| 40 | 2 MiB messages, and the fillers vote | 852; 410 after the onset | 0.37 |

At n = 13 the ratio is 1.10 and the CPU ratio 1.55, at the full 32 MB/s. Each replica orders the same bytes at n = 40, so bulk
writes ahead of a vote's sync are not the cause there. The machine is: with 30 kB messages, 27 replicas at 0.5 core and 13.7 cores of
adversaries and emulator need more than it had, and the group writes 1.3 GB/s to one disk. **This is a miss at n = 40.** In three such runs,
one to seven honest members were also demoted, since the adversaries' overloaded replicas supply `f` complaints and one more suffices.

The default capacity stays at 32 MB/s. The options, of which only the first was measured:

| Option | Why not |
|---|---|
| A lower capacity | The busiest honest lane carries 0.57 MB/s, and a fair share of that size gives 13 hostile lanes 7.4 MB/s. At 12 MB/s the p99 was still 473 ms, and a tenfold burst needs 22 MB/s |
| A sustained rate with a burst allowance | Hostile lanes spend the allowance at the peak rate. 1% of a minute is 0.6 s, so any useful allowance sets the p99. It would lower the average CPU and disk use, for a second counter in each header |
| A sustained rate per lane | One entry replica may carry the whole load of 2.3 MB/s, and 13 times that is the present capacity |
| A lower capacity once the group is saturated | It cuts the throughput under honest overload, and an attacker stays just below the threshold |
| Small lane windows for late voters | It would defeat this scenario, but fillers that vote saturate the machine too |
| A minimum charge of 512 B per message | Empty and 30 kB messages already cost about the same CPU per charged byte: 0.31 and 0.28 core at n = 13 |

Thirteen hostile lanes can send exactly what a tenfold honest burst sends. A group whose machines carry that burst within 20% of
its p99 keeps the ratio, and no policy helps one whose machines do not.
