# `drain` called every member of a default group the only archive

Found by a model tester of the fixes, on real processes without a fault.

**Cause.** `is_only_archive` counted holders by their inventories, and replicas without snapshots or pruned blocks exchange none.

**Fix.** Such a replica counts every linked peer that has not stated that it pruned the first block.

**Test.** `drain_names_no_only_archive_in_a_group_without_snapshots`.
