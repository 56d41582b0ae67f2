# Honest leaders were replaced for the delays of their followers

Found by a model tester, with nearby members that withhold their slices, and on one-core hosts. Up to six leaders were replaced in a row, and p99 rose by half.

**Cause.** A batch's whole time to finality counted against the leader. The deadline left out only evident withholders, and the progress timeout ran during a needed follower's pause.
At the start of a load, a small host stalled before any measurement could lengthen a timeout.

**Fix.** Members [attribute the delay](../leader-attribution.md), and excuse what follows their proposal and their own slice.

**Cost.** A hostile leader that targets `f` members is replaced up to 0.4 s later, and in one run on uneven links 1.2 s later. A silent leader of an idle group of small hosts is replaced 1 s later.
On lossy links, the withholders still get leaders replaced.

**Tests.** `keeps_a_leader_beside_nearby_withholders`, the simulator's `leader_attribution` tests, and `keeps_a_leader_whose_needed_follower_pauses_for_two_seconds_beside_liars`.
