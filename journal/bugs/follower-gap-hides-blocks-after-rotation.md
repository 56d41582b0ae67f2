# One key rotation hid the history below a follower's gap

Found by a model tester whose follower, the only archive, was down for longer than the members' retention. After a later rotation, a subscriber verified 0 of the 200 messages below the gap.

**Cause.** The follower fetched only whole blocks, and never the summaries of a gap. Both libraries asked only the sender of a proof for the summaries that link it to the end of its epoch.

**Fix.** The follower stores the summaries of each gap that has a held block below it. The libraries take each part of the chain from any member or follower: they ask the next one after a failure,
or after a fifth of their timeout.

**Cost.** 124 bytes per block of a gap.

**Tests.** `client_verifies_the_blocks_below_a_followers_gap_with_the_summaries_of_any_source` and `test_summaries_come_from_another_member_than_the_block`.
