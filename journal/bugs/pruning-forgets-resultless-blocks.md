# A new archive answers `pruned` for messages that never had a result

**Found by** the developers, who had listed it as a known issue.

**Cause.** A member's record of the blocks without results was bound to a block's summary, so it became invalid when that block was pruned. Only the departing archive still knew, and one answer decides nothing.

**Fix.** Before it prunes, a member binds the record to the signing id. A learner stores what the members' answers have decided. That costs one read per pruned window, and a write if it has such blocks.

**What remains.** A new disk does not fetch these records. Once all pruning members have new disks, the next learner answers `pruned`.

**Test.** `learner_takes_over_the_resultless_blocks_that_the_members_have_pruned`.
