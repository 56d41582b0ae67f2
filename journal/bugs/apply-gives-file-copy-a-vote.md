# `recovery apply` gave an old file copy a new signing state

Found by a model tester on four processes. A member voted in the recovered epoch, lost its disk, and got back a copy from before the recovery. `apply` reported "ready", with an empty signing state for that epoch.

**Cause.** The stored state showed that this disk had signed the plan or had voted before it, and a copy has the same state. Writing the new state also ended the detection of the copy.

**Fix.** `apply` refuses a file copy wherever an empty disk would have to rejoin. Applying the plan without a state was rejected: an import writes new files, so a repetition would take the copy
for the original, and dropping the state would make a later `replica adopt-directory` useless.

**Test.** `applies_no_plan_to_a_file_copy_whose_key_may_have_voted_in_the_new_epoch`.
