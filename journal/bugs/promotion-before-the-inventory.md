# A learner was promoted without the only archive's blocks

A test of a returning archive timed out once, a second after a promotion. A model tester found three ways to that result, and reproduced each in `history/tests/catch_up.rs`.
The timeout itself was not reproduced on real processes.

| Cause | Fix |
|---|---|
| A pass skips the heights that nobody claims, so one that ran before the archive's inventory obtained nothing. The next tick saw the inventory and that stale result, and the learner asked to join. Former members send no inventory, so the blocks stayed behind | The result counts only if the current inventory claims no more than the one of the pass |
| Inventories omitted damaged blocks, and a pass searched only 64 heights above a claim. It skipped a range of partly damaged blocks below a gap | Inventories state their damaged ranges. The margin is deleted |
| A holder answers "absent" for any failed read, also a temporary one | A promotion waits for each delivered height that a departing member claims, unless its inventory has 64 ranges and so may include merged gaps |
