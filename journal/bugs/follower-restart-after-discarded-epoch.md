# A follower failed at its next start after a recovery that discarded an epoch of its group file

Found by a model tester who ran a recovery with `--discard-later-epochs`. The follower continued, and each later start ended with "the log contradicts group file".

**Cause.** Its client accepts a later recovery in place of the file's epochs, and its start did not.

**Fix.** A follower starts with its stored epochs if they have a later recovery than the file.

**Cost.** The start reads the newest segment once more.

**Test.** `follower_restarts_after_a_recovery_that_discarded_an_epoch_of_its_group_file`.
