# Admission by the service's backlog

[Dividing the services' time](service-shares.md) has replaced the admission described here, and keeps its measurement.

## Problem

The only bound on a service's lag counted blocks. A burst fits into few blocks, so its results were up to 40 s late while the service was `current`.

## Options

| Option | Result |
|---|---|
| The age of the oldest unapplied block | Too late for admission: at ten times the service's rate, one second of age has admitted ten of work. It defines `lagging` |
| Unapplied messages times the measured time per message | Misses what is admitted and not yet final, which is 30 s of work at a hundredfold burst |
| The same, plus the replica's own admissions of the last 400 ms | Chosen |

In the unit test's model, a hundredfold burst waits at most 3.04 s for a target of 2 s, the service never idles, and load at exactly the service's rate is never refused.
The block time lag is sampled after a block is applied, so the first block after a stall of the group does not count as lag.

## Limits

These are reasoned, not measured. Replicas do not see each other's admissions, so a sudden burst at `k` of them can wait `k` times as long.
A service that has applied no message has no measured speed.

## Correction by a model tester

The first version divided each block's whole time by its messages. In a unit test with 10 ms per block and 10 µs per message, it admitted 200 of 10,000 messages
after light load, which the service applies in 110 ms. The mean time of an empty block is now subtracted. On real processes, before that change, a Python service with 2 ms
per message was offered 3,000/s and saved 280 to 500 in each second after the first, and one without that delay took a step from 5 to 5,000/s without a refusal.
