# Three simulator seeds that the harness failed

The seeds 1000050040, 1000052770 and 1000051429 violated liveness. None lost data or gave a wrong answer, and both causes were in the simulator.

| Seeds | Symptom | Cause | Fix and test |
|---|---|---|---|
| 1000050040, 1000052770 | Two of four members are observers, and the group halts | The simulated operators reinstated a second member before the first had rejoined. `stockade member` refuses to sign that (`member/quorum.rs`) | They wait for the rejoin. `second_reinstatement_waits_until_the_first_member_has_rejoined` |
| 1000051429 | A learner stays at `Unverifiable` | The departing archive had the heights 1 to 5, and their epoch closed at 31, in its gap. Only the summaries of pruned blocks connect the two. Storage keeps them, but the simulated disk deleted them | It keeps them unless its space is low. `learner_fetches_the_blocks_below_a_gap_in_which_their_epoch_closed` |

The first guess for the last seed was the documented limit on retired keys, and an exemption in the liveness check. That would have left the path through the kept summaries unsimulated.
