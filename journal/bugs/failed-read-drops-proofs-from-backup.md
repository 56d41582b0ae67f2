# One failed read dropped proofs from a backup unnoticed

Found by a model tester. With one `EIO` on a file of certificates, `backup create` omitted a third of the proofs and exited with 0. `backup restore` called such results unproven.

**Cause.** The check for lost proofs and the copy read the file separately, and the copy ignored damage.

**Fix.** After a damaged read, the copy reports every proof that the check saw and the target lacks. A restore counts a result without a proof in a damaged file as a loss.

**Test.** `restore_reports_the_proofs_of_a_damaged_file_as_lost`. The failed read of `create` was checked only with the tester's script, which injects it with `strace`.
