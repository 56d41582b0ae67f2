# Leads that break no promise

Models' reviews raised them, and a model developer examined them.

**False starvation claims cost 1.57 times the bytes.** The response quotas bound those bytes. With links of 100 Mbit/s and two false claimants among seven members, p99 stays within the bound:
`false_starvation_claims_stay_within_the_bound`. Under a heavy load nothing is recoded: `sends_no_recoded_slices_while_the_load_may_fill_the_links`. The CPU cost was not measured.

**The signatures of synced batches are not verified.** The certified header commits to each batch's digest, and `rejects_every_changed_byte_except_in_batch_signatures` shows that nothing else can be altered.
No receipt, backup check or sync depends on those signatures, and recoded bodies have none. A member verifies an own batch before it sends it again, and a statement that is shown to it as its own.

**A member that overstates its height gets no repeated votes.** Only a faulty member does so, and no quorum within the fault budget needs it. The stall that was seen had `f + 1` faulty members.
The tests are `inflated_heights_neither_delay_messages_nor_cause_an_expulsion` and the one after it.

A second model read the code behind the last two, and found no counterexample: each status replaces a peer's height, so a restart leaves no overstated one. The first rests on one simulated load of 500 kB/s with seven members.
