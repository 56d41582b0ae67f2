# Members refused the successors of a final block that was ahead of their clocks

Found by a model's review. With one honest clock seconds ahead, a hostile leader and its colluders can finalize a block at that
time. The other members then refused every later timestamp for up to 14 s. A model tester of the core showed a stop of 77 s after
three of four clocks had run 90 s ahead.

**Cause.** The highest acceptable timestamp followed only the clocks, and block time never goes back.

**Fix.** It is at least the timestamp of the final block, or of the certified block that starts the view, plus the time since then.
That ceiling falls by 1/32 of the elapsed time, and stays within 15 s of block time, so no leader can increase the lead. Complaints
and both clients' expiries count from block time if that is later than the clock. A client learns it from a verified block, which it
fetches after an unexpected `expired`, and `stockade submit` retries with the later expiry. `member propose` dates its proposal the same way.

A model's review found two faults in the first version, in which a client remembered the highest passed expiry. Each `expired` advanced that by one lifetime, so
a lead of a year took a million refusals, and a recovery did not reset it. Proposals were dated by the clock, so all expired under a lead of seven days.
A model tester of the core showed both on real processes, and a third: an idle group advanced block time by 37 ms per second, so a rejoin took 13 s. While the lead exceeds
15 s, the leader now advances it by at least half of the elapsed time. That rejoin takes 2.4 s, and an idle group needs twice as long to lose the lead.
Time-based snapshots need steps of 100 ms, so by reading they had stopped too; they now pause only during the last 15 s of a lead.

**Cost.** A group under load loses only 1/16 of the elapsed time from its lead, where the stopped group lost all of it. Meanwhile its
capacity is at most 15/16 of the usual one.

**Open.** A message whose caller computes its expiry from a correct clock gets `expired` while the lead exceeds its lifetime, and so do a
client's first messages. `expired` is final, so no message that expires before block time may be saved. Not following a forward step of the
clocks would avoid the lead, but would hold block time back after the hosts were suspended, or their clocks were rightly stepped. That was not built.

The review could not refute this. A quorum's wrong step and its right one are the same execution until the clocks return. If block time follows neither, then after
the right one every message with a correct expiry is more than `max_lifetime_ms` ahead, and is refused for good.

For the execution of the expected failure, no admission rule is safe. Its setup asserts that a block with timestamp `T`, over 75 s ahead, is final, and its message `m` expires before `T`.
Take a second execution, in which a client created `m` before the step and sent it only to a hostile member. It sees the certified block at `T` and gets the final `expired`. After the
correction, the hostile member submits `m`. Take a third, in which `m` was saved before the step, and block `T` removed it from the deduplication table; then its client retries. The ledger state by which
delivery decides about `m` is the same in all three. Saving it contradicts `expired` in the second, and delivers it twice in the third. A longer deduplication would repair only the third.

**Tests.** `block_time.rs` in the simulator, which has the open case as an expected failure, the tests of `group_clock.rs`, and
`expiry_counts_from_a_block_time_that_is_ahead_of_the_clock` and `test_expiry_counts_from_a_block_time_that_is_a_year_ahead_of_the_clock` in the clients.

**Second review.** The argument for the expected failure holds. The certificate of block `T` already proves `expired` to any client, and no member knows who has received it, so no later rule may save `m`.
A reply of `unavailable` would pass the test's assertion, and would save nothing. `CLOCK_BOOTTIME` distinguishes a suspension from a step, but not a correct step from a wrong one.
