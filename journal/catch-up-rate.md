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
| The leader also skips a lagging member | 8 s | 7 s | | |

The simulation approved the second row, which failed on real processes: its sender is always busy, and it has no second pacer.

With four replicas the leader sends three times the body, so this load nearly fills its uplink, and the last change is needed.
It costs one relay, as when the member is down.

**Not solved.**

- With the default `uplink_bytes_per_s`, the leader's bursts overflow a 50 ms queue, it loses up to half of its datagrams in some
  seconds, and leaders change, also while the replica is down. The uplink's pacer sees only delay. Letting it react to heavy loss
  on most links helped in some runs and not in others, so it was left out.

## Two replicas of a saturated group

**Problem.** Seven replicas, 300 Mbit/s, 60 ms, 0.5% loss, a capacity of 14 MB/s and more offered than that. Two are down for 6 s. They
fetched about 10 MB/s while the log grew by 12, and caught up only once the load had ended. All runs are on a shared machine with a CPU
pressure of 10 to 80%, which the testbed calls invalid. That pressure is also what busy hosts have, and each cause below needs it.

| Cause, from traces of each response | Change | Effect by itself |
|---|---|---|
| Each holder sent 2.5 MB/s to each replica: its sync budget was at the minimum, shared by all lagging members and unrelated to the load | A link that gets no slices may send as many bytes of history, outside that budget and the background pacers | Ready after 16 and 18 s. A later run then stayed at a lag of 64 blocks |
| Slices resumed at the lag of a ready replica, filled the downlink, and stopped again. The bodies had gaps, and were of no use | Slices resume at a quarter of that lag, or once the lag has not fallen for 2.56 s | The lag fell steadily, and the replica was ready after 10 s |
| With 13 replicas and large messages, only two or three of twelve holders were busy. Paced holders take 0.8 s for 2 MiB, which the window took for a queue | The window follows the fastest of the recent responses, not their median | 12 s instead of 77, on three cores |

The first change is the general one. The slices of `n - f` members carry more than the payload, so history in their place keeps pace with
any load that the group can carry, and a member that only pretends to lag gets no more bytes than before. Slowing the group for a lagging
member was rejected, since a hostile one could claim any lag. So was a second threshold in round trips: a replica that could not reach it
by history alone would never get slices again.

With the first two changes, alternating with `9bb82fc` for 40 s of load, the two replicas were ready after:

| Build | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| `9bb82fc` | 47 s | 39 s | 43 s, each after the load had ended |
| With both | 5 s | 17 s | 12 s |

Nobody was demoted in these runs. The scenario of the first section, with the default uplink, now takes 5 s with 4 replicas and 12 s
with 13, in one run each. Its leaders still change two or three times.

**Wrong guess: that catching up costs too much CPU for a small host.** With 13 replicas at 140 ms and 7,000 messages/s, a fetched block
cost 3.4 ms and a live one 15 ms. A host that can follow the group can therefore catch up at four times its rate. This was not run on
one-core hosts.

**Ready while behind.** The limit of 2.56 s was converted to blocks at the nominal interval, which the leader stretches up to fivefold,
and an idle group makes one block a second. A replica now also records when the group had each height that it lacks.

## An empty replica at 300 ms and 5% loss

Simulator seed 26563 changes parameters, replaces one of four members and gives another a new key, all around the heal and beside a
withholder. Two empty replicas must each fetch about 35 MB, one after the other, within the 30 s of the recovery check. One seed says little
here, since any change reshuffles its losses. The table counts failures of the same schedule under other random numbers.

| Change, cumulative | Failures |
|---|---|
| None | 35 of 60 |
| The least window covers a round trip. Retransmissions had held it at two chunks. The simulator also no longer drops history beyond 4 MiB, which the server never did | 3 of 30; 8 of 48 |
| A chunk does not wait for a holder whose backoff has just ended | 5 of 48 |
| A delivery shortens earlier timers, with which a withholder had kept a chunk for 10 to 20 s. Batches of the next epoch are requested early | 5 of 60 |
| The window follows the fastest response; early batches also after a raised lane window | 6 of 60 |
| The least window and the stall limit allow for retransmissions | 12 of 120 |
| A large repair does not wait for an advertiser that mostly stalls | 4 of 120 |

Two rules were rejected, because the fetcher's model test then starved a request: no time for the queue of an unproven holder, and a lower
bound on a chunk's first timer (4 of 60 instead of 7). What remains is the group itself. While a member syncs beside the withholder, two of
four relays are missing, and each 2 MiB message needs a repair of several seconds. **The schedule stays marginal, and a later change of timing
can make this seed fail again.**

After the correctness fixes, the same schedule passed with all 120 values of `Config::seed` from 26563. The median recovery took 13.2 s, and the slowest 24.4 s of the allowed 30.
