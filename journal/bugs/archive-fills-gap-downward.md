# A member archive lost history that its peers still held at its return

Suspected by a model tester who had found the same fault at followers, and shown on processes by another: an archive that was down for 64 s of a retention of 60 s lost 21 s of further messages.

**Cause.** The reconciler fetched a gap downward, while its peers pruned upward.

**Fix.** A pass first sweeps upward through the heights that pruning peers claim. [The design](../racing-the-pruning.md) has the options.

**Cost.** The sweep starts with 32 blocks in flight, and a gap that no peer can fill is listed twice where a pruning peer claims it. The gap's segments hold at most 1,024 blocks each.

**Remains.** If the newest blocks leave the link less than about 1.5 times the load, or a hostile holder wastes the rest, some blocks still expire first: 64 and 168 messages instead of over 800 in the tester's case. A range that only `f` peers hold, and whose certificates need retired keys, is still fetched downward.

**Tests.** `archive_outruns_the_pruning_of_its_gap`, and the expected failure `archive_outruns_the_pruning_of_its_gap_beside_a_hostile_holder`.

**Later.** `archive_outruns_the_pruning_of_its_gap_beside_a_hostile_holder` is now an ordinary test, and passes.
