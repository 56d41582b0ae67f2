# Waking when a quorum is due

## Problem

A token bucket allowed one wake-up per 4 ms on average. Votes arrive in bursts, so the first packets of a burst spent the saved wake-ups, and the vote
that completed the quorum waited for the tick. A follower of 40 woke 12 times per block, and needs about 5: the seal, the proposal, two quorums and one sync.

Shares of the event loop at 40 members (`perf`, a busy 32-core VM without hardware counters):

| Part | Share |
|---|---|
| Signature checks: two quorums, and the tips that were not stated | 25 to 28% |
| Sends, with packing and AES | 11% |
| Reads, with AES | 11% |
| Symbol checks, decoding, batch hashing and execution | 11 to 16% |
| Sleeping and waking | 4 to 7% |
| Allocator and copies, included above | 12% |
| Rules that scan peers or needs without new input | about 3% |

## Decision

The replica predicts when each quorum of each block in flight is complete, from the proposal's arrival. It reads and runs a step at that time. A quorum that
is already complete lowers the prediction, and one that is not raises it, so the prediction tracks the median without arrival timestamps. An overdue quorum is
polled after 0.8 ms, doubling to 3.3 ms. In between, only the leader's socket and the disk wake the loop, and other input waits at most 13 ms.
A submission wakes it only in the last sleep before its seal, or if a service must see it.

The leader, a replica that catches up, and a group whose slices exceed 64 KiB keep the tick. They still read at the predicted times.

## Results

| Run | | Sleeps per block | Cores | p50, ms | p99, ms |
|---|---|---|---|---|---|
| 25 members, variants within one group; event loop only | Tick | 13.1 | 0.088 | | |
| | Plan | 9.1 | 0.085 | | |
| 13 members, alternating, on a machine at load 60 | Tick | | 0.092, 0.091, 0.092 | 249, 245, 244 | not valid |
| | Plan | | 0.086, 0.085, 0.085 | 246, 242, 244 | not valid |
| `wan40` for 30 s, alternating, on an otherwise idle VM | Tick | 12.3, 12.1, 9.3† | 0.158, 0.178, 0.225† | 252, 255, 289† | 281, 283, 391† |
| | Plan | 7.0, 6.8, 6.5 | 0.167, 0.155, 0.163 | 253, 250, 256 | 289, 277, 295 |

† The VM's host was busy. Four of the six `wan40` runs exceed the testbed's validity limits.

The plan halves the wake-ups and saves 3 to 7% of the CPU. **The expected 6 ms at p99 did not appear.** Forty replicas that verify at the same moment on 32 cores wait
for a core 17% of the time, which probably hides it. The plan also costs 4 packets per block at 40 members; the cause is not known. Nothing was measured on one-core hosts.

**The targets of 0.135 core and 275 ms were not reached** in these runs. The event loop alone took 0.135 to 0.15 core on that VM, and 0.116 on another.

## Smaller changes

- **Read batches follow the socket's use.** Each `recvmmsg` prepared 24 headers, or 8 kB, for usually one read. Allocation and copying in that function fell from 1.2% of the loop to 0.8%.
- **A slice that ends just after its prepare vote leaves at once.** Without a sync before the prepare, the vote can overtake the slice, which then waited 10 ms for another status.

## Not built

- **Running only the rules whose input changed.** The profile bounds the gain at 3%, and a missed trigger would be a stall.
- **Frames that share their read's buffer.** The copy is 1% of the loop, and one kept symbol would hold 64 kB.
- **Waiting on a subset of the sockets.** A quorum that lacks `m` of `k` votes needs one of any `k - m + 1` members, so that wait is never late. But each socket carries
  both phases of several blocks, so it would wake as often as the tick.
- **Fewer signature checks.** They are the largest part, and both quorums become certificates. An unverified prepare certificate could fail in a view change, when it is too late.
