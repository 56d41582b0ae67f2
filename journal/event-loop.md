# The replica's threads, wake-ups and allocator

## Problem

A replica should use about a tenth of a core at 4,000 messages/s, and a thread wake-up costs more CPU than handling a
message. The question was how to connect the protocol, transport, storage and API with few wake-ups and no added latency.

All figures are from `stockade dev` on a shared 32-core virtual machine with a load average of 15 to 22 and no hardware
counters. Identical runs differed by up to 12% in CPU, so smaller differences are only indications.

## Design

One thread runs the transport and the protocol. Storage, history reads and the API have their own threads.

- A submission sets a flag and waits for the transport's next tick, so under load it makes no system call.
- A group of admissions wakes the API only if one of them is a refusal. Otherwise the next block does.
- When storage or the API falls behind, the loop stops reading sockets and replies busy. Peers already tolerate a paused
  process, so this needs no protocol state. Running the protocol's timers without its input was rejected without a
  measurement: the replica would suspect a leader whose proposals it has not read.

At n = 13 and 4,000 messages/s, one replica's threads used (median of three runs):

| Thread | Wake-ups/s | User cores | System cores |
|---|---|---|---|
| Event loop | 546 | 0.111 | 0.046 |
| Storage writer | 616 | 0.008 | 0.035 |
| API | 279 | 0.017 | 0.008 |

A profile at n = 40 showed 31% kernel time, about 20% signature arithmetic and about 9% glibc `malloc` and `free`. No
function of the driver was among the 45 most expensive.

## Waking the loop after a sync

n = 13, 4,000 messages/s, three alternating runs of 6 s, both with mimalloc:

| Option | Loop wake-ups/s | Cores per replica | p50 ms | p99 ms |
|---|---|---|---|---|
| At once (kept) | 537 to 547 | 0.230, 0.237, 0.225 | 36.9, 37.1, 36.2 | 59.2, 59.7, 58.7 |
| At the next tick | 430 to 439 | 0.239, 0.219, 0.212 | 44.2, 43.5, 42.8 | 66.6, 65.2, 65.2 |

Waiting for the tick saves a fifth of the loop's wake-ups and perhaps 0.01 core, but a message passes several syncs and
loses 6.5 ms. Latency ranks above CPU. The other option is `wake_within_tick` in `Notifier::send_notification`.

## Allocator

Three alternating runs each. The second workload is n = 4 at 100,000 messages/s with `--raise-caps`, on tmpfs.

| Allocator | Cores, n = 13 at 4,000/s | Peak RSS MiB | Cores, n = 4 at 100,000/s | Peak RSS MiB |
|---|---|---|---|---|
| glibc | 0.225, 0.244, 0.252 | 25 | 0.500, 0.475, 0.527 | 45 to 46 |
| mimalloc without huge pages (kept) | 0.230, 0.237, 0.225 | 29 | 0.484, 0.475, 0.480 | 61 to 65 |
| jemalloc | 0.252, 0.233, 0.223 | 29 to 30 | 0.470, 0.496, 0.487 | 51 to 54 |

mimalloc's median is 4 to 6% below glibc's in both workloads, and it costs 4 to 16 MiB. Memory is well within its target
and CPU is not. jemalloc is indistinguishable in CPU and needs `make` and a configure run to build.

## What failed

The first 2 MiB message between real processes was never ordered, and it blocked its lane. The protocol sends a lane's
whole credit window at once, while the transport dropped frames beyond 1 MiB per channel. Peers advertise only whole
messages, so every retry started at the first fragment and lost the same tail. The batch and bulk queues now hold a
window. Those frames are shared by all peers' queues, so a broadcast is stored once.
