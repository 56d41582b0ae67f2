# `doctor` named a refused client and no cause

`greedy_client_gets_busy_instead_of_light_ones_and_doctor_names_it` failed in about 1 of 60 runs on a busy machine with empty `busy_causes`, and was then made to run alone.

**Cause.** A writer's `busy_per_s` decays over about 4 s, but `busy_causes` covered only the 3 s between `doctor`'s two rounds. After a `busy`, the library refuses its excess locally, for
[up to 3.1 s](../fair-admission.md#the-test-on-a-starved-machine) on a busy machine. `doctor` then listed a refused client without a cause.

**Fix.** The status has `last_busy_cause` while it lists a refused writer. `doctor` uses it for a member without newer refusals, and prints the cause beside the client.

With the load generator stopped by SIGSTOP as `doctor` starts, the process test failed in 6 of 6 runs before, and in 0 of 6 after. It is unchanged.

**A second cause.** Short of CPU time, the unoptimized replicas lost their quorum, and the light clients got `unavailable` with `catching_up`, `no_quorum` or `unresponsive`. In a profile, the top
two functions were the transport's parity loop and `Vec::resize`, both compiled without optimization. Test builds now optimize `stockade-transport`, whose library then compiles in 22 s.
Counting only `busy` was rejected, because it would miss a flood that makes replicas unready.

| On three cores | Before | With the optimized transport |
|---|---|---|
| CPU time of one run alone | 17.5 s | 14.8 s |
| Failed beside up to five other tests | 1 of 1 | 0 of 15 |
| Failed with 3 copies and 3 busy loops | 3 of 6 | 0 of 9 |
| Failed with 2 copies, a compiler and up to four other process tests | 10 of 12 | Not run |
| Failed with 4 copies and 12 busy loops | Not run | 1 of 8, with `catching_up` |

The second build is also of a later commit. The test runs beside the others again, and counts as two of the runner's threads. It still needs a part of a core, as the last row shows.

Tests: `states_the_cause_for_as_long_as_the_refusals_of_a_writer` and `names_the_cause_of_a_writers_refusals_that_precede_the_first_round`.
