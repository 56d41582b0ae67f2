# Colluders occupied every member's history thread

Found by a model tester of the protocol. Four of 13 members requested the digests of blocks with 110 MB of records. A paused
replica then caught up at 25 blocks/s, and the group, which needed its vote, saved nothing for over 70 s.

**Cause.** The pause after a read was capped at 500 ms, and counted only the peers with a queued request.

**Fix.** The pause is proportional to the read's CPU time without a cap, and paused peers count. Only waiting is capped, at 250 ms,
so a stalled disk does not lock a peer out. That alone failed: a read took a second, so the replica's requests still timed out
behind four of them. Record digests, which only a backfill needs, now have their own thread, with an eighth of a core.

**Cost.** A peer that makes costly requests itself waits longer between them, and colluders can still slow a backfill.

**Tests.** The three in `history_server.rs`, above all
`colluders_with_costly_reads_leave_half_of_the_thread_to_other_peers`.
