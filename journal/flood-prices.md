# The price of floods

**Problem.** Within their quotas, 13 of 40 members raised an honest replica's CPU by 30 to 57% with each kind of flood. Credit was sized for
the capacity of 32 MB/s, and accumulated while unused: 1,000 frames and 4.25 MiB of batches per link. The aim is a tenth of the normal work, while `f`
members that return after two minutes are ready within 30 s.

**Method.** Whole runs differ by more than 10% in CPU, so the hostile members flood every second honest follower, and the figure is those
replicas' CPU time over that of the others, in the same 8 s. The hostile members keep voting, and the stage includes its onset. 4,000 messages/s,
100 ms, tmpfs. One run each; 40 members ran on a quiet 32-core machine, and 22 on a busy one.

| Flood within the quota | 40, before | 40, after | 22, before | 22, smaller windows and base rate | 22, also typical frames and repairs |
|---|---|---|---|---|---|
| Adverts | 33% | 12% | 23% | 12% | 9% |
| Repeated batches and symbols | 30% | 9% | 26% | 18% | 7% |
| Requests for recent blocks | 46% | 19% | 34% | 27% | 15% |
| Queries | 44% | 12% | 30% | 18% | 14%, before their quota |
| Requests for history | 57% | 25% | 152% | 32% | 25% |

**Only one of the five is within a tenth, and different kinds add up.** The "after" column also has the fuller packets, which lowered
the normal work from 190 to 165 ms/s. `advert_flood.toml` at 40 members had a p99 of 356 ms before and 332 ms after, in one run each. The ratio to each run's first
seconds was 1.13 and 1.18, since those were 315 and 281 ms. That misses 1.15; the adversaries shared the machine.

Two later changes are not in the table: queued history no longer wakes the event loop at every tick, and the budget's floor doubled.

## Credit follows the typical link

A fixed rate must cover the capacity, which is 14 times the reference load. The link with the `f + 1`-th highest use spends no more than some correct
link, so each link earns 5/4 of what that one spends. The tokens arrive with the spending, so a step to the capacity meets no gap.

| Option | Result |
|---|---|
| A rate of twice the typical link's average | By calculation, a step loses 0.3 s of traffic to the average's lag |
| Symbol credit per restored body | A member that lacks credit restores nothing, and never earns more |
| A fixed 150 frames/s | Adverts 12%, queries 18% |
| One credit for frames and requests | A small window starves the requests of a lagging member |

Tokens belong to the member, since a reconnect used to grant new windows. The symbol window still covers half a second of the capacity, because
a receiver cannot know that the leader is about to raise its limit. Spending it is a burst of about 2 MB per member, which takes a minute to regain.

## Batch credit

A lane's window is three batches and a round trip of its guaranteed rate. Members that exceed that rate share a round trip of the group's limit, and at least one large
message. The grant of 13 fillers in any round trip fits a leader's 50 ms queue in the unit test; it was 55 MB. A lone large message or backlog waits one round trip more.
Equal shares alone limit the busiest of many skewed lanes, so a member gets the larger of an equal share and its share of the use. An explicit demand field would arrive
no sooner than the batches that show the demand.

## History

Nothing shows whether a requester needs history. Pricing repeated requests, or those below the claimed height, was not built: a hostile member claims an empty
disk, and a long log has enough first requests for days. What can be known is what a member has missed. A holder therefore saves the bytes of the slices that it
did not send, and all other history shares `30 MB/s / (2f - 1)`. Staying away gains an attacker only what it did not cost meanwhile.

The price is that an empty disk fills at 45 to 90 MB/s, where a large group could fill its link, and at about a fourteenth of that beside 13 flooders.

| `returning_members.toml`, 13 of 40 | Ready after | The others' p99, down and catching up |
|---|---|---|
| The budget's floor at 3 MB/s, quiet machine | 29.5 to 31.6 s | 270 and 295 ms |
| The floor at 6 MB/s; 120 ms blocks on an overloaded machine, an invalid run | 20 to 26 s | 406 and 713 ms |
| The floor at 6 MB/s, quiet machine, one run at `9b7fa955` | 25 to 27 s | 266 and 346 ms |

**Wrong guess: that the budget's ceiling sets this time.** The budget halves at each slow iteration, and a trace on a busy machine showed the rate of its floor.

## Credit that only floods used

A second pass compared each quota with what a correct link needs. The figures are for 13 flooders of 40 members together, per honest follower, and are computed from the grants.

| Quota | Before | After | Change |
|---|---|---|---|
| Control frames | 1,100/s of up to 256 KiB: 290 MB/s | 1,100 packets/s: 1.6 MB/s | A frame spends credit per packet |
| Batches to a follower | 3.2 MB/s, in up to 325 frames/s | 0.25 MB/s, in 25 frames/s | The senders share one base rate |
| Symbols beyond 5/4 of the typical link | 0.9 MB/s | 0 | The window is refilled when the leader changes, since only a leader can drain that of a correct relay |
| The burst of responses | 6 MB | 2.3 MB | The shared burst is one second of its rate |

A surcharge at the receiver would have needed no change to the frames' charge. Its debt would have withheld the credit for a correct member's statuses after a burst of adverts.
The price is that a single member can advertise about 800 artifacts per second instead of 2,400.

`advert_flood.toml` with 40 members ran once before and once after, on a quiet machine, where a replica normally used 0.153 and 0.155 cores. "After" also has the
[spacing of records](allocation.md#large-messages-relief-and-records) and other work of the same day.

| Stage | Cores, before | After | p99 of the worst second in ms, before | After |
|---|---|---|---|---|
| Adverts, batches and symbols | 0.192 | 0.183 | 332 | 301 |
| Requests | 0.217 | 0.205 | 317 | 315 |
| Handshakes | 0.186 | 0.176 | 299 | 295 |
| Adverts beyond the quota at 13 targets | 0.183 | 0.170 | 332 | 274 |
| Invalid signatures and deliveries | 0.181 | 0.170 | 274 | 274 |
| Adverts at everyone, until the removal | 0.137 | 0.136 | 502 | 498 |

The group's ratio fell from 1.08 to 1.05, and the worst entry replica's from 1.17 to 1.12. **The CPU still misses the aim of a tenth:** the stages add 10 to 32%.
The profile of the first stage is flat. Requests raise the bytes sent from 5.4 to 9.4 MB/s. The seconds of 500 ms coincide with the removal, and are probably its epoch changes.

## What remains

- Requests and claims of starvation draw on one allowance of a further slice per member, which `f` starved correct members need. They raise the bytes sent by over half.
- The three quotas of signature checks allow 300 per second and member. No strategy spends them all.
- Frames that only carry grants spend no credit, and only the transport's packet quota limits them.
- Small groups have a larger base rate per holder, so history costs them more than a tenth.
- A timeout of up to 20 s for history requests, instead of 2 s, did not make a member reach the head over uplinks of 30 kB/s. That known issue has another cause.
