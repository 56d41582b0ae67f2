# Saturation and overload of a CPU-limited group

**Problem.** At n = 13 on 24 cores the group saved 248,000/s, far less when offered more, and stalled for up to 7 s. Its p99 at
200,000/s was three times that of `baseline`.

**Method.** `taskset -c 0-23 stockade dev --replicas 13 --raise-caps --data-directory /dev/shm --duration-s 6 --json --rate R`, with
receipts per second, CPU and run-queue time per thread, loopback bytes and `perf record`. **Every figure is a single run** on a
32-core AMD EPYC VM whose other cores were compiling; the same build took 2.7 to 3.2 µs per message at different times.

## The machine was part of the problem

The first profile, of a run that collapsed at 200,000/s, had 55% of all CPU in `post_alloc_hook`. The VM returns free pages to its
host, and their first use is slow: writing 29 GB to tmpfs took 3 to 11 s, depending on what ran before. The group writes 3 GB/s at
400,000/s. All later runs follow such a write, whose files are then deleted.

## Three feedback loops

| Cause | Evidence | Change | Effect by itself |
|---|---|---|---|
| The delay rule acts only after a measured delay. Until then 13 windows of 32 MiB admitted 690,000 messages, the blocks were huge, and leaders were replaced | At 900,000/s: 690,000 pending, seconds without a receipt, view 23 at height 8 | Beyond `96 MiB / n` a lane holds only what it ordered in a normal commit plus 250 ms | No second without receipts; 224,000/s at 1,200,000/s offered. That build also had faster hashing |
| A replica that is short of CPU takes unread batches for lost ones, fetches them again and suspects the leader | History threads busy in an all-honest run | The time for which the sockets stay non-empty counts as own noise | At 400,000/s: no view change and 385,000/s; switched off, two view changes and 368,000/s |
| A link counts as lossy for its first 3 s, and a lane as light below a quarter of its window, which was 8 MiB. Everything left as datagrams with parity | `erasure::add_multiple` in the profile; 2,068 MB/s on loopback for 1,445 | A light lane is also below 2 MB/s | At 200,000/s, p99 of the first two seconds: 96 and 72 ms; switched off, 182 and 151 ms |

The third explains most of the p99 regression. What remains is 72 to 75 ms against `baseline`'s 65 to 67 in steady seconds, about the
longer block interval. `baseline` had a p99 of 130 and 1,272 ms over two whole runs under these conditions.

The admission limit trades refusals against stability:

| Free bytes per lane, allowance | At 400,000/s | Saved/s at 1,200,000/s, after the first second |
|---|---|---|
| 4 MiB, 100 ms | 2.5% busy | 404,000 |
| 8 MiB, 100 ms | Busy in one second, a view change | 447,000 |
| **8 MiB, 250 ms** | No second with 1% busy | 465,000 |
| 12 MB, 400 ms | Busy in three seconds, a view change | not run |

The 8 MiB became a share of the group's total, since every member processes every lane. The slow start in the client that
`overload.md` proposed was not built: the replica must protect itself from any client.

## CPU per message

- **Payload handles in delivered blocks** cost an atomic increment per message (2.7% of the machine), and only the simulator read them. Removed.
- **One deduplication table per second** reached 20 MB. With 20 per second, insertion and execution took about 135 ns instead of
  200 ns per message, by the profiles.
- **Hedges** were earned by submissions, including refused ones. Each duplicate makes its entry replica decode a stored block (up to 6% of the machine).
  They are now earned by receipts. The generator's threads also no longer share a lock per outcome. Neither was measured alone.
- **SHA-256** was 35% of the event loop. Times per 541-byte message, in a loop on a busy core:

| Implementation | ns | Cost |
|---|---|---|
| `sha2`, serial | 587 | |
| `sha2::compress256`, alternating two inputs | 453 | None |
| 16 lanes in plain arrays, left to the compiler | Slower than serial | |
| **16 lanes with AVX-512 intrinsics** | 324 | 160 lines, one `unsafe` call after feature detection |
| `tape-sha256` 0.2.2 | 231 | Over 140 s of serial compilation at every optimization level above 0 |

The library is faster, but its compile time would dominate the first build. It was never committed. With it, 1,200,000/s offered gave
465,000/s, and 349,000/s with serial hashing; at 300,000/s the difference was within the noise.

## Results

Built from the commit "Hash message ids and Merkle nodes 16 at a time" before it was rebased, so without `7676397` and later commits.

| Group | Offered | Saved/s | p99 | µs per message and replica |
|---|---|---|---|---|
| 13, tmpfs | 400,000 | 396,642 | 439 ms | 2.73 |
| 13, tmpfs | 460,000 | 455,000 | 629 ms in the worst second | |
| 13, tmpfs | 1,200,000 | 464,729 | 648 ms of the saved | 2.93 |
| 13, tmpfs, 15 s | 400,000 | 363,000 | Busy in four seconds | |
| 13, disk | 300,000 | 286,135 | 365 ms; another run had busy messages | 3.24 |
| 40, tmpfs | 130,000 | 127,139 | 387 ms | 4.30 |
| 40, tmpfs | 400,000 | 132,000 | Three view changes | |
| 40, disk | 100,000 | 91,000 | 639 ms in the worst second | |

The rates for disk and n = 40 are the only ones tried, not searched maxima. In the 15 s run every writer thread fell 16 MiB behind
at once, twice; slow fresh pages are the unconfirmed suspect. `saturation13.toml` at 400,000/s saved only 306,000 and 346,000/s,
with view changes that **demoted honest leaders**; its first 5 s saved 392,000/s. `burst.toml` saved every message with a p99 of
285 ms in the burst (invalid for CPU pressure).

**What remains**, at 1,200,000/s offered, as shares of 24 cores: event loops 43% (hashing 8, copies 7, AES 4, delivery 4), generator 17%,
log writers 16% (mostly tmpfs page allocation), API 8%, id index 6%, idle 11%. No thread is at its limit; the cores are. Under
Zipf skew the busiest entry replica's event loop saturates first, and its clients move to other replicas.

## The parity loop came back

With the lane changes up to `ac4a5aa`, 1,400,000/s offered gave 338,000/s, and the first second of every heavy run was poor. On 14 cores at
800,000/s, the build above saved 412,000/s and the merged one 177,000 to 238,000/s.

- **The first guess was the optimistic window**, which needs 1.2 s to reach a heavy lane's rate. Scaling it with the lane window gave 177,000/s,
  and exempting half of a raised window gave 238,000/s. It is at most part of the cause.
- **`is_parity_affordable`** is true at the start of any load, because the group's rate counts ordered bytes. Megabytes then leave as datagrams through
  a 192 KiB buffer. Throughput rose after 3 s, when links stop counting as lossy. The remedy is to bound it by the lane's unordered bytes.

Both changes are in `0ed59ff`, and were measured only together. On an idle machine, three runs at 1,200,000/s offered saved 425,000 to 468,000/s.

The later steps are in [large bodies on several threads](parallel-bodies.md).
