# Storage: hostile hosts, abandoned forks and blocks below a snapshot

## A failed sync

Linux marks pages clean when their write fails, so after a restart `fdatasync` succeeds and reads return data that the disk lacks.
Recovery now evicts the newest segment and the height index before it reads them, and syncs their directories. `O_DIRECT` would
need aligned buffers throughout recovery, and writing the tail again would make an unreported sync durable for no gain.

Only a model of the page cache tests this. A real failure (ext4 on a loop device whose backing store filled up) stopped the replica,
but neither release then differed between cache and disk, so that attempt showed nothing.

## A deleted directory, quotas and descriptors

- A failed `statvfs` counted as a full disk. Each sync now checks that its path still names the open file, and a periodic check
  does so for the lock. Checking only the link count saves 2% of storage's CPU, within the noise, and misses a moved directory.
- `statvfs` does not show quotas. Treating `EDQUOT` like `ENOSPC` alone would block the writer while the replica looked healthy, so
  a blocked write and a ballast that does not fit now raise the space signals. The test injects the error; the kernel had no quotas.
- `EMFILE` while pruning would have dropped an unordered batch as unreadable. Opening a segment now waits.

## Abandoned forks

A commit vote now promises that the replica holds the whole prepared chain. Both manifest limits evicted the oldest entries first,
which after many views are exactly the anchor's, and no limit counted bytes: 262,144 batches of 60 KiB, all read at a start.

| Option | Result |
|---|---|
| A byte limit per lane | 64 MiB for each hostile lane is over 1 GiB |
| Evict on append | Recovery would have to repeat the decision without knowing the signing state of that moment |
| Evict by age alone | Drops batches of a stalled lane, and those that a `prepared` of 171778e needs |
| **Evict after a sync that changes `prepared`, by age and total size, except its chain and the own lanes** | Chosen |

Skipping a batch that was already stored was a trap of its own: an old copy could be evicted between its second append and the vote.
An append now writes a new copy if the stored one is more than 16 MiB back.

## Blocks below a snapshot

Appending them to the main log would have been shorter. But they could then be freed only with the newer blocks around them, which
doubles the disk use for one retention period, and the height index could no longer find a height's segment from the file names.
They have their own descending log, with the same segment code. Release 171778e ignores it.

## Keys of small order

Refusing them in `Membership::new`, or refusing their signatures, would make old epochs, certificates and governance records
invalid. They are refused where a key enters a group. An existing group opens with up to `f` of them, which count as faulty members.
With more in its genesis it never had an honest quorum, so refusing it loses nothing.
