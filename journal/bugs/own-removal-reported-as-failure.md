# `member approve` reported a failure for the signer's own removal

Found by model testers of the clients and of operations, in 11 of 24 approvals that caused the adoption.

**Cause.** The command polled only the signer's replica, whose links can close before it has the closing block.

**Fix.** If the proposal removes or changes the entry replica, the command also accepts any member's proof of the new epoch.

**Test.** `test_approval_succeeds_if_removed_signer_never_sees_adoption`.
