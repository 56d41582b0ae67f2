# One silent member blocked `recovery sign`

Found by a model tester. `sign` refused while any member accepted a connection and gave no answer. Only `--force` continued, which also skips the check for another signed plan.

**Fix.** Up to `f` silent members count as stopped, like unreachable ones. Any other failure still refuses, since the signer's own TLS options can cause it, and a hostile member can imitate it. `--ignore-address` then skips that one member.

**Cost.** A signer without any record of an earlier recovery no longer learns of it from up to `f` paused members.

**Test.** `one_silent_member_does_not_block_recovery_sign`.
