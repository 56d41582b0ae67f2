# One flipped bit in an unordered batch on two of four members halted the group

Found by a model tester of storage. Ten seconds after the restart both members discarded their intact signing states, and no quorum was left to readmit them.

**Cause.** A lane with a lost batch continues only in a new incarnation, and the only way to one was to stop voting.

**Fix.** The replica stores a nonce beside its incarnation, requests the rejoin while it votes, and restarts its lanes in the epoch that names the nonce.

**Cost.** None.

**Test.** `members_that_lost_an_unordered_batch_vote_until_their_lanes_restart`.
