# A member with a full disk kept every slice

Found by a model tester. A hostile leader that stayed within its credit added 45 MiB/s to such a member's memory, to 1,325 MiB in 30 s against a declared 867.

**Cause.** A regression. Slices wait until a status is sent, which a full disk stops. The leader's credit was their bound, until a full disk began to renew credit so that it could serve its history.

**Fix.** Each step with a full disk discards them. The other inputs that such a step leaves unprocessed have bounds of their own.

**Test.** `member_with_a_full_disk_keeps_no_slices`.
