# No command reached a group whose listed members had all left

A model tester of the operator's tools moved a group to four learners by the runbook, and stopped the removed hosts. The group was healthy, but `group update`, `doctor`
and `member propose` failed even on its own hosts, so no client could be configured and no change approved.

**Cause.** `group update` asked only the members that the file lists. The new epoch existed only in the data directories.

**Fix.** `group update --config` first adds the verified epochs of that replica's data directory, which may be in use. The error without it names the option, and the runbook
asks for an update before the removed replicas stop.

**Cost.** None. Clients whose files list no current member still need a copy of the new file.

**Test.** `group_update_reads_the_data_directory_if_no_listed_address_answers`. The tester's script passes with `--config` added to its update.
