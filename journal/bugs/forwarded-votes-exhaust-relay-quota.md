# Forwarded votes could make an honest member accuse an honest leader

A model developer found it by reading, while checking the lead that dissenting votes are forwarded unverified. It was not shown on real processes.

**Cause.** The leader charged a member's overdue chains and its forwarded votes to one quota of 100 signature checks per second, and dropped chains beyond it.
A member keeps its chains within 50. Each hostile member can make it spend 2 more with a forged vote, which convicts nobody, so 26 of them exceed the quota.
That takes a group of 79. The member then accuses the leader of omitting the chain, and `f` hostile accusers complete the `f + 1`.
One simulated attack with 128 members did not get that far in 25 s, so the test sends the votes in the honest member's name.

**Fix.** The batches that members hand to the leader have their own quota there.

**Cost.** A hostile member can make the leader verify 25 more batches per second, about 0.5% of a core.

**Test.** `accuses_no_leader_at_which_forwarded_votes_have_exhausted_its_signature_quota`.
