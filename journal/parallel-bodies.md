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

## From 285,000 to 390,000 messages/s

`saturation13.toml` for 11 s with warm memory, on a quiet 32-core AMD EPYC VM without AVX-512 or GFNI. Run and queue times are from each thread's `schedstat`, over 3 s in which
`perf record` also ran. All runs are single.

**The leader's loop was full, although it used only 0.70 core.** It slept for the rest in `pool.install`, while each worker ran for 0.17 of the time and waited for a core for 0.13.
A quarter of the machine was idle. The other three quarters cost 82 µs per message, so 400,000/s needed less work as well.

| Offered/s | `aabfd4a3`: saved/s | `7dde476b` before its rebase: saved/s |
|---|---|---|
| 300,000 | 280,000 | |
| 360,000 | | 360,000; none refused, p99 195 ms |
| 400,000 | 277,000, 279,000, 299,000 | 382,000 |
| 450,000 | | 401,000 |
| 600,000 | 296,000, 289,000 | |
| 800,000 | | 370,000 |

| Threads, at 400,000/s offered | Before: cores | µs per message | After: cores | µs per message |
|---|---|---|---|---|
| Event loops; the busiest | 7.5; 0.70 | 26 | 10.9; 0.87 | 29 |
| Workers | 7.3 | 26 | 4.1 | 11 |
| Load generator | 3.4 | 12 | 3.1 | 8 |
| API | 1.8 | 6 | 2.7 | 7 |
| Log writers, mostly the page allocation of tmpfs | 2.1 | 7 | 2.7 | 7 |
| Id index | 0.9 | 3 | 1.5 | 4 |

The changes were timed together. What each gains by itself comes from profiles, or from loops on a busy machine:

| Change | By itself |
|---|---|
| The loop takes tasks from the same queue as three workers | Its sleep fell from 27% of the time to 8%, with the other changes |
| SHA-256 of two inputs at once with the SHA extensions | 256 instead of 410 ns per message of 541 B. The 16 lanes of AVX-512 take 253 ns on the same CPU, and stay for CPUs without the extensions |
| Interpolation with AVX2 instead of the transforms, for up to 32 source symbols | Decoding 8 MB takes 1.6 ms instead of 5.2; encoding is unchanged |
| The leader hashes the batches of one step together | Hashing fell from 24% of its loop to 9%, with the faster kernel |
| Symbols are copied from the batches, and masked in that copy | Encoding 8 MB takes 5.3 ms instead of 5.8, and a serial copy of the body is gone |
| The decoder keeps its output and work buffers | Decoding 1 MB takes 1.1 to 1.5 ms instead of 1.4 to 1.6; smaller bodies gain nothing in a loop |
| The generator records outcomes in batches, and multiproofs hash a level at once | 12 to 8 µs per message, with the faster kernel |
| Waiters are boxed | Their table fell from 21% of the API to 12%. The API's total rose, because shorter blocks make clients send smaller packets |
| The loop is a thread of the pool, and takes back jobs that no worker has started | Later than these runs, and not timed. The limit is the remaining 8% of sleep |
| Large Merkle trees are built in subtrees | The same; the limit is 3% of the loop |

### What failed

- **Transparent huge pages:** 391,000 against 401,000/s at 450,000 offered, and 408,000 without the profiler against 370,000 with it at 800,000. That is no evidence of a gain.
- **Blocks of 20 ms,** to keep bodies in the cache: 392,000 of 400,000/s without the profiler, and 556 MiB.
- **A branchless choice in the id index's merge:** 17 instead of 21 ns per entry, or 0.1% of the machine. Dropped.
- **The first coding benchmark** showed the new code up to three times slower. That was glibc returning memory between the runs; the replica uses mimalloc.

## What remains

The loops are 84% busy on average, and the machine 81%. At 65 µs per message, all 32 cores would carry 490,000/s, so the goal of 525,000 needs less work as well as a better balance.

| Part of a follower's loop | Share | What would remove it |
|---|---|---|
| Transport: AES, two copies in the kernel, and three in or beside quinn | About 45% | A thread of its own. A member receives 1.5 and sends 1.4 times each body, which constant work requires |
| Its share of hashing, decoding and copying | About 22% | Asynchronous workers, whose results are inputs that can be stale |
| Deduplication and execution | 6% | Tables that double, at more memory per entry |

Skipping the symbols' hashes until a body fails to verify would save 6% of the machine, but one hostile relay could then double the work of every decode.
