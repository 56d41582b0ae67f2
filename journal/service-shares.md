# Dividing the services' time

## Problem

[Admission by the service's backlog](service-backlog.md) knew only the local service, and counted every delivered message. A model tester showed two consequences on real processes:
[filler from one member](bugs/filler-stops-group-with-service.md) left the honest members 2 to 3% of their messages, and [one faster service](bugs/fastest-service-sets-the-rate.md) made all others lag without a bound.

## Options

Options without a figure were compared by reasoning.

| Question | Option | Outcome |
|---|---|---|
| What a member states | Its applied index | Shows a backlog only once it exists. At 17,500 messages/s and 5 ms each, one round of feedback orders 25 s of work |
| | Its time per message, raised while it is behind | **Chosen** |
| The unit | Charged bytes, as a lower `provisioned_bytes_per_s` | Reuses the allocation, but a 1 MB message would cost as much as 4,000 small ones, and guarantees sum to 1.5 times the limit |
| | Time per lane, by a regression over blocks | An attacker chooses which blocks hold its costly messages, and so can have their cost charged to an honest lane |
| | Messages | **Chosen** |
| The division | A token bucket per lane | Needs a rule for the unused rate, and one for bursts |
| | A model of a service that shares its time equally, in which each member has a wait | **Chosen.** One number decides admission, omission and suspicion, and it is continuous in the load and in the rate |
| Whose rate | The `f + 1`-th slowest | Beside a liar, the slowest of three nearly equal services lags in the end |
| | 80% of that | Refuses load that all services sustain |
| | The slowest, but at least 80% of the `f + 1`-th slowest | **Chosen** |
| Agreement | Each member derives the rate once | Liars tell the leader one rate and the members another, so that these suspect it |
| | The leader states its rate | A member cannot check it: the only safe bound is the lowest stated rate, which the leader can state itself |
| | Members repeat the rate that they derive, and use three quantiles | **Chosen.** A unit test checks their order in 5,000 random groups |
| Transport | A frame of its own | A further packet per peer and change |
| | About 12 bytes in the statuses that carry no slice | **Chosen.** No further packet, and no byte in a group without services |

## Steps

The first two rows are simulated, with round trips of 100 ms.

| Problem | Change | Result |
|---|---|---|
| Bursts at all of 7 members waited up to 9.3 s for a receipt, since each could have three waits divided by `n`, or the whole rate, in transit | Two waits divided by `n`, plus twice what the member's recent rate has in transit | 4.7 s with 13 members, at 100 times the services' rate |
| Two liars made the group follow one lagging service, which stated 25% of its rate: 68 of 750 honest messages were refused | It states at least 40%. Queries may take half of a service's time, so 50% would not always drain a backlog | 21 refused. That load exceeds an equal share of 32% of the slowest service's rate |
| On real processes, a step from 25 to 4,000 messages/s, near the rate of Python counters on four busy cores, had 888 to 3,215 refusals in four runs, and none before. Blocks of one message had measured 2 to 10 ms of jitter as its cost | The capacity is also stated at each submission, instead of every 200 ms | 0 to 3,083 |
| The first large blocks diluted that estimate only slowly: 1,018, 611 and 444 µs against the true 200 | Blocks are weighted by their messages, unless the service is behind | 0, 0, 0 and 1,014 |
| In the simulator, one member restarted beside filler, and the view rose from 0 to 4. The filler always waits, so that member's count of it would stay too low for ever | Members state whom they excuse, and `f + 1` statements count. Counts also fade over 30 s | Still view 4, with a lag of 17.5 s |
| That was the second cause. The first: the starting member and the filler both stated no limit, so no quorum stated one, and the leader ordered all filler | The leader's quantile counts absent members as faulty | No view change, lag 3.9 s |

Refusals withheld the messages that correct an estimate, [of stopped services](bugs/stopped-services-freeze-the-rate.md) and [of idle ones](bugs/large-costly-block-blocks-admission.md). These options were compared by reasoning.

| Service | Option | Outcome |
|---|---|---|
| Idle | Its stated time fades to no limit | Each pause would let a burst of filler through |
| | The pause lowers the estimate's weight, and the lower of the plain and the weighted mean counts | **Chosen.** Only a measurement raises the rate |
| Stopped | It repeats the rate of the `f + 1`-th fastest peer | Keeps a limit on filler, but stays frozen beside at most `f` running services |
| | It states no limit after 5 s | **Chosen.** A short restart keeps the limit |
| Unresponsive | Either of those, once a call has taken 5 s | Also applies during a costly block, when the rate must keep falling. It stays open |

## Results

| Simulated case | Result |
|---|---|
| Services of 2, 2.1 and 2.4 ms beside 3,000 filler messages/s | None of 150 honest messages/s refused, receipts within 260 ms, lag at most 3.4 s |
| Services of 5, 5, 5 and 1 ms; 600/s at the fast member | 204/s saved, lag 1.8 s |
| 975/s at one member, which uses all of the services' time | None refused in 40 s |
| Filler that costs 4 times an honest message | None refused, lag 5.3 s |
| The leader orders its own filler at 4 times the services' rate | It is replaced; none refused, lag 6.1 s |

On real processes, on four cores of a busy machine, one run each. The overloads lasted 30 s, and the lag is the slowest service's at their end.

| Case | Before | After |
|---|---|---|
| Filler beside services with 100 µs of further work | 2 to 3% of the honest messages saved | 100% |
| Four services of 5 ms, 400/s offered | 102/s, 29 blocks of lag | 103/s, 10 blocks |
| Services of 4, 4, 4 and 2 ms, 600/s | 164/s, three `lagging` | 115/s, 12 blocks |
| Services of 4, 4, 4 and 3 ms, 4,000/s | 140/s, 86 blocks and rising | 118/s, 12 blocks |

No message of those overloads timed out.

## Costs and what remains

- The group admits a burst of 2 s of measured work, where each member admitted that much, and one member admits `2 / n` of it at once. Its load then doubles per commit time.
  So a sudden step from a very light load can get `busy` until the first large block is measured.
- While one service is slow or catches up, or a member lies, the group's peak rate is up to 20% lower. A liar beside a service that is behind lowers it to 32% of that service's rate.
- Up to `f` services that are over 20% slower than the others lag under overload. They cannot be told from liars.
- **Costly filler.** The services measure a cost only after the leader has ordered up to 3.5 s at the earlier rate. At 20 times the cost, the lag reached 14.5 s. Afterwards every member gets an equal number of messages at the filler's cost.
  A slower start for new load would not help, since filler can begin with cheap messages. The cure is a cost that is known before ordering.
- **A hostile leader** orders filler for about a second before it is replaced, which at 20 times the services' rate caused a lag of 18.8 s. It can also stay just within the rate of the fastest honest service,
  since a correct leader may have been told that a quorum is that fast. Refusing votes instead would be a safety rule whose input differs between the members.
- The leader orders a batch of up to 240 messages even if it exceeds its owner's share by itself. By calculation, 13 fillers can thus cause 8 s of lag once a message takes 2.5 ms.

## Second round

[Hung services](bugs/unresponsive-services-lower-the-rate.md), [a leader's filler](bugs/leader-filler-makes-services-lag.md) and [sudden load](bugs/sudden-load-exceeds-the-services-estimate.md) replace the items above on a hostile leader and on a step of the load.

| Question | Option | Outcome |
|---|---|---|
| A hung service | It states no limit after a timeout | Filler has no limit during a costly block |
| | It takes the fastest running service's rate | One liar lifts the limit during a costly block |
| | It takes the `f + 1`-th fastest running service's rate | **Chosen** |
| The tolerated rate | The `q`-th lowest group rate | Can be below a correct leader's rate |
| | A third stated rate between the service's and the group's | **Chosen.** The unit test now also bounds it by the `f + 1`-th slowest correct service |
| Enforcement | An earlier suspicion | One block can hold minutes of work |
| | No commit vote | A prepared block is proposed again in the next view |
| | No prepare vote | **Chosen.** It only delays a block, like the check of its timestamp, so safety does not depend on it |
| A step of the load | Trust no estimate from small blocks | Filler after a light load has no limit |
| | Defer every excess | A standing queue adds its length to each receipt under overload |
| | Defer the first 2 s of a shortage | **Chosen** |

The tighter rate at the leader first raised the longest receipt of `overloaded_members_keep_a_leader_that_is_told_another_capacity` to 10.9 s, since members admitted more than the leader orders at once, and the rate then fell.
Counting proposed blocks in a member's share gave 5.4 s. Limiting its unordered messages to 1.5 instead of 2 waits then gave less than 5 s.

| Simulated case | Longest lag before | After |
|---|---|---|
| The leader's filler at 20 times the services' rate | 18.8 s | 5.1 s |
| The leader's filler beside a stopped service | Over 8 s | 4.6 s |
| The leader's filler within the fastest service's rate | Over 8 s | 4.4 s |
| A burst before the first message | Over 8 s | 2.3 s |
| Simultaneous bursts at 13 members | 3.5 s | 3.0 s |

| Four real processes, one run each | Before | After |
|---|---|---|
| Two services get SIGSTOP, beside 200 messages/s | 52% refused after 8 s | None |
| Two services are killed after a block of 500 ms | 854 refused | None |
| A step from 25 to 6,000 messages/s | 280 `busy` replies | None |
| Ledgers that first start with 3 million accounts, 20 messages/s for 40 s | Not run | Always `current`, receipts within 0.11 s |

**Costly filler stays open.** A group that sustains a rate has ordered at least that rate times its feedback delay before it learns of a new cost. A member can use the whole rate with cheap messages and then send costly ones,
so the lag is at least the cost ratio times that delay: 10 s for a ratio of 20 and 0.5 s. A slower start helps only against filler that is costly from its first message, and would slow honest steps, so it was not built.
The bound needs a cost that is known before ordering, which the service interface does not have.
