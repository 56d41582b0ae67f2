# Batches of a replica that restarts from a stale disk

## Problem

A start asks `q - 1` members for the newest statements from its key, and rejoins if its disk does not cover them. Those members need
not hold the newest batch. The replica then signs that sequence again, and the two signatures were a proof. The first repair made
honest members ignore such a conflict until the owner's current link had advanced the lane. It did not help when a hostile member
held the older signature: that member has the proof ordered in its own lane. A scripted execution confirmed the expulsion.

## Options

| Option | Verdict |
|---|---|
| A new incarnation at every start | Needs a quorum without the replica, so a restart of the whole group would halt it. Each restart would cost a rate-limited epoch |
| Skip a window of sequences at each start | Every range is counted as a difference of sequences, in stored blocks too. Two restores of one copy would skip to the same sequence |
| Have a start marker ordered first | The marker is itself a batch, and a hostile member can have its proof ordered before the marker |
| A batch proof only demotes | Sanctions are a function of the log. Logs of `171778e` would replay to another state than their checkpoints, and nothing in a block says which release made it |
| Voters refuse blocks with a batch proof | A block that was prepared before the upgrade could never be committed, and an attacker can arrange one |
| Sign batches in a new domain that no proof accepts | Sound and small, but no fork of a lane could be proven again, and stored unordered batches would need new signatures |
| **A random start id in each batch; a proof needs equal ids** | Chosen |

The id takes the upper 32 bits of the former `incarnation` field, which were always zero. Stored batches and proofs of format version 1
keep their bytes and their meaning, with start id 0, and the committed test vectors did not change. A proposal carries 4 more bytes per tip.
The rule that waited for a link's first proposed batch is deleted. Two starts draw the same id with a probability of 2^-32.

## What no protocol can do

**A member that forks its lane under different start ids leaves no proof.** Its signatures are exactly those of an honest replica that
was restored between them, so a rule that convicts one convicts the other. This costs nothing, since a header selects one chain.

**Votes cannot be treated in the same way.** Conflicting votes are what breaks agreement, so excusing them across starts would excuse
every attack on it. A replica on an old file copy can therefore still be convicted, if all of this holds:

1. It signed a vote or a proposal after the copy was made, and none of the `q - 1` members that answer its start shows that or a later one.
2. It then signs another block at that epoch, view and height. That needs it to lead the view, or a leader that equivocates.
3. Someone holds both signatures.

From its disk and the answers, such a replica cannot tell this execution from a crash at the moment of the copy. After that crash it
must vote in the current view, or a group that restarts from intact disks could wait for good. Avoiding only that view does not suffice
either, since the forgotten vote may be in any later one. `stockade backup restore` is not affected: it restores no signing state.
