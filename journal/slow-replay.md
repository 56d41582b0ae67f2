# A replay that does not gain on the group

## Problem

A replica downloaded a snapshot only if `f + 1` peers stated that they lack a block. Seed 157 of the group model has four members: the replica, an archive with an uplink of 30 kB/s,
a member that has pruned the blocks, and a hostile one that claims and withholds them. After 400 s the replica was at height 2,607 and the group at 6,132.
The model was first changed to end slow uplinks with its other faults. That hid the bug, and is reverted.

A directed test of the opposite lie failed too. If one correct peer had pruned a block, one false statement made an only archive restore at once, although its replay from the third peer was fast.

## No rule on statements alone works

The replica sees two claims and one gap. It sees the same if the claimants are correct and prune, and the third peer lies. In the first case it must restore. In the second, an only archive must not:
the reconciler fills a gap from the top, while the holders prune from the bottom. Only the arrival of verified blocks separates the two cases.

## Options

| Option | Result |
|---|---|
| Download unless `2f + 1` peers claim the block, so that `f + 1` correct ones hold it | Not built. One lie, or one member that is down, then causes a download after every outage, and a gap at an only archive |
| Count a peer that times out as a non-holder | Not built. A hostile peer avoids each timeout with one block |
| Download whenever the replay is slow, at every replica | Not built. A burst of load gives an only archive a gap in a group without any fault |
| Download if the replay is slow and one peer states a gap | Not built. During that burst, one lie gives an only archive a gap |
| The holders keep the gap until the archive has it | Not built. A hostile archive could stop pruning, so it needs a deadline, and the loss returns with it |
| **A slow replay suffices at a replica that prunes. An archive also needs `f + 1` peers that lack the block or are archives** | Chosen. Inventories state `has_retention` for it |

A replay is slow if 10 s do not reduce its lag by 16 blocks plus an eighth of the group's new blocks. It is measured only below a certified snapshot.
`catch-up-modes.md` rejected a rate, since a holder that serves just above it sets the catch-up time. Here the rate only adds downloads to the rule of `f + 1` gaps, and the margin bounds that time:
eight times the outage at a constant block rate. A download that has begun continues until the replay passes its snapshot, so alternating windows do not cancel it.

An archive's condition needs one correct peer. If that is an archive, it keeps the gap's blocks. Otherwise a correct peer has already pruned the next block.
Every correct peer that prunes reaches that state if the replay is slower than the log. An archive also ignores `f + 1` stated gaps while a peer that prunes claims the block and the replay is not slow.

## What `f` hostile members can cause

| Action | Effect |
|---|---|
| Claim blocks and withhold them | A download starts up to 10 s later |
| Supply blocks just above the limit | The replay takes eight times the outage |
| State a gap, or that they are archives | Nothing, unless a correct peer states the same. The archive then restores only if its replay is slow, or no correct peer that prunes has the block |
| Withhold, so that only slow correct holders remain | One restore per 10 s at most, each of a newer snapshot |

## Limits

- An archive waits while fewer than `f + 1` linked peers lack its next block or are archives. That lasts if it has no link to some correct members while `f` others lie, or if hostile members keep it
  exactly at the log's rate beside correct holders that are slower. Both look like a group in which only the replay saves the blocks, and blocks take precedence over a vote.
  The first case is in the threat model: its correct members are no quorum that can communicate. Filling a gap from the bottom would make a restore cheaper, but not free, since the
  holders also prune while the archive replays the blocks after the snapshot. It was not built.
- If one correct peer has pruned the block and another has it, a lie and one slow window make an only archive restore. It then loses the blocks that are pruned before the reconciler has them.
  That looks like two correct peers that have pruned, beside a hostile claimant.

## What failed

The directed model test first passed without the fix, with an outage of 12 s and the uplink of seed 157. With 20 s and 15 kB/s, the old rule leaves the member at height 131 of 5,263.

## Sweeps

Seeds 0 to 399 of the group model pass, as do 199 of its 200 seeds from 1,000,000 and 500 simulator seeds (0 to 199, and 1,000,000,400 to 1,000,000,699).

Seed 1,000,182 fails, also without the new rules, and is an expected failure. Both correct peers of an archive have uplinks of 30 kB/s, about the rate of the log. A chunk of 96 kB takes them over 3 s,
and the fetcher repeats a request after 2 s. The duplicates fill both uplinks, whose queues grew to 36 s, so the archive restores four times and never replays the blocks after a snapshot in time.
No choice of mode helps. The fetcher's timeout would have to follow a holder's rate, which was not tried.
