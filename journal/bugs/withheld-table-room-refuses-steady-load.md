# Normal load was refused after a burst, although the deduplication table had room

Found in the testbed's `load_after_full_table` scenario, and by a model's review of attacks.

**Cause.** Admission withholds a quarter of a member's room from a burst, so that the steady load has some afterwards. It released that room at a decaying rate, and to any load.
The steady load for which it was withheld was therefore refused.

**Fix.** A leaky bucket compares the offered messages, weighted by their lifetimes, with the member's share of the table. A load that the share sustains may use all of the room.
Refused messages count too, so an overload still gets only the gradual release. Delivery's rule and the margin below it are unchanged.

| Messages refused after the burst | Before | After |
|---|---|---|
| `load_after_full_table`, two real runs each on a busy machine | 4,082 and 4,048 | 87 and 66 |
| Simulated table of 4,000; a later load that needs 15% of it | 85 | 0 |
| 30% | 582 | 104 |
| 45% | 1,104 | 671 |
| 50%, with lifetimes of 100 s instead of 30 s | 1,106 | 988 |

**Cost.** If the later load uses up the room before the burst expires, all of it is refused until then: for about 10 s in the fourth row, and 45 s in the last. Before, a fifth was admitted at that time.

**Tests.** `admits_normal_load_after_a_burst_has_filled_the_deduplication_table` and `admits_a_load_of_a_sixth_of_the_deduplication_table_until_a_burst_has_expired`.

**Open.** `admits_a_load_of_half_of_the_deduplication_table_until_a_burst_has_expired` is expected to fail, and the scenario still misses its limit of no refusals.
In that test the table is really full. Only admitting less of the burst helps, which [was tried](latency-bound-limits.md).

**Later.** `admits_a_load_of_half_of_the_deduplication_table_until_a_burst_has_expired` is now an ordinary test, and passes.
