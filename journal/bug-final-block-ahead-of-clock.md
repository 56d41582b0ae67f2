# Members refused the successors of a final block that was ahead of their clocks

Found by a model's review. With one honest clock seconds ahead, a hostile leader and its colluders can finalize a block at that
time. The other members then refused every later timestamp for up to 14 s. It was not shown on real processes.

**Cause.** The highest acceptable timestamp followed only the clocks, and block time never goes back.

**Fix.** It is at least the final block's timestamp, plus the time since then.

**Open.** A lead of more than 15 s, which takes more than `f` wrong clocks, still stops the group; a model tester of the core
showed 77 s for 90 s. `expired` is final, so no message that expires before block time may be saved. Accepting such blocks would
save the messages whose expiry is after block time.

A second model tried to refute that the stop is unavoidable, and succeeded. Voters could accept a timestamp that gains less than the elapsed time on the final
one, whatever their clocks say. A message with a lifetime above the lead, as in the expected failure, or with an expiry computed from block time would then be
saved, and the others would get `expired` at once. Only those others cannot be saved. That was not built.

**Tests.** `accepts_block_time_that_continues_a_final_lead_and_no_larger_lead`; the open case is the expected failure in `block_time.rs`.
