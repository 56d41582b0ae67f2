# After a merge, a survivor with blocks above a damaged one could not sign

Found by a model tester of the operator tools. `sign` asked for a backup that the plan already had, and `plan` did not mention the dropped blocks.

**Cause.** A signer may have blocks that the plan lacks only if the backup has them too, above damage. The merged backup ended before that damage.

**Fix.** The merged backup also stores those blocks, so it is reported and compared like the backup that they came from.

**Cost.** The space of those blocks in the merged copy.

**Test.** `lets_a_disk_with_blocks_above_a_damaged_one_sign_the_plan_of_a_merged_backup`.
