# Catch-up under a load of large messages

**Problem.** On 300 Mbit/s links (60 ms RTT, 0.5% loss) with 2,000 messages/s, six of them 70 kB to 2 MiB (6.5 MB/s), a
replica that had been down for 12 s never caught up. `171778e` was ready after 5 s. At 1 Gbit/s nothing failed.

**Cause.** A large body leaves as a burst of slices, which queues for 30 to 100 ms about three times per second. Traces of the
pacers showed that each burst cut the background rate to the sample of one round, and that 1% growth per round trip never made up
for it. Every link's pacer reacted to the queue in the sender's own uplink, so history flowed at the minimum of 0.8 MB/s per link.
In `171778e` large batches were themselves paced background traffic. Two more limits hid behind that one:

- The sync budget stayed near its minimum of 3 MB/s, since decoding a large body lengthens an iteration. That suffices with ten holders, but not with three.
- The fetcher gave a 2 MiB chunk the timers of a 512 kB one, so correct holders were hedged and put into backoff.

## Pacer variants in a simulated bottleneck

`pacing/tests.rs`, 300 Mbit/s, bursts of 3 MB three times per second. Cells are the used fraction of the spare capacity and the
p95 queueing delay. A burst alone causes 80 ms. Without bursts, every variant uses 0.94 or more at 21 ms or less, up to 100 ms RTT.

| Variant | Others' bursts, 60 ms | Others' bursts, 100 ms | Own and others', 60 ms |
|---|---|---|---|
| Before | 0.11, 66 ms | 0.16, 70 ms | 0.14, 67 ms |
| Subtract the mean urgent rate instead of the round's (rejected) | 0.11, 66 ms | 0.16, 70 ms | 0.04, 63 ms |
| Undo a decrease if the queue drains before it could act | 0.59, 78 ms | 0.44, 79 ms | 0.53, 78 ms |
| Also take the capacity from all rounds with a queue | 0.73, 79 ms | 0.77, 102 ms | 0.78, 78 ms |
| Also return to 90% of the peak delivery rate of 4 to 8 s (chosen) | 0.86, 79 ms | 0.89, 129 ms | 0.86, 79 ms |

The price is a longer queue on long paths while bursts and a transfer coincide: at 200 ms RTT the p95 rose from 80 to 223 ms.

## Real processes

Time from the restart until the replica is ready. Single runs on a busy shared machine; "never" means within 17 to 40 s.
"Set" means `uplink_bytes_per_s = 37_500_000`. The default of 125 MB/s overstates these links.

| Change, cumulative | 4 replicas, default | 4, set | 13, default | 13, set |
|---|---|---|---|---|
| Relays skip a lagging member | never | | | |
| Undo, mean capacity, timers that follow a holder's queue | never | | | |
| Minimum sync rate of 30 MB/s over all holders | never (3 runs with further variants) | | | |
| Peak delivery rate | 10 s, 14 s | never (2 runs) | never | never (2 runs) |
| Links ignore the delay that most links share | 9 s | never | 7 s | 10 s |
| The leader also skips a lagging member (an experiment) | 8 s | 7 s | | |

The simulation approved the second row, which failed on real processes: its sender is always busy, and it has no second pacer.

**Not solved.**

- With four replicas the leader sends three times the body, so this load nearly fills its uplink. Catch-up then depends on
  the leader not sending the lagging member's slice. The cost of that would be one relay fewer, as when the member is down.
- With the default `uplink_bytes_per_s`, the leader's bursts overflow a 50 ms queue, it loses up to half of its datagrams in some
  seconds, and leaders change, also while the replica is down. The uplink's pacer sees only delay. Letting it react to heavy loss
  on most links helped in some runs and not in others, so it was left out.
