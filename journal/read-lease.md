# The read lease

## Problem

A replica that kept running during a recovery from backups served the messages and receipts that the recovery had abandoned. Three process tests showed it as expected failures:
the replica is cut off, the plan keeps at most `f` keys, or only a discarded epoch has its address. [The bug's entry](bugs/nonmember-serves-abandoned-messages.md) argues that a replica without
packets cannot tell a recovery from an outage, and so serves its log in both or in neither. That is a trade-off and no impossibility. Wrong answers rank above availability, so it now serves in neither.

## Options

| Option | Result |
|---|---|
| More notices to stranded replicas | Built earlier as `d99c3a75` and undone: retired keys could stop a group. It also never reaches a replica that is cut off |
| A read barrier before every read | Not built. Each read would wait for a commit, and a learner has no lane |
| The echoes of readiness as they are | Not built. They count only voters, and their lifetime grows with the round trip, so no signer knows how long to wait |
| A fixed lease of 12 s, which covers the longest supported round trip of 9.6 s | Not built. Each recovery waits that long |
| A fixed lease of 5 s that must cover the arrival of the request | Built |

Each status already echoes the receiver's clock, advanced by the time that the sender has held the stamp. So an echo is a lower bound, on the receiver's own clock, of a time at which the sender was running.
A member signs a recovery only while it is stopped. The command that completes a plan waits for 5 s, and the echoing quorum shares a correct member with the signing one. The lease adds no byte to any packet.

## Details that the first design lacked

- **Long round trips.** An echo is a round trip old when it arrives, so above 5 s no lease ever covers the present. It need not: a read may take effect at its arrival, which precedes the end of any later recovery.
  A read therefore waits while the lease advances. It fails after 1 s without an advance, which also covers a start and a resumed process.
- **Signers that start before they apply the plan** still state the old history. Counting non-voters, as planned, would have let them renew the lease of the replaced member. They now send no echo.
  Non-voters count otherwise, so that members with empty disks do not end the reads of the others.
- **A known recovery.** A replica can learn the recovery's proof before it finds that its log contradicts it, and the recovered members then echo. It has no lease until its log has reached that recovery.
- **Epoch changes.** New members have no links yet. The quorum of the newest block's epoch also counts, since a recovery of a later epoch keeps that block.
- **Suspended machines.** The protocol's clock is now `CLOCK_BOOTTIME`. Converting only the expiry would have been wrong: a status that was queued during the suspension would have seemed new.
- **Retries.** A retry of a saved message returns a receipt from the disk, so it needs the lease too.

## What `allow_stale` skips

It could skip only the lease, and leave negative answers to the barrier. Then a reader that pages through a removed archive would always end with an error, and `pruned` would never name the next index.
So it skips both. The libraries then accept the end of the log from the members that answer, unless one is busy, behind or has a gap there. `expired`, results and queries still need `f + 1` equal answers.

## Cost and gain

Plain reads fail 5 s after a loss of quorum, and at a removed archive. A refusal takes 1 s. A read with a lease costs one lock and one reading of the clock; that was not measured.
A learner can now serve reads, so the rule that refused them is deleted.

The seeded test `lease_ends_before_a_quorum_that_stopped_could_complete_a_recovery` fails if a lease counts from an echo's arrival, or needs one member fewer.

## Limits

The lease assumes that a machine's clock does not stop, which a hypervisor's pause can violate. It fences nothing if the old epoch still has a running quorum: on hosts that were believed dead,
or among the members of a discarded epoch who did not sign.
