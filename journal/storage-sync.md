# One `fdatasync` per sync

## Problem

A replica syncs 100 to 150 times per second, three times on a message's path, and a test host runs 40 replicas on one
disk. A sync must make both the records and the signing state durable. A second file for the signing state would
need a second `fdatasync`.

All figures are from a 32-core AMD EPYC virtual machine with ext4 (no journal) on a write-back virtual disk. Builds
ran at the same time (load average 6 to 28), so only figures from alternating runs are comparable.

## Options

A throwaway probe ran 40 threads, each writing 19 to 20 KB and syncing every 7.7 ms. "Slot" is a second write of 8 KiB
at the start of the file; "inline" adds 4 KiB to the first write. Three runs each; CPU is per sync and includes 29 to
36 µs for the sleep.

| Layout | p50 (ms) | p99 (ms) | CPU (µs) |
|---|---|---|---|
| Sparse, slot | 0.63, 0.79, 1.51 | 1.6, 3.5, 6.3 | 212, 242, 289 |
| Sparse, inline | 0.49, 0.57, 1.02 | 1.6, 2.6, 5.3 | 154, 194, 251 |
| `fallocate`, slot | 0.65, 0.70, 0.65 | 2.8, 6.8, 1.8 | 168, 217, 222 |
| Zero-filled beforehand, slot (the fill adds 10 µs) | 0.38, 0.44, 0.51 | 0.7, 1.3, 1.7 | 122, 177, 184 |
| 256 KiB of zeros ahead, staggered, slot | 0.43, 0.53, 0.50 | 1.3, 2.2, 2.5 | 158, 191, 192 |
| `O_DIRECT`, sparse, slot | 0.55, 0.62, 0.70 | 1.6, 1.8, 2.9 | 147, 179, 201 |
| `O_DIRECT`, zero-filled, inline | 0.41, 0.50, 0.89 | 1.5, 2.6, 6.2 | 126, 148, 163 |

- **Zeros 1 MiB ahead, not staggered, failed:** p99 was 19 and 20 ms in two earlier runs, against 2.1 and 2.2 ms for a
  sparse file. Replicas write the same bytes, so all 40 filled at the same moment. The first implementation was
  therefore sparse only (`104d1ef`). The conclusion was wrong: the burst was the problem, not the zeros.
- **Zero-filling whole segments** has the best p99, but that figure excludes the fill, which needs a pacing thread and
  spare files, and 2.5 GiB of writes when 40 replicas start. It was not built.
- **Inline state** saved 0.03 to 0.06 ms and up to 11 µs on zero-filled files in the earlier runs. It would keep
  about 0.5 MB/s of obsolete certificates in the history for good.
- **`O_DIRECT`** gained nothing over zeros ahead, and would send every read of a new block to the disk.

## Choice

Slots, and 256 KiB of zeros at a randomized distance ahead, only while syncs are below 64 KiB. That doubles the
written record bytes at the reference load and costs nothing at saturation. Its gain by itself, from
`storage_benchmark DIRECTORY 0` with 40 writers, alternating:

| Version | Cores per replica | p50 (ms) | p99 (ms) |
|---|---|---|---|
| Sparse (`e5eba59`) | 0.040, 0.034, 0.039 | 1.1, 0.77, 0.93 | 7.0, 1.8, 4.5 |
| Zeros ahead (`94b55db`) | 0.030, 0.032, 0.032 | 0.72, 0.82, 0.63 | 3.4, 5.3, 1.4 |

CPU falls by about a sixth; the p99 difference is within the noise. A later run under more load gave 0.040 cores,
0.85 ms and 2.9 ms. In a profile of the writer thread, the largest entry is the kernel's context switch (23%) and the
largest in user space is the checksum (1%). The remaining cost is per sync, so only fewer syncs reduce it.

## Telling a torn sync from damage

With one `fdatasync`, the slot can reach the disk without the records. Neither simple rule works:

- Always taking the newest commit can yield a signing state that names an own batch that exists nowhere. With this
  rule, the power-loss test fails.
- Taking the previous commit whenever something fails its checksum forgets a vote after one bit flip.

So recovery goes back only on evidence of an unwritten sector: a slot sector with a valid older sequence number, or
more all-zero sectors among the records than the commit counted. The count is needed because payloads can be zeros.
Padding each write to a sector ensures that no sector is half written. A completion marker, written after the sync
without another one, removes the doubt whenever the process stopped but the machine did not. Copying the own batches
into the commit was considered and rejected: it triples their bytes and has the same residual case.

The power-loss, damage and pruning tests passed 1,500 seeds each before zero-filling was added, and 400 after.

### A sector that looked blank before and after its loss

The power-loss test failed once in CI with a lost pending batch, and in about one seed run of 3,000 on contended cores. Its pruning
height depends on the writer thread's progress, so the layout of the records varies for one seed.

**Wrong guess:** a background thread triggers the simulated power loss, and the copy of the directory races with the writer. A log of
the triggering thread showed no such case in 570,000 power losses, of which nine failed.

**Cause.** "Blank" ignored a sector's first 16 bytes, to allow for the previous marker. A sector with data in those bytes and a
payload's zeros after them counted as blank both when written and when lost, so recovery accepted a commit with a torn record.
That sync had not been reported, so no receipt depended on it, but the signing state named a batch that did not exist.

**Change.** Blank means entirely zero, and the previous marker is looked for only in the first sector, whose written content always
starts with a record header. A test now loses each sector of such a payload in turn, and fails without the change. The unchanged
power-loss test then passed 19,200 seed runs on contended cores.

## Three syncs per block on one core

The coded path syncs for an own batch, a proposal and a 90 KB body, 25 times per second. `storage_benchmark` now has that pattern.
Each variant ran two writers pinned to one core, all variants at the same time on random cores, seven times, at load 30 to 38.
Figures are cores per replica in the storage threads: the median and the range.

| Variant | Cores | Change |
|---|---|---|
| Unchanged | 0.056 (0.044 to 0.062) | |
| Check the link count instead of the path | 0.055 (0.044 to 0.059) | -2% |
| No completion marker | 0.052 (0.042 to 0.059) | -6% |
| A final record waits for the next sync | 0.053 (0.042 to 0.058) | -6% |
| No slot and no marker (a bound; not durable) | 0.051 (0.041 to 0.059) | -9% |
| No zeros ahead | 0.061 (0.047 to 0.065) | +9% |
| The same with `fallocate` | 0.057 (0.046 to 0.064) | +3% |
| Zeros in pieces of 16 KiB | 0.056 (0.045 to 0.062) | +1% |

A second series varied only the number of syncs per block, with the same bytes:

| Syncs per block | Cores | Context switches per second, with the caller's |
|---|---|---|
| 3 | 0.048 (0.039 to 0.055) | 507 |
| 2 | 0.035 (0.030 to 0.039) | 392 |
| 1 | 0.023 (0.021 to 0.024) | 283 |

Half of the writer's time is in `fdatasync`, which on this file system sleeps for the data, the inode and the flush; a fifth is in
`pwrite`. The index and merge threads together take 4%, so merging them gains nothing. No change inside storage was adopted: the
two that save 0.003 core each cost the distinction between a torn sync and damage, or up to one sync interval for every reader.
Each sync per block costs 0.012 core, so the caller should let an own batch and a prepare vote share a sync where it can.

## Records before the slot

A sync that stores an own batch or a certificate now gives its records their own `fdatasync` first; `bugs/erased-sector-forgets-votes.md`
has the reason. `storage_benchmark DIRECTORY 0` with 40 writers, three alternating runs at load 20 to 47:

| `fdatasync` calls per block | Cores per replica | p50 (ms) | p99 (ms) |
|---|---|---|---|
| 3 | 0.018, 0.019, 0.022 | 0.58, 0.90, 1.3 | 1.5, 6.6, 20 |
| 5 | 0.022, 0.022, 0.025 | 1.0, 1.1, 1.6 | 8.6, 7.2, 11 |

Storage's CPU time rises by about a sixth. On a slower disk, a message waits for up to two more flushes. End-to-end latency was not measured.
