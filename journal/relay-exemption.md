# Whole bodies for overloaded hosts

## Problem

A block cost each member two sends and two receives per peer. A one-core host pays 200 to 300 µs per receive and 50 to 130 µs per send, and steal time takes up to 65% of it.
While `f` members do not vote, every block waits for that host.

## Design

The leader sends a few such members one copy of each body, in place of a slice. They forward nothing, and the relays omit them. [The protocol](../docs/protocol.md#exempt-members) has the rules.

| Choice | Reason |
|---|---|
| The member itself states its exemption, and only while copies arrive | A leader cannot make the relays omit a member for more than 2 s without serving it, and a false statement harms only its sender |
| A body states how many slots it exempts | The leader can follow its budget from one body to the next, without a round trip. A set of members would take up to 16 bytes in every symbol |
| A copy is a coding of its own, with spare symbols and no Merkle paths | The link authenticates it, so the full host hashes nothing. Under the slices' root, a corrupt copy would have made the member drop the honest slices |
| Datagrams instead of a stream | At 0.1% loss, 18% of the copies of 270 kB would wait for a retransmission |
| Only a full host grants the credit for copies, and only to its leader | Charging a copy like a slice would have let each of `f` members send 26 times its bytes without blame |
| A revoked member gets both its slice and the copy | It needs no repair while the relays learn of the change |

## Gain by itself

`scenarios/full_hosts.toml`, simulated, with the vote collector, the pace and the leader rules of the same commit. The 20 s include the attack's onset. Times are ms.

| Members, attack | p50 / p99 without | With | Sends, receives per second of the busiest host, without | With |
|---|---|---|---|---|
| 13, all honest | 219 / 358 | 216 / 350 | 251, 235 | 210, 208 |
| 13, three failures, three seeds | 575 / 1,049; 616 / 2,621; 672 / 2,753 | 322 / 561; 410 / 684; 370 / 582 | 256, 290 | 238, 289 |
| 27, three failures | 391 / 3% unsaved | 350 / 2,081 | 465, 444 | 387, 406 |
| 40, three failures | 468 / 2% unsaved | 321 / 979 | 765, 804 | 571, 570 |
| 13, filler | 491 / 5,800 | 336 / 1,524 | 246, 248 | 232, 235 |

After later changes to the pace and the votes, 27 members had 318 / 532 in the first 8 s of the attack, and 297 / 479 if the leader kept all slots.

The counts are those of one replica. Without the exemption the group has fewer blocks, so the counts per block differ more.
**Without the collector it gains little:** statuses alone keep a host at two receives per peer and block, and 13 members still collapsed.

**On real hosts no gain at p99 was shown.** Single runs on 50 hosts differ by more than any effect. An exempt replica sent 0.4 to 0.9 MB/s instead of 5.
One exempt host with 45% of steal time and an adversary on its core was still 93% busy. The price is the leader's: 1.3 points of a core per MB/s, or 3 per slot.

## Who gets a slot

| Rule | Simulated p99: 13; 27 members | On 50 real hosts |
|---|---|---|
| Every full host, in order of arrival; a late vote loses the slot | 528; 6,980 | The two slowest hosts of a group of 40 mostly had no slot. Leaders sent 16 to 21 MB/s and were the busiest hosts |
| By queueing delay, which is remembered for 30 s while a member is exempt | 9% unsaved; 1,794 | Not run. The backlog of the start kept three holders ahead of the slowest host |
| By the current delay; twice a holder's displaces it | 457; 436 | Not run |
| And only 1.5 times the median, and one slot while the leader is short of CPU | 467; 819 | A leader's host sent 9.4 MB/s, as without exemptions |
| **And only a standing queue of 30 ms; an unneeded holder without one returns** | 561; 2,081 | Run only together with the other changes |

The last two rows also differ in the pace's rules. The simulator favors many slots, because it charges 5 ns per byte where a real leader pays 13. The real hosts decided.

Four liars that state long queues take the slots of 13 members while they vote. When they stop, the needed hosts have the slots after about 2 s, and the p99 over 29 s is 1,081.

## No slices for members that do not vote

Not adopted. An earlier prototype omitted every member whose votes were late, and two honest leaders were replaced. By its code, an honest host that is behind then gets no
body, so it can never vote in time again, and its lateness joins that of the `f` hostile members.

Omitting only members that state a current height without voting is safe, since no correct member does that. It changed nothing: p99 465 and 528 against 467 and 532,
and the slowest host was as busy. Such a member falls behind, and is then entitled to slices or history again.

## What else a full host exchanges

| Traffic | Per second and link | Change |
|---|---|---|
| The transport's keep-alive, on a link without statuses | 4 each way | At most 1.6, unless slices, stream data or losses need feedback |
| Statuses | One per block, or every 130 ms | See the vote collector |
| Feedback, credit | They share those sends | None |
| QUIC acknowledgements | None, unless a stream has data | None |
| A flood within the quota | Up to 25 frames and 5/4 of the typical link's | None. The receiver pays before any quota sees the packet |

Sparse keep-alives on every link failed a test: the detection of a path that loses segmented sends needs feedback at each check.

## Open

- The goal of 300 sends per second is missed. An exempt member still exchanges one status per block with every peer.
- Only the leader sends copies, so a leader that is short of CPU relieves one host. A fast member near each exempt one could send them instead, but it may be hostile.
- A body above 1.31 MB has no copies, so a backlog that large ends the relief.
- A copy needs a socket buffer of its size. With Linux's default `rmem_max`, copies above about 250 kB may be lost and repaired; that was not run.
