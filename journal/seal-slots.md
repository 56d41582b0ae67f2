# The wait above four hops, and three slots per block

Real figures are from `stockade-testbed run scenarios/wan40.toml --runs baseline --timeline` on an idle 32-core AMD EPYC virtual machine, with every message sampled.
Each is one valid run of 24 s.

## Where the time goes

p50 was 249 ms and p99 272 ms, against a limit of 200. The values are ms above the propagation delays, for the messages near each quantile. They omit the leader's own.

| Stage | Median | p99 | What it is |
|---|---|---|---|
| Load generator | 1.1 | 1.5 | Its timer |
| API, and the wait for the seal | 20.7 | 36.7 | The block interval |
| To the leader, and the wait for its block | 6.5 | 9.6 | The seal margin, and the leader's checks of the tips |
| The proposal | 3.5 | 3.9 | 1.4 ms until the first member has it, and 2.6 ms for the leader's uplink until two thirds do |
| Prepares and slices | 5.8 | 6.2 | 1.3 ms for the uplink, the reads and the decoding, and 1.6 ms for the signatures and the execution |
| The sync | 5.6 | 6.5 | Two `fdatasync` calls, of 40 members at once on one disk |
| Commits | 3.9 | 4.5 | Reads and signatures |
| The receipt | 1.5 | 2.3 | The API, and the client's check of the certificate |

The slowest 1% are typical messages that arrived just after a seal. The interval is half of the excess, and no other stage has more than 10 ms.

## Three slots

The margin must cover nearly all jitter, since a batch that misses its block waits another interval. But a message that arrives *after* the seal waits for the next block
in any case, so sending it at once risks nothing. Each block now has up to three slots, whose margins adapt by the same rule to one miss in 200, 14 and 3 batches.
A slot without a pending message sends nothing, so only the busy lanes use the later ones.

The variants ran within one group, on every fourth member. The wait is from the submission to the leader's proposal, less 50 ms.

| Batches per miss | Mean wait, 40 members | Its p99 | p99 of the receipt | The same three with 25 members and slower syncs |
|---|---|---|---|---|
| 200 | 27.1, 27.2 | 47.4, 47.4 | 269.7, 268.5 | 27.5, 47.5, 266.8 |
| 200, 10 | 26.3, 26.1 | 46.7, 46.7 | 269.5, 268.0 | 24.4, 45.7, 264.9 |
| 1,000, 16 | 26.8, 26.6 | 46.6, 46.5 | 268.5, 267.7 | 25.2, 46.2, 265.3 |
| 600, 30, 5 | 25.6, 25.5 | 45.6, 45.8 | 267.8, 266.8 | 23.9, 44.5, 264.0 |

With the last at every member, p50 was 247 ms and p99 268 ms, at 0.159 core against 0.157. The adopted ratios are square roots of the existing one, which keeps the first slot as it was.

**Wrong guess: 5 ms.** The gain is 2 to 3 ms, because on a quiet machine most of the margin is a constant delay and not jitter. It grows with the jitter: on one-core hosts the median message waited 16 to 38 ms at the leader.

The monitor times a batch of a later slot from the next first slot. Its deliberate misses would otherwise count against the leader.

A lower baseline raises every ratio. In the simulator, hostile bursts on links of 100 Mbit/s cost 164 ms before and after, which was 1.22 times the new baseline instead of 1.18.
The first large block cost 32 ms, and four messages lost 40 ms more, apparently because their batches queued behind the relayed slices. A lane now seals its pending messages when a proposal
states more than twice the recent bytes. That saves only one of the four, since the others' slots precede the proposal, but p99 is within the bound again: about 159 ms.

While the leader's cadence is unknown, a lane now seals twice per unstretched interval instead of once per stretched one. On one-core hosts, the p99 of that wait was up to 180 ms. This was not measured by itself.

## What stands in the way of 235 ms

| Option | Result |
|---|---|
| Poll an overdue quorum every 0.4 to 1 ms instead of 0.8 to 3.3 | p99 270 ms, within the 268 to 272 of the other runs |
| No read plan, only the tick | The three hops take 3.0 ms more, and the sync 1.4 ms less |
| Seal every 10 ms without a cadence | By calculation no gain, and 2.7 times the batches |
| The leader waits for the batches that it expects | It waits for the slowest of the busy lanes, which equals the margin, and a hostile lane always uses the whole allowance |
| Send the commit vote after the first `fdatasync` | About 2.5 ms. It reopens [the erased sector](bugs/erased-sector-forgets-votes.md) for that time |
| A block every 20 ms, with both votes in one send | No more packets, but twice the signatures and syncs, which are 2.1 of a replica's 6.2 ms per block |

So the floor at 40 ms is about 260 ms on this machine. 235 ms needs an interval of about 10 ms, and [20 ms](writer-per-block.md#the-wait-for-the-seal) already costs 70% more CPU.
