# Large messages starved while small ones saturated the hosts

Found by a model tester's record check. No message of 200 kB was saved in 45 s.

**Cause.** The bulk lanes' budget shrinks while commits are late, and the main lanes' guarantees, which do not, kept them late.

**Fix.** The bulk lanes get at least an eighth of the bytes that a block carries within the guarantees.

**Cost.** By calculation, large filler adds up to an eighth to the load of saturated hosts.

**Test.** `saves_a_large_message_beside_small_ones_that_saturate_the_host`.
