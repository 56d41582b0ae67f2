# A latency rise named the wrong stage

Found by model testers. A stalled service gave "the votes of a quorum took -5 ms longer", a paused leader also blamed the votes, and one event had a stage of 20,085 ms beside a p99 of 424 ms. A slow uplink looked like a slow leader, and `doctor` could omit the only text that named a greedy client.

**Cause.** A message that was delivered before its admission had no stage. The wait for the proposal was recorded up to 200 ms after the delivery, or discarded with a second without deliveries, and then counted as voting. The largest growth was named even if it explained nothing. Stages are maxima, which include messages that timed out.

**Fix.** Both waits are recorded at the delivery. A cause must explain a quarter of the rise, or is `unknown`, and its figure is limited to the rise. The replica's own pause and the median round trip of its links are causes. `doctor` combines only simultaneous rises, prefers the text with the heaviest writer, and also lists each rise whose writer has over twice the median rate, so a false rate hides no other text.

**Test.** `does_not_blame_the_votes_for_a_rise_that_they_do_not_explain`, `names_a_pause_and_slow_links_and_states_no_growth_above_the_rise`, `prints_the_text_of_a_greedy_clients_entry_replica_if_the_latency_rises_at_every_member`.

**Cost.** None.
