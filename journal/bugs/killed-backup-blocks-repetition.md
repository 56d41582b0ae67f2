# A killed `backup create` or `recovery plan` could not be repeated

Found by a model tester who killed each command at increasing delays. The repetition failed with "output directory is not empty".

**Fix.** The command marks an empty output directory with the file `incomplete`, and removes the mark at its end. A repetition clears a marked directory, but only if every entry has the name of a backup's file,
since an operator may have put others there. Renaming a staging directory was rejected, because the output can be a mount point.

**Test.** `repeats_a_backup_and_a_plan_that_were_killed_after_their_first_file`.
