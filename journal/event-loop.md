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

## Wake-ups for submissions on the coded path

With fewer packets the loop sleeps more, so most submissions found it asleep and woke it, only to wait for their batch's
seal. A system call trace showed more empty wake-ups than useful ones. The API thread's profile was flat, with over half in
`epoll_wait` and `recvfrom`: its cost is about 0.13 ms per wake-up on this machine, whatever the wake-up carries. Receipts,
hashing and the driver's own functions were each below 1%.

n = 4, 1,600 messages/s with Zipf exponent 1, on tmpfs, three runs of 8 s. Variants ran side by side, because the machine's
load average was 28 to 76. Figures are per replica.

| Variant | Thread | Wake-ups/s | Cores | p99, ms |
|---|---|---|---|---|
| Every submission wakes the loop | Loop | 274, 287, 299 | 0.091, 0.094, 0.100 | 64.6, 65.1, 63.4 |
| None does while a batch waits for its seal (kept) | Loop | 163, 171, 177 | 0.079, 0.084, 0.085 | 64.4, 64.5, 60.6 |
| Control, on the earlier data path | API | 290, 289, 278 | 0.047, 0.044, 0.035 | 57.2, 60.0, 61.0 |
| Tokio's single-thread runtime | API | 290, 289, 273 | 0.046, 0.041, 0.036 | 57.3, 60.2, 64.9 |
| The client sends one batch per 4 ms | API | 239, 238, 232 | 0.041, 0.039, 0.033 | 59.2, 63.7, 64.7 |
| The client sends one batch per 8 ms | API | 151, 152, 149 | 0.030, 0.029, 0.023 | 62.5, 65.0, 67.3 |

The runtime makes no difference. Pacing the client buys 0.014 core for 5 ms, and latency ranks above CPU. It also matters
least where CPU is short: on an overloaded machine the API's wake-ups fell by themselves from 163 to 78 a second (n = 13),
because each one found more input.

Not built: muting a busy stream's socket with `SO_RCVLOWAT` until just before the seal. It would cost no latency while the
API thread is punctual, but each late timer would delay most of a batch by a block, exactly on the contended hosts that it
is meant for.
