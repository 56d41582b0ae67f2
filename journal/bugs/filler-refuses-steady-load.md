# The onset of filler got steady honest load refused

Found in the testbed's `filler` scenario with 40 members: 1,557 honest messages got `busy` while latency rose to about a second.

**Cause,** from the code, since the refusals did not repeat on demand. Once a lane's batches were 120 ms late, it could hold only what
had recently been proposed. That refuses a lane's unchanged load whenever others delay it, although refusing it shortens no queue.

**Fix.** A lane whose offered load is within 1.25 times its rate before the delay may queue one second of that rate.

**Cost.** An overload that builds up slowly, or a censoring leader, is answered with `busy` at a queue of 1 s instead of 0.3 s.

**Open.** The onset still exceeds the latency bound, and load that starts or rises beside filler gets only an equal share. See
`latency_bound.rs` in the simulator.

**Test.** `steady_load_is_refused_only_if_others_delay_it_for_over_a_second`.
