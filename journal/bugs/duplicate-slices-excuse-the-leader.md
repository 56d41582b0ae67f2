# A leader that sent several relays the same slice stayed

Found by a model tester, in `duplicate_slices.toml`. The leader sends several relays the same valid slice on time, so each body needs a colluder's slice. The colluders relay 190 ms late and misstate their echoes. In the simulator, the leader stayed at 1.86 times the p99.

**Cause.** A member [excuses the delay](../leader-attribution.md) that follows its own slice, but only counted the leader's symbols to decide that it had that slice.

**Fix.** The symbols must be valid, have the member's own indexes, and be of a body that is coded for the group's relay count. Only distinct ones count, and each codeword needs its share. Otherwise the member is served when it decodes the body, as a member with a whole copy always is.
The simulated leader is now replaced after 0.93 s of late messages.

**Cost.** A member hashes those symbols of its own slice that decoding did not verify: at most one slice per body. The CPU time was not measured.

**Not changed.** One member that misstates its echoes still raises the excused delay to its limit of 400 ms.

**Tests.** `only_own_distinct_valid_symbols_count_as_the_own_slice` and `replaces_a_leader_that_sends_several_relays_the_same_slice`.
