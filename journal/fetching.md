# Fetching from holders that may withhold

## Problem

A peer can advertise an artifact and then stall until the 2 s timeout. With 13 such peers among 39, two random
holders are both hostile for 10% of the fetches, so random choice cannot protect the 99th percentile.

## Experiment

`cargo test -p stockade-gossip withholding -- --nocapture` runs one fetcher on a virtual clock: 39 advertisers, of
which 13 collude, honest responses in 100 to 106 ms, and 6,000 needs at 50 per second, starting without any history.
There is no loss and no bandwidth limit, and the figures are of one seed. The variants were temporary edits of
`scheduling.rs`: *no hedging* sets `overdue_at` to 2 s, and *no ranking* chooses uniformly and sends no probes. Every
variant keeps the per-holder slots.

p99 / maximum in milliseconds. Without colluders, every variant gives 106 / 106.

| Need | Colluders | Neither | Hedging only | Ranking only | Both |
|---|---|---|---|---|---|
| Blocking | stay silent | 4100 / 4105 | 229 / 352 | 106 / 2101 | 106 / 226 |
| Blocking | answer after 1.9 s | 1900 / 1900 | 229 / 351 | 106 / 1900 | 106 / 226 |
| Blocking | answer after 280 ms | 280 / 280 | 229 / 280 | 106 / 280 | 106 / 226 |
| Blocking | inflate their round trip and stay silent | 4100 / 4105 | 229 / 352 | 106 / 106 | 106 / 106 |
| Blocking | answer 20 requests in 5 ms, then stall one | 106 / 2100 | 106 / 106 | 106 / 2102 | 106 / 106 |
| Early | stay silent | 4106 / 6105 | 352 / 475 | 106 / 2104 | 106 / 229 |
| Early | answer after 1.9 s | 1900 / 1900 | 352 / 474 | 106 / 1900 | 106 / 229 |
| Early | answer 20 requests in 5 ms, then stall one | 2005 / 4105 | 106 / 135 | 2005 / 4102 | 106 / 136 |

Hedging alone still multiplies p99 by 2.2 to 3.3, and needs 1.56 requests per early need against silent colluders.
Ranking alone looks sufficient until colluders earn a rank first (last row). Both together keep p99 at the honest
value with 1.02 to 1.04 requests per early need. Refusing, corrupting and reconnecting also leave p99 at 106 ms.

## Decisions

These were reasoned from the attack in the second column and are covered by tests, but were not measured one by one.

| Decision | Attack or failure that it answers |
|---|---|
| Holders that have delivered rank above untested ones. Untested and failed holders get *probes*: duplicates on which no need waits. | Exploring with the only request gives colluders a third of the trials. |
| The hedge delay uses the holder's round trip, capped at the highest one after the slowest third is excluded. | Delayed acknowledgements would stretch the timer. |
| The backoff is 0.5, 2, 8, then 24 s, and its level falls by one per minute. | A rank could be regained cheaply; a healed peer must return within 30 s. |
| Failures during a backoff count once. | One outage fails many requests. |
| `Missing` from an advertiser is a failure only while the artifact is needed. | Refusing must cost rank, but pruning must not. |
| Ending a link with open requests is a failure, and ids and rates belong to the member. | A reconnect would erase the record. |
| Each urgency has its own slots and bytes, and lower ones leave request tokens unused. | State sync would starve votes. |
| A response after the timeout is used if it is still needed. | A slow link would never complete a large request. |
| `Unrequested` needs an id that was never issued, or one that is known to be answered. Forgotten ids are `Late`. | A blamable complaint must be impossible for a correct peer. |

## What failed

The first version hedged large requests like small ones. On a saturated downlink that adds to the very delay that
triggers it; [state-sync.md](state-sync.md) has the figures and the repair.

## Limits

- A colluder that is close and fast is preferred until it stalls, and then costs one hedge delay per backoff.
- Refusals for artifacts that are no longer needed carry no penalty, so slow refusers are probed every 2 s
  (1.13 requests per early need).
- A pause of the local process makes the holders with open requests look late. They get the first backoff.
- The replica-wide byte budget excludes overdue requests, or stallers could occupy it. Only the per-holder limits
  bound those.

## Chunks queued at the first holders that answered

After 13 of 40 members had been cut off for 6 s, clients had not returned to them 24 s after the heal. Each lacked only 15 MB. A log of the requests showed why.
The partition had put every holder on probation, with one request at a time, so the first to answer a header got 12 chunks. Thirteen requesters shared its 6 MB/s, and the last chunk left after 10 s.
The hedge timer grows with the queue, so no other holder was asked.

A holder now gets at most twice its equal share of the window. A limit by its measured rate was tried first. It takes retransmissions for a queue, and cut the window on lossy links to a seventh.

That alone hardly helped: on a busy machine the 13 members were ready 8 to 17 s after the heal, and on an idle one clients were still redirected after 21 s. The slices of the first 2.6 s of a partition are sent and lost, so the holders save nothing for them.
That deficit came from the base rate of history, of which duplicates took about half. The base rate now accrues for 5 s instead of 20 ms.

| The base rate accrues for | All 13 ready, s after the first link | The last redirected message, s after the heal |
|---|---|---|
| 20 ms | 17, 13 | Over 15, twice |
| 3 s | | Over 11 |
| 5 s | 3, 4 | 6, 6 |

These are alternating runs of 40 members on tmpfs, on a busy machine with a CPU pressure of 15 to 18%. A flooder gains no bytes over time, and the burst stays within the catch-up budget, which saved bytes could already fill.
It can concentrate them in one second of six, though. That cost was not resolved: the machine's noise exceeded it in four runs of such a flood.

A first hedge after 700 ms instead of 150 showed no gain in two runs, and was dropped. A client still tries a replica that has refused it again only after up to 4 s, so the goal of 3 s is missed.

With the group split in half, the first receipt came 2.2 s after the heal, and p99 was back within 20% after 9 s, in one valid run without the longer accrual. An earlier commit took 13 s. The messages of the outage are ordered in that time.
With 13 members and 1,500 messages/s, both partitions took 2 to 4 s.
In the split no member can decode the blocks that the leader has proposed meanwhile, so the heal also costs a progress timeout and a view change.

A model tester then ran `partitions.toml` once on an idle machine, and it missed the 10 s after both partitions. In each, one entry replica's p99 was still a round trip too high: 369 and 365 ms against 268 and 266.
Debug logs showed why: a member was ready while it still lagged and got no slices, so it found its own batches late, and clients then avoid it for 30 s.
After a start or an outage, it now becomes ready only with a lag below 320 ms. On a busy machine, 5 of 13 returning members became late in one run before that change, and none in two runs after it.
A model tester compared both rules in about 85 simulated cases with four members, one run each: round trips of 330 ms to 2 s, packet loss, slow disks, uplinks and hosts, idle and loaded.
Every member that became ready under the old rule also did under the new one. A distant member under load takes longer: 10.2 s instead of 5.7 at 700 ms, and 108 s instead of 57 at 1.2 s with 3% loss.
On lossy paths, the earlier readiness of the old rule often lapsed again within 10 s. A host whose lag stays between 320 ms and 2.56 s now remains unready after an outage.
With seven members, a stall of 1.4 s also diverted the clients of two healthy members for about 30 s. That remains.
