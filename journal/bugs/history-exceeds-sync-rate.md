# Catch-up data exceeded `sync_bytes_per_s`

Found by a model developer, who measured a sync at 161% of the setting.

**Cause.** History in place of omitted slices was granted outside the one bucket that both enforced the setting and yielded to the CPU.

**Fix.** That history has its own bucket with three quarters of the setting, and is also charged to a bucket for the total. It still bypasses
the pacers and the budget that yields. `f` lagging members need about half of the capacity, so the default follows a capacity above 32 MB/s.

**Cost.** A setting far below the default can now keep a member from catching up under load. Beside colluders that request history without end,
their fair shares come from what the lagging members leave.

**Test.** `catch_up_data_stays_within_its_cap_while_slices_are_omitted`. `history_takes_the_bandwidth_of_omitted_slices_and_no_more` had required
the excess; it now lowers only the yielding budget, with the same assertions.
