# A follower on a slow link was pruned again after filling its gap

Found by a model tester, before a release: with a link of 1.3 times the load and `retention_s` 30, a follower that returned late lost 175 to 241 of about 2,000 later messages. 0b23896e lost none.

**Cause.** The head pauses for the gap, and resumes just above the members' pruning. No source could reach twice the speed of block time, so it changed the source every 3 s.
Each change wastes the bytes in flight, and the head ran slower than the log.

**Fix.** Once `f + 1` members have been too slow, the link is the limit. A source then stays for up to 60 s, as long as the lag has grown by at most 3 s at each check, so by about 6 s in all.
A model reviewer then found that a stream of 60 s reset the source's backoff, so a slow upstream held the head for 60 of every 64 s. On a slow link a source is now avoided for as long as its stream lasted.

| Later messages lost of about 1,900, per run on a busy machine | 0b23896e | 15 s for every source | The fix |
|---|---|---|---|
| A link of 1.3 times the load | 0 | 0, 0 | 0, 0 |
| The same, and one member that sends 0.3 times the load | 0, 0 | 49, 130, 296 | 0, 0, 0 |

The longer timeout came first. It probably failed because the slow member got it too, while the head was near the pruning.

**Cost.** While such a follower catches up, a hostile source can hold its lag constant for 60 s. That was not run.

**Test.** `slow_link_keeps_a_source_that_is_faster_than_block_time_for_a_bounded_time`, `source_that_held_the_head_on_a_slow_link_is_avoided_for_as_long` and `link_is_slow_only_once_a_correct_member_must_have_been_slow` cover the rules. No test in the project shapes the link.
