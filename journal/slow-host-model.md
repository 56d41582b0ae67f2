# A repeatable slow host

## Problem

On one-core hosts steal time changes by the minute, so equal runs had a p99 of 0.6 to 4.6 s, and no prototype's gain could be shown.
In the simulator processing took no time, so it had neither the tail nor the collapse.

## Model

Each slow host is one FIFO queue for its sends and receives (`stockade-simulator/src/cpu.rs`).

| Cost | Model | Measured on two real hosts, with 12 peers |
|---|---|---|
| A receive | 220 µs | 200 to 300 µs |
| A send: the frames of one step to one peer, up to 64 kB | 70 µs | 50 to 130 µs |
| A byte, in either direction | 5 ns | Under 8 ns, without the replica's own work. A busy leader later paid 13 ns per sent byte |
| Storage, API and clients | 17% of the core | 10 to 17% |
| Steal time | Drawn each second | 20 to 65% on the worst hosts |
| The waiting share that the replica observes | A function of the busy share | 16, 28 and 59% at 54, 68 and 91% busy |

A stream's send also costs its acknowledgement. The model omits the transport's keep-alives, the cost of signatures and coding, and the savings of a
tunnel that handles several arrivals in one wake-up. The other replicas of a host are a factor on the costs, so they react as the simulated one does.
That overstates what a small group gains or loses by itself.

## Calibration

`scenarios/full_hosts.toml` has a p50 / p99 of 243 / 449 ms all honest, where real hosts had 211 / 356. Under the three failures, 27 and 40 members have a p50 of 1 s,
replace an honest leader and leave 11% of the messages unsaved. 13 members collapse. That is worse than the median real run, and like the worst one.
