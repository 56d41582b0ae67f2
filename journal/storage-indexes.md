# Start-up, indexes and damage

## Problem

Histories reach many GiB, but start-up time and memory must stay flat. A client may ask for any message id, and a wrong
"absent" would become a wrong "expired". Only the chosen designs were built; the alternatives were rejected on paper.

## Start-up

Each segment starts with a manifest of everything before it, so a start scans one segment. A separate manifest file
would need its own sync and its own recovery rules.

Truncating the log at a damaged block in the replay range was rejected. If every replica has one such block, each at
a different height, the group would lose every saved block above the highest of them. The replica starts below the
damage instead, and the later blocks stay readable for peers.

## Message ids

- An on-disk hash table needs a random write per message, at up to 400,000 messages per second.
- Bloom filters in memory grow with the history: about 25 MB for 20 million messages at 10 bits each.
- Chosen: sorted runs, merged eight at a time. Keys are salted hashes, so they are uniform whatever clients submit,
  and a key's page follows from its magnitude. A lookup reads one page per run and needs no table in memory.

The index reads final blocks back from the log instead of being fed by the writer. That costs a second decoding, but
keeps it off the sync path and makes normal indexing, rebuilding and catching up after a start the same code. Each run
names the heights that it covers, and "absent" requires gap-free coverage.

## Measurements

`storage_benchmark DIRECTORY 10`: 21 million messages of 512 B in blocks of 4,000. Two runs on a 32-core AMD EPYC
virtual machine with ext4, beside other work (load average 14 and 28). "Cold" evicts the guest's page cache once,
before the start; the host may still cache.

| Measure | Warm | Cold |
|---|---|---|
| Start-up, with 223 replayed blocks | 71, 80 ms | 143, 182 ms |
| Unknown id, p50 | 30, 15 µs | 191, 316 µs |
| Known id, p50 | 183, 194 µs | 509, 614 µs |
| Message by index, p50 | 192, 181 µs | 314, 459 µs |
| Sequential batches | 3,811, 3,418 MB/s | 1,653, 1,123 MB/s |

Appending reached 430,000 and 389,000 messages/s (260 and 235 MB/s) on the disk, and 1,050,000 messages/s on tmpfs
with a 2 GiB log. CPU per message on tmpfs was 478 ns for the writer, 120 ns for indexing and 92 ns for merging and
scrubbing; on the disk, the writer took 1.7 and 2.0 µs. Peak RSS of the whole benchmark was 40 MB.

A known id costs more than an unknown one because the block's record, 192 KB here, is verified and decoded whole.
