# The size of a proposal

**Problem.** A proposal had 117 B per active lane, and goes to every member with two or three parity packets. With 40 members, 100 ms blocks and 2,000 messages/s,
the leader sent 6.8 MB/s and a follower 3.3. On the uplink that `config check` accepted, p99 rose from 204 to 3,365 ms.

## Why a prepare needs the cut and its signatures

The ideal is a prepare on a short header, with the cut and the signatures in the coded body. Two things prevent it.

1. **The chain.** A block's digest hashes its whole header. Without the cut, a voter cannot check that the digest has the stated parent, so prepares of one view
   could certify two chains. A digest with two levels would change receipts and stored blocks.
2. **The tips.** A forged tip would break an honest member's lane, and get it blamed for the content. A voter rarely verifies a tip's signature, because the owner has
   stated the tip on its own link. That convinces nobody else, but a prepare certificate has a correct voter, so it proves the check to all. Anchors, commits and replays rely on that.

Suppose that the check moved to the commit vote. A hostile owner states a tip to one correct member, and the leader supplies an invalid signature. That member commits, and reports
the block. The next leader sees `q` reports, and cannot tell this block, which may be final, from a forged one that a liar reports. It can neither extend nor drop it.
Every member would thus have to verify every tip before it commits. At 15 µs each, that is 0.5 ms per block with 33 tips: by calculation 8 to 10% of each replica's CPU, to relieve one link.

## Options

Only the last was built.

| Option | Bytes per tip | Why not |
|---|---|---|
| Signatures only in the body | 41 | The CPU above |
| A second kind of prepare, for a voter that could not check | 41 | New evidence formats. One late statement, which uneven regions cause, makes everyone verify all tips |
| Omit the signatures of owners that usually state their tips, or replace them by one MAC per receiver | 41 to 49 | A hostile owner adds a hop to the block, or restores the old size |
| Parity over the statements that the owners send anyway | About 60 | A statement waits up to an interval for its status, so nearby members would prepare late |
| Varints only | 108 | Too little |
| **Varints, and half-aggregated signatures** | **76** | |

## Half-aggregation

The leader sends each signature's `R`, and one sum of the responses with hashed coefficients. A voter subtracts the signatures that their owners have stated, so it still
verifies only the other tips. A stated signature with the right `R` and another response is invalid. It makes the voter check all tips once, and its owner a violator.

The coefficients hash the keys too. Otherwise, hostile members that choose new keys could search for terms that cancel a forged one.

An aggregate is no evidence against one owner, so a forked lane is now proven from the body of the final block.

With 33 tips, a proposal shrinks from four data packets and three of parity to three and two. In the case above, the leader now sends 4.4 MB/s and a follower 2.5, in one run on a busy
machine. The leader's excess fell from 3.5 to 1.9 MB/s, to which fuller packets also contribute. **It is still quadratic**, so `config check` has a term for the members and the block rate.

## One hundred members

`large_group.toml` on an idle 32-core machine, one run each of about 20 s: p99 was 481 ms all honest, and 532 ms under attack with `--timeline`. Both runs are invalid. The members vote in bursts, so the CPU pressure
was 35% against a limit of 25% although the machine was half idle, and the load generator was 15 ms late.

| Stage under attack, ms above the propagation delay | Median | p99 |
|---|---|---|
| The wait for the seal, with blocks of 120 ms | 65 | 98 |
| The wait at the leader | 37 | 79 |
| The proposal | 23 | 21 |
| Prepares and slices | 46 | 61 |
| The sync, on the shared disk | 11 | 12 |
| Commits | 31 | 46 |

The leader's uplink takes 34 ms to reach two thirds of the members, and the proposal is about half of those bytes. A proposal without signatures would thus save under 10 ms. The wait for cores in the two votes costs more,
and it belongs to 100 members on one machine. The proposal was therefore left as it is.
