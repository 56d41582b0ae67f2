# A rolling restart stopped at the second leader of a short leader order

Found by a model tester of the operator's tools. With the leader order `0,1`, `drain` at member 1 failed with "it still leads".

**Cause.** A handover skipped the last `f` leaders for 5 minutes, also when the order had no other entry.

**Fix.** Without such a candidate, any entry that votes in time takes over.

**Cost.** A leader that was replaced for a fault can lead again after a drain, until it is suspected again.

**Test.** `draining_leader_hands_over_to_its_predecessor_in_a_leader_order_of_two`.
