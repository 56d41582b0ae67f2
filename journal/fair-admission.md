# Refusing the heaviest client

## Problem

Beside one client that offered 2.4 times the capacity, 40 light clients had 25.5% of their messages refused. The API divided `lane_window_bytes` among the clients,
but the replica refused much earlier, at a queueing delay, and did not know the client.

## Options

| Option | Outcome |
|---|---|
| The replica publishes its limits, and the API divides them | Not built. The limits change with every block, so the API would act on old ones, and each new limit would need a rule in both places |
| Two classes, within and beyond an equal share | Not built. A lone client is within its share, and uses up the headroom. Counting the clients rewards having many addresses |
| A precedence from 0 to 100 with each submission (chosen) | Every limit refuses 0 first, and keeps headroom for the rest. The replica needs no client identity, and the API no knowledge of the limits |

The precedence falls with the client's usage per weight, relative to the heaviest client's. Usage counts saved and waiting messages, so refused ones cost nothing, and backlogged clients
converge to equal usage. Small messages, large ones and deduplication entries are counted separately. The lane share and the table share of the API are deleted.

## What failed

| Step | Light clients refused |
|---|---|
| Before | 25.5% |
| Precedence, with the earlier admission | 2.8% |
| With the admission by allocation | 0 of 4,000; but 10 or 20 of 400 in two of four runs that begin at the overload's onset |
| Headroom above the queue of the onset | Two of 12 such runs had refusals |
| Headroom above the queue whenever the limit falls | None of 12 had more than 1% |

Twice a limit is no headroom if that limit has just fallen to a quarter. All runs had four members on a shared machine.

A linear precedence gave weights of 1, 1 and 3 the rates 1,283, 1,121 and 2,594 in a model, since a small difference in precedence is less than one batch.
The curve is now steep at both ends, and the rates are within an eighth of 1,000, 1,000 and 3,000.
A client that starts to flood has saved nothing, so the heaviest current submitter also counts as the reference.

**Cost.** Light clients share the greedy client's queue: their p99 was 693 ms, against 206 alone. A client with many addresses or certificates counts as many.

## Narrow load

With 13 members and 16,000 messages/s meant for one entry replica, that replica replied `busy` to 2,027 of 192,000 messages, and the Rust client saved all of them through the others.
Its congestion windows needed no change.

## The test on a starved machine

`greedy_client_gets_busy_instead_of_light_ones_and_doctor_names_it` failed once on an overloaded machine. Confined to one core, it passed; beside three and eight busy loops on that core,
120 and 271 of the 400 light messages were refused. Every refusal was `unavailable`, with the cause `catching_up`, `no_quorum` or `unresponsive`, and none was `busy`.
Four unoptimized replicas lose their quorum on a fraction of a core, so the precedence is not at fault. The test is unchanged.

A short starvation causes no such refusal. In one run each, a replica was paused repeatedly during the test:

| Pause | Refused of 400 light messages |
|---|---|
| 0.7 s | At most 4, so the test passed |
| 1.5 s | 10, all `busy` with `lane_rate` |
| 2.5 s, which exceeds the 2 s for which a quorum's echoes count | 60, all `catching_up`, since the replica then waits until a new own batch is final |

Admitting messages during that wait was not built. It would not remove `no_quorum`, which was a third of the refusals with two groups on one core.

The test later failed once with empty `busy_causes`, and for a time ran with all of the test runner's threads. Its load and assertions were the same, but it no longer met the
contention that revealed [the forgotten flood](bugs/paused-flood-was-forgotten.md); unit tests cover that. A lost quorum need not have been the cause. `busy_causes` lists the refusals within
`doctor`'s interval of 3 s, and after a `busy` the library's congestion window refuses locally until it has grown again. In three runs of 45 s on a busy machine, on 32, 2 and 1 cores,
the longest time without any `busy` was 1.9, 3.1 and 1.6 s, and every replica was ready throughout the second run.
An interval of 10 s was tried and reverted, because a model reviewer found it less strict. [The fix](bugs/doctor-named-no-cause-of-busy.md) is in `doctor`.
