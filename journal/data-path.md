# The data path: lanes, adverts and attested summaries

**Problem.** A receipt should take four one-way delays, prove an index without trust in the entry replica, and keep
that latency when a third of the group is hostile. These choices were made on paper before the first run; the figures
that followed are in `latency.md` and `attacks.md`.

## Large messages: a second lane, not a second mechanism

- *Considered:* a manifest of chunk digests, disseminated as its own artifact kind and then referenced from a batch. It
  needs its own slots, credit, fetch path, storage records and a rule for references that nobody holds.
- *Chosen:* each member has a bulk lane whose batches are 60 KiB fragments. Credit, adverts, hedged fetches, storage and
  the fork rules are those of any lane. Holders advertise only tips that end a message, so a block orders whole messages,
  and a batch can never reference missing data.
- *Cost:* a cut has up to `2n` entries, so it lists only the lanes that advanced. A large message is advertised only when
  complete, so members do not relay its first fragments early.

## Proving an index

- *Rejected:* the leader puts the delivery root in the header. A voter that votes on adverts cannot check it, so a wrong
  root could be prepared.
- *Rejected:* a separate signature over the root. It adds `f + 1` verifications to the `2q` of each block.
- *Chosen:* the commit signature covers an optional summary digest. A voter without the data signs without it and signs
  again once it has the data. Summaries are hash-chained, so one certificate proves every earlier block and a replica in
  state sync verifies one certificate per 32 blocks or more.
- *Consequence:* blocks are executed before they are final, so deduplication needs an undo. Its quota rule has to be a
  function of the chain alone, which is why expiry moves a cursor over buckets and frees them only on finality.

## Leave votes are not signed

The starting design signs leave votes and forwards a quorum of them. Since the vote is cumulative state in every status,
and `f + 1` votes make a replica add its own, one honest replica entering a view already implies that all will. The
signatures bought one δ in the case that attackers show their votes to only some replicas, and cost a signed format, a
quota for verifying them and a forwarding path. Reports stay signed, because the leader passes them on.

## A closing block has no descendants

The starting design allows empty descendants, which a view change needs in order to finish a prepared closing block. Then
replicas disagree on which block ends the epoch, and an epoch proof needs a header chain. Proposing the same closing block
again in the new view, as PBFT does, leaves one block and one certificate.

## Batch signatures are sampled

At 40 members a replica receives about 1,000 batches a second. Checking each signature would cost about 0.045 core at the
45 µs that one check takes. The link already authenticates the owner and a block names batches by digest, so a signature is
checked only for one batch in 32, on a conflict, and before a batch is relayed or accepted from a relay.

## Frame credit instead of a rate limit

A rate limit cannot justify blame: a paused receiver reads seconds of honest traffic at once. Each control frame carries a
serial number and the highest serial that the peer may use, so only a sender that ignores its credit can be blamed.

## Left out

A lagging replica does not vote at the head while it backfills. Cuts list only changed lanes, so it cannot validate a block
without the headers before it, and a recovering member counts toward `f` until it has caught up.
