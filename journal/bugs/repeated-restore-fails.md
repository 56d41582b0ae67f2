# `backup restore` could not be repeated after it had installed the log

A model tester of the operator's tools killed it after the installation. The repetition failed with "already holds blocks", although the docs allow it.

**Cause.** The import refused every log with a block.

**Fix.** `restore` succeeds without an import if the directory has no voting state, exactly the backup's certified blocks and batches, and its certified snapshots. Any other log with blocks is still refused.

**Cost.** A repetition reads both logs.

**Test.** `restore_changes_no_block_and_no_signing_state_of_a_directory_with_a_log`. A restore now [adds blocks to any log](../union-of-backups.md), so a repetition is no special case.
