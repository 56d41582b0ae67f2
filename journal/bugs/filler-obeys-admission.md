# A stricter admission weakened the testbed's filler

The model developer who changed the admission noticed it. With 7 members and 3 s, the filler queued 36 large messages instead of 42, and 10,323 empty ones instead of 22,314.

**Cause.** Hostile members submitted through the admission of clients, so they obeyed each new limit.

**Fix.** They have their own entry, which stops only at the lane's window, the main lane's queueing delay, a sanction, and the entries that delivery accepts.
The counts are now 42 and 33,056; the latter includes messages that were queued when the table filled.

**Test.** `filler_ignores_the_admission_limits_that_protect_other_members`.
