# A follower on a slow link was pruned again after filling its gap

Found by a model tester, before a release: with a link of 1.3 times the load and `retention_s` 30, a follower that returned late lost 175 to 241 of about 2,000 later messages. 0b23896e lost none.

**Cause.** The head pauses for the gap, and resumes just above the members' pruning. No source could reach twice the speed of block time, so it changed the source every 3 s.
Each change wastes the bytes in flight, and the head ran slower than the log.

**Fix.** After a pause, or once the slow sources must include a correct one, each source gets 15 s, until the log has reached the newest confirmed height.
Three runs lost no later message, and the follower became ready in each. A first version ended the long timeout at the height that was confirmed 15 s earlier: it lost nothing, but stayed about 10 s behind.

**Cost.** While such a follower catches up, a silent or hostile source delays it by 15 s per turn instead of 3 s.

**Test.** `timeout_grows_on_a_slow_link_but_not_for_one_slow_source` covers the rule. No test in the project shapes the link.
