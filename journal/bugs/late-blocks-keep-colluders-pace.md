# Late blocks kept a pace that only colluders asked for

Found by a model tester, in the simulator. Colluders asked for 240 ms, which applied while an honest member paused. A hostile leader then delayed its slices for about 6 s, under the allowance for slow hosts.

**Cause.** The pace did not fall while any block was late, so the leader could keep it.

**Fix.** It is kept only while no quorum has voted for 600 ms, which is the stall that the rule was made for.

**Cost.** None measured. A leader that stalls that long each time still keeps the pace, within the allowance's budget.

**Test.** `late_blocks_do_not_keep_a_pace_that_only_colluders_ask_for`. The tester's scenario was not run again.
