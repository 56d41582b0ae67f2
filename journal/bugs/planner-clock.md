# The planner's clock halted the recovered group

Found by a model tester of backups and recovery. With that clock one hour ahead, every submission got `expired`.

**Cause.** The plan's timestamp became block time unchecked.

**Fix.** `recovery sign` refuses a timestamp that is more than 5 s ahead of the signer's clock.

**Test.** `refuses_to_sign_a_plan_whose_timestamp_is_ahead_of_the_clock`.
