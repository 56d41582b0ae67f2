# A member's own rejoin voided the evidence against it, and cost it little

Both were stated limits, found by a model's review. A rejoin ended the liability for proofs, erased complaints and a lane limit, and could be repeated every 640 s,
which added about 40 MB of epochs a day with 13 colluders.

**Cause.** Evidence was bound to the incarnation, which a member can end by itself. An hour's wait reset the backoff.

**Fix.** Under rules version 2 a proof counts back to the last incarnation that operators started. Accusers repeat their blamable and service complaints in the next
epoch. The backoff doubles up to 23 hours, and is reset after a week.

**Cost.** An honest member that loses its disk ten times in a week waits 21 minutes for the tenth rejoin. `--reinstate` ends the wait.

**Not fixed.** Epochs are still kept for good. A lane that is forked under two start ids leaves no proof, because an honest start from an old disk produces the same pair.

A second model tried to refute the second point, and could not while an honest start from an old disk must stay unpunished. The first is no impossibility: old
epochs could be kept on disk only, and a rejoin could need an approval after some number.

**Tests.** `rejoin_voids_neither_a_proof_nor_the_complaints_of_running_members`, `member_that_rejoins_whenever_it_may_causes_one_epoch_per_day`.
