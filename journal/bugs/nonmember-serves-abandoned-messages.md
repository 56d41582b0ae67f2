# A replica that is no member of a recovered group served abandoned messages

The [read lease](../read-lease.md) has since closed the three cases that are marked as open below, and lets learners serve reads.

A model tester of the operator's tools suspected it, and a model developer reproduced it on real processes. A learner kept running during a recovery from an old backup.
Afterwards it returned lost messages and their receipts, while the members had other messages at those indexes.

**Cause.** A replica detects an abandoned log from the statuses of `f + 1` members. A recovery cancels the learner's proposal, so no member links with it again.

**Fix.** A replica whose key no epoch lists answers reads, subscriptions, lookups, results and queries with `unavailable`. A member that catches up is not affected if its
group file or data directory has its epoch.

**Cost.** A learner cannot be used for reads. The clients never contacted one.

**Test.** `learner_serves_no_message_that_a_recovery_abandoned`.

## A member that the plan removes or replaces

If it kept running, it had no links either, and could not distinguish the recovery from a partition. Refusing reads without links would end them in every outage, and on a
removed archive.

**Fix.** Each dial is accompanied by a packet that names the dialer's newest block and newest known recovery. A member that knows a later recovery, and whose epochs contradict the block,
replies with a signature. With `f + 1` of them, the dialer stops and marks its data directory, as a linked member does. The signature covers the block, so a replay stops no replica with
another log, and a removed archive whose log was kept goes on serving. The reply is smaller than the query, and each socket has a quota. The member keeps no state, so it also answers a
key that only an abandoned epoch listed.

**Cost.** One packet of at most 117 bytes per dial, and at most 100 signatures or checks per second for strangers and 4 for each member. The replica serves its log until its next dial, up to 1.2 s after the
members start. Like any member that missed a recovery, it learns nothing while it reaches fewer than `f + 1` members.

**Test.** `member_that_a_recovery_replaced_serves_no_abandoned_message`, which now waits for that dial, `member_signs_only_for_a_block_that_a_later_recovery_abandoned`,
`log_is_abandoned_only_if_f_plus_one_members_signed_for_its_newest_block` and `notices_of_a_stranger_are_rate_limited_and_get_no_larger_reply`.

## The plan also moves the other members

A model's review reproduced this on real processes: the replaced member dialed only their former addresses.

**Fix.** Each member sends a prompt to the address at which the newest recovery left a dropped or moved key. The replica there replies with its query, and gets the same signatures as for a dial.
The prompt grants nothing, and is padded to the size of the query.

**Cost.** One packet of 117 bytes per member and such address, at its start and then at intervals that double up to 30 s. Anyone who knows the group id and reaches
the peer port can ask for the height and digest of a replica's newest block.

**Test.** `replaced_member_serves_no_abandoned_message_if_the_recovery_moved_the_other_members` and `prompt_of_the_own_group_gets_a_query_that_is_no_larger`.

## The member returns after a second recovery

A model tester of the fixes showed that an epoch change and another recovery ended the prompts.

**Fix.** The members prompt the addresses of all recoveries, newest first, up to `MAX_MEMBERS` distinct ones.

**Cost.** Those packets continue after later recoveries.

**Test.** `replaced_member_stops_if_it_returns_after_an_epoch_change_and_a_second_recovery`, seen failing with the fix reverted.

## Open: only a discarded epoch has the address

The same tester let a member join after the backup, and moved the others in a plan with `--discard-later-epochs`. Neither side then knows an address of the other.
A fix must store the discarded addresses in the plan and on each disk; see the attempt below. `replaced_member_serves_no_abandoned_message_at_an_address_of_a_discarded_epoch` is expected to fail.

## Open: the replica is cut off

Take a replica that receives no packet from time `t` on. In one execution the other members are merely stopped or partitioned from it. In the other, they recover from an older backup.
Its inputs are equal in both, so it serves its log in both or in neither. Serving in neither ends the reads of saved messages in every outage of the quorum, and on a removed archive.
`replaced_member_serves_no_abandoned_message_while_it_is_cut_off` is expected to fail.

A second model could not refute this. A lease on reads that the recovery awaits is the case in which it serves in neither, after a delay.

## Open: at most `f` members keep their keys

The argument first included this case, because `f` hostile members could send the same replies. The second model refuted that: they cannot forge the recovery's epoch proof, which a quorum of the
former keys has signed. One reachable member could send it, and the replica could then verify the new keys' replies. The proof exceeds a notice's 256 bytes, so this needs the unauthenticated transfer
in parts that [another fix](removed-replica-stays-voter.md) rejected; see the attempt below. `replaced_member_serves_no_abandoned_message_if_the_recovery_kept_only_f_keys` is expected to fail.

## A fix that was undone

`d99c3a75` made both open tests pass. Replies carried the votes of the recovery's certificate, which need no known sender, and the plan listed the addresses of the discarded epoch.
A model tester of membership then showed on real processes:

- After growth from 4 to 10 members, three hostile founders were a quorum of epoch 0. With their votes for an invented recovery, all seven honest members stopped permanently.
- The certificate of a plan that the operators had discarded, replayed by a sender without any key, stopped a current member.
- The plan's addresses were unsigned, and covered only the newest discarded epoch.

The first is worse than the bug, so the commit was undone. Requiring `f + 1` signers of the newest epoch would close it, but not the second: one certificate does not prove that its plan was applied.
Not tried: votes that only suspend reads until the replica is ready again.

**Later.** `replaced_member_serves_no_abandoned_message_at_an_address_of_a_discarded_epoch` and `replaced_member_serves_no_abandoned_message_while_it_is_cut_off` and `replaced_member_serves_no_abandoned_message_if_the_recovery_kept_only_f_keys` are now ordinary tests, and pass.
