# One false claim kept a restarted replica unready for 40 s per 1,024 blocks

A model tester found it with a service that gives results for some blocks only, and a faulty member that claimed all results and answered nothing. With 1,700 blocks, the replica was ready after 82 s.

**Cause.** Merged claims include the blocks without results. Nobody signs those, so each window waited 20 s for the silent member's signature, and 20 s for its certificates.

**Fix.** The first inspection of a window, for which readiness waits, skips the blocks to which the own service gave no results. It waits for the last `f` peers for 1 s if `f + 1` claimants have answered, and otherwise for 5 s,
and does not ask them again in that job. A retry has the full timeouts, and never takes the job of the newest window.

**Cost.** Readiness no longer waits for a sole holder that takes over 5 s to answer. Its results arrive with the retry.

**Test.** `silent_members_do_not_delay_each_window_with_resultless_blocks`.
