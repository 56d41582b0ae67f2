# Packets and bytes per block

## Problem

On one-core hosts the packets cost as much as the replica. In `wan40` a replica sent 277 packets and 288 kB per block, for a body of 89 kB.
The floor of this message pattern is about 140 packets and 1.6 times the body: 38 slices of a 26th of the body, and one packet per commit vote.

## Where the bytes went

The rows are computed from the formats, for a follower and the mean block. Their sums agree with the emulator's counts within 1%. Bodies vary
around 89 kB, so a slice had 4.5 symbols on average, and now has 3.75.

| kB of UDP payload per block | Before | After | What changed |
|---|---|---|---|
| The body, coded for 13 silent relays | 130.1 | 130.1 | |
| Spare symbols, and rounding up to whole symbols | 34.1 | 18.6 | Symbols are sized to the body; 8 or 10 spare ones instead of 11 |
| Merkle paths | 13.7 | 8.8 | Fewer symbols; hashes of 8 bytes instead of 10 |
| Symbol headers | 3.4 | 2.7 | |
| Packet and record headers, authentication tags | 7.0 | 5.0 | |
| Status with the prepare vote, in 2 or 3 copies | 30.5 | 11.4 | 133 B instead of 340: no credit (48 B), no repeated commit vote (138 B), packed fields |
| Status with the commit vote, the repeated prepare vote and a batch statement | 41.5 | 15.8 | One copy instead of 2 or 3; 405 B instead of 463 |
| Padding to equal segments | 15.6 | 3.0 | It equals the status's size |
| Feedback, which replaces acknowledgements | 1.4 | 1.4 | |
| The own batch and its 2 parity shards | 5 | 5 | |
| QUIC | 0 | 0 | No stream has data |
| A 40th of the leader's excess, mostly proposals and their parity | 7 | 5 | |
| **Sum; measured** | **289; 288** | **207; 205** | 3.2 and 2.3 times the body |

| Packets per block | Before | After |
|---|---|---|
| Slices, 38 peers | 171 | 143 |
| Commit votes, 39 peers | 90 | 39 |
| The prepare vote and the batch to the leader | 7 | 7 |
| A 40th of the leader's excess | 7 | 4 |
| **Sum; measured** | **275; 277** | **193; 193** |

The measurements are single runs of 32 and 40 s, before results were signed and before the proposal shrank. By the tables, the single copy saves 51 packets
and 22 kB by itself, the layout 28 packets and 22 kB, and the shorter statuses 35 kB. Those also make the space for the longer symbols.

Three later runs on an otherwise idle VM, with [planned reads](planned-wakeups.md), had 200 to 202 packets and 209 kB, or 2.35 times the body. That meets the requirement of 230 and 2.8,
and misses the goal of 180 and 2.2. With 1% loss and 13 members silent, p99 was 287, 279 and 285 ms, against 289, 277 and 295 with neither.

## Decisions

**The layout starts from the packets.** A slice has the fewest symbols that each fit a packet beside a status of 145 B: up to 1,216 B instead of 960.
They then shrink to what the body needs. A slice of over 12 symbols leaves no such space, because two packets for the status cost less.

**Spare symbols follow the loss distribution.** With `f` relays silent and 1% loss on both hops, these counts leave under one repair per 1,000 blocks (exact):

| Honest symbols | 26 | 52 | 78 | 104 | 260 | 780 |
|---|---|---|---|---|---|---|
| Needed at 40 members | 5 | 7 | 8 | 9 | 16 | 33 |
| `8 + k / 30` | 8 | 9 | 10 | 11 | 16 | 32 |
| The new rule | 5 | 7 | 8 | 10 | 16 | 34 |

On lossier links the counts [follow the measured loss](bugs/spare-symbols-ignore-loss.md).
A unit test repeats the calculation for 4 to 100 members. The worst case is 1.5 per 1,000. It assumes that symbols are lost independently, so the packer no
longer puts two symbols into one packet, which it did for short ones.

**The leader codes for the `f + 1`-th smallest MTU of its links.** Fixed symbols of 1,216 B would not fit a path of 1,280, and would not share a packet with the
status at 1,460 or with IPv6. Taking the smallest MTU would let one member add a quarter to everyone's packets. On the up to `f` paths that are smaller, the
transport splits a symbol into two packets. Its loss on that link then doubles.

**A commit vote has one copy on a link without loss.** A lost prepare vote delays the whole group when `f` members are silent, since all 702 honest links are needed.
A lost commit vote delays one receiver, until the next block's certificate. The other copies return at the first loss, for 4,096 packets. So at any loss rate about one
single copy in 4,096 is lost at most, which with `f` silent delays 0.6% of a replica's blocks by one interval.
Links with 0.1% loss keep two copies, so they gain only the layout: about 232 packets.

**Hashes of 64 bits.** A relay must find a second preimage of one of about 250 nodes before the honest slices arrive, which is 2^56 hashes in a tenth of a second.
Success would cost one repair, since full digests verify what is decoded. The 16 bytes are what lets 1,216 B fit with a path of 8 hashes.
That needs unpredictable symbols, so [bodies are masked](bugs/payload-chooses-its-symbols.md).

## Long blocks

Small hosts stretch the interval to 120 ms, and a slice then has 9 to 30 symbols. The table is calculated from the formats, as the mean over Poisson arrivals of 4,000 messages/s.
It is what a follower sends to its peers on links with 0.1% loss, in kB of UDP payload, before and after pathless symbols. It omits the own batch, which is an `n`-th of the body and two or three parity shards, and 1.4 kB of feedback.

| Members, interval | 13, 40 ms | 27, 40 ms | 40, 40 ms | 13, 120 ms | 27, 120 ms | 40, 120 ms |
|---|---|---|---|---|---|---|
| The body; of which message and batch framing | 89; 7 | 92; 10 | 94; 12 | 262; 16 | 265; 19 | 267; 21 |
| The body, coded for `f` silent relays | 123 | 127 | 137 | 361 | 368 | 390 |
| Spare symbols and rounding | 21 | 18 | 19 | 59 | 35 | 37 |
| Paths and carried hashes | 8, 7 | 8, 8 | 9 | 23, 28 | 23, 24 | 27, 22 |
| Symbol, record and packet headers | 6 | 7 | 9 | 15 | 17, 16 | 19, 17 |
| Two copies of the prepare's status | 3 | 7 | 11 | 3 | 7 | 11 |
| Padding to equal segments | 12, 5 | 7, 7 | 5 | 29, 13 | 60, 12 | 36, 13 |
| Two copies of the commit's status | 10 | 21 | 32 | 10 | 21 | 32 |
| **Bytes per byte of the body** | **2.04, 1.95** | **2.14, 2.13** | **2.36** | **1.90, 1.86** | **2.01, 1.82** | **2.07, 1.96** |
| **Packets** | **145, 139** | **180** | **226** | **358, 351** | **427, 373** | **459, 423** |

A follower receives as much, with the proposal and the leader's slice in addition. Relays that withhold or corrupt their slices change nothing that it sends, and `f` that send nothing take a third off what it receives.
A member without a link gets nothing, so `f` stopped members also take a third off what it sends. No row is an acknowledgement or a QUIC packet.

With 27 processes, a configured 120 ms and 0.1% loss, the emulator counted 3,510 packets and 4.53 MB per second and replica before, and 3,233 and 4.15 MB after: 8% less of each, where the table has 13 and 9%.
These are single runs of 25 s on an overloaded machine, whose latencies are not comparable.

**The first three symbols of a slice of six or more have no path.** The largest avoidable row was the padding: the space for the status is in every packet, and only two or three use it. Those now get it by omitting their paths,
and the other packets carry the three hashes in what was padding. Symbols have up to 1,280 B instead of 1,152 or 1,216. The rule for slices of over 12 symbols, which sent the status in two full packets of its own, is deleted.
That costs slices of over 42 symbols up to 5% more packets at an MTU of 1,500, since some had symbols of 1,344 B.

A pathless symbol is useless if all others of its slice are lost. With `f` relays silent, the first hop sampled 6,000 times and the second exact, these are the repairs per 1,000 blocks:

| Members; symbols per slice; loss | 40; 6; 1% | 40; 9; 1% | 40; 6; 3% | 13; 6; 1% | 13; 6; 7% |
|---|---|---|---|---|---|
| Every symbol has a path | 0.52 | 0.45 | 0.10 | 0.04 | 0.01 |
| Three have none | 0.66 | 0.45 | 0.27 | 0.16 | 0.24 |

| Simulated for 32 s with `f` silent: p99, ms | 40 members, no loss | 40, 1% | 40, 1%, 11,000 messages/s | 22, 1% | 13, 1% | 13, 5% | 13, `f` withholding instead |
|---|---|---|---|---|---|---|---|
| Before | 255 | 256 | 377 | 257 | 256 | 362 | 255 |
| After | 255 | 256 | 367 | 256 | 256 | 406 | 255 |

None of these single runs had a repair or a view change. At 5% loss, two further seeds gave 362 and 387 ms before, and 438 and 356 after. The first two have almost only short slices, which are unchanged.

The test that a selective leader's victims stay below 290 ms at every phase failed after this change, with 296 ms. It had passed by its seed: over ten other seeds it fails eight times without the change and seven times with it,
at means of 263 ms for both. It is an expected failure again.

**The spare symbols stay sized for 1% loss.** A profile for 0.2% would save 4.5% of the bytes at 40 members and 40 ms, 2.5% at 120 ms, and nothing at 13 members, where the spare slice is larger.
But when the loss rises to 1% beside `f` silent members, a fifth of the blocks would need a repair until the leader has measured it, which takes seconds. The slices of the last `f` relays are no reserve, since they are absent exactly when one is needed.

What remains at 40 members and 120 ms is the code's 1.46, and 0.14 of spare symbols, 0.12 of commit statuses and 0.08 of hashes. The second copy of the commit vote is 9% of the packets. Without it,
2.6% of a member's blocks would be an interval late at 0.1% loss with `f` silent, which is inside p99. A short slice cannot omit paths, so **40 members at 40 ms still miss the goal of 180 packets and 2.2.**

## Not built

| Option | By calculation | Why not |
|---|---|---|
| One authenticator per slice, in two of its packets | Nothing: the longest packet sets the size of all | |
| Tags per receiver from the leader, instead of paths | No paths between relays | 480 B per receiver from the leader, quadratic; it could deny all slices to a victim |
| Frames as a byte stream over full packets | No padding | A lost packet would take two symbols: 13 spare ones instead of 8, which costs as much as the padding |
| The status as two halves and their XOR | Symbols of 1,280 B; 11 packets fewer | It fails three times as often as two copies, and needs a fourth packet at 1% loss |
| Only one spare slice while no member reports loss | 179 packets and 194 kB, which would meet the goal | The first blocks of a lossy period would need repairs, and the work would depend on members' reports |

## What failed

- **The first version reserved 153 B for the status.** Symbols then fell to 1,152 B from 129 symbols on, which gave 13 members 12 packets per slice instead of 11.
  A frame tag for a credit header with only its serial number removed the last 7 bytes.
- **Two copies of a commit vote at 1% loss.** With `f` silent they fail for 0.26% of a replica's blocks at 40 members, and for 0.66% at 100. In simulation the worst
  entry replica's p99 then rose by 5 and 13%. A lossy link has three again. The three runs with loss above still had two.
- **The guess that 40 members would need three packets per slice.** Three hold a body of 85 kB, and most reference bodies are just above that.
- **Two simulator tests failed, and both had passed by their seed.** Over 12 seeds, the build before this change failed one of them 8 times and the other once.
  The second one's load had the period of the blocks, so its phase decided between 257 and 298 ms. It now takes the mean over four phases.

A status of a group that has recovered, is months old and has silent members can exceed 145 B. Its blocks then take two more packets per peer whenever their symbols are of the longest size.
