# The deterministic simulator

## Problem

Safety and recovery bugs need several faults in a narrow order, and real processes neither reach those orders often nor
repeat them. The replica is sans-I/O, so one thread can drive a whole group on a simulated clock.

## Decisions

- **Real signatures and real frames.** A signature mock would be faster, but it would be a hook in the product, and
  forged signatures are among the attacks. Seeds are kept cheap by small groups and block intervals of mostly 100 or
  200 ms. A seed costs 0.43 core-seconds on average and simulates 20 s.
- **Check causes, not only outcomes.** A vote sent before its sync forks a group only with a crash in that millisecond
  and a second fault. The signing checker compares every frame with the synced state, so that bug fails the first seeds.
  Durability is checked the same way, by counting synced copies when a block first becomes final.
- **A fixed fault budget.** At most `f` members are hostile or lose data for the whole seed. Everything that ends at the
  heal is unlimited. Every violation is then a bug, and no checker needs to reason about the budget over time.
- **Each seed enables one to four kinds of transient fault.** One kind is aimed at view changes: only one replica
  receives the commit votes, and then it pauses. Uniform mixing was not measured against this.
- **Planted bugs are source edits in a temporary copy**, so the product has no switch for them.

## Bugs found

| Symptom | Cause | Frequency | Fix |
|---|---|---|---|
| A replica with an intact disk rejoined, and two such replicas stopped a group | A power loss kept an own batch but not its signing state. The sequence was signed again, and the lane stalled on the leftover | seed 164 of the first 300 | Restore only ancestors of the signed tips |
| A rejoin took more than 30 s | Each restart drew a new nonce, so a rate-limited epoch change went to a request that nobody could use | several of 22 failures in the first 3,000 seeds | Store the nonce in the signing state |
| One lane stopped for good | A batch sent only as datagrams was lost, and the push timeout restarted with every later batch | 13 of about 750 seeds, after batches on lossy links moved to datagrams | Time out on the peer's adverts |
| A syncing replica stopped on an assertion | A hostile member served a closing block signed by a quorum of retired keys | scripted test | Reject headers that contradict a known epoch's end |
| A view change every second at saturation | Voters accused the leader of omitting lanes that waited for capacity | 6 in 100,000; two were traced, and all six passed after the fix | Allow one round of fair queueing; propose empty blocks meanwhile; back off the timeout |
| No progress after five minutes without commits | Abandoned proposals filled the block store, which then evicted the fetched ancestors of the prepared block first | 1 in 100,000 | Evict only blocks without a child |
| No progress for over a minute after a clock was corrected | An honest leader whose clock was 87 s ahead and `f` hostile voters made `f + 1` prepares, which replaced the timestamp check | 1 in 100,000 | For future timestamps, the leader's prepare does not count |

No seed violated agreement, durability, exactly-once delivery, signing or accountability.

## Where the simulator was wrong

- Its operators kept approving a proposal whose proposer was destroyed or had lost its disk, and asked for a removal
  after an automatic one had made the group too small.
- It demanded a rejoin within 30 s even after the burst of two automatic epoch changes was spent. That rate limit is
  deliberate, so such a member now gets two more intervals. The allowance starts after any two epoch changes, which is
  slightly looser than the rate limit.
- Its clients sent every unacknowledged message to another replica each second. At a capacity of 1 MB/s, the duplicates
  kept 13 members saturated for good (1 seed in 100,000). The client library has a hedge budget, so the simulated clients
  now back off. Clients without backoff can still keep a saturated group saturated.

### Second opinion

A model that wrote neither the simulator nor these three changes checked them against the code.

| Change | Does it hide a product fault? |
|---|---|
| 60 s more for a member that lost its disk | No. The rate limit is deliberate and documented, and the rest of the group must still serve within 30 s. But the wait also restarted the 30 s limit for intact members to be ready voters. They now keep the limit from the heal, and seeds 0 to 999 pass. The allowance is still granted after any two epoch changes, so a rejoin that is up to 60 s late for another reason would pass there |
| Clients back off | It hides a weakness, though not a broken promise: copies of a message at different entries each use capacity, so open-loop retries can sustain an overload. The Rust client has a hedge budget. The Python client has none, but it blocks, and stops at `f + 1` copies. The threat model now states the limit |
| Operators switch the proposer, or drop an impossible removal | No. A replica accepts records only as a voter, so a proposer that waits for its rejoin cannot open a proposal, and any other member can. A removal below four members is refused by design. That an open proposal survives rejoins and removals has its own test in `stockade-accountability` |

## Results

| Commit | Seeds | Failures |
|---|---|---|
| 184fa44 | 0 to 99,999 | 9, all of liveness |
| 4c51232 | 0 to 159,999 | none |

The second sweep ran on 40 virtual machines of 8 cores, in 189 to 271 s each. It covered 878 simulated hours, 19.8
million blocks and 61.5 million acknowledgements; 107,248 seeds had a view change and 90,896 an epoch change. The slowest
recovery took 27.7 s, not counting rate-limited rejoins.

Planted bugs, against seeds 0 to 199 and the scripted tests:

| Bug | Random seeds | Scripted tests that fail |
|---|---|---|
| Quorum of half the members | agreement | 26 |
| Vote sent before its sync | signing | 26 |
| Batch sent before its sync | signing | 24 |
| View start not compared with its reports | not caught | 2 |
| New view ignores the reports | agreement | 4 |
| Votes without data or adverts | durability | 2 |
| Child of a closing block accepted | not caught | 1 |
| No deduplication | exactly-once | 3 |
| Empty disk votes at once | signing | 2 |
| Late response is blamed | accountability | 0 |
| Unsigned own batch restored | not caught | 2 |
| Leader's prepare endorses its timestamp | not caught | 1 |
| No allowance for capacity | not caught | 1 |

Random seeds miss the two bugs that need a leader to construct one specific message, because no random strategy does,
and the three that are rarer than 1 in 200. Both kinds of test are needed.

## Open

A member that holds a quorum of a closed epoch's keys can still serve forged *ordinary* blocks of that epoch to a replica
that syncs through it, since headers are verified forward by certificate and not backward from the known closing block.
That is outside the limit that fewer than `q` keys of a group file are ever compromised.
