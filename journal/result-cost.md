# The cost of results

## Problem

Reading every result added 45% to a replica's CPU, where the target is 10%, and those runs were invalid for their CPU pressure.

## Changes

They were measured only together.

| Change | What it removes, by count |
|---|---|
| A read waits in memory for the block's signatures | Up to three of its four trips to a read thread, which found the block unapplied, unsynced and unsigned |
| The Rust client fetches the results of one reply in one call | All but one call per client, replica and block |
| That call allows unverified signatures | 27 verifications per block at each replica with a reader |

A hostile member can make an unverified proof invalid. The client then repeats the call in the ordinary way, the replica finds the signer, and verifies whenever it needs that member again.
So each hostile member costs each replica's clients one more round trip after a start. The Python client does not use this.

## Measurements

`results40` against `wan40`, both at `fcf8175`, on an idle machine with 32 cores. Three alternating runs of 20 s, all valid, at a CPU pressure of 24% and 17%.

| | No service | Every result is read | Target |
|---|---|---|---|
| Result after its receipt, p50 and p99, ms | | 91 and 108, at worst 109 | p99 of 150; the goal of 80 is missed |
| Receipt p99, ms | 268.3 | 270.3 | 3% more |
| Cores per replica | 0.149 to 0.150 | 0.196 to 0.200 | 10% more: **missed**, at 32% |

The added CPU fell from 80 to 48 ms/s. A profile on a busy machine had predicted about 15%, so it understates this cost.

One Python client verified 71,000 to 75,000 results/s with one `wait_for_result` each, and 111,000 to 133,000 in one call, in three runs at a load average near 70.

## What stands in the way

These are shares of a replica's samples in one profile on a busy machine. No symbol has more than about 1%.

| Work | Share |
|---|---|
| The service's thread reads and hashes the block again, and stores its results | 5%, of which 4% remain without results |
| The sync and the signature of each block | 2% |
| Certificates, every 4 s | 1.7% |
| The admission thread | 1% |

The reads and the event loop's 39 signature frames per block could not be separated from the rest. Each block wakes four threads and syncs once more. The guess, not measured, is that such wake-ups cost more
on idle cores, which would explain the profile's error. The replicas of `results40` also run in the testbed's binary, and those of `wan40` do not.
A service without results, `results.bytes = 0`, was not measured on the idle machine, and is the next run to make.

The 80 ms goal needs a packet per signature, since one link takes 50 ms and the wait for a commit vote's packet up to 40 ms.
