# Overlapping or interrupted set-up commands deleted data directories, or could not be repeated

Found by a model tester of the operator's tools. Two `fleet apply` at once left up to 23 of 240 data directories missing. After a failed
write, `fleet keygen` failed on its empty key file for good.

**Cause.** The command that failed deleted whatever had been absent when it began, and files were written in place.

**Fix.** Fleet commands wait for a lock on the state directory, and `apply` deletes nothing: a repeat completes its work. `init`,
`replica init` and `issue-client` lock their output directory. New files appear atomically, and their directories are synced.

**Test.** `overlapping_and_interrupted_commands_leave_every_data_directory` and `init_refuses_a_directory_that_another_command_is_writing`.
