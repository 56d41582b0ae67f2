# An abandoned plan replaced a newer group file, and a slow clock misordered two recoveries

A model tester of the operator tools suspected both from reading, and a model developer confirmed them in tests.

**Cause.** `apply` on an empty disk never compared the plan with the member's group file, which it then replaced. Recoveries are ordered by the times of their closing blocks, and a second recovery from
the same backup took its time from the planner's clock alone.

**Fix.** `apply` refuses if the group file has a later recovery that does not continue the plan. A recovery's blocks are later than the newest recovery that its planner knew. A signer that does not know that recovery
checks its time against its own clock, like the plan's.

**Cost.** None.

**Test.** `refuses_to_apply_a_plan_that_a_later_recovery_has_abandoned`, `orders_a_recovery_after_the_previous_one_although_the_planners_clock_is_behind` and
`refuses_to_sign_a_plan_that_states_an_unknown_recovery_ahead_of_the_clock`.
