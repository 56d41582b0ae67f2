# A recovery dropped the digests of pruned results

Found by a model tester of the operator's tools. Only the survivor kept its statements, so a later rotation of three keys left a follower's results without a proof.

**Cause.** `apply` copies only what a certificate proves, and no signature covers a kept root or statement.

**Fix, in part.** A member gets the roots, or the statements, of every proven result in the backup, also if its retention omits the result. The backup of the archive or follower thus suffices.
`apply` and `restore` name the windows whose statements they omit. **Open:** the statements of a pruned member's backup alone are not taken, since that member could have edited them.

**Tests.** `proven_copy_keeps_the_roots_or_statements_of_the_results_that_it_omits`, `proven_copy_names_the_statements_that_nothing_proves`. The statements of a pruning member needed [a later fix](recovery-loses-results-of-retired-keys.md).
