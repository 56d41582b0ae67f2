# Pins at the end of an archive's range

## Problem

After a change of keys, a block below a gap is proven only by the [summaries across the gap](gap-summaries.md), and the results of its last window only by the [other roots](kept-roots.md) of that window.
The members deleted both after 8.6 million blocks, and at once when their space was low. A new disk never got them. One episode of low space during an archive's outage thus made
all of its blocks since the last epoch change unreadable for the libraries.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Result |
|---|---|
| An accumulator of summaries in the closing block, or one digest per window for ever | It proves whole windows. The holder of a window's first part lacks the later siblings, so up to 255 blocks stay unproven |
| Sixteen bytes per block for ever | It covers followers and backups too. 20 GB a year at 40 blocks/s, which each new disk must fetch |
| Keep all summaries from the archive's last block to the end of its epoch | No client changes. But a hostile member could make each disk grow by 430 MB a day |
| Pins in the governance state | New disks and recoveries would inherit them. It needs a rules version, a checkpoint format and a regular record of each archive |
| **Each member pins three windows around the archive's last stated height** (chosen) | 95 kB of summaries and up to 92 kB of roots per outage. No signed or stored format changes |

A holder can stop at any block, and every key that signed before it stopped may leak. So the members must keep something about that very block: either about each block, or about one that they were told.
Pins therefore cannot cover a follower or a backup whose last height no member knows.

## Design

- A member pins when the archive is unlinked or a window behind, not when it prunes. Otherwise the disks that are replaced within the retention period would not know the height.
- While an archive is current, low space spares the newest 2,048 summaries and roots. The set of current archives is stored, so a member that restarts without one pins its own last height.
- The windows before and after the stated height cover a crash that loses blocks, and a status that was lost.
- Only a positive statement releases a pin: the archive holds the whole window, in two samples 10 s apart. With one sample, the height of a restored snapshot could arrive before the inventory with its gap.
  An archive with an empty disk releases nothing, since its backup may return.
- A new disk adopts what `f + 1` members state, after a final block with a later timestamp. It fetches the summaries from one holder, and the roots from `f + 1`.
- The libraries ask all members with `GetPinnedDigests` before they follow summaries, and start from the lowest digest that `f + 1` return. A member that copies the range starts from its own.

## Costs

- A block whose certificate needs retired keys, and that a quorum has pruned, takes a second call per member.
- Each hostile member can pin 64 windows, which is 4 MB of each disk. A member states its windows, of 58 bytes each, every 10 s per 64 of them, and after an adoption.
  The first version put them in the inventory, which can change four times a second, and counted each stated owner. A review found that 13 hostile members could then cause 7 MB/s, and millions of counts per second (both by calculation).
- A member that starts pins three windows for each archive until it has seen that archive pass them.

## What remains

- A follower or a backup whose gap outlasts the summaries and the roots.
- An archive with more than about 30 gaps loses the pins of the lowest. Those matter only if the summaries of that gap were also lost.
- An offline check has no members to ask, so `backup verify` still lists such a range as unverified. A recovery from at most `f` disks loses the pins.
