# CPU per replica at 40 members

**Problem.** The `baseline` commit used 0.30 to 0.31 core per replica at the reference conditions, against a limit of 0.20.
Its profile was flat: about 25% kernel networking, 15 to 20% signatures, 11% quinn, 8% the replica's rules, 6% each the
allocator and syncs. Nearly all of it is per packet or per block, not per message, and runs on cold caches, because 40
processes share the machine. No single function was worth optimizing, so the lever was fewer packets and fewer blocks.

Runs are `stockade-testbed run scenarios/wan40.toml --runs baseline`, 11 s, alone on 32 virtual cores, three each, alternating.

| Variant | p99, ms | Cores per replica | Packets/s, group |
|---|---|---|---|
| `baseline`: 25 ms blocks, 2.5 ms poll tick | 264, 260, 260 | 0.313, 0.304, 0.304 | 205,000 |
| 40 ms blocks; batches share a packet with a vote; fewer scans of all peers | 272, 270, 270 | 0.212, 0.203, 0.205 | 137,500 |
| The same with fat LTO and one codegen unit | 274, 270, 268 | 0.201, 0.196, 0.190 | 137,500 |
| Fat LTO and a 5 ms tick | 283, 277, 277 | 0.183, 0.177, 0.176 | 137,500 |

**Chosen:** 40 ms blocks, thin LTO and a 4 ms tick. Fat LTO gains 4% but quadruples the first build. The three changes of the
second row were not timed apart on real processes; `latency.md` has the simulator's frame counts for the interval alone (4,566
to 3,090 a second). The price is about 20 ms of p99. `block_interval_ms = 25` buys half of it back for 50% more CPU.

## Lossy links

Repeating every vote on every lossy link more than doubled the packets, and an overloaded machine drops packets, so overload fed
itself (344,000 packets/s in one starved run). A lost vote matters only when the quorum has no spare one, so each replica now
says whether it has. In the simulator at 1% loss with all members honest, frames fell from 8,260 a second (33 ms blocks) to 3,020
(40 ms), with p99 unchanged from the lossless run at 262 ms. Two intermediate versions stayed near 5,000: ordinary loss still
switched on prompt adverts, and links that had not yet lost a frame fell back to streams.

## A group that is short of CPU

The leader and the entry replicas stretch their interval, up to fivefold, while blocks take longer to become final than the
network explains. With 28 replicas, the emulator and the load on four cores of a busy machine (one run each), packets fell from
131,000 to 82,000 a second, but p99 stayed at 10 s and saved/s only rose from 1,949 to 2,200. It does not rescue a group that has a
third of the CPU that it needs; `fleet.md` has the results with a milder shortage.

## Signatures

A quorum of 26 signatures, best of 2,000 with warm caches:

| Verifier | AVX2 | AVX-512 IFMA |
|---|---|---|
| `ed25519-zebra`, which decompresses every key in every call | 601 µs | 386 µs |
| The same equation on `curve25519-dalek`, with the keys decompressed once per epoch (chosen) | 429 µs | 297 µs |

The IFMA backend is selected at run time, but is compiled only with the flag in `.cargo/config.toml`. With both changes and offload in
the emulator (`floods.md`), `wan40.toml` went from 0.250 and 0.274 core with p99 291 and 297 ms, to 0.210 and 0.204 core with p99
281 ms. These runs of 9 to 20 s had 26 cores beside six busy ones; the first version uses 0.20 on a quiet machine. With 1% loss
the figure was 0.197. Transparent huge pages for the heap gave 0.242 against 0.250, within the noise, for 21 MiB more; they stay off.

## The remaining profile

Cores per replica, from `perf` in the run with 0.210:

| Part | Cores | Part | Cores |
|---|---|---|---|
| The replica's rules | 0.039 | Allocator | 0.015 |
| Kernel, in the event loop | 0.035 | API thread | 0.014 |
| quinn | 0.026 | The transport's own code | 0.010 |
| Signatures | 0.024 | Packet encryption | 0.010 |
| Storage writer, at 76 syncs/s | 0.024 | Copies, SHA-256, indexes and the rest | 0.015 |

A replica makes 2,400 reads, 2,200 sends and 360 waits a second. No function exceeds 5%, and the hot instructions are loads from
cold memory: a replica at n = 13, with a third of the peers, still uses 0.158. The goal of 0.11 needs fewer packets and wake-ups per
block, such as votes through an aggregator, which costs a one-way delay per phase.

## Profile-guided optimization

A profile from 10 s of `stockade dev --replicas 22 --rate 4000`, merged with LLVM 22.1.2. Three alternating runs of `wan40.toml`, 12 s each:

| Build | Cores per replica | p99, ms |
|---|---|---|
| Release | 0.183, 0.178, 0.190 | 272, 270, 274 |
| With the profile | 0.165, 0.178, 0.170 | 276, 276, 272 |

About 7% does not pay for two builds and an LLVM tool that must match the compiler, so no build uses it.

## Not built

- **Precomputed tables for the members' keys** would save about a quarter of the point additions, but are 400 kB that each
  verification would read from cold memory.
- **Skipping idle links in the transport's flush** would save 1 to 2% by the profile.
- **Choosing the interval so that prepares and commits share a packet** works only when all round trips are equal.
- **A pre-synced lease on prepare votes** removes two syncs of about 1 ms from a 280 ms path. Commit votes would still need theirs,
  and a restarted voter could not show which chain it had prepared.
