# Where a replica's CPU goes

## Problem

At the reference conditions a replica should use 0.135 core, or 5.4 ms per block. The roofline is 3.45 ms.

## Method

`wan40` on an otherwise idle 32-core AMD EPYC VM with AVX2, and without AVX-512 or hardware counters. Thread times are from `schedstat`.
The parts are one run of `perf record -e cpu-clock -g` on 12 followers, which itself adds about 18%, so they are scaled to the thread times.
Small changes were compared **within one group**: `--stockade-binary` named a script that gave each fifth of the replicas one variant, without entry skew.

## The account

| Part of a follower | Count per block | ms per block | Roofline |
|---|---|---|---|
| Signatures | Two quorums of 26, one proposal, three signed | 1.36 | 0.9 |
| Send calls, with the delivery on loopback | 78, with 200 packets | 0.63 | 0.5 |
| Receive calls and `epoll_wait` | About 80 | 0.32 | 0.2 |
| Sleeps, preemptions and interrupts of the event loop | 13 context switches | 0.36 | 0.35 |
| Transport code and AES; QUIC is idle | | 0.51 | 0.35 |
| Coding and hashing | | 0.34 | 0.2 |
| Allocator and copies | | 0.35 | 0.15 |
| The rules, their containers, frame encoding, the node's status | | 1.02 | 0.3 |
| Storage writer | 2 `fdatasync`, 9 context switches | 0.51 | 0.25 |
| API | 4.7 wake-ups | 0.36 | 0.2 |
| Id index | | 0.05 | 0.05 |
| **Total** | | **5.8, or 0.146 core** | **3.45** |

The send row is kernel time without a recognized system call in its stack. Apart from the curve's field arithmetic, no function of the product has 3%.

| Three alternating runs of 40 s | Cores | p99, ms | Packets per block | Context switches per block: loop, writer |
|---|---|---|---|---|
| `96fea77` | 0.172, 0.175, 0.172 | 291, 297, 293 | 274 | 24, 18 |
| With the reservation, the packet layout and the changes below | 0.145, 0.146, 0.151 | 270, 270, 270 | 200 | 13, 9 |
| The same with 46 ms blocks, one run after the third | 0.141 | 279 | 214 | |

The second build had the cache of freed blocks, which was then removed. **The target is missed by about 9%.**

## Each change by itself

The event loop's time with the change off or on, within one group, in three runs. The loop is 84% of a replica.

| Change | Gain | Kept |
|---|---|---|
| A member's own tips and the leader's count as stated. Neither is in a status, so nearly every block took the aggregate check | 1.8, 1.6, 3.1% | Yes |
| A flush and a read pass visit only the peers that have work | 0.8, 0.6, 1.6% | Yes |
| `recvmmsg` without its five allocations; a round's signatures in a vector; no curve arithmetic for a verified quorum | Not timed alone. By the profile, 1 to 2% together | Yes |
| A stack of freed blocks per size before mimalloc, which hands out the coldest block of a page (`972501a3`) | 1.3, 0.7, 1.9%; 2 to 3% on a saturated machine | No: an unsafe allocator for 1% |
| The rules that scan all peers run every 32 ms instead of 16 | 1.2, 1.7, 0.2% | No: two simulator tests of the latency of a message and of a leader's restart fail |

On a saturated machine, against mimalloc: tcmalloc −4%, which needs a C++ compiler; jemalloc +1%; glibc +5 to 7%, and 1% less with huge pages.

## What failed

- **Eight signatures per vector.** A batch verifier with one point per AVX-512 IFMA lane, of 350 lines, was expected to take a quarter of the library's time. On Zen 4 it took
  293 and 301 µs for 26 signatures, against 313 and 302, and over twice as long for three. The estimate had ignored that the library already fills four lanes, that its
  signed digits are sparser than fixed windows, and that this processor splits each 512-bit operation.
- **Precomputed tables of the keys, again,** since an addition costs more with AVX2 alone. The sum for 26 of 40 signers took 329 µs instead of 381 with warm caches,
  and 411 instead of 417 with cold ones, as a replica has them.
- **One `sendmmsg` for all peers.** On one-core hosts each send wakes the virtual network's process, which preempts the event loop. The kernel also reschedules between the messages of one
  call: on one core with a local receiver, 21 to 23 of 39 sends were preempted either way.
- **Preallocating the log.** A sync of 96 kB waits for the device six times with a sparse file, seven with `fallocate`, six with written zeros and 5.5 with `O_DIRECT`.
  Only a single `fdatasync` reaches 3.6, and it [cannot tell a torn sync from damage](storage-sync.md).

## One-core hosts

A fit over a few hosts with replicas of 13, 27 and 40 members gives their virtual network about 14 µs per packet and 60 µs per send, each with its reception. At 80 ms blocks the two are equal.
A trace showed two sends per peer and block, which is the floor of this protocol. The largest find was that [late votes pinned the pace](host-pace.md#late-votes-pinned-the-pace).

By calculation, with 40 members, 120 ms blocks and 0.1% loss, a replica sends these bytes per byte of a body:

| The code | Spare symbols and rounding | Paths and symbol headers | Packet, UDP and IP headers | The prepare's status and its padding | Two copies of the commit vote | Sum |
|---|---|---|---|---|---|---|
| 1.46 | 0.18 | 0.13 | 0.08 | 0.21 | 0.14 | 2.2 |

## Not built

The gains are estimates.

| Option | Gain | Why not |
|---|---|---|
| The commit vote waits for the next slice if that is due within `d` | A fifth of a small host's work, times `d` over the interval | An interval that is longer by `d` saves more for the same latency |
| Commit votes leave at once only for members with a tip in the block | 13 of 78 sends in `wan40`, or 4% | The gain comes from members without clients, and delays their subscribers and services |
| No slices for members that do not vote | A third of the sends under that attack | They would lag and get the same bytes as history, and a late vote evades the rule |
| The status coded over all packets of a slice, with symbols of 1,280 B | 3 to 13% of the bytes | At 0.1% loss with `f` silent, a member would lack a needed prepare in up to 5% of the blocks |
| Secret coefficients of 64 bits in batch verification | 2% | The verifier, which clients use too, would need a secret |

## What stands in the way

Two verified quorums, two sends to each peer and a sync of two steps are 2.8 of the 5.8 ms, and follow from the protocol. Of the rest, no item was found above 3%.
The interval is the only large lever: 6 ms more saved 7% and cost 9 ms at p99, against a margin of 5 ms.
