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
