# The safety margin, and the copies of a disk

## Problem

Three places computed how many members can stop, each in its own way, and two were wrong.

- `doctor` counted a member if `f + 1` others received its votes. With zones of 2, 3 and 2 members and no link between the outer
  two, it printed "spare votes: 2", and stopping one member of the middle zone halted the group. A commit vote needs `q` prepares *at
  that member*, so the margin depends on the graph of links.
- The status page and the metric counted the votes that arrive at one replica. A member counted while its newest vote was at most 100
  blocks old, so two members that sent one stale vote a second were shown as spare.
- `drain` asked the others for their links, with a frame that only a draining replica got. It was right, but checked each member against
  all counted ones, and not against those that themselves pass the check.

`doctor` also called a saving group STALLED if its first round of requests timed out: no first sample, so no height had "advanced".

## The margin

| Option | Result |
|---|---|
| The exact margin: try every set of `k` members | Exponential; not built |
| Members that are linked with all others | One failed link removes two members, although it costs one spare vote; not built |
| The best core: the largest `k` such that some set of members each receive `q + k` of the set's votes | Chosen. Greedy removal finds it in O(n²) |

The core is a lower bound, and exact for a complete graph. A test compares it with both phases of votes on 4,000 random graphs of seven
members, after every set of stops. It does not check that the leader order has a member of the core.

The graph is directed, and a member's row only decides whether that member is in the core. A liar therefore changes the result by at most
one, as it could by not voting, and cannot remove another member. `doctor` takes the `f + 1`-th highest of the members' own results, each of
which relies only on votes that arrive at that member.

The rows had to reach every member, since the status page has one replica's knowledge.

| Option | Cost |
|---|---|
| The existing frame, to all, every 200 ms | 195 packets/s with 40 members, and a timer |
| A reliable frame at each change | Nothing normally, but a hostile member causes changes at will |
| In statuses without a slice only | One byte beside a slice, but stale while commits and prepares coincide |
| In every status | Chosen. No timer, no expiry and no unknown state, and the frame is deleted |

The first version added 17 bytes to the status, on the guess that they would cost 0.5% of the traffic. The status and a symbol then no longer fitted one
packet. With 40 members (`wan40.toml`, three alternating runs against `96fea77`), a replica sent 8,664 to 8,669 packets/s instead of 6,773 to 6,786, and 8.20 MB/s instead
of 7.32 to 7.34; p99 and CPU did not change. No test noticed. The position's numbers are now varints, so the status is smaller than before, and a test bounds it.

## Whose votes arrive

Lowering the limit on the lag does not work: a distant honest member lags by a round trip, which is 66 blocks at 330 ms and 5 ms blocks,
and a member that votes once a second lags by at most 25 blocks of 40 ms. A counter that rises per block and falls per vote takes half a minute to
react in an idle group. So the rate is compared instead: the votes of about three seconds must reach the blocks of the middle second. The outer
seconds absorb any change of delay, and a group without blocks reports nobody.

The margin describes what members do, and a hostile one can stop at any time.

The testbed's `advert_flood` is such a member, which the first diagnosis missed: besides its stale vote, it repeats every vote 16 blocks late. With seven members,
two of them flooding, the page therefore still showed 2 spare votes. A model tester argued against a limit on a vote's delay: it also excludes a member with a slow disk, and an
attacker with a shorter delay passes it. Both are true. It was built nevertheless, because understating is the safe error, and the rate rule already excluded syncs of 300 ms
under load. A vote now counts only if it arrives within a round trip and 300 ms of its block becoming final at the observer. That reference needs no estimate of the group's
speed, and the votes that complete a quorum always meet it. What still passes is a member that trails by up to seven blocks of 40 ms, or that inflates its round trip.

## Missing measurements

Progress now has three values. `doctor` keeps each member's first answer, and concludes a stall only from `f + 1` members that it has observed for 3 s.
It continues for up to 12 s more while requests time out, but not if connections are refused.

New blocks also outrank the count of votes. With syncs of 1.2 s at three of seven members, those take turns in completing the quorum and each skips most blocks.
`doctor` said STALLED in 2 of 12 runs while all 15,000 messages were saved. It now observes such a group a second time, since the quorum may have been lost
after those blocks, and reports no spare vote if blocks continue. The page and the metric can still show -1 there.

## Copies

`member propose` compared one archive's first height with one other archive, and ignored any member with a damaged block. With gaps in logs that is
neither sufficient nor necessary. `list_sole_ranges` subtracts each member's intact ranges instead, for membership changes and `drain --discard-disk`.

- The ranges come from the APIs. The inventory between replicas merges the smallest gaps, so it overstates.
- Copies at members with retention do not count for an archive, since they will be deleted.
- Between members with retention, one has always pruned a little more than the other, so the check would never pass. Heights that have expired
  under an equal or longer retention period are dispensable.
- A block that is damaged at the departing member is included, since its intact batches may be the only ones.
