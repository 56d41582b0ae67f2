# A scrub that covers the whole log

## Problem

The scrub began at the first height in every process, and read 4 MiB/s. A model tester inverted a byte at position 200 MB.
It was found after 48 s, and not within 100 s if the replica restarted every 20 s. By calculation, an archive that restarts
weekly checked only its oldest 11 days. The list of damaged heights was lost at each restart, and the scrub stopped while
that list had 1,024 entries.

## Decisions

- **The position** and the end of the pass are written in place after each step, without a sync. Storing the end keeps
  restarts from extending a pass for ever. A synced write every second would compete with the votes' syncs, and one every
  ten seconds would make no progress in a replica that is killed more often.
- **The findings** are a separate file, replaced atomically when they change. In the manifests they would be as old as the
  segment, and the earlier log's could stay outdated for ever.
- **Ranges replace single heights.** A lost segment is one entry, so the scrub no longer waits for repairs, and the two
  flags and the timer of that wait are deleted.
- **A failed read is not proof of damage.** The first version stored such findings, and two tests of read errors then saw
  intact blocks listed after a restart. A start now reads up to 16 MiB of the listed blocks again, and the scrub the rest.
- **The default rate** is 4 MiB/s, plus what the log grew by since the last step, plus its size per week. The second term
  keeps the scrub ahead of pruning. The third bounds a pass on an archive: about 15 MB/s at 6.9 TB, by calculation, where
  a pass took 19 days. A fixed higher rate would be too much for a small disk and too little for a large one. The cost is
  that a loaded replica reads as much as it writes during a pass; its effect on latency was not measured.

The scrub has its own thread, so a long merge of the id index no longer stops it.
