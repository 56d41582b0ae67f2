# Stored results

## Problem

Results lived in 16 MiB of memory. A model tester who used the product as a new user found two consequences:

- A rolling restart erased every result, although the messages stayed in the log. At 4,000 results/s of 256 bytes, one lasted 16 s.
- After a rule of a counter changed, all four services were `diverged`, and `doctor` advised a reset. The services replayed the log under the
  new rule, agreed with each other, and index 9 returned 19 instead of 10. Comparing members cannot find this: they were all wrong alike.

The only witness of what was once answered is a durable copy of the answer.

## Where the results go

| Option | Why not, or why |
|---|---|
| Records in the log | They would share the writer's queue and its sync with the votes, so a block of large results would delay receipts. They also arrive later than their blocks, by any amount |
| In the service's state | Every service would have to do it, and a reset deletes exactly that state |
| Only the roots | It detects a changed replay, but a restart still loses the answers |
| **Separate segments** (chosen) | Their own sync, on their own thread. A service without results creates no file |

A segment has fixed slots before its bodies, so one `fdatasync` covers both, and a lookup is a binary search without an index in memory. An entry is bound to its
block's summary digest, and every read compares that with the log. Recoveries therefore need no code for results: an abandoned entry matches no block.

The store only appends. Filling a gap from a later replay looked useful, but a gap is where this replica may have answered before, from memory or from an entry that is now damaged.

## When they are synced

A result is served only after its sync. The sync happens when a client waits for it, otherwise after 250 ms, before each snapshot, and before the service is 64 blocks ahead.
Syncing every block would add 50 syncs/s beside those of the log, also when nobody reads results.

Four key-value replicas on one disk, release builds, eight closed-loop HTTP clients for 10 s, three alternating runs. The machine had 32 cores and a load average near 58, so the
99th percentiles are noise. Times in ms:

| | In memory | Stored |
|---|---|---|
| Receipt p50, nobody reads results | 40.2, 39.9, 39.9 | 40.3, 40.0, 39.9 |
| Receipt p99, nobody reads results | 64, 77, 49 | 80, 51, 50 |
| Receipt p50, every result is read | 35.9, 35.3, 35.0 | 34.4, 34.4, 35.9 |
| Result after the receipt, p50 | 3.8, 4.3, 4.6 | 5.4, 5.2, 5.0 |

That is about 200 messages/s. A model tester repeated it at 4,000 messages/s for 12 s, against the release without stored results, with one client that read a result per block.
The load average was about 50, and a disk with slow syncs is not measured. Per replica:

| | In memory | Stored |
|---|---|---|
| CPU, s | 1.15, 1.08, 1.06 | 1.15, 1.20, 1.19 |
| Written, MB | 103.5, 103.6, 104.1 | 106.3, 106.1, 105.6 |
| Syncs, in one more run under `strace` | 1,475 | 1,501 |
| Receipt p50, ms | 38.9, 39.2, 39.4 | 38.4, 37.1, 38.4 |
| Result after the receipt, p50 and p99, ms | 0.7 and 3.1, 0.6 and 3.3, 0.6 and 3.7 | 1.5 and 6.1, 2.3 and 11.4, 1.5 and 5.5 |

In 50 s with 50 kills of one, two or all four replicas, all 5,326 saved messages had the same result at all four members afterwards, and it was the one that the client had seen.

## The chain

The plan was one hash chain from the first block, with its head in each snapshot. It fails because a member can lack the head, and has no agreed way to get one:

- After the upgrade nobody has it, and the services stand at different heights.
- A replica that is killed during `ApplyBlock` never sees that block's results.
- A snapshot's bytes are signed. A member without the head would sign other bytes, be disputed, and stop pruning; or it would take no snapshots.

| Option | Result |
|---|---|
| Adopt a head that `f + 1` peers state, and restart the chain when a quorum has none | Two members can see that quorum at different heights. Converging again needs a protocol that hostile members can steer. Only reasoned |
| A sum of hashes, so that any range can be compared | Not collision-resistant at 256 bits, so proofs would need a second structure |
| One chain that restarts every 64 blocks | It heals without messages. But a member with an empty disk could replay old blocks under other rules, and nobody would compare them |
| **Three chains, restarting after 64 blocks, after 16,384, and never** (chosen) | Members compare whichever heads both know |

The second window is the default snapshot interval, so a member that restores a snapshot knows two heads at once. Snapshots keep their bytes, and older ones restore unchanged.
What remains: once a member has restored a snapshot or missed a block, its longest chain is unknown for good. A new member's replay of old blocks is compared only with members that have no gap.

A block with messages and no results makes the heads unknown. Skipping it instead would make all members diverge when a rolling upgrade adds results to a service.

## A response that the replica missed

A service with a durable state can commit a block whose response the replica never stores. Restoring an older snapshot and replaying would recompute the results,
but it costs up to a snapshot interval after any such kill, and there is no snapshot in a new group. Instead a service may state that it answers `ApplyBlock` again for its newest blocks.
That needs no new call, and the replica treats the answer like any replay. A service that does not do so leaves a gap of one block at that member, which answers `pruned`.

## Wrong stored results

"Never overwrite" also keeps the results of a service that really was wrong, and its correct replay then differs for ever. Three ways out were considered:

- Delete them at the reset if `f + 1` members contradicted them. In an even split both sides would delete, and the replay under the new rule would rewrite history again.
- Replace them if a quorum agrees with the replay. One member would then have given two answers for one index.
- **Withdraw them** (chosen): they stay on the disk, are not served or compared, and nothing takes their place. It is automatic only if a quorum of *other* members agrees on another head.

The first version withdrew from the start of the differing window whenever the process had seen no agreement. An embedded service restarts with its replica, so one wrong result after an upgrade
withdrew all of that member's results. The range now starts after those that earlier processes stored. If that is too little, the service stays `diverged`, which loses nothing.

## What the model test found

The first rule for abandoned entries truncated the store at any entry that differed from the log. A service that restores a recovery's snapshot skips the abandoned heights, and appends
valid entries behind them. A later replay then met an abandoned entry and deleted the valid ones, at seed 7. Entries are now deleted only from the end, and only while the last one is provably abandoned.

## Replacing disks

A model tester replaced the four disks of a pruning group within 35 s, at `retention_s = 45`. Every `drain --discard-disk` succeeded, although each new disk had only the results after its snapshot.

| Option | Result |
|---|---|
| Fetch the results on which `f + 1` members agree | The complete cure, also for a dead disk. It needs a request type, listings from each holder, and entries below the store's end, and proofs would then replace the listings. Left to the proofs |
| Replay the retained blocks on the new disk | There is no state to start from: members keep only their newest snapshots |
| **The drain counts copies of results** (chosen) | The same run was refused at the third disk until the results had expired, 33 s later. It does not help when a disk dies |

The count is by index. By height, the empty blocks around a gap look like missing results, and an idle group would never pass.
Scanning the slots for gaps reads 4 MiB per 8,192 blocks, so each entry names the start of its run instead.

## Later changes

[Result proofs](result-proofs.md) added signatures and the fetch from peers. Members now sync each block's results at once, and the store accepts proven results below its end.
