# `--damaged-blocks discard` dropped an epoch silently

A model tester of the operator's tools suspected it, and a model developer reproduced it. With a group file that lacked an epoch above the damaged block, the plan returned to the earlier members without a refusal or a report.

**Cause.** `plan` compared the truncated log only with the group file.

**Fix.** It uses the epochs of the untruncated backup if they are newer.

**Cost.** Such a plan needs `--discard-later-epochs`.

**Test.** `discards_an_epoch_above_a_damaged_block_only_on_request_although_the_group_file_lacks_it`.
