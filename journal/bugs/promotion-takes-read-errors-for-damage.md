# A learner was promoted without the blocks that its archive failed to read

Found by a model reviewer. A departing archive that got `EIO` during one pass listed those blocks as damaged, and its learner replaced it without them, although their bytes were intact.

**Cause.** The inventory did not tell a failed read from damaged bytes, and a learner does not wait for damage.

**Fix.** A replica states whether any read has failed since its start. Its learner then also waits for the blocks that it lists as damaged.
A mark per block would need each read path to report its cause, and a mark that expires could end during a pass.

**Cost.** After a permanently bad sector, or real damage beside an unrelated read error, the promotion needs `snapshots.lost_members` or a restart of the archive. `sync_error` says so.

**Test.** `learner_waits_for_the_blocks_that_the_only_archive_fails_to_read`.
