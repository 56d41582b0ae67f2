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

A third model built both, and kept neither:

- A proof that ignores the start id passes `lane_that_is_forked_under_two_start_ids_convicts_its_owner`, and expels the honest member of
  `keeps_a_member_that_signs_a_sequence_again_while_a_hostile_member_holds_the_older_batch`. The two proofs have the same form, and a start cannot await the
  hostile holder of the older batch, so no rule passes both.
- Refusing a member's rejoins after 21 in a row passes `epoch_chain_stops_growing_while_one_member_rejoins`, but a week's pause resets that count, so the chain
  still grows. Only a count that never resets bounds it. That leaves an honest member on a disposable disk without a vote after that many restarts, until a quorum
  of operators reinstates it. Such a member is more common than months of hostile rejoins, and costs more than 0.4 MB a day. Keeping old epochs on disk only was not built.

A fourth model tried to refute both, and could not for the fork. A hostile member can run the correct program twice from one copy of its disk, so any proof against it also
convicts an honest member. The growth is open, and not impossible to bound: the promise concerns memory, so keeping old epochs on disk only would need no count.

A fifth model examined that design, and did not build it. It would not end the growth that matters first: the group file holds every epoch and is limited to 64 MiB, which
13 of 40 members reach in about 15 months, or sooner if they pause to reset their backoffs. Memory is then far below its cap. Certificates, proofs and reinstatements also
look old epochs up inside deterministic code, which can neither wait for a disk nor fail. A bound needs either a quota, with the cost above, or a rejoin that is no
epoch, which changes the signed formats and both clients.

It fixed one consequence. Past that limit, `group update` and `fleet apply` replaced a replica's group file with one that it could not read at its next start. They now refuse.
`recovery apply` has no such check.

**Tests.** `keeps_a_readable_file_if_the_epochs_exceed_the_size_limit`, `rejoin_voids_neither_a_proof_nor_the_complaints_of_running_members`, `member_that_rejoins_whenever_it_may_causes_one_epoch_per_day`.
