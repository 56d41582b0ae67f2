# Signing only what is being ordered

## Problem

A replica signed each admitted message at once. Any member can save a signed message at any later time, so the replica could no longer say `busy`, and the caller timed out whenever the rate fell after the admission.
[Better forecasts at admission](bugs/large-message-admission.md) had failed three times, because the fall follows the burst.

## Design

An admitted message stays unsealed while its lane is not being ordered, and is refused after 4 s. [The architecture](../docs/architecture.md#capacity) lists the conditions.
Three races could make a refusal hide a saved message. Each has a test.

| Race | Rule |
|---|---|
| A retry waits behind a sealed copy of its message | The retry is dropped without a refusal, and its caller waits for the sealed copy |
| A later unsealed copy outlasts the refusal of the first | All unsealed copies leave together |
| A retry has its waiter in the API, and has not reached the replica | Only waiters whose own admission has arrived are refused |

A testbed member that sends filler defers nothing, so that the adversary is as strong as before.

## Small messages

These options were compared by reasoning.

| When to defer | Outcome |
|---|---|
| The oldest batch is 1.2 s late | A lane with a steady latency of 3 s would stop and start, and its messages would wait twice |
| The lane has not advanced for 1 s beyond two normal waits, or a batch is 4 s late | **Chosen.** A shorter time would add a commit to the messages of each view change |
| Too few members state that they are current | `f` liars beside one crashed member would make every replica refuse, although blocks are final |
| The same, and no block was final within a normal wait | **Chosen.** It shortens the window of timeouts from 1.6 s to 0.5 s |

A lost quorum gets `unavailable`, since the libraries give up once all members are `busy`.

## Large messages

Simulated, one seed, round trips of 100 ms. The cells are the admitted messages that were saved, were refused, and had no outcome within 10 s.

| Deferral; sealed ahead of the proposals | 42 of 1 MB at 7 of 7 members | 36 of 100 kB at 6 of 13, a tenth of the default rate | 18 of 2 MiB at 6 of 13 | The last of 12 × 500 kB at one member |
|---|---|---|---|---|
| None; the whole window | 42, 0, 0 | 19, 0, **17** | 8, 0, **10** | 1.16 s |
| **4 s; twice the bytes in transit (chosen)** | 15, 27, 0 | 12, 24, 0 | 8, 10, 0 | 1.60 s |
| 5 s; the same | 16, 26, 0 | 16, 20, 0 | 8, 8, **2** | 1.60 s |
| 6 s; the same | 20, 22, 0 | 18, 18, 0 | 8, 8, **2** | 1.60 s |
| 5 s; one second more | 17, 25, 0 | 16, 20, 0 | 8, 8, **2** | 1.16 s |

A message that has waited for one of its size needs as long again, so the deferral must be below half of the timeout. Steady loads of 3 MB/s at one member and 10 MB/s at all had the same median, 280 and 360 ms, and no refusal.
The maximum of the latter rose from 720 to 800 ms.

On real processes, 13 members shared four cores with the load generator, and got 12 MB/s of 200 kB messages and 8 MB/s of small ones at six members. The block rate fell to between 4 and 20 per second.

| Build | Large messages that timed out, per run |
|---|---|
| Before | 48 |
| Deferral, and a floor of an eighth of the guaranteed bytes, at most the bulk budget of one interval | 10, 21, 31 |
| The floor without that cap, and a share that shrinks with the stretch | 0, 0, 0 |

The last two changes were measured only together. The first version had two mistakes. The cap is per block, so it fell with the block rate. And the bytes in transit were the nominal share times the normal wait, which *grows* with the stretch, so one run sealed 43 messages.

The second version repeated that mistake for the pace, which also lengthens the normal wait. On a busier machine, 9 of 12 runs with seven members timed out messages, 5 to 13 in the four that were read.
The time in transit is now derived from the round trip and the configured interval alone. While the hosts are slow, a lane can therefore stay below its share.

With that, 20 of 20 runs with seven members had no timeout; the two that were counted saved 28 and 37 large messages. Three runs with 13 members, at load averages of up to 220 on 32 cores, all failed:
one on connections before the replicas listened, one with a single large timeout, and one with 52 timeouts, the first of a small message. They were not traced. The figures of the tables above precede this change.

With two of four real members paused for 12 s, 4 of 30 requests timed out, those of about the first 0.4 s. No refused message was saved, and both libraries saved all of theirs. A pause of 3 s refused no admitted message.

## Copies of a large message

Clients retry at further replicas when capacity is short, and each idle lane sealed its copy. Six messages of 1 MB took 14.7 s at a capacity of 1 MB/s, with and without deferral.

| Option | Outcome |
|---|---|
| The leader serves copies last | Not built. A lane is a chain, so the copies still use the capacity, and block their lanes |
| Compare a message with the fragments that travel in blocks | Not built. It needs no frame, but misses the messages that wait at the leader |
| Refuse a copy that another member claims | Not built. One false claim would suppress the message everywhere. `f + 1` claims would too, beside a leader that omits one honest lane |
| Hold a claimed copy for up to 3 s, while blocks carry large messages | **Chosen.** 7.6 s, and no copy was ordered |

This replaces [sealing late after a copy was seen](bugs/retries-keep-group-saturated.md). A hostile member that knows an id, and keeps the bulk rate in use, delays that message by 3 s.
A waiting lane sends each member two frames per second. Copies are still sealed once the original has waited for 4 s.

## What remains

- The messages that are signed in the first 0.5 to 1.6 s of a stall time out if it lasts 10 s. No protocol closes that window. In an idle lane, it starts with the first message.
- An idle bulk lane seals one message of any size. Bursts of 2 MiB at 11 or more members, but at most half of them, therefore exceed 10 s of the default bulk rate, by calculation.
- A replica whose disk is full, or whose event loop is blocked, withdraws nothing until it runs again.
