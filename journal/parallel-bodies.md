# Large bodies on several threads

## Problem

At saturation the leader's event loop is full while other cores idle. Its profile with 13 members (`perf`, a busy 32-core VM):

| Part | Share of the loop |
|---|---|
| Coding: parity, copies into frames, leaf hashes | 19% |
| Sending the slices | 17% |
| Hashing the batches that arrive | 13% |
| Encoding the body into a growing vector | 10% |
| Receiving batches as shards with parity | 8% |
| Execution | 7% |

## Changes

| Change | Evidence for it alone |
|---|---|
| From 1 MiB, up to four threads copy, code and hash the symbols, and decode a body's batches | The table below |
| Symbols are built in their frames, and the body is encoded into one allocation | The encoding fell from 10% of the leader's loop to 6%; one copy of the parity is gone |
| A lane above 5 MB/s sends its batches on a stream | With 7 members, parity was 9% of a follower's loop and shards were 13% of the leader's. Not timed alone |
| Each position of a streamed slice is a codeword of its own | The multiplications were 8% of a replica. They fall by the slice's length, 17 at 8.6 MB, and large bodies no longer need the transforms. Not timed alone |

The loop waits for the workers. That keeps the protocol free of I/O and deterministic, and the simulator runs the same code. Asynchronous workers would overlap with the loop,
but every decoded body would become an input that can be stale. The threads start with the first large body, so the reference load has none.

A stream loses no single symbols, so one code across a whole slice bought nothing there. Packets keep it, because their spare symbols must cover a loss at any position.

## Results

`saturation13.toml` with 400,000 messages/s offered for 11 s, after warming the memory, on an otherwise idle 32-core VM. Both variants have the other three changes.

| Run | Without workers: saved/s | Busiest loop, cores | With workers: saved/s | Busiest loop; workers |
|---|---|---|---|---|
| 1 | 239,000 | 1.00 | 303,000 | 0.75; 0.60 |
| 2 | 262,000 | 0.94 | 124,000, with 51% steal time | |
| 3 | 207,000, with 14% steal time | 0.91 | 246,000, with 12% steal time | 0.69; 0.54 |

The comparable pairs gain 27 and 19%, at the same 5 µs of CPU per message and replica. All runs refused the excess, so these are rates under overload, not a bracketed peak.
**The target of 400,000/s was not reached.** At 5 µs it would take 26 cores for the replicas alone, and that VM's 32 were 73% busy at 303,000/s.

## What remains

The leader's loop and its waits for the workers together fill one thread. In a profile with the workers, its serial work was sending (20%), hashing the arriving batches (19%),
execution (10%) and the copy into the body (6%). The batches arrive one by one, so hashing them in parallel needs a queue in front of the collector.
