# `recovery sign` did not ask a member at its new address

Found by a model tester of earlier fixes, on real processes. A recovery moved one member with `--address`. The others lost their disks and group files, and signed a second plan with the same option
beside that running member. Two messages got receipts for one index.

**Cause.** `sign` asked only the addresses of the backup's newest epoch.

**Fix.** It also asks those of the plan's epochs and changes, and those of the signer's group file, concurrently.

**Cost.** `sign` also refuses if another program accepts connections at one of those addresses. A member at an address that none of these files names is still not reached.

**Test.** `signs_no_second_plan_while_a_recovered_member_runs_at_the_address_of_the_plan`. The tester's script now ends with the refusal.
