# `group update` succeeded with an outdated epoch

A model tester of the clients saw it in the code. If only a stale or hostile member answered, the command reported the old epoch and
succeeded. Two concurrent runs could replace a longer chain with a shorter one.

**Cause.** One answer counted as success, and the file was not read again before its replacement.

**Fix.** A run that learns no epoch fails unless a quorum confirms the file's. A proven epoch is stored without that confirmation,
because its members may need the file to start. The file is compared and replaced under a lock on its directory.

**Test.** `test_group_update_does_not_trust_member_that_missed_an_epoch` and `keeps_a_file_that_another_run_has_updated`.
