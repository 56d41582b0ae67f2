# A member's own rejoin voided the evidence against it, and cost it little

Both were stated limits, found by a model's review. A rejoin ended the liability for proofs, erased complaints and a lane limit, and could be repeated every 640 s,
which added about 40 MB of epochs a day with 13 colluders.

**Cause.** Evidence was bound to the incarnation, which a member can end by itself. An hour's wait reset the backoff.

**Fix.** Under rules version 2 a proof counts back to the last incarnation that operators started. Accusers repeat their blamable and service complaints in the next
epoch. The backoff doubles up to 23 hours, and is reset after a week.

**Cost.** An honest member that loses its disk ten times in a week waits 21 minutes for the tenth rejoin. `--reinstate` ends the wait.

**Not fixed at first.** Epochs are still kept for good. A lane that is forked under two start ids leaves no proof, because an honest start from an old disk produces the same pair.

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

## The bound on the growth

A sixth model added a quota that is relative to the other members (`rejoin_quota.rs`). A rejoin increments its member's count, all counts are decremented while more than `f` are
positive, and a member at 30 is refused until operators reinstate it. Every decrement includes a correct member, so hostile members alone add at most `30 f` epochs, which is
about 4 MB of the group file with 40 members, and `f` more per rejoin of a correct one. A group whose members all have disposable disks is not refused, which was the objection to a plain count.

**Cost.** At most `f` honest members that each lose their signing state 30 times more than the rest stay without a vote until `--reinstate`, and count as faulty meanwhile.
They log that command. The log cannot tell them from hostile members, so any bound with a rejoin as an epoch has this cost. The governance state of rules version 2 has one more field.

**Tests.** `epoch_chain_stops_growing_while_one_member_rejoins` and the three after it in `joins.rs`. The backoff makes 30 rejoins take 16 days, so there is no run on real processes.

## Why no rule convicts the fork

Let a rule convict member M on the evidence that the other members can hold after execution A.

- **A.** M is hostile. It runs the correct program, which signs batch X at sequence `s` under start id 1, and sends it only to H. H is honest, and its frames are delayed. M
  starts the program again from an earlier copy of the disk. The `q - 1` members that answer know nothing of X, so it signs Y at `s` under start id 2. Then H's frames arrive.
- **B.** M is honest, and signs X for H, which leads. M crashes, and its operator starts it on that same copy. The rest is as in A.

Every frame and signature is the same in both, so the rule convicts an honest member in B. No new field helps, since in A the correct program fills it in. B can be excluded only if a start
hears from every member that might hold X, and then one crashed member blocks every start; or with a counter outside the disk, which the hosts do not have. Announcing each sequence to a quorum
before signing it would exclude B too, but adds a round trip to every message, and the pair of the expected failure would then not come from a correct program at all. That is another data path, and was not built.

**Review.** A seventh model could not refute this. Its premise is that a member which is started on a file copy of its disk is honest. `backup restore` starts a new incarnation, so it cannot produce B.
Without that premise the rule exists, but it expels a member after a disk rollback, in exchange for convicting one whose second fork is never ordered.
