# CPU of the coded data path

**Problem.** One-core virtual machines with two replicas each saturated at 4,000 messages/s in groups of 27. Their profiles
showed page zeroing (5.5% of a host), Reed-Solomon (10% of the event loop), curve25519 (13%) and the allocator (6%).

**Method.** A 32-core AMD EPYC VM with AVX-512 and GFNI, at load 17 to 44, without hardware counters.

- `cargo run --release -p stockade-gossip --example coding_benchmark` prints the shortest of 100 runs. Variants alternated three
  times. Figures still move by a third with the other hyperthread's load. With glibc, set `MALLOC_MMAP_MAX_=0` and a large
  `MALLOC_TRIM_THRESHOLD_`, or page faults dominate the large bodies.
- Whole replicas were compared **within one group**: `--stockade-binary` named a script that picks a variant by replica index.
  With `wan40.toml`, 19 replicas and no entry skew, medians of six replicas per variant resolved about 2%.

## The first profiles were of a build without inlining

They list `zip::size`, `Vec::resize` and closures of `sha2` as functions, which the release profile's own binary does not. That
points to `lto = "off"`, which also disables inlining between codegen units.

## Pages

| Change | Before | After | Cost |
|---|---|---|---|
| Drop log pages 3 s after their write | 55 MiB cached after 21 s, growing | 7.7 MiB | Older blocks are read from the disk |
| mimalloc purges after 60 s instead of 4 s | 213 and 154 faults/s | 126 and 98 | 5 to 6 MiB of RSS |
| No multiplication table with GFNI (below) | RSS 47 MiB | 34 MiB, with the smaller decoder state | |

Neither of the first two changed CPU measurably on this machine, whose fresh pages were cheap at the time. They are meant for hosts that
return free pages to the hypervisor. The cache window is a time, because any fixed size is too short at 100 MB/s or too long at 2.
The scrub drops what it has read for the same reason. Never purging gave a similar fault count, but keeps a burst's memory for good.

## Reed-Solomon

Decode time in µs, three runs each:

| Variant | 20 kB, n = 13 | 175 kB, n = 27 | 4 MB, n = 13 |
|---|---|---|---|
| `reed-solomon-simd` as it is | 354, 462, 384 | 356, 438, 375 | |
| Locator over the used subspace only | 52, 51, 54 | 262, 260, 261 | |
| And transforms with GFNI | 45, 47, 44 | 204, 220, 152 | 7,833, 6,690, 6,092 |
| And stripes of 2 KiB | unchanged | unchanged | 4,162, 3,910, 5,421 |
| Interpolation for every size | 11, 9, 9 | 372, 300, 292 | 1,349, 1,195, 1,181 |

- **The fixed cost** is two Walsh transforms of 65,536 elements, 6.5% of a replica's samples. The locator is an XOR convolution, so a
  transform of the size of the work buffer gives the same values. The library's `Engine` trait allows replacing it.
- **GFNI** gained less than the instruction count suggested, since the library's formal derivative (SSE2) and the copies remain.
  It also avoids an 8 MiB table per process. It costs four `unsafe` calls after feature detection.
- **Stripes** of 1, 2 and 4 KiB were indistinguishable. They bound the work buffer, which was 15 MB for a 4 MB body.
- **Interpolation** multiplies each known symbol into each unknown one. It is quadratic (9 ms at 1,042 source symbols, against 2 to 3),
  so it is used up to 128; that limit is estimated from the sizes above. Large bodies have few, large symbols, so they gain most.
  Encoding a 20 kB body became slower, 41 instead of 35 µs. Both methods must produce one code, so every layout now uses the
  library's high-rate code.
- **Keeping the coder's buffers between blocks** was not built. After the above, all of decoding is under 2% of a replica at
  4,000 messages/s, and a kept buffer is as cold after 80 ms as a recycled one.

## Merkle paths

| Variant | 175 kB | 4 MB |
|---|---|---|
| One symbol at a time | 362 µs | 3,832 µs |
| Level by level, shared nodes once, SHA-256 of 16 inputs at once | 97 µs | 1,779 to 2,399 µs |
| And BLAKE3 for stream-sized symbols | unchanged | 1,029 to 1,293 µs |

BLAKE3 has no parallelism within 1 KiB, so packet-sized symbols keep SHA-256. A corrupt slice used to cost one hash and now costs
at most its length, which a member could already cause with valid copies of other members' symbols.

## What failed

**Precomputed tables for the members' keys** (`VartimeEdwardsPrecomputation`) should save a quarter of the point additions. They
were slower, and take 10 KiB per key. µs per batch, including the decompression of the commitments:

| Signatures of members | Plain | Precomputed | Plain, cold cache | Precomputed, cold cache |
|---|---|---|---|---|
| 8 of 13 | 142 | 139 | 179 | 195 |
| 17 of 27 | 276 | 308 | 330 | 363 |
| 26 of 40 | 442 | 493 | 478 | 539 |
| 1 of 40 | 40 | 62 | 63 | 89 |

The library scans the digits of every key's scalar, including the zero ones of absent signers. Verification is unchanged.

- **Fat LTO with one codegen unit:** 167 against 172 ms of CPU per second, and 2.7 MiB less RSS, for a build of 9 minutes instead
  of about 4. Not adopted.
- **Transparent huge pages for the heap** (`MIMALLOC_ALLOW_THP=2`): 153 against 155 ms per second, within the noise.

## What remains

At 4,000 messages/s the profile is flat. The event loop takes 65 to 70%, the storage writer 15 to 17% and the API 14 to 18%. The
largest entries are context switches (12%), curve25519 (7%) and allocation (7%, of which the copy of each received frame is 1%).
Fewer wake-ups and syncs per block would gain more than any arithmetic.

## Whole replicas

`wan40.toml` with 13 replicas for 18 s, alternating, at load 68 to 77. The later build also has the other changes of those hours,
among them symbols of 960 instead of 832 bytes.

| Build | Cores per replica | User CPU, ms per s | Largest RSS, MiB |
|---|---|---|---|
| Before (`76ed24e`) | 0.192, 0.186, 0.191 | 156, 169, 164 | 58, 58, 60 |
| After (`0890a7c` or its parent) | 0.177, 0.167, 0.167 | 142, 143, 140 | 55, 54, 54 |

In the second minute of a longer run, the median replica had 29 page faults per second and ended with 37 MiB.

`saturation13.toml` for 10 s, at 200,000 messages/s offered. **The target was not reached in any run**, and other work used much of
the machine in each, so these are single runs that rank the builds only roughly:

| Build | Load before the run | Saved/s | Cores per replica |
|---|---|---|---|
| Before | 27 | 82,917 | 0.71 |
| With stripes | 24 | 151,342 | 0.90 |
| With interpolation | 17 | 190,543 | 0.96 |
| With BLAKE3 | 95 | 62,595 and 49,447 | 0.32 and 0.25 (starved) |

The event loop takes two thirds of a replica there. With interpolation, the replica's largest entries were SHA-256 (10.5%), copies (8.6%)
and AES (6.3%). The transforms still appear, so some blocks have over 128 source symbols; most likely they are just below
`MAX_PACKET_BODY_BYTES`, where a body costs about four times as much per byte to decode as on streams. A lower limit was not tried.
