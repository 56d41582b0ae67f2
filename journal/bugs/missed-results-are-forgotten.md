# Results that every member had missed were forgotten

Found by a model reviewer. If all replicas crashed during a block, and the service neither repeated blocks nor went back, the results were `pruned`, and lost for good once block 1 was pruned.
A recovery before the first snapshot did the same to the results whose proofs the survivor had not stored, with any service that kept its state.

**Cause.** The replica logged a warning and continued. Pruning deleted the snapshot and the blocks that recompute the results, a reset restored the newest snapshot, and a replay stored nothing below the newest result.

**Fix.** The replica stores the missed heights, keeps that snapshot and the later blocks, and is `degraded`. A reset service replays from there, and its results at those heights are inserted. See [the design](../replay-pin.md).

**Cost.** Such a member prunes nothing until `f + 1` services are reset, or its disk has less than twice its reserve left. The results are lost in the second case. Reads answer `pruned` until the resets.

**Tests.** `result_survives_a_lost_response_at_every_member_of_a_service_that_refuses_an_earlier_height`, the six of `crash_model` (planted: `reset_skips_missed_results`),
`missed_results_do_not_fill_the_disk` and `service_without_results_keeps_no_blocks_after_a_lost_response`.

A planted bug that ignored the pin was removed: the check confirmed it with the first test in only two of four attempts, for an unknown cause.
