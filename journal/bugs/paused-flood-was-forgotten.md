# Light clients were refused in the first second of a flood

The process test of a greedy client failed on busy machines, which was at first put down to their load. With 20 copies at once it failed in 6 of 40 runs, with 7 to 21 `lane_rate` refusals.

**Cause.** A client that has saved nothing is known only as the heaviest submitter, and each decay of the usage table forgot that one. If the flood paused after its first refusals while its
messages filled the lane, the next light client was the heaviest known, and got precedence 0.

**Fix.** The heaviest submitter decays like saved usage.

**Wrong guess.** The lane's limit can fall below its queue when the stall allowance ends. Closing that changed nothing (16 failures in 60 runs), so it was not kept. A log line at the refusal then showed the precedence.

It then passed 59 of 60 such runs, without a refusal of a light client. In the other, `doctor` [listed no cause](doctor-named-no-cause-of-busy.md) of `busy`.

Test: `light_client_has_precedence_while_a_flood_that_has_saved_nothing_pauses`.
