# Shared subscription pages

## Problem

Each subscription read, proved and encoded every block for itself, and the encoding ran on the thread that serves submissions.

## Options

| Option | Result |
|---|---|
| Broadcast each block to a queue per subscriber | A slow subscriber needs a bound and a way back to the disk, so there would be two paths for every subscriber. The replica would also encode pages that nobody reads |
| Let the first subscriber read the page for the others | The HTTP library stops polling a stream without flow-control credit, and a client's reads wait behind its own. One hostile subscriber would delay all |
| **One task per page, under a quota of its own** (chosen) | Subscribers still pull. One that is more than 16 blocks behind, has a limit, or finds no shared page reads its own, as before |

A page is kept for 200 ms, and at most 24 pages of 256 KiB exist. Every subscriber is still charged for its page, so the limits on unsent bytes are unchanged.

## Measurement

Four replicas, 2,000 messages/s of 512 bytes for 8 s, and 60 gRPC subscribers at one replica. Release builds, two alternating runs, on a machine with 32 cores and a load average near 100.

| CPU of that replica, ms/s | Before | Shared |
|---|---|---|
| Read threads | 129, 127 | 6.5, 6.7 |
| The thread that serves connections and submissions | 115, 115 | 106, 114 |

The second row hardly changed, so the encoding was a small part of it. That thread still writes 66 MB/s to the subscribers' sockets; moving that needs connections on several threads.

## Threads of their own

A connection moves to a second runtime at its first subscription, and back for good at its first submission. Its socket stays registered with the API's runtime, so nothing is registered again.
One task there relays the head, since waking 2,000 subscribers would also delay the receipts. More API threads were not tried: receipts would still share their queues with pages.

`subscriber_benchmark.sh` on an idle machine with 32 cores: four replicas on loopback, all subscribers at one, and the writers spread evenly. The figures are the writers' p99 in ms, in three alternating runs of 4 s.
The two commits also differ in other changes, and `d2f43cd` was not measured without subscribers.

| Subscribers | Messages/s | `d2f43cd` | `fcf8175` |
|---|---|---|---|
| 0 | 4,000 | | 49.8, 50.3, 50.9 |
| 200 | 4,000 | 55.4, 55.5, 56.6 | 50.7, 50.5, 50.4 |
| 2,000 | 400 | 85.3, 82.5, 60.3 | 49.3, 47.0, 47.6 |

No subscriber failed. 2,000 subscribers at 4,000 messages/s would need 4 GB/s, and were not run.

## A page whose proofs change

An evicted page is read again and must have the same bytes, but a block's result proof changes when its certificate is stored. A page now keeps its proofs, and ends after 16 blocks that have one.
A deterministic proof is not possible, since the signatures of a new block expire.
