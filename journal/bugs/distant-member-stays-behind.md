# A member with a round trip of 1.3 s never caught up under a light load

Found by a model tester of the fixes. After a pause of 3 s it stayed `catching_up` at 100 messages/s. `66b9789` has it too.

**Cause.** History trails the group by up to three round trips, and a stated height is another one old. The other members sent slices only within a fixed
lag of 2.56 s, which history could not reach. At 1.0 s the simulator's member was ready, but also stayed on history.

**Fix.** That limit is at least four round trips of the member's link. Nothing changes below 640 ms. A member that inflates its round trip gets only the slices
that it would get by stating the current height. On real processes it is ready 5 to 9 s after the pause at 1.0, 1.3 and 1.7 s, and stays ready.

**Cost.** A distant member gets slices at a larger lag.

**Tests.** `distant_member_catches_up_under_load_after_a_pause` and `member_does_not_fall_behind_when_its_round_trip_rises_above_four_seconds`.

## From 2 s

History then trails by more than the 96 heights for which a replica keeps proposals and votes, so each gap causes the next. On real processes a sudden rise
to 4.4 s starts the first gap, unlike in the simulator. The test is `member_with_a_round_trip_above_two_seconds_catches_up_under_load`.

A window of 384 heights was tried in the simulator. The member caught up after 12 to 36 s at 2.0 to 3.2 s, and not within 40 s at 4.4 s. It was not kept:
hostile members could store four times the votes at every replica, and three hostile leaders could fill the store of 1,024 proposals.

**Fix.** Only a distant replica enlarges its window, to four times the `f + 1`-th longest of its round trips, and at most 479 heights. Hostile members cannot cause that.
On real processes the member was ready 30 s after the pause at 2.5 s, and 40 s after it at 3.5 s; before, it was not ready within 130 s at 2.5 s.

**Cost.** A replica whose round trips exceed 24 block intervals holds up to five times the votes and proposals of one view. The bounds on stored proposals and bodies are unchanged.

**Open.** At 4.4 s history barely outruns the group, so the lag never falls to where slices resume: `member_with_a_round_trip_above_four_seconds_catches_up_under_load`.
