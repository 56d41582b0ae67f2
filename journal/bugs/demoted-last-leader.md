# A crash halted the group if the rest of the leader order was demoted

Found by a model tester of the core, with a leader order of `f + 1` entries. Views changed seven times a second, without a block.

**Cause.** Every member suspected a demoted leader at once, and a demotion ends only by block time.

**Fix.** After `f + 2` short views, demoted members lead if at most `f` entries of the leader order are fit.

**Cost.** Such a group waits for those views first.

**Test.** `demoted_member_leads_when_the_other_entries_of_the_leader_order_have_crashed`.
