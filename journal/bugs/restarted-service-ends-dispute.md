# A restart of a disputed service counted as a reset

Found by a model tester of the services, on real processes. A service that stores its state every 100 blocks restarted from a wrong state, and its replica answered queries from it until the next snapshot.

**Cause.** Any height below the disputed snapshot ended the dispute, since the fix of `reset-service-stays-disputed.md`. Any lower height also cleared `diverged` until the next digest was compared.

**Fix.** Only height 0 or the restore of a certified snapshot ends either. Another state must first agree with the group's. The tester's script now passes.

**Cost.** A service that is repaired from its own backup waits for the next agreed digest, or without digests for the next confirmed snapshot.

**Test.** `service_that_restarts_from_an_earlier_wrong_state_answers_no_query`.
