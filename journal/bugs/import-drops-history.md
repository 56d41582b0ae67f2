# `recovery apply` dropped intact history, and hung on a full disk

Found by a model tester of backups and recovery. One flipped bit in an old block, or a kill and a second `apply`, left every member without the first 737 or 1,425
messages, and the command reported success. On a full disk `apply` never exited, and a failed `backup restore` left files that blocked its retry.

**Cause.** The import wrote into the live log, stopped at the first damaged block, and took any stored block for a finished import. The writer retried without end.

**Fix.** `LogImport` builds the log in a staging directory, skips only damaged blocks, and moves the files into place with the log last. The next command completes an interrupted move.
Offline commands disable the writer's retries.

**Cost.** A replaced log and its successor are both on the disk until the operator deletes the former.

**Test.** `imports_the_intact_blocks_below_a_damaged_one`, `leaves_no_file_of_a_failed_import_and_completes_a_repeated_one` and
`fails_on_a_full_file_system_if_retries_are_disabled`.
