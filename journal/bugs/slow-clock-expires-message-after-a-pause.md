# A client with a slow clock got `expired` after every pause

A model tester ran a client whose clock was 40 s behind, with pauses of 35 s. The estimate of the block time was the last verified timestamp, which does not advance.
Both libraries now add the monotonic time since that block was verified. It costs nothing.

**Tests.** `estimate_of_a_slow_local_clock_advances_during_a_pause`, `test_client_whose_clock_is_behind_chooses_a_valid_expiry_after_a_pause`.
