# Seed 65955 failed the liveness check

Found by a sweep, and traced by a model. The group had seven members, of which one was hostile and one had an empty disk.

**Cause.** The scenario exceeded `f`. Only the member whose key was being rotated had delivered the closing block when all hosts
lost power, and it had not synced it. The simulated operator had seen the new epoch, so it destroyed that host. The other four
voters could not close the old epoch again, because the quorum is five.

**Fix.** The operator keeps the old host until another correct member has synced the new epoch. With only this change, the seed passes
on the code that failed it. Later changes of the protocol altered the seed's execution, so it is no test of this. The documented
rotation stops the replica first, and `drain` refuses that without a spare voter.
