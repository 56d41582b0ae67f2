# A key that had just been retired could prove a false result

Found by a model tester, by reading. For up to 5 s after a change of keys, a follower that had not learned of it counted the retired key beside `f` hostile members. A member did so for as long as its clock was behind.

**Cause.** Followers were exempt from [the members' rule](stale-member-signs-false-results.md). At a member, a block with a timestamp in the future of its wall clock had the age 0.

**Fix.** A follower accepts fewer than a quorum's signatures only after a confirmation of their epoch that started after they arrived. Its own head would not do: it can be far behind, while the members prune the results.
A member also advances block time with the monotonic clock, from the blocks of the last one or two minutes.

**Cost.** None with a quorum's signatures. Otherwise a follower's job waits for up to 1.5 s and one confirmation.

**Limit.** A member whose clock is behind, and that has just started or has received only delayed blocks for two minutes, has no evidence of the true time.

**Tests.** `follower_copies_results_without_a_quorum_only_after_a_later_confirmation_of_their_epoch`, which fails with `results_of_an_unconfirmed_epoch` planted, and
`withheld_block_is_old_although_the_wall_clock_is_behind`, which fails with `block_age_by_wall_clock`.
