# A restarted follower served a withdrawn result

Found by a model tester. A follower copied a result of two wrong services, and was stopped or backed up before the split was repaired. For about 2 s after it was ready again, it served that result.

**Cause.** It compared its copies with the members' roots only in the background, and no read waited for that.

**Fix.** The read of a result from before the start, which no quorum has signed, demands that comparison for its window and waits for it. Every member is asked, since their claims may not have arrived yet.
If too few answer within 5 s, no further read waits, so a follower still serves its results without the group.

Suspending all such results at the start was rejected: only the members can end a suspension, and the follower may have the last copy.

**Cost.** One round trip and up to 0.2 s per window with such results, or 5 s once. The first read in each other window lists that window's certificates.

**Tests.** `restarted_follower_serves_no_copied_result_that_the_members_contradict`, which fails with `follower_serves_uncompared_results` planted, and `restarted_follower_serves_a_result_without_a_quorum_if_no_member_answers`.
