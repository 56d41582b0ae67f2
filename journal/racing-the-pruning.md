# Filling a gap while the members prune it

## Problem

An archive that returns after the members have pruned its next block continues from a snapshot, and then fetches the gap. Followers and members both fetched it downward, while the members prune upward,
so everything below the meeting point was lost: a share of `1 / (s + 1)` of the retention, if the copy runs at `s` times the speed of the log. Upward, nothing is lost once `s` exceeds 1.

## Followers

Four members kept 50 s at 1 MB/s, and the follower's downlink was shaped with `tc`. The table has the lost messages, of about 5,020 that every member held at its start. Each figure is one run on a busy host, except the first row's three.

| Backfill | Link of twice the load | The same with a paused member | 1.5 times the load |
|---|---|---|---|
| Downward | 1,804 to 2,350 | | |
| Upward | 979 | | |
| Upward, and a first attempt at pausing the head, which never took effect | 1,062 | 967 | 1,757 |
| Upward, and the head pauses | 140 | 301 | 180 |

Going upward was not enough: TCP gives the head half of the link, which left the gap about 0.85 times the speed of the log. The head's blocks expire last, so it now pauses when the gap is slower than block time.
It resumes if the whole link is too slow as well, or if half of it would do. The first attempt measured only whole windows, and at the pruning's edge nearly every window ends in a refusal.

| Rejected by reasoning | Why |
|---|---|
| Always copy the gap first | A new follower on a fast link would be unready for the whole copy |
| Pause the head for 2 s of every 3 | The stream's flow-control window keeps the link busy for longer than that |
| Several concurrent streams, for a larger share of the link | The lane check and the proofs need consecutive blocks |
| Take the oldest snapshot | It is deleted first, and the head would compete for longer |
| A minimum rate per source | On a slow link every source misses it, and each change wastes the bytes in flight. Sources are compared with each other instead |

The download of the snapshot still precedes the race, and includes the service's state.

## Members

The reconciler proves each summary by the one above it, and stores blocks in descending order, so that each has a proof. A pass now first sweeps upward in windows, each of which is a short descent.
A window anchors itself as the top of any gap does: by `f + 1` equal listings, or by a certificate that retired keys cannot have forged. No rule of the anchors changed.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Anchors | Each window has its own, and the descent takes what the sweep cannot prove | All summaries first: one round trip per 256 heights before the first block, while the peers prune |
| Where the sweep runs | In the backfill's pass, which it interrupts | A fourth task: two tasks could store different unconfirmed records of one height |
| Whose claims count | First those of `f + 1` pruning peers, then any | The lowest claim: a hostile peer could send the sweep to height 1. With both kinds of window in one queue, about a third of the model seeds lost blocks, counted from the start of the process |
| Requests in flight | A window and the earlier ones each have an eighth of the distance from the pruning | The descent's 16 chunks: they share the link, so the block that expires next waits for all of them. A minimum of 64 blocks in flight instead of 32 was also worse |

The model's seeds from 2,000,000 on give the archive 2.5 times the rate of the log for its gap. Its first version also limited the replay of the newest blocks, which then never reached the head.

A member [pauses its head only while it is behind anyway](bugs/archive-starves-its-gap.md), since it votes. With four members the newest blocks alone took 3.5 times the load of its downlink, so only the rest counts.
The table has the lost messages on processes, with one figure per run on a busy host. Both downlinks have five times the load, which leaves the gap about 1.3 times the speed of the log.

| Reconciler | 1 MB/s for 50 s | 0.6 MB/s for 60 s |
|---|---|---|
| Downward | 1,668 | 809, 886 |
| Upward, 16 chunks in flight | 1,138 | |
| Upward, from 64 blocks in flight | 3,784 | Many; not counted |
| Upward, from 32 blocks in flight | 56, 329 | 64, 168 |

What remains is lost at the bottom of windows, while the archive runs level with the pruning. Of 60 seeds of the model's race, 2 lost blocks, as did only seeds with a hostile holder before the last change.

## The pin

An archive now states the first height that it needs, and the holders keep the expired blocks from there on. Only the chosen options were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who decides what is needed | The archive | The holder, from the archive's held ranges: a gap that nobody can prove would pin for good, and results have no heights there |
| The bound | As many expired blocks as unexpired ones, and none without spare space | 60 s, like a snapshot's pin: a copy at `s` times the log's rate falls behind by `1 / s - 1` periods, which can be hours |
| Several archives | The lowest statement counts | Turns, as for snapshots: blocks are nested, so one pin serves all |
| The end | One to two minutes after the last statement | At once: a lost link or a restart would delete everything that was kept |

A hostile member can double every member's retention while space is spare. When that space ends, the snapshot's pin ends too, for a moment.
In the model, an archive whose link has just the log's rate now gets every block that the others held a second after its start. Without the pin it lost over 100 of 600.
On processes, with 0.6 MB/s for 60 s and a downlink of five times that, two runs lost nothing that the others held 2 s after the return.
[Followers](follower-sources.md) now pin too, and their own backfill is gone.
