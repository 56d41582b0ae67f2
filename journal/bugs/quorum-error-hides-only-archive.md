# A failed quorum check hid the only archive

Found by a model tester of membership changes, on real processes. The refusal named only the quorum, so `--force` removed the only archive without a warning.

**Cause.** `Result::and` dropped the second error. For a stopped archive, that was a regression from turning its warning into an error.

**Fix.** The refusal and the forced approval print both errors, at no cost.

**Test.** `failed_quorum_check_does_not_hide_the_only_archive`.
