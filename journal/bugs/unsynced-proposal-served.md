# A hostile member read a leader's unsynced proposal, and had the leader removed

Found by a model tester of the protocol. The previous leader signed a child of the block that it predicted, and requested that child with its
ancestors while the honest leader's sync was stalled. The honest leader restarted, signed the height again, and was convicted.

**Cause.** Only the requested digest was compared with the unsynced proposals. A start also restored an own proposal whenever the last prepare
outranked it, so a second restart served one that had never been covered.

**Fix.** A response ends before the first unsynced proposal. A start restores an own proposal only on the hash chain of the last prepare or of the
prepare certificate.

**Cost.** None.

**Tests.** `unsynced_proposal_is_not_served_as_the_ancestor_of_a_hostile_one`, `own_proposal_that_a_later_one_outranks_is_not_served_after_a_restart`.
