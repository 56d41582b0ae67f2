# A second recovery stored abandoned heights as damage

Found by a model tester who gave a second plan the backups of the history that the first had abandoned. Where the newer backups had pruned those heights, the merged log had damaged blocks instead of a gap.
No block was lost, but a backup with damage makes `backup create` fail.

**Cause.** The merged log held every height of every source that had a proven block.

**Fix.** A source whose end is abandoned counts only up to its last proven block.

**Test.** `merges_a_gap_and_no_damage_in_place_of_the_abandoned_blocks_of_a_backup`.
